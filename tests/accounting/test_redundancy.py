"""An archive copy counts only if it is verified, copies must be on two machines, and none expires early."""

import asyncio
import builtins
import contextlib
import errno
import os
import time
import types
from unittest import mock

from shardex.accounting import archive_host, archiver, layout, log
from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.service import SettlementMetrics
from shardex.clock import get_monotonic_s
from shardex.registry.records import ServiceRecord
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from tests.accounting.simulation import simulate
from tests.accounting.test_archive import archive_requests, assert_requests_pending, count_copies
from tests.ledger.builders import create_job
from tests.virtual_time import run_in_virtual_time


def place_hosts(cooperative, machines, sites=("",) * 4):
    """Put each host on the machine that the letter at its index in `machines` names."""
    for host_id, machine, site in zip(cooperative.hosts, machines, sites, strict=True):
        address = NodeAddress(host_id, f"{machine}.example.org", 1)
        cooperative.services[host_id] = ServiceRecord(Role.REPLICA, address, site=site)
    return list(cooperative.hosts.values())


def list_names(host):
    return {path.name for path in host.directory.glob("*")}


def get_degraded_count(coordinator):
    return coordinator.settlement.get_metrics().degraded_segments


@contextlib.contextmanager
def fail_reads(path):
    """Reads of the present file fail, as on a bad sector. A file that replaces it is readable."""
    with open(path, "rb") as bad_file:

        def open_file(name, *arguments):
            if os.path.samestat(os.stat(name), os.fstat(bad_file.fileno())):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return builtins.open(name, *arguments)

        with mock.patch.object(archive_host, "open", open_file, create=True):
            yield


@simulate
async def test_archive_does_not_wait_for_a_site_and_gives_it_a_copy_when_it_returns(cooperative):
    hosts = place_hosts(cooperative, "abcd", "xxxy")
    hosts[3].is_down = True
    await archive_requests(cooperative)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0
    hosts[3].is_down = False
    await asyncio.sleep(600)
    assert list_names(hosts[3]) == list_names(hosts[0]) != set()


@simulate
async def test_receipts_stay_in_the_store_while_only_one_of_two_machines_is_up(cooperative):
    hosts = place_hosts(cooperative, "aabb")
    hosts[2].is_down = hosts[3].is_down = True
    request_ids = await archive_requests(cooperative)
    for host in hosts[:2]:
        assert not list_names(host)
        host.restart_with_empty_disk()
    hosts[2].is_down = hosts[3].is_down = False
    await asyncio.sleep(10)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0
    await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_every_new_segment_has_a_copy_on_the_second_machine(cooperative):
    *others, single = place_hosts(cooperative, "aaab")
    with mock.patch("shardex.accounting.repair.Repairer.repair_when_due"):
        await archive_requests(cooperative, 20)
    assert list_names(single) == set().union(*map(list_names, others))
    assert count_copies(cooperative.hosts.values()) == {3}


@simulate
async def test_three_copies_on_one_machine_get_a_fourth_on_an_added_machine(cooperative):
    added = cooperative.hosts.pop("host-3")
    await archive_requests(cooperative)
    cooperative.hosts["host-3"] = added
    first, *_ = place_hosts(cooperative, "aaab")
    assert get_degraded_count(cooperative.nodes[0]) > 0
    await asyncio.sleep(2)
    assert (list_names(added), get_degraded_count(cooperative.nodes[0])) == (list_names(first), 0)


@simulate
async def test_follower_reports_a_replaced_disk_until_it_is_repaired(cooperative):
    await archive_requests(cooperative)
    leader, follower = cooperative.nodes[0], cooperative.start_coordinator("follower")
    assert get_degraded_count(follower) == SettlementMetrics().degraded_segments == 1  # Unknown.
    await asyncio.sleep(40)  # The co-op becomes idle, so a takeover is late.
    assert get_degraded_count(follower) == 0
    leader.task.cancel()
    max(cooperative.hosts.values(), key=lambda host: len(list_names(host))).restart_with_empty_disk()
    await asyncio.sleep(0.6)
    while get_degraded_count(follower):
        await asyncio.sleep(0.01)
    assert count_copies(cooperative.hosts.values()) == {3}


@simulate
async def test_segments_without_a_copy_are_degraded_and_lost_once_every_host_has_answered(cooperative):
    await archive_requests(cooperative)
    get_metrics = cooperative.nodes[0].settlement.get_metrics
    hosts = list(cooperative.hosts.values())
    segment_count = len(set().union(*map(list_names, hosts)))
    for host in hosts:
        host.restart_with_empty_disk()
    hosts[0].is_down = True
    await asyncio.sleep(2)
    assert (get_metrics().degraded_segments, get_metrics().lost_segments) == (segment_count, 0)
    hosts[0].is_down = False
    await asyncio.sleep(2)
    assert (get_metrics().degraded_segments, get_metrics().lost_segments) == (segment_count, segment_count)


@simulate
async def test_redundancy_is_unknown_while_the_catalog_is_unreadable(cooperative):
    await archive_requests(cooperative, 1)
    assert get_degraded_count(cooperative.nodes[0]) == 0
    cooperative.nodes[0].store.is_partitioned = True
    await asyncio.sleep(20)
    assert get_degraded_count(cooperative.nodes[0]) == 1


@simulate
async def test_unreadable_copy_is_rewritten(cooperative):
    del cooperative.hosts["host-2"], cooperative.hosts["host-3"]
    request_ids = await archive_requests(cooperative, 1)
    with fail_reads(max(cooperative.hosts["host-0"].directory.iterdir(), key=os.path.getsize)):
        await asyncio.sleep(300)
        assert get_degraded_count(cooperative.nodes[0]) == 0
        cooperative.hosts["host-1"].restart_with_empty_disk()
        await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_last_copy_survives_a_temporary_read_error(cooperative):
    del cooperative.hosts["host-2"], cooperative.hosts["host-3"]
    request_ids = await archive_requests(cooperative, 1)
    with fail_reads(max(cooperative.hosts["host-0"].directory.iterdir(), key=os.path.getsize)):
        cooperative.hosts["host-1"].restart_with_empty_disk()
        await asyncio.sleep(300)
        assert get_degraded_count(cooperative.nodes[0]) == 1
    await asyncio.sleep(20)
    assert get_degraded_count(cooperative.nodes[0]) == 0
    await assert_requests_pending(cooperative, request_ids)


@simulate
async def test_restarted_host_hashes_every_copy_before_it_counts(cooperative):
    await archive_requests(cooperative)
    host = cooperative.hosts["host-0"]
    *intact_paths, path = sorted(host.directory.iterdir())
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    host.__init__(host.directory.parent)
    with mock.patch.object(archive_host, "MAX_HASHING_DURATION_S", 0.0):  # One file per call.
        await asyncio.sleep(2)
    assert intact_paths
    assert not path.exists() or not path.read_bytes().endswith(b"?")
    assert (count_copies(cooperative.hosts.values()), get_degraded_count(cooperative.nodes[0])) == ({3}, 0)


@simulate
async def test_receipts_archived_under_a_slow_clock_are_kept_after_its_correction(cooperative):
    request_ids = await archive_requests(cooperative, 1, retention_s=1000)
    slow_time = types.SimpleNamespace(time=lambda: time.time() - 2000)
    with mock.patch.object(log, "time", slow_time), mock.patch.object(archiver, "time", slow_time):
        request_ids.append(await cooperative.nodes[1].commit_request([create_job("member"), create_job("other")]))
        await asyncio.sleep(60)  # Includes the return of the allowance, which is the last batch.
    await asyncio.sleep(900)
    await assert_requests_pending(cooperative, request_ids)
    await asyncio.sleep(200)
    assert count_copies(cooperative.hosts.values()) == set()


@run_in_virtual_time
async def test_silent_holder_delays_one_search_briefly_and_no_later_one():
    hosts = {
        "silent": types.SimpleNamespace(execute_request=lambda _: asyncio.Event().wait()),
        "running": types.SimpleNamespace(execute_request=mock.AsyncMock(return_value="found")),
    }
    client, started_at_s = ArchiveClient(None, dict, hosts), get_monotonic_s()
    assert [await client.call_any_host(hosts, None, 0.5) for _ in range(40)] == ["found"] * 40
    assert 0.5 <= get_monotonic_s() - started_at_s < 1
