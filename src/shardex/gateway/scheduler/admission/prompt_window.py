"""A slow start for prompts whose members share an unknown number of cores. No I/O and no clock.

A queue of prompts shows as a delay only once it is too long to be on time. Its drain rate is known much sooner, so the
waiting prompts may need at most the time of those that ended in about the last DRAIN_TIME_S. With idle cores, that
window doubles whenever its prompts have ended, so a burst waits for it instead of being refused.
Loads are those of `LoadLimit`.
"""

import math

from shardex.errors import OverloadedError

DRAIN_TIME_S = 1.0
WINDOW_RETRY_INTERVAL_S = 0.05
# The initial window is the larger of these. The count keeps a few long prompts from closing it.
MIN_WINDOW_LOAD = 0.25
MIN_WINDOW_PROMPT_COUNT = 8


class PromptWindowError(OverloadedError):
    """The window is full, and the request should be offered again after WINDOW_RETRY_INTERVAL_S."""


class PromptWindow:
    def __init__(self) -> None:
        self._ended_load = 0.0

    def record_prompt(self, load: float) -> None:
        self._ended_load += load

    def decay_window(self, elapsed_s: float) -> None:
        self._ended_load *= math.exp(-elapsed_s / DRAIN_TIME_S)

    def is_full(self, waiting_load: float, waiting_count: int) -> bool:
        return waiting_count >= MIN_WINDOW_PROMPT_COUNT and waiting_load > max(MIN_WINDOW_LOAD, self._ended_load)
