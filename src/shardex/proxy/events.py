"""Joins the responses to one held request into a single stream of events, without I/O. See docs/api.md#resuming.

An event is passed on only once an event ID, or the end of the response, follows it. So the events that were passed on
are exactly those that `Last-Event-ID` names, wherever the connection breaks.
"""

import re
import secrets

from shardex.gateway.frontend.event_ids import HOLD_HEADER, LAST_EVENT_ID_HEADER, NO_EVENT_ID

_FINAL_EVENT = re.compile(
    rb'data: (\[DONE]|\{"error")|event: (error|message_stop|response\.(completed|incomplete|failed))\n'
)


class EventJoiner:
    """Events are returned without their final blank line. Without `is_held`, each is returned as it arrives."""

    __slots__ = ("_event_ids", "_last_event", "_pending_events", "_remainder", "hold_key", "interruption_count")

    def __init__(self, is_held: bool = True) -> None:
        self.hold_key = secrets.token_hex(16) if is_held else ""
        self.interruption_count = 0
        self._event_ids: dict[bytes, bytes] = {}  # The latest line of each name.
        self._last_event = b""  # Other than an ID or a comment.
        self._pending_events: list[bytes] = []
        self._remainder = b""  # The bytes after the last complete event.

    @property
    def has_events(self) -> bool:
        return bool(self._event_ids)

    @property
    def is_complete(self) -> bool:
        """Whether a stream's final event has arrived. A reverse proxy may report a gateway's crash as a normal end."""
        return bool(_FINAL_EVENT.match(self._last_event))

    def get_headers(self) -> dict[str, str]:
        """Return those of the next request."""
        headers = {HOLD_HEADER: self.hold_key} if self.hold_key else {}
        if self.interruption_count:
            event_ids = b",".join(line[len(b"id: ") :] for line in self._event_ids.values())
            headers[LAST_EVENT_ID_HEADER] = event_ids.decode() or NO_EVENT_ID
        return headers

    def add_bytes(self, received: bytes) -> list[bytes]:
        events = (self._remainder + received).split(b"\n\n")
        self._remainder = events.pop()
        for event in reversed(events):
            if not event.startswith((b"id: ", b":")):
                self._last_event = event
                break
        if not self.hold_key:
            return events
        complete_events, pending_events = [], self._pending_events
        for event in events:
            if event.startswith(b"id: "):
                self._event_ids[event[: event.find(b":", len(b"id: "))]] = event
                complete_events += pending_events
                pending_events.clear()
            elif pending_events or not event.startswith(b":"):
                pending_events.append(event)
            else:  # A keep-alive.
                complete_events.append(event)
        return complete_events

    def end_response(self) -> list[bytes]:
        """Return the last events of a response that has ended normally."""
        events, self._pending_events = self._pending_events, []
        return events

    def interrupt_response(self) -> None:
        self.interruption_count += 1
        self._last_event = b"" if self._pending_events else self._last_event
        self._pending_events, self._remainder = [], b""
