"""The JSON bodies and server-sent events of /v1/completions and /v1/chat/completions."""

import collections
from collections.abc import Sequence
from typing import Any

from shardex.gateway.frontend.errors import describe_error, encode_error
from shardex.gateway.frontend.event_ids import ChoiceUsage
from shardex.gateway.frontend.formats.encoder import Ending, Output, ResponseEncoder
from shardex.gateway.frontend.parameters import ChatParameters, Parameters
from shardex.gateway.frontend.responses import encode_json, frame_event
from shardex.model.text.reply_deltas import Delta, DeltaKind, merge_deltas

END_EVENT = b"data: [DONE]\n\n"


class CompletionsEncoder(ResponseEncoder):
    """The choice that ends last also ends the response."""

    def __init__(self, parameters: Parameters, prompt_token_count: int, choice_count: int) -> None:
        super().__init__(parameters, prompt_token_count, choice_count)
        self._is_chat = isinstance(parameters, ChatParameters)
        self.needs_opening &= self._is_chat
        self._has_tools = bool(parameters.get_callable_tool_names())
        self._call_counts: dict[int, int] = collections.defaultdict(int)  # By choice index.
        self._ended_choices: dict[int, dict[str, Any]] = {}
        chat_object = "chat.completion.chunk" if parameters.stream else "chat.completion"
        self._header: dict[str, Any] = {
            "id": "",
            "object": chat_object if self._is_chat else "text_completion",
            "created": 0,
            "model": parameters.model,
        }
        if parameters.stream and parameters.stream_options and parameters.stream_options.include_usage:
            self._header["usage"] = None
        self._text_event_format = b""

    def set_request_id(self, request_id: str) -> None:
        super().set_request_id(request_id)
        self._header.update(id=request_id, created=self.created_at_s)
        # Most events differ only in their index, text and token ID. `%.0a` takes the ID and prints nothing.
        self._text_event_format = frame_event(
            encode_json(self._header)[:-1].replace(b"%", b"%%")
            + b',"choices":[{"index":%d,"finish_reason":null,"logprobs":null,'
            + (b'"delta":{"content":%b}' if self._is_chat else b'"text":%b')
            + (b',"token_ids":[%d]}]}' if self._parameters.return_token_ids else b"%.0a}]}")
        )

    def encode_text_event(self, index: int, text: str, token_id: int) -> bytes:
        if self._has_tools:
            return super().encode_text_event(index, text, token_id)
        return self._text_event_format % (index, encode_json(text), token_id)

    def encode_events(self, index: int, output: Output) -> bytes:
        return self._encode_choice(self._create_choice(index, output))

    def finish_choice(self, index: int, output: Output, ending: Ending) -> bytes:
        self._reasoning_token_counts[index] = ending.reasoning_token_count
        return self._end_choice(self._create_choice(index, output, ending.reason))

    def restore_choice(self, index: int, usage: ChoiceUsage) -> None:
        super().restore_choice(index, usage)
        self._ended_choices[index] = {}

    def fail_choice(self, index: int, error: Exception) -> bytes:
        """The response fails if every choice has. Raise `error` unless one was charged."""
        failed_count = sum("error" in choice for choice in self._ended_choices.values()) + 1
        if failed_count == self.choice_count and not self._provenances:
            raise error
        choice = {**self._create_choice(index, Output(), "error"), "error": describe_error(error)}
        events = self.take_opening() + self._end_choice(choice)
        if failed_count == self.choice_count:
            return events.removesuffix(END_EVENT) + frame_event(encode_error(error, self._request_id))
        return events

    def _encode_opening(self) -> bytes:
        """OpenAI's SDKs append each new choice to a list, and apply a choice's first log probabilities twice."""
        logprobs: dict[str, Any] | None = None if self._parameters.get_top_logprob_count() is None else {"content": []}
        choices = [self._create_choice(index, Output(logprobs=logprobs)) for index in range(self.choice_count)]
        return b"".join(
            self._encode_choice({**choice, "delta": {"role": "assistant", **choice["delta"]}}) for choice in choices
        )

    def _encode_choice(self, choice: dict[str, Any]) -> bytes:
        return frame_event(encode_json({**self._header, "choices": [choice]}))

    def _create_choice(self, index: int, output: Output, finish_reason: str | None = None) -> dict[str, Any]:
        choice: dict[str, Any] = {"index": index, "finish_reason": finish_reason, "logprobs": output.logprobs}
        text = _join_texts(output.deltas, DeltaKind.CONTENT)
        if self._is_chat:
            message: dict[str, Any] = {"content": text}
            if not self._parameters.stream:
                message["role"] = "assistant"
            if self._has_tools and not text and finish_reason in (None, "tool_calls"):
                message["content"] = None  # A reply that is only calls has none.
            if reasoning := _join_texts(output.deltas, DeltaKind.REASONING):
                message["reasoning_content"] = reasoning
            if self._has_tools and (tool_calls := self._create_tool_calls(index, output.deltas)):
                message.update(content=text or None, tool_calls=tool_calls)
            choice["delta" if self._parameters.stream else "message"] = message
        else:
            choice["text"] = text
        if self._parameters.return_token_ids:
            choice["token_ids"] = output.token_ids
        return choice

    def _create_tool_calls(self, index: int, deltas: Sequence[Delta]) -> list[dict[str, Any]]:
        calls: list[dict[str, Any]] = []
        for kind, text in merge_deltas(deltas):
            if kind is DeltaKind.CALL_START:
                call_id = self._create_call_id(index, self._call_counts[index])
                calls.append({"id": call_id, "type": "function", "function": {"name": text}})
                self._call_counts[index] += 1
            elif kind is DeltaKind.ARGUMENTS:
                calls = calls or [{"function": {}}]  # The call began in an earlier event.
                calls[-1]["function"]["arguments"] = text
        if not self._parameters.stream:
            return calls
        return [{"index": number, **call} for number, call in enumerate(calls, self._call_counts[index] - len(calls))]

    def _end_choice(self, choice: dict[str, Any]) -> bytes:
        self._ended_choices[choice["index"]] = choice
        parts = [choice]
        if "tool_calls" in choice.get("delta", ()):  # The SDKs handle `finish_reason` before the calls of its event.
            parts = [{**choice, "finish_reason": None}, {**choice, "delta": {"content": None}}]
        events: list[dict[str, Any]] = [{**self._header, "choices": [part]} for part in parts]
        if len(self._ended_choices) < self.choice_count:
            return b"".join(map(self._encode_choice, parts)) if self._parameters.stream else b""
        output_token_count = sum(self._output_token_counts.values())
        usage = {
            "prompt_tokens": self._prompt_token_count,
            "completion_tokens": output_token_count,
            "total_tokens": self._prompt_token_count + output_token_count,
            "prompt_tokens_details": {"cached_tokens": sum(self._cached_token_counts.values())},
        }
        if reasoning_token_count := sum(self._reasoning_token_counts.values()):
            usage["completion_tokens_details"] = {"reasoning_tokens": reasoning_token_count}
        indexes = range(self.choice_count)
        provenances = list(map(self._provenances.get, indexes))
        provenance = provenances[0] if self.choice_count == 1 else {"choices": provenances}
        if not self._parameters.stream:
            choices = [self._ended_choices[index] for index in indexes]
            return encode_json({**self._header, "choices": choices, "usage": usage, "shardex": provenance})
        if "usage" in self._header:
            events.append({**self._header, "choices": [], "usage": usage})
        events[-1]["shardex"] = provenance
        return b"".join(frame_event(encode_json(event)) for event in events) + END_EVENT


def _join_texts(deltas: Sequence[Delta], kind: DeltaKind) -> str:
    return "".join([delta.text for delta in deltas if delta.kind is kind])
