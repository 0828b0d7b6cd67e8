"""A short fault schedule passes on this build, and each checker fails on a build that breaks its promise."""

import os
import sys
from pathlib import Path

import pytest

from shardex.testing.faults.history import Fault, FaultKind, read_history
from shardex.testing.faults.report import create_report, format_report
from shardex.testing.faults.run import RunOptions, run_schedule
from shardex.testing.faults.schedule import REVOCATION_PARTITION_S, PlannedFault
from shardex.trust.identity import Role
from tests.store.etcd_cluster import require_etcd

pytestmark = [pytest.mark.timeout(600), pytest.mark.skipif(sys.platform != "linux", reason="partitions need Linux")]

REVOCATION = PlannedFault(FaultKind.REVOKE_IN_PARTITION, Role.MEMBER, REVOCATION_PARTITION_S, 0)
BIT_ROT = [PlannedFault(FaultKind.BIT_ROT, Role.MEMBER, 0.1, seed) for seed in range(4)]
GATEWAY_KILLS = [PlannedFault(FaultKind.KILL, Role.GATEWAY, 1.0, seed) for seed in range(2)]
DOWNLOAD_KILLS = [PlannedFault(FaultKind.KILL_IN_DOWNLOAD, Role.REPLICA, 2.0, 0)]
HONEST_OPTIONS = RunOptions(rate_per_s=10, concurrency=5, member_count=18, behaviors=())


async def run_build(directory, schedule, options, defects=()):
    require_etcd()
    with pytest.MonkeyPatch.context() as patch:
        if defects:
            patch.setenv("PYTHONPATH", str(Path(__file__).parent / "broken_build"), prepend=os.pathsep)
            patch.setenv("SHARDEX_TEST_DEFECTS", ",".join(defects))
            patch.setenv("OPENBLAS_NUM_THREADS", "1")  # The defects import NumPy before the node sets this.
            patch.setenv("SHARDEX_NODE_MAX_DOWNLOAD_BYTES_PER_S", "2MB")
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
    report = await run_build(tmp_path, schedule, RunOptions(rate_per_s=10, concurrency=5))
    assert list_failed_checks(report) == set()
    assert all(check.observation_count for check in report.checks)


async def test_every_checker_fails_on_a_broken_build(tmp_path):
    defects = [
        "skip_verification_on_read",
        "never_expire_lease",
        "convict_without_mismatch",
        "acknowledge_before_commit",
        "alter_streamed_tokens",
    ]
    report = await run_build(tmp_path, [*BIT_ROT, REVOCATION, *GATEWAY_KILLS], HONEST_OPTIONS, defects)
    assert list_failed_checks(report) >= {"P1", "P2", "P3", "P4", "P5", "answers"}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("defect", "check_name", "schedule", "options"),
    [
        ("skip_verification_on_read", "P1", [*BIT_ROT, REVOCATION], HONEST_OPTIONS),
        ("download_directly_into_cache", "P2", DOWNLOAD_KILLS * 2, HONEST_OPTIONS),
        ("never_expire_lease", "P3", [REVOCATION], HONEST_OPTIONS),
        ("convict_without_mismatch", "P4", GATEWAY_KILLS, HONEST_OPTIONS),
        (
            "never_convict",
            "P4",
            [PlannedFault(FaultKind.PAUSE, Role.STORE, 150.0, 0)],
            RunOptions(rate_per_s=40, member_count=9, behaviors=((1, "skip=0.05"),)),
        ),
        ("acknowledge_before_commit", "P5", GATEWAY_KILLS, HONEST_OPTIONS),
        ("commit_twice", "P5", GATEWAY_KILLS, HONEST_OPTIONS),
        ("alter_streamed_tokens", "answers", GATEWAY_KILLS, HONEST_OPTIONS),
    ],
)
async def test_checker_fails_on_a_single_defect(tmp_path, defect, check_name, schedule, options):
    assert check_name in list_failed_checks(await run_build(tmp_path, schedule, options, [defect]))
