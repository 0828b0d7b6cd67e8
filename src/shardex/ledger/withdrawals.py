"""Withdrawal partitions: an account's withdrawals are a sharded counter, so that gateways rarely update the same key.

Each partition may withdraw its share of the account's deposits. Deposits only grow, so a compare-and-swap of the
partitions that a withdrawal uses, against any earlier value of the deposits, cannot overdraw the account.
The exception is a transfer, which rewrites every partition; see `accounting.transfers`. A loan reduces the deposits
too, but a withdrawal that misses it only delays its repayment.
"""

from collections.abc import Sequence

WITHDRAWAL_PARTITION_COUNT = 16


class WithdrawalPartitions:
    def __init__(self, deposited_credit: int, withdrawn_credits: Sequence[int]) -> None:
        self.withdrawn_credits = withdrawn_credits  # By partition index.
        self._free_credits = [
            max((deposited_credit + index) // WITHDRAWAL_PARTITION_COUNT - withdrawn_credit, 0)
            for index, withdrawn_credit in enumerate(withdrawn_credits)
        ]
        self.free_credit = max(min(sum(self._free_credits), deposited_credit - sum(withdrawn_credits)), 0)

    def split_withdrawal(self, credit: int, preferred_index: int) -> dict[int, int]:
        """Return the new value of as few partitions as possible. `credit` must be at most `free_credit`."""
        indexes = [
            (preferred_index + offset) % WITHDRAWAL_PARTITION_COUNT for offset in range(WITHDRAWAL_PARTITION_COUNT)
        ]
        indexes.sort(key=lambda index: -min(self._free_credits[index], credit))
        values = {}
        for index in indexes:
            if partition_credit := min(self._free_credits[index], credit):
                values[index] = self.withdrawn_credits[index] + partition_credit
                credit -= partition_credit
        return values
