"""The life cycles of the two ends of a token stream, without I/O.

The scheduler sends tokens and ends the output. The front end then closes the stream with the number of tokens that it
wrote, and the scheduler records that number and sends the result. A buffered output is recorded first, so there the
result precedes the close. Either end may give up at any time, so each table also has the other order.

An event that a state does not list is late or repeated, and is ignored. So a stream is closed once, and no token is
written after its close.

A stream whose client may resume has a **hold** at its scheduler, with a third life cycle. Several front ends may attach
to it in turn, each with its own life cycle. The scheduler's end gets one close, which the hold derives from theirs.
"""

import enum
from collections.abc import Mapping
from typing import Generic, TypeVar

StateT = TypeVar("StateT", bound=enum.Enum)


class Event(enum.IntEnum):
    START = enum.auto()
    OUTPUT = enum.auto()  # Tokens, or another message that changes or queries them.
    END = enum.auto()
    ABORT = enum.auto()
    RESULT = enum.auto()
    CLOSE = enum.auto()  # At the scheduler, also the timeout of a lost front end.
    ATTACH = enum.auto()
    DETACH = enum.auto()  # The front end, or its client's connection, is lost.
    RETRY = enum.auto()  # An attachment waits for the store, so its client may have to try again.
    DELIVER = enum.auto()  # A front end has written the whole output.
    RELEASE = enum.auto()  # A timeout, an eviction, a cancellation, or a failure that no continuation would overcome.


class FrontendState(enum.IntEnum):
    OPENING = enum.auto()
    RECEIVING = enum.auto()
    ENDING = enum.auto()  # The output waits for the client, or for other choices.
    CLOSED = enum.auto()  # It waits for the result.
    RECORDED = enum.auto()  # It has the result, and must still close.
    DONE = enum.auto()


class SchedulerState(enum.IntEnum):
    GENERATING = enum.auto()
    ENDING = enum.auto()
    CLOSED = enum.auto()  # The sent tokens are known, and must still be recorded.
    RECORDED = enum.auto()  # It waits for the close.
    DONE = enum.auto()


class HoldState(enum.IntEnum):
    ATTACHED = enum.auto()
    HELD = enum.auto()  # The generation continues without a front end.
    DELIVERED = enum.auto()  # The output is paid, and is kept because its end may not have reached the client.
    ENDING = enum.auto()  # The generation has failed or was given up, and its sent tokens are not yet counted.
    INTERRUPTED = enum.auto()  # Only the paid tokens are replayed, until a continuation replaces it.
    RELEASED = enum.auto()


_F, _S, _H = FrontendState, SchedulerState, HoldState
FRONTEND_TRANSITIONS: Mapping[FrontendState, Mapping[Event, FrontendState]] = {
    _F.OPENING: {Event.START: _F.RECEIVING, Event.RESULT: _F.RECORDED, Event.CLOSE: _F.CLOSED},
    _F.RECEIVING: {
        Event.OUTPUT: _F.RECEIVING,
        Event.ABORT: _F.RECEIVING,
        Event.END: _F.ENDING,
        Event.RESULT: _F.RECORDED,
        Event.CLOSE: _F.CLOSED,
    },
    _F.ENDING: {Event.ABORT: _F.ENDING, Event.RESULT: _F.RECORDED, Event.CLOSE: _F.CLOSED},
    _F.CLOSED: {Event.RESULT: _F.DONE},
    _F.RECORDED: {Event.CLOSE: _F.DONE},
    _F.DONE: {},
}
SCHEDULER_TRANSITIONS: Mapping[SchedulerState, Mapping[Event, SchedulerState]] = {
    _S.GENERATING: {
        Event.START: _S.GENERATING,
        Event.OUTPUT: _S.GENERATING,
        Event.ABORT: _S.GENERATING,
        Event.END: _S.ENDING,
        Event.RESULT: _S.RECORDED,
        Event.CLOSE: _S.CLOSED,
    },
    _S.ENDING: {Event.ABORT: _S.ENDING, Event.RESULT: _S.RECORDED, Event.CLOSE: _S.CLOSED},
    _S.CLOSED: {Event.RESULT: _S.DONE},
    _S.RECORDED: {Event.CLOSE: _S.DONE},
    _S.DONE: {},
}
_HOLD_ENDINGS = {Event.ABORT: _H.ENDING, Event.CLOSE: _H.RELEASED, Event.RELEASE: _H.RELEASED}
HOLD_TRANSITIONS: Mapping[HoldState, Mapping[Event, HoldState]] = {
    _H.ATTACHED: {Event.ATTACH: _H.ATTACHED, Event.DETACH: _H.HELD, Event.DELIVER: _H.DELIVERED, **_HOLD_ENDINGS},
    _H.HELD: {Event.ATTACH: _H.ATTACHED, Event.RETRY: _H.HELD, Event.DELIVER: _H.DELIVERED, **_HOLD_ENDINGS},
    _H.DELIVERED: {Event.ATTACH: _H.DELIVERED, Event.RETRY: _H.DELIVERED, Event.RELEASE: _H.RELEASED},
    _H.ENDING: {Event.RESULT: _H.INTERRUPTED, Event.RELEASE: _H.RELEASED},
    _H.INTERRUPTED: {Event.ATTACH: _H.INTERRUPTED, Event.RETRY: _H.INTERRUPTED, Event.RELEASE: _H.RELEASED},
    _H.RELEASED: {},
}


class StateMachine(Generic[StateT]):
    __slots__ = ("_events", "_transitions", "state")

    def __init__(self, transitions: Mapping[StateT, Mapping[Event, StateT]], state: StateT) -> None:
        self.state = state
        self._transitions = transitions
        self._events = transitions[state]

    def accepts_event(self, event: Event) -> bool:
        return event in self._events

    def apply_event(self, event: Event) -> bool:
        """Return False if `event` must be ignored."""
        if (state := self._events.get(event)) is None:
            return False
        self.state, self._events = state, self._transitions[state]
        return True
