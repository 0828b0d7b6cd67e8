"""Which members screen a job."""

from unittest import mock

from shardex.audit.rates import MIN_SCREENER_COUNT
from shardex.errors import TooLargeError
from shardex.gateway.scheduler.auditing import screens
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.records import BlockId, Capacity, MemberRecord

BLOCK = BlockId("0" * 64, 0)


def test_member_whose_offer_selected_its_block_is_no_screener():
    capacity = Capacity(1, 1)
    registry = mock.Mock(get_scheduler_id=lambda _: "other")
    registry.outages.rows = registry.suspensions.rows = {}
    registry.members.rows = {
        "ordinary": MemberRecord(capacity, "partition", BLOCK, (), (BLOCK,)),
        "selective": MemberRecord(capacity, "partition", BLOCK, (), (BLOCK,), selective_capacity=capacity),
    }
    pool = screens.Screeners(registry, mock.Mock(get_member=MemberState), mock.Mock(), "gateway")
    assert [member.member_id for member in pool.iterate_members((BLOCK.manifest_id, 0))] == ["ordinary"]


async def test_job_that_does_not_fit_the_drawn_screener_goes_to_a_replica(monkeypatch):
    monkeypatch.setattr(screens, "_call_screener", call_screener := mock.AsyncMock(side_effect=TooLargeError))
    members = [MemberState(str(index)) for index in range(2 * MIN_SCREENER_COUNT)]
    relay, pool = mock.Mock(), mock.Mock(iterate_members=lambda _: members)
    epochs = mock.Mock(open_ticket=lambda: (bytes(16), None))
    assert await screens.run_screen(relay, pool, epochs, mock.Mock(), mock.Mock(), (), None) is None
    assert (call_screener.call_count, relay.back_off.call_count) == (1, 0)
