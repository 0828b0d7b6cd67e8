from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.ledger.lanes import LANE_COUNT, Lanes


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 1000), st.floats(0, 1), st.integers(0, 100)), max_size=30))
def test_every_deposited_unit_can_be_withdrawn_exactly_once(steps):
    deposited_credit, withdrawn_credits = 0, [0] * LANE_COUNT
    for deposit, fraction, preferred_index in steps:
        deposited_credit += deposit
        lanes = Lanes(deposited_credit, withdrawn_credits)
        assert lanes.free_credit == deposited_credit - sum(withdrawn_credits)
        credit = int(fraction * lanes.free_credit)
        values = lanes.split_withdrawal(credit, preferred_index)
        withdrawn_credits = [values.get(index, value) for index, value in enumerate(withdrawn_credits)]
        assert Lanes(deposited_credit, withdrawn_credits).free_credit == lanes.free_credit - credit


def test_small_withdrawal_uses_only_the_preferred_lane():
    lanes = Lanes(100 * LANE_COUNT, [0] * LANE_COUNT)
    assert lanes.split_withdrawal(100, 3) == {3: 100}
    assert lanes.split_withdrawal(101, 3) == {3: 100, 4: 1}
