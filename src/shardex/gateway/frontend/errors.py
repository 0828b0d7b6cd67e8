"""Errors in OpenAI's shape, or in Anthropic's for /v1/messages. The path decides."""

import logging
from typing import NamedTuple

import msgspec
from aiohttp import web

from shardex import errors
from shardex.gateway.frontend.responses import REQUEST_ID_KEY, frame_event
from shardex.model.text.tokenizer import ContextLengthError

logger = logging.getLogger(__name__)
RETRY_AFTER_S = 1
RESPONSES_PATH = "/v1/responses"
MESSAGES_PATH = "/v1/messages"
_MESSAGES_ERROR_TYPES = {
    401: "authentication_error",
    402: "billing_error",
    403: "permission_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    500: "api_error",
    503: "overloaded_error",
}


class ForbiddenError(errors.UnauthorizedError):
    """The API key is valid, but the route requires an admin key."""


class BodyTimeoutError(errors.InvalidInputError):
    """The client did not finish sending its request in time."""


class ChatContextLengthError(ContextLengthError):
    """The prompt was given as `messages`."""


class ThreadUnsupportedError(errors.InvalidInputError):
    """A request of the Messages API asks the gateway to store its conversation."""


class HoldNotFoundError(errors.NotFoundError):
    """The stream that `Last-Event-ID` names cannot be resumed."""


class StreamFencedError(errors.UnavailableError):
    """Another front end has attached to the stream, or its hold has just ended."""


class MisdirectedError(errors.ShardexError):
    """One failure could end both halves of the stream, and the client has offered to use another gateway."""


class ForeignOriginError(errors.UnauthorizedError):
    """A web page has called `shardex proxy`."""


class ErrorKind(NamedTuple):
    status: int
    type: str
    code: str
    param: str | None = None


_INTERNAL_ERROR = ErrorKind(500, "server_error", "internal_error")
_ERROR_KINDS: dict[type, ErrorKind] = {
    errors.InvalidInputError: ErrorKind(400, "invalid_request_error", "invalid_request"),
    ContextLengthError: ErrorKind(400, "invalid_request_error", "context_length_exceeded", "prompt"),
    ChatContextLengthError: ErrorKind(400, "invalid_request_error", "context_length_exceeded", "messages"),
    errors.UnauthorizedError: ErrorKind(401, "authentication_error", "invalid_api_key"),
    errors.InsufficientCreditError: ErrorKind(402, "insufficient_quota", "insufficient_credit"),
    ForbiddenError: ErrorKind(403, "permission_error", "admin_key_required"),
    ForeignOriginError: ErrorKind(403, "permission_error", "foreign_origin"),
    errors.NotFoundError: ErrorKind(404, "invalid_request_error", "not_found"),
    HoldNotFoundError: ErrorKind(404, "invalid_request_error", "hold_not_found"),
    BodyTimeoutError: ErrorKind(408, "invalid_request_error", "body_timeout"),
    errors.RevokedError: ErrorKind(410, "invalid_request_error", "revoked"),
    errors.TooLargeError: ErrorKind(413, "invalid_request_error", "too_large"),
    MisdirectedError: ErrorKind(421, "invalid_request_error", "misdirected"),
    errors.OverloadedError: ErrorKind(429, "rate_limit_error", "overloaded"),
    errors.VerificationError: ErrorKind(503, "server_error", "verification_failed"),
    errors.ShardexError: ErrorKind(503, "server_error", "unavailable"),
}


def classify_error(error: Exception) -> ErrorKind:
    if isinstance(error, web.HTTPException):
        return ErrorKind(error.status, "invalid_request_error", error.reason.lower().replace(" ", "_"))
    return next((_ERROR_KINDS[base] for base in type(error).__mro__ if base in _ERROR_KINDS), _INTERNAL_ERROR)


def describe_error(error: Exception) -> dict[str, str | None]:
    """Return the `error` object. An unexpected exception is logged, and its text is not disclosed."""
    kind = classify_error(error)
    message = str(error)
    if kind is _INTERNAL_ERROR:
        logger.error("request failed", exc_info=error)
        message = "internal error; see the gateway's log"
    elif isinstance(error, ContextLengthError):  # LiteLLM and several agents recognize it by these words.
        message = f"prompt is too long: {message}"
    # The frames refer back to the error, so the whole request would otherwise wait for a garbage collection.
    error.__traceback__ = error.__context__ = None
    return {"message": message, "type": kind.type, "param": kind.param, "code": kind.code}


def encode_error(error: Exception, request_id: str) -> bytes:
    return msgspec.json.encode({"error": describe_error(error), "request_id": request_id})


def encode_messages_error(error: Exception, request_id: str) -> bytes:
    description = describe_error(error)
    error_type = _MESSAGES_ERROR_TYPES.get(classify_error(error).status, "invalid_request_error")
    fields: dict[str, object] = {"type": error_type, "message": description["message"], "code": description["code"]}
    if isinstance(error, ThreadUnsupportedError):  # The SDK's tool runner then sends the whole history instead.
        fields["details"] = {"error_code": "thread_unsupported_request"}
    return msgspec.json.encode({"type": "error", "error": fields, "request_id": request_id})


def encode_error_event(error: Exception, request: web.Request) -> bytes:
    """Return the last event of a stream that failed."""
    request_id = request[REQUEST_ID_KEY]
    if request.path.startswith(MESSAGES_PATH):
        return frame_event(encode_messages_error(error, request_id), "error")
    if not request.path.startswith(RESPONSES_PATH):
        return frame_event(encode_error(error, request_id))
    # OpenAI's SDKs raise for the outer `error`, and Codex reads the inner one.
    description = describe_error(error)
    response = {"id": request_id, "object": "response", "status": "failed", "error": description, "output": []}
    event = {"type": "response.failed", "response": response, "error": description, "request_id": request_id}
    return frame_event(msgspec.json.encode(event), "response.failed")


def create_error_response(error: Exception, request: web.Request) -> web.Response:
    status = classify_error(error).status
    headers = {"Retry-After": str(RETRY_AFTER_S)} if status in (429, 503) else None
    encode_body = encode_messages_error if request.path.startswith(MESSAGES_PATH) else encode_error
    body = encode_body(error, request[REQUEST_ID_KEY])
    return web.Response(status=status, body=body, content_type="application/json", headers=headers)
