"""Withdrawal lanes: an account's withdrawals are a sharded counter, so that gateways rarely update the same key.

Each lane may withdraw its share of the account's deposits. Deposits only grow, so a compare-and-swap of the lanes
that a withdrawal uses, against any earlier value of the deposits, cannot overdraw the account.
"""

from collections.abc import Sequence

LANE_COUNT = 16


class Lanes:
    def __init__(self, deposited_credit: int, withdrawn_credits: Sequence[int]) -> None:
        self.withdrawn_credits = withdrawn_credits  # By lane index.
        self._free_credits = [
            max((deposited_credit + index) // LANE_COUNT - withdrawn_credit, 0)
            for index, withdrawn_credit in enumerate(withdrawn_credits)
        ]
        self.free_credit = sum(self._free_credits)

    def split_withdrawal(self, credit: int, preferred_index: int) -> dict[int, int]:
        """Return the new value of as few lanes as possible. `credit` must be at most `free_credit`."""
        indexes = [(preferred_index + offset) % LANE_COUNT for offset in range(LANE_COUNT)]
        indexes.sort(key=lambda index: -min(self._free_credits[index], credit))
        values = {}
        for index in indexes:
            if lane_credit := min(self._free_credits[index], credit):
                values[index] = self.withdrawn_credits[index] + lane_credit
                credit -= lane_credit
        return values
