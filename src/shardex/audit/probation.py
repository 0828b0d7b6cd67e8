"""Higher draw rates for members with too little pending credit to lose. journal/audit-window.md derives them."""

import math

from shardex.audit.rates import MAX_COLLUDING_SHARE, AuditRates

STAKE_WINDOW_S = 60.0


class StakeWindow:
    """One member's recent credit, as one gateway knows it: its stake while its standing is out of date."""

    __slots__ = ("_credit", "_expires_at_s")

    def __init__(self) -> None:
        self._credit = 0
        self._expires_at_s = -math.inf

    def get_credit(self, now_s: float) -> int:
        return self._credit if now_s < self._expires_at_s else 0

    def add_job(self, credit: int, now_s: float) -> None:
        if now_s >= self._expires_at_s:
            self._credit, self._expires_at_s = 0, now_s + STAKE_WINDOW_S
        self._credit += credit


def compute_probation_rate(credit: int, stake_credit: int, rates: AuditRates) -> float:
    """Return the draw rate at which skipping a job of `credit` risks as much as it earns."""
    detected_share = 1 - MAX_COLLUDING_SHARE if rates.uses_screens else 1
    return min(1.0, credit / (credit + stake_credit or 1) / detected_share)
