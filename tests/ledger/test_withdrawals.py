from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.ledger.withdrawals import WITHDRAWAL_PARTITION_COUNT, WithdrawalPartitions


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 1000), st.floats(0, 1), st.integers(0, 100)), max_size=30))
def test_every_deposited_unit_can_be_withdrawn_exactly_once(steps):
    deposited_credit, withdrawn_credits = 0, [0] * WITHDRAWAL_PARTITION_COUNT
    for deposit, fraction, preferred_index in steps:
        deposited_credit += deposit
        partitions = WithdrawalPartitions(deposited_credit, withdrawn_credits)
        assert partitions.free_credit == deposited_credit - sum(withdrawn_credits)
        credit = int(fraction * partitions.free_credit)
        values = partitions.split_withdrawal(credit, preferred_index)
        withdrawn_credits = [values.get(index, value) for index, value in enumerate(withdrawn_credits)]
        assert WithdrawalPartitions(deposited_credit, withdrawn_credits).free_credit == partitions.free_credit - credit


def test_small_withdrawal_uses_only_the_preferred_partition():
    partitions = WithdrawalPartitions(100 * WITHDRAWAL_PARTITION_COUNT, [0] * WITHDRAWAL_PARTITION_COUNT)
    assert partitions.split_withdrawal(100, 3) == {3: 100}
    assert partitions.split_withdrawal(101, 3) == {3: 100, 4: 1}
