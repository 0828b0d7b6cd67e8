"""Splits a chat reply into reasoning, content and tool calls, as it is generated. See journal/reply-parsing.md.

- Reasoning is recognized only at the start of the reply. A call within it is a draft, and stays reasoning.
- A call follows a start tag, after any content. A tag that no call follows is content.
- Without a tag, JSON is a call only if the reply holds nothing else, and `allows_untagged_calls` is set.
- A lone end tag of the reasoning turns the calls before it into content.
- After an invalid call, the rest of the reply is content.
- The result does not depend on how the text is split into tokens.
"""

import functools
import re
from collections.abc import Collection, Mapping
from typing import NamedTuple

from shardex.model.text.call_reader import CallReader, InvalidCallError
from shardex.model.text.reply_deltas import Delta, DeltaKind, DeltaQueue, list_calls
from shardex.model.text.reply_format import (
    CALL_START_TAGS,
    FUNCTION_TAGS,
    MARKER_SPELLING_TABLE,
    THINK_TAGS,
    HarmonyTag,
    ReasoningState,
    ReplyFormat,
)
from shardex.model.text.reply_reader import ReplyReader, Steps

_NEWLINES_PATTERN = re.compile(r"\n*")
_RECIPIENT_PATTERN = re.compile(r"\bto=functions\.([^\s<]+)")
_ANALYSIS_PATTERN = re.compile(rf"{re.escape(HarmonyTag.CHANNEL)}\s*analysis")


class ToolOptions(NamedTuple):
    schemas: Mapping[str, object] = {}  # Of the tools that may be called, by name.
    streamed_names: Collection[str] = ()  # The calls of other tools are withheld.
    allows_untagged_calls: bool = False
    is_constrained: bool = False  # A grammar writes either JSON content or one call.
    is_required: bool = False
    max_call_count: int | None = None


class ReplyParser:
    def __init__(self, reply_format: ReplyFormat, reasoning_state: ReasoningState, tools: ToolOptions) -> None:
        self.is_transparent = False  # All further text is content, so the caller may skip `add_text` without markers.
        self._format = reply_format
        self._tools = tools
        self._reader = reader = ReplyReader()
        self._queue = DeltaQueue(reader.recorded_texts, tools.streamed_names)
        self._calls = CallReader(reader, self._queue, reply_format, tools.schemas, tools.max_call_count)
        self._write_content = functools.partial(self._queue.add_text, DeltaKind.CONTENT)
        self._steps = self._read_harmony_messages() if reply_format.is_harmony else self._read_reply(reasoning_state)

    @property
    def is_in_call(self) -> bool:
        return self._queue.is_in_call

    @property
    def has_streamed_call(self) -> bool:
        return self._queue.has_streamed_call

    def withhold_calls(self) -> None:
        """Neither complete nor begin a call before `finish_reply`."""
        self._queue.streamed_names = ()

    def add_text(self, text: str) -> list[Delta]:
        """Return the deltas that may be sent now. `text` has markers for special tokens."""
        self._reader.unread_text += text
        next(self._steps, None)
        return self._queue.take_released()

    def end_text(self, text: str) -> list[tuple[str, str]]:
        """Add the last text. Return the name and arguments of each withheld call."""
        self._reader.unread_text += text
        self._reader.is_ended = True
        next(self._steps, None)
        return list_calls(self._queue.withheld)

    def finish_reply(self, accepts_withheld_calls: bool = True) -> tuple[list[Delta], int]:
        """Return the remaining deltas and the reply's number of calls, after `end_text`."""
        queue, max_call_count = self._queue, self._tools.max_call_count
        if not accepts_withheld_calls:
            queue.reject_calls()
        if max_call_count is not None:
            queue.drop_calls_after(max_call_count)
        return queue.take_all(), queue.call_count

    def _read_reply(self, reasoning_state: ReasoningState) -> Steps[None]:
        has_reasoning = yield from self._read_reasoning(reasoning_state)
        if self._tools.schemas:
            # Without its start tag, only the end tag shows that the text before it was reasoning.
            end_tags = () if has_reasoning else (self._format.get_marker(self._format.reasoning_tags[1]),)
            if (yield from self._read_content_and_calls(end_tags)):
                yield from self._read_content_and_calls(())
        else:
            self._write_content(self._queue.take_whitespace())
            self.is_transparent = True
        yield from self._reader.read_rest(self._write_content)

    def _read_reasoning(self, state: ReasoningState) -> Steps[bool]:
        """Return whether the reply or its prompt has closed a reasoning."""
        reader, queue = self._reader, self._queue
        start_tag, end_tag = map(self._format.get_marker, self._format.reasoning_tags)
        # Templates put newlines around these tags when they render the history, and not around Mistral's.
        has_newlines = self._format.reasoning_tags == THINK_TAGS
        if state is not ReasoningState.OPEN:
            whitespace = yield from reader.read_run()
            if not (yield from reader.read_tag(start_tag)):
                self._write_content(whitespace.lstrip("\n") if state is ReasoningState.CLOSED else whitespace, None)
                return state is ReasoningState.CLOSED
        if has_newlines:
            yield from reader.read_run(_NEWLINES_PATTERN)
        trimmed_characters = "\n" if has_newlines else ""
        yield from reader.read_until(
            (end_tag,), lambda text: queue.add_text(DeltaKind.REASONING, text, trimmed_characters)
        )
        queue.take_whitespace()
        if has_newlines:
            yield from reader.read_run(_NEWLINES_PATTERN)
        return True

    def _read_content_and_calls(self, end_tags: tuple[str, ...]) -> Steps[bool]:
        """Return whether one of `end_tags` was read, which makes all calls before it content."""
        reader, queue, tools, get_marker = self._reader, self._queue, self._tools, self._format.get_marker
        write_content = functools.partial(self._write_content, trimmed_characters=None)
        tags = (*map(get_marker, CALL_START_TAGS), *map(get_marker, FUNCTION_TAGS[: self._format.has_function_tags]))
        write_content((yield from reader.read_run()))
        tag = yield from reader.read_tag(*tags)
        if not tag and tools.allows_untagged_calls and (yield from reader.peek_character()) in ("{", "["):
            yield from self._read_untagged_calls()
        if tools.is_constrained and not tag:
            return False  # A tag within JSON content is part of a string.
        try:
            while (tag := tag or (yield from reader.read_until((*tags, *end_tags), write_content))) in tags:
                queue.begin_candidate(tag)
                mention = yield from self._calls.read_tagged_calls(tag)
                queue.end_candidate()
                write_content("" if mention is None else tag + mention)
                tag = ""
        except InvalidCallError:
            queue.reject_calls()
            tag = (yield from reader.read_until(end_tags, self._write_content)) if end_tags else ""
        if tag and queue.has_incomplete_call:
            queue.reject_calls(includes_streamed_call=True)
        else:
            write_content(tag)
        return bool(tag)

    def _read_untagged_calls(self) -> Steps[None]:
        """Only the end of the reply shows that they are not part of an answer, unless a call is required."""
        self._queue.begin_candidate("")
        try:
            yield from self._calls.read_json_calls(can_stream=self._tools.is_required)
            if (yield from self._reader.peek_character()):
                raise InvalidCallError
        except InvalidCallError:
            self._queue.reject_calls()
        self._queue.end_candidate()

    def _read_harmony_messages(self) -> Steps[None]:
        """Each message is a header, which names its channel and any recipient, and a text."""
        reader, queue, get_marker = self._reader, self._queue, self._format.get_marker
        end_tags = (get_marker(HarmonyTag.END), get_marker(HarmonyTag.CALL))
        while True:
            parts: list[str] = []
            has_text = yield from reader.read_until((get_marker(HarmonyTag.MESSAGE),), parts.append)
            header = "".join(parts).translate(MARKER_SPELLING_TABLE)
            if not has_text:
                is_header = any(tag in header for tag in (HarmonyTag.START, HarmonyTag.CHANNEL, " to="))
                self._write_content("" if is_header else "".join(parts))
                return
            if (recipient := _RECIPIENT_PATTERN.search(header)) and recipient[1] in self._tools.schemas:
                queue.begin_candidate("")
                try:
                    yield from self._calls.read_named_call(recipient[1])
                except InvalidCallError:
                    queue.reject_calls()
                queue.end_candidate()
                yield from reader.read_until(end_tags, functools.partial(self._write_content, trimmed_characters=None))
            else:
                kind = DeltaKind.REASONING if _ANALYSIS_PATTERN.search(header) else DeltaKind.CONTENT
                yield from reader.read_until(end_tags, functools.partial(queue.add_text, kind))
