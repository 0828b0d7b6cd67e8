"""Responses and Messages both present one choice as a sequence of blocks: reasoning, content or a call."""

import abc
import dataclasses
from typing import Any

from shardex.gateway.frontend.formats.encoder import Output, ResponseEncoder
from shardex.gateway.frontend.parameters import Parameters
from shardex.gateway.frontend.responses import encode_json, frame_event
from shardex.model.text.reply_deltas import DeltaKind, merge_deltas

Event = dict[str, Any]
_EMPTY_COMMENT = b":\n\n"


@dataclasses.dataclass(slots=True)
class Block:
    kind: DeltaKind  # REASONING, CONTENT, or ARGUMENTS for a call.
    index: int
    tool_name: str = ""
    call_id: str = ""
    texts: list[str] = dataclasses.field(default_factory=list)
    is_complete: bool = False  # Only a call can stay incomplete.

    def get_text(self) -> str:
        return "".join(self.texts)


class BlockEncoder(ResponseEncoder):
    def __init__(self, parameters: Parameters, prompt_token_count: int, choice_count: int) -> None:
        super().__init__(parameters, prompt_token_count, choice_count)
        self._blocks: list[Block] = []
        self._open_block: Block | None = None

    def encode_events(self, index: int, output: Output) -> bytes:
        return self._frame_events(self._add_output(output)) or _EMPTY_COMMENT

    def _add_output(self, output: Output) -> list[Event]:
        events = []
        for kind, text in merge_deltas(output.deltas):
            if kind is DeltaKind.CALL_END:
                events += self._close_block(is_call_complete=True)
            elif kind is DeltaKind.CALL_START:
                call_id = self._create_call_id(0, len(self._blocks))
                events += self._add_block(Block(DeltaKind.ARGUMENTS, len(self._blocks), text, call_id))
            else:
                if not (self._open_block and self._open_block.kind is kind):
                    events += self._add_block(Block(kind, len(self._blocks)))
                self._blocks[-1].texts.append(text)
                events.append(self._create_delta_event(self._blocks[-1], text))
        return events

    def _add_block(self, block: Block) -> list[Event]:
        events = self._close_block() + self._list_start_events(block)
        self._blocks.append(block)
        self._open_block = block
        return events

    def _close_block(self, is_call_complete: bool = False, is_truncated: bool = False) -> list[Event]:
        block, self._open_block = self._open_block, None
        if block is None:
            return []
        block.is_complete = is_call_complete or not (is_truncated or block.kind is DeltaKind.ARGUMENTS)
        return self._list_stop_events(block)

    def _frame_events(self, events: list[Event]) -> bytes:
        return b"".join([frame_event(encode_json(event), event["type"]) for event in events])

    @abc.abstractmethod
    def _list_start_events(self, block: Block) -> list[Event]: ...

    @abc.abstractmethod
    def _create_delta_event(self, block: Block, text: str) -> Event: ...

    @abc.abstractmethod
    def _list_stop_events(self, block: Block) -> list[Event]: ...
