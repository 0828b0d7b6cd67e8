from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.chain.layout import JobSize
from shardex.chain.messages import MemberStatus
from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.routing.directory import MOVE_TIMEOUT_S, Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.records import BlockId, Capacity, MemberRecord, PartitionRecord
from shardex.registry.registry import Registry
from shardex.store.connect import open_store

MANIFEST_ID = "ab" * 32
BLOCK, KEY = BlockId(MANIFEST_ID, 0), (MANIFEST_ID, 0)
HOLDER = MemberRecord(Capacity(1, 1), "own", BLOCK, admitted_blocks=(BLOCK,))


@pytest.fixture
async def registry(tmp_path):
    registry = Registry(open_store(f"sqlite:///{tmp_path}/store.sqlite"))
    await registry.partitions.write({each: PartitionRecord(MANIFEST_ID, each) for each in ("own", "other")})
    yield registry
    await registry.store.close()


async def create_directory(registry, records):
    await registry.members.write(records)
    await registry.refresh()
    return Directory(mock.Mock(), registry, mock.Mock(is_convicted=lambda _: False), "own")


@pytest.mark.parametrize("is_partition_moved", [False, True])
async def test_member_gets_jobs_only_while_this_scheduler_owns_it(registry, is_partition_moved):
    directory = await create_directory(registry, {"member": HOLDER})
    member = directory.get_member("member")
    directory.handle_loss = mock.Mock()
    directory._apply_status(member, MemberStatus(None, [KEY], [], JobSize(1, 1)))
    assert directory.holders[KEY] == directory.loaders[KEY] == [member]
    for scheduler_id, expected in (("other", []), ("own", [member])):
        if is_partition_moved:
            await registry.partitions.put("own", PartitionRecord(MANIFEST_ID, scheduler_id))
        else:
            await registry.members.put("member", replace(HOLDER, partition_id=scheduler_id))
        await registry.refresh()
        assert directory.holders[KEY] == directory.loaders[KEY] == expected
    directory.handle_loss.assert_not_called()  # Its running jobs finish.


async def test_model_changes_owner_until_an_acquired_block_can_take_a_job(registry):
    directory = await create_directory(registry, {"member": replace(HOLDER, partition_id="other")})
    assert (directory.is_changing_owner(MANIFEST_ID, 1), directory.is_changing_owner("elsewhere", 1)) == (False, True)
    await registry.partitions.put("other", PartitionRecord(MANIFEST_ID, "own"))
    await registry.refresh()
    assert directory.is_changing_owner(MANIFEST_ID, 1)
    with mock.patch(f"{Directory.__module__}.get_monotonic_s", return_value=get_monotonic_s() + MOVE_TIMEOUT_S):
        assert not directory.is_changing_owner(MANIFEST_ID, 1)
    directory._apply_status(directory.get_member("member"), MemberStatus(None, [KEY], [], JobSize(1, 1)))
    directory.get_member("member").lag = mock.Mock()
    assert not directory.is_changing_owner(MANIFEST_ID, 1)


async def test_member_may_announce_its_move_before_the_registry_does(registry):
    directory = await create_directory(registry, {"member": HOLDER})
    for has_moved in (False, True):
        directory._apply_status(directory.get_member("member"), MemberStatus(None, [KEY], [], JobSize(1, 1)))
        directory._apply_status(directory.get_member("member"), MemberStatus(None, [], [], JobSize(1, 1), has_moved))
        assert directory.is_changing_owner(MANIFEST_ID, 1) == has_moved


def test_relayed_job_count_doubles_only_while_delays_recur(monkeypatch):
    member, job_counts = MemberState("member"), []
    for now_s in [*range(1000, 1008), 2000]:
        monkeypatch.setattr(f"{MemberState.__module__}.get_monotonic_s", lambda now_s=now_s: now_s)
        for _ in range(20):  # One delay affects all of the member's streams.
            member.relay_after_delay()
        job_counts.append(member.relayed_job_count)
        while member.relayed_job_count:
            member.start_job()
    assert job_counts == [1, 2, 4, 8, 16, 32, 64, 100, 1]


async def test_absent_member_counts_toward_the_largest_job_until_it_loses_its_block_or_stays_away(registry):
    key, job_size, rows = KEY, JobSize(100, 100), dict.fromkeys(("small", "large"), HOLDER)
    directory = await create_directory(registry, rows)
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
    await registry.members.put("large", MemberRecord(Capacity(1, 1), "own"))
    await registry.refresh()
    assert directory.is_oversized(key, job_size)


async def test_holder_that_offers_no_block_is_reported_unless_most_do_not(registry, monkeypatch):
    key, rows = KEY, dict.fromkeys("abcd", HOLDER)
    rows |= {"offline": replace(HOLDER, is_online=False), "elsewhere": replace(HOLDER, partition_id="other")}
    directory = await create_directory(registry, rows)

    def find_failing_holders(now_s, offering_ids):
        monkeypatch.setattr("shardex.gateway.scheduler.routing.directory.get_monotonic_s", lambda: now_s)
        for member in map(directory.get_member, "abcd"):
            blocks = [key] if member.member_id in offering_ids else []
            directory._apply_status(member, MemberStatus(None, blocks, [], JobSize(1, 1)))
        return directory.find_failing_holders()

    steps = [(0, "bcd"), (59, "bcd"), (60, "d"), (120, "d"), (125, "abcd")]
    assert [find_failing_holders(*step) for step in steps] == [[], [], ["a"], [], []]


async def test_suspect_is_reported_at_once_so_that_its_replacement_loads_before_the_verdict(registry):
    directory = await create_directory(registry, dict.fromkeys("ab", HOLDER))
    for is_suspected, expected_ids in ((True, ["a"]), (False, [])):
        directory.get_member("a").is_suspected = is_suspected
        assert directory.find_failing_holders() == expected_ids
