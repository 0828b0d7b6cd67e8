"""The parts of a parsed reply, and when each may be sent.

A client may run a call as soon as its arguments are valid JSON, so a call is complete once its closing brace is sent.

1. The name and arguments of a streamed call are released as they are written, except for that brace.
2. The brace is released with the start of the next streamed call, or at the end.
3. Any other call is withheld until the end, with all that follows it.
4. If a call is invalid, the withheld calls become content. A streamed call that is invalid never gets its brace.
"""

import enum
import itertools
from collections.abc import Collection, Iterable
from typing import NamedTuple

from shardex.model.text.reply_format import MARKER_REMOVAL_TABLE


class DeltaKind(enum.Enum):
    REASONING = enum.auto()
    CONTENT = enum.auto()
    CALL_START = enum.auto()  # Its text is the tool's name.
    ARGUMENTS = enum.auto()
    CALL_END = enum.auto()  # The call is complete and valid.


class Delta(NamedTuple):
    kind: DeltaKind
    text: str = ""


_CALL_CLOSING = (Delta(DeltaKind.ARGUMENTS, "}"), Delta(DeltaKind.CALL_END))


def merge_deltas(deltas: Iterable[Delta]) -> list[Delta]:
    """Join adjacent deltas of one kind. Arguments separate any two calls."""
    groups = itertools.groupby(deltas, lambda delta: delta.kind)
    return [Delta(kind, "".join(delta.text for delta in group)) for kind, group in groups]


def list_calls(deltas: Iterable[Delta]) -> list[tuple[str, str]]:
    """Return the name and arguments of each call that starts in `deltas`."""
    pairs = itertools.pairwise(merge_deltas(deltas))
    return [(start.text, arguments.text) for start, arguments in pairs if start.kind is DeltaKind.CALL_START]


class DeltaQueue:
    def __init__(self, recorded_texts: list[str], streamed_names: Collection[str]) -> None:
        """`recorded_texts` is the reader's. This class clears it whenever all text so far has been released."""
        self.released: list[Delta] = []
        self.withheld: list[Delta] = []  # After `_closing`.
        self.call_count = 0
        self._rejected_count = 0  # Of streamed calls that turned out to be drafts. They stay unclosed.
        self.has_streamed_call = False
        self._recorded_texts = recorded_texts
        self.streamed_names = streamed_names
        self._closing: tuple[Delta, ...] = ()  # Of the latest streamed call.
        self._has_candidate = False  # The reader is in text that may be calls.
        self._has_withheld_call = False
        self._is_streaming = False
        self._has_content = False
        self._whitespace = ""  # It is dropped unless text of its kind follows.

    @property
    def is_in_call(self) -> bool:
        """Whether a call may have begun. It stays true after any call that was not rejected before its release."""
        return self._has_candidate or self._has_withheld_call or self.has_streamed_call

    @property
    def has_incomplete_call(self) -> bool:
        """Whether a call was read to its end, but its closing brace is not released."""
        return bool(self._closing) or self._has_withheld_call

    def count_excess_calls(self, max_call_count: int) -> int:
        return self.call_count - self._rejected_count - max_call_count

    def add_text(self, kind: DeltaKind, text: str, trimmed_characters: str | None = "") -> None:
        """Defer the `trimmed_characters` at the end of `text`. None means any whitespace, as in `str.rstrip`."""
        text = text if text.isascii() else text.translate(MARKER_REMOVAL_TABLE)
        if not (kept_text := text.rstrip(trimmed_characters)):
            self._whitespace += text
            return
        text, self._whitespace = self._whitespace + kept_text, text[len(kept_text) :]
        if self.has_incomplete_call:
            self.withheld.append(Delta(kind, text if self._has_content else text.lstrip()))
        else:
            self.released.append(Delta(kind, text))
            self._recorded_texts.clear()
        self._has_content |= kind is DeltaKind.CONTENT

    def take_whitespace(self) -> str:
        whitespace, self._whitespace = self._whitespace, ""
        return whitespace

    def begin_candidate(self, tag: str) -> None:
        """Report that calls may follow `tag`, which has just been read."""
        if not self.has_incomplete_call:
            self._recorded_texts[:] = [self._whitespace, tag]
        self._has_candidate = True

    def end_candidate(self) -> None:
        self._has_candidate = False

    def begin_call(self, name: str, can_stream: bool) -> None:
        self._whitespace = ""
        self.call_count += 1
        self.withheld.append(Delta(DeltaKind.CALL_START, name))
        if can_stream and name in self.streamed_names and not self._has_withheld_call:
            self.released += [*self._closing, *self.withheld]
            self._closing, self.withheld = (), []
            self._is_streaming = self.has_streamed_call = True
        else:
            self._has_withheld_call = True
        self.add_arguments("{")

    def add_arguments(self, text: str) -> None:
        """`begin_call` and `end_call` add the outer braces."""
        if text:
            (self.released if self._is_streaming else self.withheld).append(Delta(DeltaKind.ARGUMENTS, text))
            if self._is_streaming:
                self._recorded_texts.clear()

    def end_call(self) -> None:
        if self._is_streaming:
            self._closing, self._is_streaming = _CALL_CLOSING, False
            self._recorded_texts.clear()
        else:
            self.withheld += _CALL_CLOSING

    def reject_calls(self, includes_streamed_call: bool = False) -> None:
        """Turn the text of the withheld calls into content."""
        text = "".join(self._recorded_texts)
        self.call_count -= sum(delta.kind is DeltaKind.CALL_START for delta in self.withheld)
        self.withheld, self._whitespace, self._has_content = [], "", True
        self._has_candidate = self._has_withheld_call = self._is_streaming = False
        if includes_streamed_call and self._closing:
            self._closing, self._rejected_count = (), self._rejected_count + 1
        self.add_text(DeltaKind.CONTENT, text)

    def drop_calls_after(self, max_call_count: int) -> None:
        """The calls beyond `max_call_count` must have been withheld."""
        starts = [index for index, delta in enumerate(self.withheld) if delta.kind is DeltaKind.CALL_START]
        if (excess_count := self.count_excess_calls(max_call_count)) > 0:
            index, self.call_count = starts[-excess_count], self.call_count - excess_count
            self.withheld[index:] = [delta for delta in self.withheld[index:] if delta.kind is DeltaKind.CONTENT]

    def take_released(self) -> list[Delta]:
        deltas, self.released = self.released, []
        return deltas

    def take_all(self) -> list[Delta]:
        """Return what is left at the end of the reply."""
        whitespace = [Delta(DeltaKind.CONTENT, self._whitespace)] if self._whitespace and not self.call_count else []
        return [*self.take_released(), *self._closing, *self.withheld, *whitespace]
