import itertools

import pytest

from shardex.store.server.guard import Action, DiskSummary, NodeReport, choose_action
from shardex.store.server.wal import EMPTY_LOG, LogPosition

OLD_LOG, NEW_LOG = LogPosition(2, 10), LogPosition(3, 9)
SERVING = NodeReport(NEW_LOG, is_running=True, voter_indexes=frozenset({0, 1, 2}))


def explore_running_sets(positions, running):
    """Yield each set of running nodes that the guards can reach, in any order of decisions, before a quorum forms."""
    yield running
    reports = {index: NodeReport(position, index in running) for index, position in enumerate(positions)}
    allowed = [index for index in reports.keys() - running if choose_action(index, reports) != Action.WAIT]
    for count in range(1, len(allowed) + 1):
        for started in itertools.combinations(allowed, count):
            yield from explore_running_sets(positions, running | set(started))


@pytest.mark.parametrize("running", [set(), {0}, {1}, {2}])
def test_first_quorum_exists_and_needs_a_newest_log(running):
    for positions in itertools.product([EMPTY_LOG, OLD_LOG, LogPosition(2, 11), NEW_LOG], repeat=3):
        if positions.count(EMPTY_LOG) > 1:
            continue
        running_sets = [nodes for nodes in explore_running_sets(positions, running) if len(nodes) > 1]
        assert running_sets, f"no quorum forms for positions={positions}"
        for nodes in running_sets:
            for quorum in itertools.combinations(nodes, 2):
                assert max(positions[index] for index in quorum) == max(positions)


@pytest.mark.parametrize("position", [EMPTY_LOG, OLD_LOG, NEW_LOG])
def test_stopped_node_waits_while_a_peer_is_unreachable(position):
    for peer_report in (SERVING, NodeReport(OLD_LOG), NodeReport(OLD_LOG, is_running=True), NodeReport(EMPTY_LOG)):
        assert choose_action(0, {0: NodeReport(position), 1: peer_report}) == Action.WAIT


@pytest.mark.parametrize("position", [EMPTY_LOG, OLD_LOG, NEW_LOG])
def test_disk_is_discarded_only_when_both_peers_are_current(position):
    assert choose_action(0, {0: NodeReport(position), 1: SERVING, 2: SERVING}) == Action.REJOIN
    assert choose_action(0, {0: NodeReport(position), 1: SERVING, 2: NodeReport(OLD_LOG, True)}) == Action.WAIT


def test_node_waits_for_an_isolated_leader_to_step_down():
    leader = NodeReport(NEW_LOG, is_running=True, is_leader=True)
    assert choose_action(0, {0: NodeReport(OLD_LOG), 1: leader, 2: NodeReport(EMPTY_LOG)}) == Action.WAIT


def test_two_empty_disks_do_not_bootstrap_over_a_survivor():
    reports = {0: NodeReport(EMPTY_LOG), 1: NodeReport(EMPTY_LOG), 2: NodeReport(OLD_LOG)}
    assert [choose_action(index, reports) for index in (0, 1)] == [Action.WAIT] * 2
    assert choose_action(0, reports | {2: NodeReport(LogPosition(1, 3), True)}) == Action.BOOTSTRAP


INTACT_DISK = DiskSummary("store", 9, b"digest")


def choose_actions(*disks):
    """Node 2 has the newest log."""
    reports = {index: NodeReport(NEW_LOG if index == 2 else OLD_LOG, disk=disk) for index, disk in enumerate(disks)}
    return [choose_action(index, reports) for index in reports]


@pytest.mark.parametrize(
    "disk",
    [
        DiskSummary(damage="checksum"),
        DiskSummary("other store", 50, b"other"),
        DiskSummary("", 50, b"from before the upgrade"),
        DiskSummary("store", 9, b"other"),
    ],
)
def test_damaged_or_foreign_disk_does_not_resume(disk):
    assert choose_actions(INTACT_DISK, INTACT_DISK, disk) == [Action.RESUME, Action.RESUME, Action.WAIT]


@pytest.mark.parametrize("disk", [DiskSummary("other store", 50, b"other"), DiskSummary("store", 9, b"other")])
def test_two_disks_that_contradict_each_other_wait_without_a_majority(disk):
    assert choose_actions(DiskSummary(), INTACT_DISK, disk) == [Action.WAIT] * 3


@pytest.mark.parametrize("revision", [8, 9])
def test_unverified_copy_forms_no_quorum_with_its_source_beside_a_third_disk(revision):
    reports = {
        0: NodeReport(OLD_LOG, disk=DiskSummary("store", revision, b"other")),
        1: NodeReport(NEW_LOG, disk=INTACT_DISK),
        2: NodeReport(NEW_LOG, disk=INTACT_DISK, is_unverified_copy=True),
    }
    expected_action = Action.WAIT if revision == INTACT_DISK.revision else Action.RESUME
    assert [choose_action(index, reports) for index in reports] == [expected_action, expected_action, Action.WAIT]
    reports[0] = NodeReport(EMPTY_LOG)
    assert [choose_action(index, reports) for index in reports] == [Action.WAIT, Action.RESUME, Action.RESUME]


def test_damaged_disk_is_not_bootstrapped_over():
    reports = {index: NodeReport(EMPTY_LOG, disk=DiskSummary(damage="checksum" * (index == 2))) for index in range(3)}
    assert [choose_action(index, reports) for index in reports] == [Action.WAIT] * 3


def test_sole_voter_replaces_only_an_empty_disk():
    sole_voter = NodeReport(OLD_LOG, is_running=True, voter_indexes=frozenset({1}))
    assert choose_action(0, {0: NodeReport(NEW_LOG), 1: sole_voter}) == Action.WAIT
    assert choose_action(0, {0: NodeReport(EMPTY_LOG), 1: sole_voter}) == Action.REJOIN
