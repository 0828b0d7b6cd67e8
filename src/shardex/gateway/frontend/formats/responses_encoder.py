"""The JSON body and server-sent events of /v1/responses."""

import itertools
from typing import Any

from shardex.gateway.frontend.formats.block_encoder import Block, BlockEncoder, Event
from shardex.gateway.frontend.formats.encoder import Ending, Output
from shardex.gateway.frontend.formats.responses_request import ResponsesParameters
from shardex.gateway.frontend.responses import encode_json
from shardex.model.text.reply_deltas import DeltaKind

_ID_PREFIXES = {DeltaKind.REASONING: "rs", DeltaKind.CONTENT: "msg", DeltaKind.ARGUMENTS: "fc"}
_EVENT_PREFIXES = {
    DeltaKind.REASONING: "response.reasoning_text",
    DeltaKind.CONTENT: "response.output_text",
    DeltaKind.ARGUMENTS: "response.function_call_arguments",
}


class ResponsesEncoder(BlockEncoder):
    def __init__(self, parameters: ResponsesParameters, prompt_token_count: int, choice_count: int) -> None:
        super().__init__(parameters, prompt_token_count, choice_count)
        self._namespaced_names = parameters.namespaced_names
        self._sequence_numbers = itertools.count()
        self._response: dict[str, Any] = {
            **parameters.echoed_fields,
            "id": "",
            "object": "response",
            "created_at": 0,
            "model": parameters.model,
            "status": "in_progress",
            "store": False,
            "error": None,
            "incomplete_details": None,
            "output": [],
            "usage": None,
        }

    def set_request_id(self, request_id: str) -> None:
        super().set_request_id(request_id)
        self._response.update(id=request_id, created_at=self.created_at_s)

    def finish_choice(self, index: int, output: Output, ending: Ending) -> bytes:
        output_token_count, is_truncated = self._output_token_counts[index], ending.reason == "length"
        events = self._add_output(output) + self._close_block(is_truncated=is_truncated)
        response = {
            **self._response,
            "status": "incomplete" if is_truncated else "completed",
            "incomplete_details": {"reason": "max_output_tokens"} if is_truncated else None,
            "output": list(map(self._create_item, self._blocks)),
            "usage": {
                "input_tokens": self._prompt_token_count,
                "input_tokens_details": {"cached_tokens": self._cached_token_counts[index], "cache_write_tokens": 0},
                "output_tokens": output_token_count,
                "output_tokens_details": {"reasoning_tokens": ending.reasoning_token_count},
                "total_tokens": self._prompt_token_count + output_token_count,
            },
            "shardex": self._provenances[index],
        }
        if not self._parameters.stream:
            return encode_json(response)
        last_event = {"type": f"response.{response['status']}", "response": response, "shardex": response["shardex"]}
        return self._frame_events([*events, last_event])

    def _encode_opening(self) -> bytes:
        types = ("response.created", "response.in_progress")
        return self._frame_events([{"type": each, "response": self._response} for each in types])

    def _frame_events(self, events: list[Event]) -> bytes:
        return super()._frame_events([{**event, "sequence_number": next(self._sequence_numbers)} for event in events])

    def _list_start_events(self, block: Block) -> list[Event]:
        item = {**self._create_item(block), "status": "in_progress"}
        events = [{"type": "response.output_item.added", "output_index": block.index, "item": item}]
        if block.kind is not DeltaKind.ARGUMENTS:
            (part,), item["content"] = item["content"], []
            events.append(self._create_event("response.content_part.added", block, part=part))
        return events

    def _create_delta_event(self, block: Block, text: str) -> Event:
        return self._create_text_event("delta", block, delta=text)

    def _list_stop_events(self, block: Block) -> list[Event]:
        item = self._create_item(block)
        if block.kind is DeltaKind.ARGUMENTS:
            events = [self._create_text_event("done", block, name=item["name"], arguments=item["arguments"])]
        else:
            (part,) = item["content"]
            events = [
                self._create_text_event("done", block, text=part["text"]),
                self._create_event("response.content_part.done", block, part=part),
            ]
        return [*events, {"type": "response.output_item.done", "output_index": block.index, "item": item}]

    def _create_text_event(self, suffix: str, block: Block, **fields: object) -> Event:
        event = self._create_event(f"{_EVENT_PREFIXES[block.kind]}.{suffix}", block, **fields)
        return {**event, "logprobs": []} if block.kind is DeltaKind.CONTENT else event

    def _create_event(self, event_type: str, block: Block, **fields: object) -> Event:
        event = {"type": event_type, "item_id": self._get_item_id(block), "output_index": block.index, **fields}
        return event if block.kind is DeltaKind.ARGUMENTS else {**event, "content_index": 0}

    def _get_item_id(self, block: Block) -> str:
        return f"{_ID_PREFIXES[block.kind]}_{self._request_id}_{block.index}"

    def _create_item(self, block: Block) -> dict[str, Any]:
        item = {"id": self._get_item_id(block), "status": "completed" if block.is_complete else "incomplete"}
        text = block.get_text()
        if block.kind is DeltaKind.REASONING:
            return {**item, "type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": text}]}
        if block.kind is DeltaKind.CONTENT:
            part = {"type": "output_text", "text": text, "annotations": [], "logprobs": []}
            return {**item, "type": "message", "role": "assistant", "content": [part]}
        names = self._namespaced_names.get(block.tool_name, {"name": block.tool_name})
        return {**item, "type": "function_call", "call_id": block.call_id, **names, "arguments": text}
