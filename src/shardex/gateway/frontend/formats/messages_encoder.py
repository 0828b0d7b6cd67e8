"""The JSON body and server-sent events of /v1/messages."""

from typing import Any

import msgspec

from shardex.errors import UnavailableError
from shardex.gateway.frontend.errors import encode_messages_error
from shardex.gateway.frontend.formats.block_encoder import Block, BlockEncoder, Event
from shardex.gateway.frontend.formats.encoder import Ending, Output
from shardex.gateway.frontend.responses import encode_json, frame_event
from shardex.model.text.reply_deltas import DeltaKind

_STOP_REASONS = {"stop": "end_turn", "length": "max_tokens", "tool_calls": "tool_use"}
_DELTA_FIELDS = {  # The type of a delta, and the key of its text.
    DeltaKind.REASONING: ("thinking_delta", "thinking"),
    DeltaKind.CONTENT: ("text_delta", "text"),
    DeltaKind.ARGUMENTS: ("input_json_delta", "partial_json"),
}


class MessagesEncoder(BlockEncoder):
    """Anthropic's SDKs parse partial arguments into an object, so an incomplete call must never look finished."""

    def finish_choice(self, index: int, output: Output, ending: Ending) -> bytes:
        events = self._add_output(output) + self._close_block()
        cached_count = self._cached_token_counts[index]
        usage = {
            "input_tokens": self._prompt_token_count - cached_count,
            "cache_read_input_tokens": cached_count,
            "cache_creation_input_tokens": 0,
            "output_tokens": self._output_token_counts[index],
        }
        stop = {"stop_reason": _STOP_REASONS[ending.reason], "stop_sequence": None}
        if ending.reason == "stop" and ending.stop_string:
            stop = {"stop_reason": "stop_sequence", "stop_sequence": ending.stop_string}
        provenance = {"shardex": self._provenances[index]}
        if not self._parameters.stream:
            return encode_json({**self._create_message(usage), **stop, **provenance})
        if ending.reason != "length" and not all(block.is_complete for block in self._blocks):
            error = UnavailableError("the model wrote an invalid tool call; repeat the request")
            return self._frame_events(events) + frame_event(encode_messages_error(error, self._request_id), "error")
        events += [{"type": "message_delta", "delta": stop, "usage": usage}, {"type": "message_stop", **provenance}]
        return self._frame_events(events)

    def _encode_opening(self) -> bytes:
        message = self._create_message({"input_tokens": self._prompt_token_count, "output_tokens": 0})
        return self._frame_events([{"type": "message_start", "message": {**message, "content": []}}])

    def _create_message(self, usage: dict[str, int]) -> dict[str, Any]:
        return {
            "id": self._request_id,
            "type": "message",
            "role": "assistant",
            "model": self._parameters.model,
            "content": list(map(_create_content_block, self._blocks)),
            "stop_reason": None,
            "stop_sequence": None,
            "usage": usage,
        }

    def _list_start_events(self, block: Block) -> list[Event]:
        return [{"type": "content_block_start", "index": block.index, "content_block": _create_content_block(block)}]

    def _create_delta_event(self, block: Block, text: str) -> Event:
        delta_type, key = _DELTA_FIELDS[block.kind]
        return {"type": "content_block_delta", "index": block.index, "delta": {"type": delta_type, key: text}}

    def _list_stop_events(self, block: Block) -> list[Event]:
        return [{"type": "content_block_stop", "index": block.index}] if block.is_complete else []


def _create_content_block(block: Block) -> dict[str, Any]:
    if block.kind is DeltaKind.REASONING:
        return {"type": "thinking", "thinking": block.get_text(), "signature": ""}
    if block.kind is DeltaKind.CONTENT:
        return {"type": "text", "text": block.get_text()}
    arguments = msgspec.Raw(block.get_text() if block.is_complete else "{}")
    return {"type": "tool_use", "id": block.call_id, "name": block.tool_name, "input": arguments}
