"""The JSON bodies and server-sent events of completions."""

import asyncio
import time
from collections.abc import Sequence
from typing import Any

import msgspec
from aiohttp import web

from shardex.gateway.frontend.errors import describe_error, encode_error
from shardex.gateway.frontend.parameters import ChatParameters, Parameters
from shardex.gateway.request import GenerationRequest
from shardex.ledger.records import RequestRecord

STREAM_HEADERS = {"Content-Type": "text/event-stream", "Cache-Control": "no-cache", "X-Accel-Buffering": "no"}
REQUEST_ID_HEADER = "X-Request-Id"
REQUEST_ID_KEY = web.RequestKey("request_id", str)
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
    """Encodes one response in the format of its route. The choice that ends last also ends the response."""

    def __init__(self, parameters: Parameters, request_id: str, prompt_token_count: int, choice_count: int) -> None:
        self.choice_count = choice_count
        self._parameters = parameters
        self._prompt_token_count = prompt_token_count
        self._cached_token_counts: dict[int, int] = {}  # By choice index, as are the next two.
        self._output_token_counts: dict[int, int] = {}
        self._provenances: dict[int, dict[str, Any]] = {}  # Of the choices that succeeded or were charged.
        self._is_chat = isinstance(parameters, ChatParameters)
        self._needs_opening = self._is_chat and bool(parameters.stream)
        self._has_tools = bool(parameters.get_callable_tool_names())
        self._turn_lock = asyncio.Lock()
        self._ended_choices: dict[int, dict[str, Any]] = {}
        chat_object = "chat.completion.chunk" if parameters.stream else "chat.completion"
        self._header: dict[str, Any] = {
            "id": request_id,
            "object": chat_object if self._is_chat else "text_completion",
            "created": int(time.time()),
            "model": parameters.model,
        }
        if parameters.stream and parameters.stream_options and parameters.stream_options.include_usage:
            self._header["usage"] = None

    async def wait_for_turn(self) -> None:
        """Let the event loop run between the parts of a large response, however many of its choices end together."""
        async with self._turn_lock:
            await asyncio.sleep(0)

    def take_opening(self) -> bytes:
        """Return the events that must precede a chat stream's first token, once.

        OpenAI's SDKs append each new choice to a list, and apply a choice's first log probabilities twice.
        """
        if not self._needs_opening:
            return b""
        self._needs_opening = False
        logprobs: dict[str, Any] | None = None if self._parameters.get_top_logprob_count() is None else {"content": []}
        choices = [self.create_choice(index, "", [], logprobs=logprobs) for index in range(self.choice_count)]
        return b"".join(
            self._encode_event({**choice, "delta": {"role": "assistant", **choice["delta"]}}) for choice in choices
        )

    def _encode_event(self, choice: dict[str, Any]) -> bytes:
        return frame_event(_encode_json({**self._header, "choices": [choice]}))

    def encode_token_event(self, index: int, text: str, token_id: int, logprobs: dict[str, Any] | None = None) -> bytes:
        return self._encode_event(self.create_choice(index, text, [token_id], logprobs=logprobs))

    def encode_withheld_event(self, index: int, text: str, tool_calls: Sequence[dict[str, Any]]) -> bytes:
        return self._encode_event(self.create_choice(index, text, [], tool_calls=tool_calls))

    def create_choice(
        self,
        index: int,
        text: str,
        token_ids: list[int],
        finish_reason: str | None = None,
        tool_calls: Sequence[dict[str, Any]] = (),
        logprobs: dict[str, Any] | None = None,
    ) -> dict[str, Any]:
        choice: dict[str, Any] = {"index": index, "finish_reason": finish_reason, "logprobs": logprobs}
        if self._is_chat:
            message: dict[str, Any] = {"content": text}
            if not self._parameters.stream:
                message["role"] = "assistant"
            if self._has_tools and not text and finish_reason in (None, "tool_calls"):
                message["content"] = None  # A reply that is only calls has none.
            if tool_calls:
                if self._parameters.stream:
                    tool_calls = [{"index": call_index, **call} for call_index, call in enumerate(tool_calls)]
                message.update(content=text or None, tool_calls=tool_calls)
            choice["delta" if self._parameters.stream else "message"] = message
        else:
            choice["text"] = text
        if self._parameters.return_token_ids:
            choice["token_ids"] = token_ids
        return choice

    def finish_choice(
        self, choice: dict[str, Any], token_count: int, request: GenerationRequest, record: RequestRecord
    ) -> bytes:
        """Return the choice's last events. Without streaming, return the body after the last choice."""
        self.report_charge(choice["index"], token_count, request, record)
        return self._end_choice(choice)

    def report_charge(
        self, index: int, token_count: int, request: GenerationRequest, record: RequestRecord | None
    ) -> None:
        """Include a choice in `usage` and `shardex`. `record` is None while it is not durable."""
        self._output_token_counts[index] = token_count
        if record and index % (self._parameters.n or 1) == 0:  # Each prompt counts once.
            self._cached_token_counts[index] = record.cached_token_count
        provenance = self._provenances[index] = self._create_provenance(request, record)
        if self.choice_count > 1:
            provenance["request_id"] = request.request_id

    def fail_choice(self, index: int, error: Exception) -> bytes:
        """Like `finish_choice`, but the response fails if every choice has. Raise `error` unless one was charged."""
        failed_count = sum("error" in choice for choice in self._ended_choices.values()) + 1
        if failed_count == self.choice_count and not self._provenances:
            raise error
        choice = {**self.create_choice(index, "", [], "error"), "error": describe_error(error)}
        events = self.take_opening() + self._end_choice(choice)
        if failed_count == self.choice_count:
            return events.removesuffix(END_EVENT) + frame_event(encode_error(error, self._header["id"]))
        return events

    def _end_choice(self, choice: dict[str, Any]) -> bytes:
        self._ended_choices[choice["index"]] = choice
        parts = [choice]
        if "tool_calls" in choice.get("delta", ()):  # The SDKs handle `finish_reason` before the calls of its event.
            parts = [{**choice, "finish_reason": None}, {**choice, "delta": {"content": None}}]
        events: list[dict[str, Any]] = [{**self._header, "choices": [part]} for part in parts]
        if len(self._ended_choices) < self.choice_count:
            return b"".join(map(self._encode_event, parts)) if self._parameters.stream else b""
        output_token_count = sum(self._output_token_counts.values())
        usage = {
            "prompt_tokens": self._prompt_token_count,
            "completion_tokens": output_token_count,
            "total_tokens": self._prompt_token_count + output_token_count,
            "prompt_tokens_details": {"cached_tokens": sum(self._cached_token_counts.values())},
        }
        indexes = range(self.choice_count)
        provenances = list(map(self._provenances.get, indexes))
        provenance = provenances[0] if self.choice_count == 1 else {"choices": provenances}
        if not self._parameters.stream:
            choices = [self._ended_choices[index] for index in indexes]
            return _encode_json({**self._header, "choices": choices, "usage": usage, "shardex": provenance})
        if "usage" in self._header:
            events.append({**self._header, "choices": [], "usage": usage})
        events[-1]["shardex"] = provenance
        return b"".join(frame_event(_encode_json(event)) for event in events) + END_EVENT

    def _create_provenance(self, request: GenerationRequest, record: RequestRecord | None) -> dict[str, Any]:
        if record is None:
            return {"manifest_id": request.manifest.manifest_id, "jobs": None}
        jobs = [
            {
                "member_id": job.signed_receipt.receipt.member_id,
                "block_index": job.signed_receipt.receipt.block_index,
                "credit": job.credit,
            }
            for job in record.jobs
        ]
        provenance: dict[str, Any] = {"manifest_id": request.manifest.manifest_id, "jobs": jobs}
        if request.is_fully_verified or record.fee:
            provenance["fee"] = record.fee
        return provenance
