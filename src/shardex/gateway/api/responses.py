"""The JSON bodies and server-sent events of completions."""

import time
from typing import Any

import msgspec
from aiohttp import web

from shardex.gateway.api.parameters import ChatParameters, Parameters
from shardex.gateway.request import GenerationRequest
from shardex.ledger.records import RequestRecord

STREAM_HEADERS = {"Content-Type": "text/event-stream", "Cache-Control": "no-cache", "X-Accel-Buffering": "no"}
END_EVENT = b"data: [DONE]\n\n"
_encode_json = msgspec.json.Encoder().encode


class EventStreamResponse(web.StreamResponse):
    # As in web.Response, the headers leave with the first write, which saves a system call and a packet.
    _send_headers_immediately = False

    def __init__(self) -> None:
        super().__init__(headers=STREAM_HEADERS)


def create_json_response(value: object) -> web.Response:
    return web.Response(body=_encode_json(value), content_type="application/json")


def frame_event(payload: bytes) -> bytes:
    return b"data: %b\n\n" % payload


class ResponseEncoder:
    """Encodes one response in the format of its route."""

    def __init__(self, parameters: Parameters, request: GenerationRequest) -> None:
        self._parameters = parameters
        self._request = request
        self._is_chat = isinstance(parameters, ChatParameters)
        self._is_role_sent = False
        chat_object = "chat.completion.chunk" if parameters.stream else "chat.completion"
        self._header = {
            "id": request.request_id,
            "object": chat_object if self._is_chat else "text_completion",
            "created": int(time.time()),
            "model": parameters.model,
        }

    def encode_token_event(self, text: str, token_id: int) -> bytes:
        return frame_event(_encode_json({**self._header, "choices": [self._create_choice(text, [token_id], None)]}))

    def encode_last_events(self, text: str, token_count: int, finish_reason: str, record: RequestRecord) -> bytes:
        events: list[dict[str, Any]] = [{**self._header, "choices": [self._create_choice(text, [], finish_reason)]}]
        if self._parameters.stream_options and self._parameters.stream_options.include_usage:
            events.append({**self._header, "choices": [], "usage": self._create_usage(token_count)})
        events[-1]["shardex"] = self._create_provenance(record)
        return b"".join(frame_event(_encode_json(event)) for event in events) + END_EVENT

    def encode_body(self, text: str, token_ids: list[int], finish_reason: str, record: RequestRecord) -> bytes:
        return _encode_json(
            {
                **self._header,
                "choices": [self._create_choice(text, token_ids, finish_reason)],
                "usage": self._create_usage(len(token_ids)),
                "shardex": self._create_provenance(record),
            }
        )

    def _create_choice(self, text: str, token_ids: list[int], finish_reason: str | None) -> dict[str, Any]:
        choice: dict[str, Any] = {"index": 0, "finish_reason": finish_reason, "logprobs": None}
        if self._is_chat:
            message = {"content": text} if self._is_role_sent else {"role": "assistant", "content": text}
            choice["delta" if self._parameters.stream else "message"] = message
            self._is_role_sent = True
        else:
            choice["text"] = text
        if self._parameters.return_token_ids:
            choice["token_ids"] = token_ids
        return choice

    def _create_usage(self, token_count: int) -> dict[str, int]:
        prompt_token_count = len(self._request.prompt_token_ids)
        return {
            "prompt_tokens": prompt_token_count,
            "completion_tokens": token_count,
            "total_tokens": prompt_token_count + token_count,
        }

    def _create_provenance(self, record: RequestRecord) -> dict[str, Any]:
        jobs = [
            {
                "member_id": job.signed_receipt.receipt.member_id,
                "block_index": job.signed_receipt.receipt.block_index,
                "credit": job.credit,
            }
            for job in record.jobs
        ]
        provenance: dict[str, Any] = {"manifest_id": self._request.manifest.manifest_id, "jobs": jobs}
        if self._request.is_fully_verified:
            provenance.update(fee=record.fee, discarded_request_ids=self._request.discarded_request_ids)
        return provenance
