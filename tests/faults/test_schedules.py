"""A short fault schedule passes on this build, and each checker fails on a build that breaks its promise."""

import os
import signal
import sys
from pathlib import Path

import pytest

from shardex.cache.verification import verify_cache
from shardex.node.config import update_config
from shardex.tasks import run_together
from shardex.testing.faults import disks
from shardex.testing.faults.checkers import check_crash_safety, check_verified_bytes
from shardex.testing.faults.history import BlockProbe, Fault, FaultKind, History, Model, read_history
from shardex.testing.faults.observer import ObservedNode, record_downloads
from shardex.testing.faults.report import create_report, format_report
from shardex.testing.faults.run import HISTORY_FILE_NAME, RunOptions, run_schedule
from shardex.testing.faults.schedule import REVOCATION_PARTITION_S, PlannedFault
from shardex.trust.identity import Role
from shardex.trust.state import LEASE_DURATION_S
from tests.store.etcd_cluster import require_etcd
from tests.support import wait_until

pytestmark = [pytest.mark.timeout(600), pytest.mark.skipif(sys.platform != "linux", reason="partitions need Linux")]

REVOCATION = PlannedFault(FaultKind.REVOKE_IN_PARTITION, Role.MEMBER, REVOCATION_PARTITION_S, 0)
GATEWAY_KILLS = [PlannedFault(FaultKind.KILL, Role.GATEWAY, 3.0, seed) for seed in range(3)]
HONEST_OPTIONS = RunOptions(rate_per_s=15, concurrency=5, member_count=18, behaviors=())


async def run_and_check(directory, schedule, options):
    require_etcd()
    history = read_history([await run_schedule(directory, schedule, options)])
    report = create_report(history)
    print(format_report(report))
    assert len(history.list_events(Fault)) == len(schedule)
    return report


def list_failed_checks(report):
    return {check.name for check in report.checks if check.violations}


async def test_short_schedule_breaks_no_promise(tmp_path):
    schedule = [
        PlannedFault(FaultKind.BIT_ROT, Role.MEMBER, 1.0, 1),
        REVOCATION,
        PlannedFault(FaultKind.KILL, Role.GATEWAY, 5.0, 2),
        PlannedFault(FaultKind.PAUSE, Role.GATEWAY, 7.0, 3),
        PlannedFault(FaultKind.PARTITION, Role.GATEWAY, 7.0, 4),
        PlannedFault(FaultKind.OLD_DISK, Role.STORE, 0.0, 5),
        PlannedFault(FaultKind.PARTITION, Role.STORE, 5.0, 6),
        PlannedFault(FaultKind.EMPTY_DISK, Role.STORE, 0.0, 7),
        PlannedFault(FaultKind.PAUSE, Role.COORDINATOR, 7.0, 8),
        PlannedFault(FaultKind.OLD_DISK, Role.COORDINATOR, 0.0, 9),
        PlannedFault(FaultKind.KILL, Role.REPLICA, 5.0, 10),
        PlannedFault(FaultKind.BIT_ROT, Role.REPLICA, 1.0, 11),
    ]
    report = await run_and_check(tmp_path, schedule, RunOptions(rate_per_s=10, concurrency=5))
    assert list_failed_checks(report) == set()
    assert all(check.observation_count for check in report.checks)


async def test_outages_of_chain_neighbours_cost_no_credit(tmp_path):
    schedule = [PlannedFault(FaultKind.SHARED_OUTAGE, Role.MEMBER, 5.0, seed) for seed in range(4)]
    schedule += [PlannedFault(FaultKind.POWER_CUT, Role.MEMBER, 1.0, seed) for seed in range(2)]
    require_etcd()
    options = RunOptions(rate_per_s=20, concurrency=2, member_count=27, behaviors=())
    history = read_history([await run_schedule(tmp_path, schedule, options)])
    assert len(history.list_events(Fault)) > len(schedule)
    assert list_failed_checks(create_report(history)) == set()


async def test_p1_checker_fails_if_reads_are_not_verified(break_build, start_cluster):
    break_build("skip_verification_on_read")
    cluster = await start_cluster(member_count=4)
    for node in [*cluster.list_nodes(Role.MEMBER), *cluster.list_nodes(Role.REPLICA)]:
        for path in Path(node.data_dir).glob("cache/*"):
            path.write_bytes(bytes(path.stat().st_size))
    model = Model("standin-0", cluster.description.models[0].manifest_id, "", "", 0, 0)
    events = []
    await run_together(
        record_downloads(cluster.cluster_path, lambda: [model], events.append), wait_until(lambda: events)
    )
    assert any(check_verified_bytes(History(events)))


async def test_p2_checker_fails_if_downloads_bypass_staging(break_build, start_cluster):
    break_build("download_directly_into_cache")
    cluster = await start_cluster(member_count=4)
    member = max(cluster.list_nodes(Role.MEMBER), key=lambda node: verify_cache(Path(node.data_dir)).verified_bytes)
    directory, events = Path(member.data_dir), []
    await cluster.stop_node(member)
    disks.replace_disk(directory, is_empty=True)
    update_config(directory, Role.MEMBER, {"max_download_bytes_per_s": 50_000})  # Seconds pass between its 2 chunks.
    await cluster.restart_node(member)
    await wait_until(lambda: disks.has_shard_files(directory))
    os.kill(member.pid, signal.SIGKILL)
    await cluster.stop_node(member)
    ObservedNode(directory, events.append).scan_cache()
    assert any(check_crash_safety(History(events)))


async def test_other_checkers_fail_on_a_build_with_one_defect_each(break_build, tmp_path):
    break_build(
        "extend_lease_duration", "convict_without_mismatch", "acknowledge_before_commit", "alter_streamed_tokens"
    )
    report = await run_and_check(tmp_path, [REVOCATION, *GATEWAY_KILLS], HONEST_OPTIONS)
    assert list_failed_checks(report) == {"P3", "P4", "P5", "answers"}
    history = read_history([tmp_path / HISTORY_FILE_NAME])
    (partition,) = (fault for fault in history.list_events(Fault) if fault.kind == REVOCATION.kind)
    (violations,) = (check.violations for check in report.checks if check.name == "P3")
    assert all(partition.node_id[:12] in violation for violation in violations)
    probes = [probe for probe in history.list_events(BlockProbe) if probe.member_id == partition.node_id]
    delays_s = [probe.sent_at_s - partition.started_at_s for probe in probes if probe.is_served]
    assert any(LEASE_DURATION_S < delay_s < REVOCATION_PARTITION_S for delay_s in delays_s), "no probe in the partition"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("defect", "check_name", "schedule", "options"),
    [
        ("extend_lease_duration", "P3", [REVOCATION], HONEST_OPTIONS),
        ("keep_serving_revoked_blocks", "P3", [REVOCATION], HONEST_OPTIONS),
        ("convict_without_mismatch", "P4", GATEWAY_KILLS, HONEST_OPTIONS),
        (
            "never_convict",
            "P4",
            [PlannedFault(FaultKind.PAUSE, Role.REPLICA, 150.0, 0)],
            RunOptions(rate_per_s=40, member_count=9, behaviors=((1, "skip=0.05"),)),
        ),
        ("acknowledge_before_commit", "P5", GATEWAY_KILLS, HONEST_OPTIONS),
        ("commit_twice", "P5", GATEWAY_KILLS, HONEST_OPTIONS),
        ("alter_streamed_tokens", "answers", GATEWAY_KILLS, HONEST_OPTIONS),
    ],
)
async def test_single_defect_fails_only_its_checker(break_build, tmp_path, defect, check_name, schedule, options):
    break_build(defect)
    assert list_failed_checks(await run_and_check(tmp_path, schedule, options)) == {check_name}
