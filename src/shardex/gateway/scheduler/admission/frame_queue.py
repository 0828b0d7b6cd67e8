"""Holds a paced route's steps until their frame is due. No I/O and no clock.

- A stream's step is due one interval after its previous one was sent, so pacing never slows a stream further.
- A frame takes every waiting step along, up to the token budget. Frames that were apart therefore merge.
- Where the budget divides the steps, their frames keep a distance. A member merges those that queue behind one delay.
  The distance counts from when a frame was due, or each frame would add the event loop's delay to every token.
- A frame waits once more for a larger one that is in flight, or the two would never merge on a slow route.
- A new stream or a short prompt joins the route's next frame.
"""

import math
from typing import Generic, TypeVar

_TIMER_RESOLUTION_S = 0.002

StepT = TypeVar("StepT")


class FrameQueue(Generic[StepT]):
    def __init__(self) -> None:
        self.sent_at_s = -math.inf  # Of the latest frame.
        self._entries: list[tuple[float, StepT]] = []  # With the start of each step's interval.
        self._first_start_s = math.inf
        self._blocked_until_s = -math.inf
        self._held_until_s = -math.inf
        self._is_divided = False  # The latest frame left steps behind.

    @property
    def steps(self) -> list[StepT]:
        return [step for _, step in self._entries]

    def add_step(self, step: StepT, interval_start_s: float) -> bool:
        """Return whether the next frame is now due sooner."""
        self._entries.append((interval_start_s, step))
        if interval_start_s >= self._first_start_s and self._held_until_s == -math.inf:
            return False
        self._first_start_s, self._held_until_s = min(self._first_start_s, interval_start_s), -math.inf
        return True

    def get_due_s(self, interval_s: float) -> float:
        """Return inf if no step waits."""
        return max(self._first_start_s + interval_s, self._blocked_until_s, self._held_until_s)

    def hold_frame(self, interval_s: float, latest_s: float, now_s: float) -> bool:
        """Delay a due frame until the next step arrives. Return False at `latest_s`, or after two more intervals."""
        self._held_until_s = min(latest_s, self._first_start_s + 3 * interval_s)
        return now_s + _TIMER_RESOLUTION_S < self._held_until_s

    def take_frame(self, now_s: float, max_step_count: int, gap_s: float) -> list[StepT]:
        """Take the most urgent steps. The next frame is due `gap_s` after this one was."""
        due_s = min(now_s, self._blocked_until_s) if self._is_divided else now_s
        entries, self._entries, self._first_start_s, self.sent_at_s = self._entries, [], math.inf, now_s
        self._held_until_s, self._blocked_until_s = -math.inf, max(now_s, due_s + gap_s)
        self._is_divided = len(entries) > max_step_count
        if self._is_divided:
            entries.sort(key=lambda entry: entry[0])
            entries, self._entries = entries[:max_step_count], entries[max_step_count:]
            self._first_start_s = self._entries[0][0]
        return [step for _, step in entries]
