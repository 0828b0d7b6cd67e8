"""The event IDs of a held response, and the `Last-Event-ID` that resumes it. See docs/api.md#resuming.

An ID is `NAME:VALUE`, and a client sends the latest one of each name, with commas between them.

- `r:REQUEST_ID.CREATED` has the fields that every event of the response repeats.
- `INDEX:POSITION.SCHEDULER` says how much of a choice the events so far hold, and how its scheduler's ID starts.
- `gINDEX:SUFFIX` says how the first request ID of one of several choices ends, which names its generation.
- `INDEX:end.OUTPUT.REASONING.CACHED` has the token counts of a choice that has ended before the others.

A position counts the tokens that were disclosed, and one more for the end of a withheld call. The tokens after those
may still be replaced. Nothing here is trusted: a false ID only changes what its own sender is sent.
"""

import re
from typing import NamedTuple

from shardex.errors import InvalidInputError

HOLD_HEADER = "Shardex-Hold"
LAST_EVENT_ID_HEADER = "Last-Event-ID"
REDIRECT_HEADER = "Shardex-Redirect"  # The client would take a 421 to another gateway.
NO_EVENT_ID = "start"  # For a client that has received no ID.
SCHEDULER_PREFIX_LENGTH = 8
GENERATION_SUFFIX_LENGTH = 8
_RESPONSE_PATTERN = re.compile(r"r:([\w-]{1,128})\.(\d{1,12})", re.ASCII)
_POSITION_PATTERN = re.compile(r"(\d{1,3}):(\d{1,10})\.(\w{1,64})", re.ASCII)
_GENERATION_PATTERN = re.compile(r"g(\d{1,3}):([\w-]{1,64})", re.ASCII)
_END_PATTERN = re.compile(r"(\d{1,3}):end\.(\d{1,10})\.(\d{1,10})\.(\d{1,10})", re.ASCII)


class ChoiceUsage(NamedTuple):
    output_count: int
    reasoning_count: int
    cached_count: int


class ResponseCursor:
    """What the client has of a response."""

    def __init__(self, last_event_id: str = NO_EVENT_ID) -> None:
        self.request_id, self.created_at_s = "", 0
        self.positions: dict[int, int] = {}  # By choice index, as are the next three.
        self.scheduler_prefixes: dict[int, str] = {}
        self.generation_suffixes: dict[int, str] = {}
        self.ended_choices: dict[int, ChoiceUsage] = {}
        self.choice_count = 1
        self.unsent_id = b""  # It precedes the next events.
        for event_id in map(str.strip, last_event_id.split(",")):
            if match := _POSITION_PATTERN.fullmatch(event_id):
                self.positions[int(match[1])], self.scheduler_prefixes[int(match[1])] = int(match[2]), match[3]
            elif match := _GENERATION_PATTERN.fullmatch(event_id):
                self.generation_suffixes[int(match[1])] = match[2]
            elif match := _END_PATTERN.fullmatch(event_id):
                self.ended_choices[int(match[1])] = ChoiceUsage(*map(int, match.groups()[1:]))
            elif match := _RESPONSE_PATTERN.fullmatch(event_id):
                self.request_id, self.created_at_s = match[1], int(match[2])
            elif event_id != NO_EVENT_ID:
                raise InvalidInputError(f"{LAST_EVENT_ID_HEADER} has {event_id[:100]!r}, which no gateway has sent")

    @property
    def has_events(self) -> bool:
        return bool(self.positions or self.ended_choices)

    def is_same_generation(self, index: int, first_request_id: str) -> bool:
        """A choice without an event may get any generation."""
        return index not in self.positions or first_request_id.endswith(self.generation_suffixes[index])

    def set_choice_count(self, choice_count: int) -> None:
        """Raise InvalidInputError unless the IDs are those of such a response."""
        self.choice_count = choice_count
        if max([*self.positions, *self.ended_choices], default=0) >= choice_count or (
            len(self.ended_choices) == choice_count
        ):
            raise InvalidInputError(f"{LAST_EVENT_ID_HEADER} is not that of a response with {choice_count} choices")
        if choice_count == 1:
            self.generation_suffixes[0] = self.request_id
        missing_names = [f"g{index}" for index in self.positions.keys() - self.generation_suffixes.keys()]
        if self.has_events and (names := missing_names if self.request_id else ["r"]):
            raise InvalidInputError(f"{LAST_EVENT_ID_HEADER} lacks the ID `{names[0]}`; send the latest of each name")

    def set_request_id(self, request_id: str, created_at_s: int) -> None:
        self.unsent_id = b"id: r:%b.%d\n\n" % (request_id.encode(), created_at_s)

    def take_unsent_id(self) -> bytes:
        event_id, self.unsent_id = self.unsent_id, b""
        return event_id

    def add_end_id(self, events: bytes, index: int, usage: ChoiceUsage) -> bytes:
        return b"%b%bid: %d:end.%d.%d.%d\n\n" % (self.take_unsent_id(), events, index, *usage)


class ChoiceCursor:
    __slots__ = ("_format", "_generation_id", "_index", "_position", "_response", "is_skipping")

    def __init__(self, response: ResponseCursor, index: int) -> None:
        self.is_skipping = index in response.positions  # The client may have the next events.
        self._response = response
        self._index = index
        self._position = response.positions.get(index, -1)  # Of the client's latest ID.
        self.set_scheduler(response.scheduler_prefixes.get(index, ""))
        self._generation_id = b""  # It precedes the choice's first events.

    def has_tokens_beyond(self, token_count: int) -> bool:
        return token_count < self._position

    def set_generation(self, first_request_id: str) -> None:
        if self._response.choice_count > 1 and self._position < 0:
            suffix = first_request_id[-GENERATION_SUFFIX_LENGTH:]
            self._generation_id = b"id: g%d:%b\n\n" % (self._index, suffix.encode())

    def set_scheduler(self, scheduler_id: str) -> None:
        self._format = b"%%bid: %d:%%d.%b\n\n" % (self._index, scheduler_id[:SCHEDULER_PREFIX_LENGTH].encode())

    def add_id(self, events: bytes, position: int) -> bytes:
        """Return `events` and their ID, or nothing if the client has them."""
        if self.is_skipping and position <= self._position:
            return b""
        self.is_skipping, self._position = False, position
        if self._response.unsent_id or self._generation_id:
            events, self._generation_id = self._response.take_unsent_id() + self._generation_id + events, b""
        return self._format % (events, position)
