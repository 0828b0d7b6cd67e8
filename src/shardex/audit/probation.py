"""Higher draw rates for members with too little pending credit to lose. journal/coalitions.md derives them."""

import math

from shardex.audit.rates import MAX_COLLUDING_SHARE, SCREEN_MODE_RATE
from shardex.ledger.accounts import FINE_FACTOR, SETTLEMENT_AGE_S

STAKE_WINDOW_S = SETTLEMENT_AGE_S / 2  # No credit settles by age within a window.


class StakeWindow:
    """The positions of one member's recent paid jobs at one gateway."""

    __slots__ = ("_expires_at_s", "_token_count")

    def __init__(self) -> None:
        self._token_count = 0
        self._expires_at_s = -math.inf

    def get_token_count(self, now_s: float) -> int:
        return self._token_count if now_s < self._expires_at_s else 0

    def add_job(self, token_count: int, now_s: float) -> None:
        if now_s >= self._expires_at_s:
            self._token_count, self._expires_at_s = 0, now_s + STAKE_WINDOW_S
        self._token_count += token_count


def compute_probation_rate(token_count: int, stake_token_count: int) -> float:
    """Return the draw rate at which skipping a job risks as much credit as it earns."""
    return min(1.0, token_count / (token_count + stake_token_count or 1) / (1 - MAX_COLLUDING_SHARE))


def compute_check_weight(rate: float) -> int:
    """Return the number of jobs for which a failed check is liable, if jobs like it are drawn at `rate`."""
    return min(FINE_FACTOR, math.ceil(FINE_FACTOR * SCREEN_MODE_RATE / rate))


CERTAIN_CHECK_WEIGHT = compute_check_weight(1.0)
