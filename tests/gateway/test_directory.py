from unittest import mock

from msgspec.structs import replace

from shardex.chain.layout import JobSize
from shardex.chain.messages import MemberStatus
from shardex.clock import get_monotonic_s
from shardex.coordinator.members import _set_capacity
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.records import BlockId, Capacity, MemberRecord


def test_member_that_moved_to_another_cell_gets_no_jobs_or_screens():
    block, key = BlockId("model", 0), ("model", 0)
    record = MemberRecord(Capacity(1, 1), cell=3, block=block, admitted_blocks=(block,))
    registry = mock.Mock(members=mock.Mock(rows={"member": record}), convictions=mock.Mock(rows={}))
    registry.suspensions.rows = registry.disputes.rows = registry.witness_periods.rows = {}
    directory = Directory(mock.Mock(), registry, mock.Mock(is_convicted=lambda _: False), cell=3)
    (handle_row_change,) = registry.members.add_listener.call_args.args
    member = directory.get_member("member")
    member.loaded_blocks = [key]
    handle_row_change("member", record)
    assert directory.holders[key] == directory.loaders[key] == [member]

    registry.members.rows["member"] = replace(record, cell=4)
    handle_row_change("member", registry.members.rows["member"])
    assert directory.holders[key] == directory.loaders[key] == []


def test_member_cannot_choose_its_ring_position_by_its_id():
    block, key = BlockId("model", 0), ("model", 0)
    member_ids = [f"{index:064x}" for index in range(32)]
    rows = {
        member_id: replace(_set_capacity(Capacity(1, 1), None), cell=0, block=block, admitted_blocks=(block,))
        for member_id in member_ids
    }
    registry = mock.Mock(members=mock.Mock(rows=rows), convictions=mock.Mock(rows={}))
    registry.suspensions.rows = registry.disputes.rows = registry.witness_periods.rows = {}

    def list_ring(connected_ids):
        directory = Directory(mock.Mock(), registry, mock.Mock(is_convicted=lambda _: False), cell=0)
        for member_id in connected_ids:
            directory._apply_status(directory.get_member(member_id), MemberStatus(None, [key], [], JobSize(1, 1)))
        return [member.member_id for member in directory.holders[key]]

    assert list_ring(member_ids) == list_ring(member_ids[::-1]) != member_ids
    assert sorted(list_ring(member_ids)) == member_ids


def test_relayed_job_count_doubles_only_while_delays_recur(monkeypatch):
    member, job_counts = MemberState("member"), []
    for now_s in [*range(1000, 1008), 2000]:
        monkeypatch.setattr("shardex.gateway.scheduler.routing.directory.get_monotonic_s", lambda now_s=now_s: now_s)
        for _ in range(20):  # One delay affects all of the member's streams.
            member.relay_after_delay()
        job_counts.append(member.relayed_job_count)
        while member.relayed_job_count:
            member.start_job()
    assert job_counts == [1, 2, 4, 8, 16, 32, 64, 100, 1]


def test_absent_member_counts_toward_the_largest_job_until_it_loses_its_block_or_stays_away():
    block, key, job_size = BlockId("model", 0), ("model", 0), JobSize(100, 100)
    rows = dict.fromkeys(("small", "large"), MemberRecord(Capacity(1, 1), 0, block, admitted_blocks=(block,)))
    registry = mock.Mock(members=mock.Mock(rows=rows), convictions=mock.Mock(rows={}))
    registry.suspensions.rows = registry.disputes.rows = registry.witness_periods.rows = {}
    directory = Directory(mock.Mock(), registry, mock.Mock(is_convicted=lambda _: False), cell=0)
    small_member, large_member = map(directory.get_member, rows)
    directory._apply_status(small_member, MemberStatus(None, [key], [], JobSize(1, 1)))
    assert not directory.is_oversized(key, job_size)  # The other has not reported its limits yet.
    large_member.connection = mock.Mock(peer_id="large")
    directory._apply_status(large_member, MemberStatus(None, [key], [], job_size))
    directory._close_session(large_member.connection)
    assert not directory.is_oversized(key, job_size)
    assert directory.is_oversized(key, JobSize(101, 100))
    with mock.patch(
        "shardex.gateway.scheduler.routing.directory.get_monotonic_s", return_value=get_monotonic_s() + 301
    ):
        assert directory.is_oversized(key, job_size)
        with mock.patch.object(large_member, "connection", mock.Mock()):  # It is back, and loads its block.
            assert not directory.is_oversized(key, job_size)
    rows["large"] = MemberRecord(Capacity(1, 1), 0)
    assert directory.is_oversized(key, job_size)


def test_holder_that_offers_no_block_is_reported_unless_most_do_not(monkeypatch):
    block, key = BlockId("model", 0), ("model", 0)
    rows = dict.fromkeys("abcd", MemberRecord(Capacity(1, 1), 0, block, admitted_blocks=(block,)))
    rows |= {"offline": replace(rows["a"], is_online=False), "other cell": replace(rows["a"], cell=1)}
    registry = mock.Mock(members=mock.Mock(rows=rows), convictions=mock.Mock(rows={}))
    registry.suspensions.rows = registry.disputes.rows = registry.witness_periods.rows = {}
    directory = Directory(mock.Mock(), registry, mock.Mock(is_convicted=lambda _: False), cell=0)

    def find_failing_holders(now_s, offering_ids):
        monkeypatch.setattr("shardex.gateway.scheduler.routing.directory.get_monotonic_s", lambda: now_s)
        for member in map(directory.get_member, "abcd"):
            blocks = [key] if member.member_id in offering_ids else []
            directory._apply_status(member, MemberStatus(None, blocks, [], JobSize(1, 1)))
        return directory.find_failing_holders()

    steps = [(0, "bcd"), (59, "bcd"), (60, "d"), (120, "d"), (125, "abcd")]
    assert [find_failing_holders(*step) for step in steps] == [[], [], ["a"], [], []]
