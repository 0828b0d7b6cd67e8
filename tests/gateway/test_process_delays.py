"""Avoiding members by the duration of their pings."""

import pytest

from shardex.gateway.routing.directory import MemberState
from shardex.gateway.routing.process_delays import ProcessDelays


def create_member(round_trip_s, block_index=1):
    member = MemberState("member")
    member.round_trip_s, member.chain_block = round_trip_s, ("manifest", block_index)
    return member


@pytest.mark.parametrize(
    ("round_trip_s", "block_index", "delay_s", "other_delay_s", "is_avoided"),
    [
        pytest.param(0.04, 1, 0.06, 0.005, True, id="busy machine"),
        pytest.param(0.2, 1, 0.005, 0.005, False, id="distant member"),
        pytest.param(0.04, 0, 0.06, 0.005, False, id="paced first member"),
        pytest.param(0.04, 0, 0.11, 0.005, False, id="ping early in a batch interval"),
        pytest.param(0.04, 0, 0.2, 0.005, True, id="busy first member"),
        pytest.param(0.04, 1, 0.06, 0.06, False, id="general overload"),
        pytest.param(0.0001, 1, 0.06, 0.005, False, id="loopback"),
    ],
)
def test_only_an_unusually_delayed_process_is_avoided(round_trip_s, block_index, delay_s, other_delay_s, is_avoided):
    tested_member = create_member(round_trip_s, block_index)
    delays_s = {create_member(0.04): other_delay_s for _ in range(10)} | {tested_member: delay_s}
    process_delays = ProcessDelays()
    for now_s in range(1, 11):
        for member, member_delay_s in delays_s.items():
            if process_delays.claim_sample(member, 0.12, now_s):
                process_delays.record_ping(member, member.round_trip_s + member_delay_s, now_s)
    assert [member for member in delays_s if member.backoff_until_s > now_s] == [tested_member] * is_avoided
