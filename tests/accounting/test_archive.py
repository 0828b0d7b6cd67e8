import asyncio
import collections
import copy
import re
import shutil
import sys
import time
import types
from unittest import mock

import pytest

from shardex.accounting import appender, archive_host, archiver, layout, log, settler
from shardex.accounting.allowances import IDLE_TIMEOUT_S
from shardex.accounting.operations import grant_credit
from shardex.accounting.repair import HOST_REPLACEMENT_TIMEOUT_S
from shardex.accounting.revisions import pin_revisions
from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, UnavailableError
from shardex.ledger.accounts import SETTLEMENT_JOB_COUNT
from shardex.ledger.records import Disposition, Outcome, RequestRecord
from shardex.store.interface import Export, Selector
from tests.accounting.simulation import MemoryStore, simulate
from tests.accounting.test_rollback import roll_back_store
from tests.ledger.builders import create_job, create_resolution


async def archive_requests(cooperative, request_count=5, **options):
    """Commit requests that each end up in their own segment."""
    await grant_credit(cooperative.store, "requester", 10**6)
    cooperative.start_coordinator(**options)
    gateway = await cooperative.start_gateway("gateway")
    request_ids = []
    for _ in range(request_count):
        request_ids.append(await gateway.commit_request([create_job("member"), create_job("other")]))
        await asyncio.sleep(11)
    return request_ids


def count_copies(hosts):
    return set(collections.Counter(path.name for host in hosts for path in host.directory.glob("*")).values())


async def assert_requests_pending(cooperative, request_ids):
    for request_id in request_ids:
        assert await cooperative.get_job_states(request_id) == ["pending", "pending"]


@simulate
async def test_history_survives_the_loss_of_each_disk_in_turn(cooperative):
    request_ids = await archive_requests(cooperative)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0
    for host in cooperative.hosts.values():
        shutil.rmtree(host.directory, ignore_errors=True)
        await assert_requests_pending(cooperative, request_ids)
        await asyncio.sleep(20)
        assert count_copies(cooperative.hosts.values()) == {3}


@simulate
async def test_backlog_of_many_segments_is_archived_in_order(cooperative):
    await grant_credit(cooperative.store, "requester", 10**6)
    gateways = [await cooperative.start_gateway(f"gateway-{index}") for index in range(3)]
    request_ids = [await each.commit_request([create_job("member"), create_job("other")]) for each in gateways * 9]
    with mock.patch.object(archiver, "SEGMENT_BATCH_COUNT", 2):
        cooperative.start_coordinator()
        await asyncio.sleep(11)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0
    assert count_copies(cooperative.hosts.values()) == {3}
    await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_lookup_searches_no_segment_after_the_final_record(cooperative):
    """Each older request that ends later makes one more segment span the creation time of `request_id`."""
    await grant_credit(cooperative.store, "requester", 10**6)
    gateway = await cooperative.start_gateway("gateway")
    older_ids = [gateway.writer.create_request_id() for _ in range(20)]
    await asyncio.sleep(1)
    request_id = await gateway.commit_request([create_job("member"), create_job("other")])
    for older_id in older_ids:
        await gateway.writer.commit(RequestRecord(older_id, "requester", time.time(), []), None)
        await gateway.commit_request([create_job("member")])
    with mock.patch.object(archiver, "SEGMENT_BATCH_COUNT", 2):
        cooperative.start_coordinator()
        await asyncio.sleep(11)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0
    with mock.patch.object(archive_host, "search_segment", wraps=archive_host.search_segment) as search_segment:
        await assert_requests_pending(cooperative, [request_id])
    assert search_segment.call_count == 1


@simulate
async def test_repair_during_a_round_does_not_pause_the_archiver(cooperative):
    await archive_requests(cooperative, request_count=1)
    write_segment = archiver.Archiver._write_segment

    async def write_during_repair(instance, batches):
        state_value = cooperative.memory.entries[layout.ARCHIVE_KEY].value
        await cooperative.store.transact({}, {layout.ARCHIVE_KEY: state_value})
        return await write_segment(instance, batches)

    with (
        mock.patch.object(archiver.Archiver, "_write_segment", write_during_repair),
        mock.patch.object(archiver, "SEGMENT_BATCH_COUNT", 1),
    ):
        request_ids = [await cooperative.nodes[1].commit_request([create_job("a"), create_job("b")]) for _ in range(6)]
        await asyncio.sleep(11)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0
    await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_one_other_coordinator_archives_for_a_busy_leader_until_it_stops(cooperative):
    request_ids = await archive_requests(cooperative, 1)
    leader, gateway = cooperative.nodes
    followers = {name: cooperative.start_coordinator(name) for name in ("first", "second")}

    async def list_archiver_ids(duration_s):
        archiver_ids = []
        for _ in range(duration_s):
            request_ids.append(await gateway.commit_request([create_job("member"), create_job("other")]))
            await asyncio.sleep(1)
            snapshot = await cooperative.store.read(Selector(layout.ARCHIVE_KEY))
            archiver_ids.append(layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState).archiver_id)
        assert cooperative.memory.count_keys(layout.BATCH_PREFIX) <= 8
        return archiver_ids

    assert set(await list_archiver_ids(20)) == {"coordinator"}
    with mock.patch.object(archiver, "MAX_BACKLOG_BATCH_COUNT", 0):
        for _ in range(2):
            (archiver_id,) = set((await list_archiver_ids(60))[-20:])
            assert [each.settlement._is_archiver for each in (leader, followers[archiver_id])] == [False, True]
            followers.pop(archiver_id).task.cancel()
        assert (await list_archiver_ids(40))[-1] == "coordinator"
    await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_corrupt_copies_are_found_and_replaced(cooperative):
    request_ids = await archive_requests(cooperative)
    for host in cooperative.hosts.values():
        for path in host.directory.glob("*"):
            path.write_bytes(path.read_bytes()[:-1] + b"?")
        await asyncio.sleep(1500)
        assert not any(path.read_bytes().endswith(b"?") for path in host.directory.glob("*"))
    await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_disks_lost_two_at_a_time_every_two_seconds_lose_no_request(cooperative):
    request_ids = await archive_requests(cooperative)
    for _ in range(10):
        for host in cooperative.generator.sample(list(cooperative.hosts.values()), 2):
            host.restart_with_empty_disk()
        await asyncio.sleep(2)
    await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_lost_host_is_replaced_after_the_timeout(cooperative):
    await archive_requests(cooperative)
    lost, *others = cooperative.hosts.values()
    lost.is_down = True
    await asyncio.sleep(HOST_REPLACEMENT_TIMEOUT_S - 20)
    assert 2 in count_copies(others)
    await asyncio.sleep(60)
    assert count_copies(others) == {3}


@simulate
async def test_unreachable_host_is_replaced_at_once_only_below_two_copies(cooperative):
    await archive_requests(cooperative)
    first, second, *others = cooperative.hosts.values()
    get_metrics = cooperative.nodes[0].settlement.get_metrics
    first.is_down = True
    await asyncio.sleep(2)
    assert get_metrics().degraded_segments == len(list(first.directory.glob("*"))) > 0
    second.is_down = True
    await asyncio.sleep(2)
    assert count_copies(others) == {2}
    second.is_down = False
    await asyncio.sleep(HOST_REPLACEMENT_TIMEOUT_S + 20)
    assert (count_copies([second, *others]), get_metrics().degraded_segments) == ({3}, 0)


@simulate
async def test_lost_segment_does_not_block_refunds(cooperative):
    lost_id, *_ = await archive_requests(cooperative)
    paths = [path for host in cooperative.hosts.values() for path in host.directory.glob("*")]
    for path in [path for path in paths if bytes.fromhex(lost_id) in path.read_bytes()]:
        path.unlink()
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(20)
    assert await cooperative.get_balance() == 10**6 - 100 + 50
    assert cooperative.nodes[0].settlement.get_metrics().unreachable_segments == 1
    with pytest.raises(UnavailableError, match="is lost"):
        await cooperative.reader.get_request(lost_id)


@simulate
async def test_empty_disk_with_the_other_holder_down_is_not_reported_as_not_found(cooperative):
    del cooperative.hosts["host-2"], cooperative.hosts["host-3"]
    (request_id,) = await archive_requests(cooperative, 1)
    shutil.rmtree(cooperative.hosts["host-0"].directory)
    cooperative.hosts["host-1"].is_down = True
    with pytest.raises(UnavailableError):
        await cooperative.reader.get_request(request_id)
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(30)
    assert (await cooperative.reader.check_conservation()).totals["unrefunded"] == 0
    cooperative.hosts["host-1"].is_down = False
    await asyncio.sleep(3)
    assert await cooperative.get_balance() == 10**6 - 10


@simulate
async def test_receipts_stay_in_the_store_while_only_one_host_is_up(cooperative):
    del cooperative.hosts["host-3"]
    cooperative.hosts["host-0"].is_down = cooperative.hosts["host-1"].is_down = True
    request_ids = await archive_requests(cooperative)
    cooperative.hosts["host-2"].is_down = True
    await assert_requests_pending(cooperative, request_ids)
    cooperative.hosts["host-0"].is_down = cooperative.hosts["host-1"].is_down = False
    await asyncio.sleep(10)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0


@simulate
async def test_tainted_requests_span_the_archive_and_the_log(cooperative):
    request_ids = await archive_requests(cooperative)
    gateway = await cooperative.start_gateway("second")
    request_ids.append(await gateway.commit_request([create_job("member")]))
    await gateway.commit_request([create_job("other")])
    await gateway.commit_request([create_job("member")], "treasury", is_screen=True)
    assert await cooperative.reader.list_tainted_requests("member") == []
    await cooperative.convictions.put("member", "reason")
    for limit in (3, 100):
        tainted_requests = await cooperative.reader.list_tainted_requests("member", limit)
        assert [request.request_id for request in tainted_requests] == request_ids[::-1][:limit]


@simulate
async def test_history_expires_but_credit_does_not(cooperative):
    (request_id,) = await archive_requests(cooperative, 1, retention_s=100)
    await asyncio.sleep(60)
    await assert_requests_pending(cooperative, [request_id])
    await asyncio.sleep(60 + IDLE_TIMEOUT_S)  # The return of the idle allowance is the page's newest segment.
    with pytest.raises(NotFoundError):
        await cooperative.reader.get_request(request_id)
    assert count_copies(cooperative.hosts.values()) == set()
    assert cooperative.memory.count_keys(layout.CATALOG_PREFIX) == 0
    assert (await cooperative.reader.list_members())["member"].pending_credit == 10


@simulate
async def test_segment_names_are_not_interned(cooperative):
    """Python 3.12 never frees an interned string, so each segment would take memory until the node restarts."""
    with mock.patch.object(sys, "intern", wraps=sys.intern) as intern:
        (request_id,) = await archive_requests(cooperative, 1, retention_s=100)
        await asyncio.sleep(60)
        await assert_requests_pending(cooperative, [request_id])
        await asyncio.sleep(60 + IDLE_TIMEOUT_S)
    assert count_copies(cooperative.hosts.values()) == set()
    assert [call for call in intern.call_args_list if re.search(r"\d{20}-", call.args[0])] == []


@simulate
async def test_coordinator_clock_ahead_neither_settles_nor_expires(cooperative):
    request_ids = await archive_requests(cooperative, 1)
    skewed_time = types.SimpleNamespace(time=lambda: time.time() + 10**7)
    with (
        mock.patch.object(log, "time", skewed_time),
        mock.patch.object(archiver, "time", skewed_time),
        # Its monotonic clock is ahead too, so that only the gateway's clock keeps the credit pending.
        mock.patch.multiple(settler, time=skewed_time, get_monotonic_s=lambda: get_monotonic_s() + 10**7),
    ):
        await asyncio.sleep(130)
        await assert_requests_pending(cooperative, request_ids)
        with mock.patch.object(appender, "time", skewed_time):  # The gateway agrees.
            await asyncio.sleep(70)
            assert (await cooperative.reader.list_members())["member"].settled_credit == 10


async def restore_store(cooperative):
    """Stop every node, and copy a backup into a new store, whose revisions start again."""
    for node in cooperative.nodes:
        node.task.cancel()
    snapshot = await cooperative.store.read(Selector("", is_prefix=True))
    values = dict(pin_revisions(Export(snapshot.revision, iter(snapshot.entries.items()))))
    cooperative.memory = MemoryStore()
    cooperative.memory.apply_transaction({}, values, ())
    cooperative.connect_operator()
    return await cooperative.start_gateway("gateway")


@simulate
async def test_job_states_and_refunds_survive_repeated_restores(cooperative):
    (archived_id,) = await archive_requests(cooperative, 1)
    gateway = await restore_store(cooperative)
    drawn_jobs = [create_job("member", disposition=Disposition.REPLICA) for _ in range(2)]
    first_id = await gateway.commit_request([create_job("member") for _ in range(10)])
    drawn_id = await gateway.commit_request([*drawn_jobs, *(create_job("member") for _ in range(2000))])
    gateway.writer.resolve(create_resolution(drawn_jobs[0], Outcome.EXCUSED))
    await asyncio.sleep(1)
    gateway = await restore_store(cooperative)
    cooperative.start_coordinator()
    gateway.writer.resolve(create_resolution(drawn_jobs[1], Outcome.PASSED))
    last_id = await gateway.commit_request([create_job("member") for _ in range(SETTLEMENT_JOB_COUNT)])
    await asyncio.sleep(2)
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(2)
    assert await cooperative.get_job_states(archived_id) == ["settled", "pending"]
    assert set(await cooperative.get_job_states(first_id)) == {"settled"}
    assert (await cooperative.get_job_states(drawn_id))[:2] == ["settled", "settled"]
    assert set(await cooperative.get_job_states(last_id)) == {"voided"}
    assert await cooperative.get_balance() == 10**6 - 10 * (2 + 10 + 2002)


@simulate
async def test_segment_whose_batches_the_store_has_lost_is_not_committed(cooperative):
    await archive_requests(cooperative, 1)
    coordinator, gateway = cooperative.nodes
    survivor, is_writing, may_return = copy.deepcopy(cooperative.memory), asyncio.Event(), asyncio.Event()
    write_segment = archiver.Archiver._write_segment

    async def write_slowly(*arguments):
        is_writing.set()
        await may_return.wait()
        return await write_segment(*arguments)

    with mock.patch.object(archiver.Archiver, "_write_segment", write_slowly):
        for _ in range(20):
            await gateway.commit_request([create_job("member")])
        await is_writing.wait()
        roll_back_store(cooperative, survivor)
        await asyncio.sleep(5)
        request_id = await gateway.commit_request([create_job("member"), create_job("other")])
        may_return.set()
        await asyncio.sleep(20)
    await assert_requests_pending(cooperative, [request_id])
    assert not coordinator.task.done()


@simulate
async def test_request_that_began_in_lost_batches_is_found(cooperative):
    await archive_requests(cooperative, 1)
    gateway, survivor = cooperative.nodes[-1], copy.deepcopy(cooperative.memory)
    for _ in range(20):
        await gateway.commit_request([create_job("member")])
    request_id, reservation = gateway.writer.create_request_id(), await gateway.writer.reserve("requester", 100)
    roll_back_store(cooperative, survivor)
    record = RequestRecord(request_id, "requester", time.time(), [create_job("member"), create_job("other")])
    await gateway.writer.commit(record, reservation)
    for _ in range(2):  # In the log, then in the archive.
        await assert_requests_pending(cooperative, [request_id])
        await asyncio.sleep(20)
