"""Decides when and how a stopped store node may start. No I/O.

Raft assumes that a disk keeps what it acknowledged. A node cannot tell that its own disk is old, empty or from another
store, so it asks its peers. The rules keep every acknowledged write if at most one disk is damaged at a time.
"""

import enum
import itertools
from collections.abc import Mapping

from msgspec import Struct

from shardex.store.server.config import CLUSTER_SIZE
from shardex.store.server.wal import EMPTY_LOG, LogPosition

# etcd writes its initial configuration in term 1; the first leader has term 2.
_BOOTSTRAP_TERM = 1


class DiskSummary(Struct, frozen=True, array_like=True):
    """What a node's database holds at `revision`. The default describes an empty disk."""

    store_id: str = ""  # Empty until this release has first served from the disk.
    revision: int = 0
    digest: bytes = b""
    damage: str = ""  # Why the disk fails its own verification.

    def is_foreign_to(self, store_id: str) -> bool:
        """A new store's ID is its first write, so a disk with data and no ID is from before an upgrade."""
        return bool(store_id) and self.store_id != store_id and self.revision > 1

    def contradicts(self, other: "DiskSummary") -> bool:
        if self.store_id and other.store_id and self.store_id != other.store_id:
            return True
        return self.revision == other.revision and self.digest != other.digest


class NodeReport(Struct, frozen=True, array_like=True):
    log_position: LogPosition
    is_running: bool = False
    is_leader: bool = False
    # The nodes in etcd's configuration. Empty unless a linearizable read on this node has just succeeded.
    voter_indexes: frozenset[int] = frozenset()
    disk: DiskSummary = DiskSummary()  # Of a running node, as it was at etcd's start.
    is_unverified_copy: bool = False  # The node has joined, but has not yet compared its database with its peers'.

    @property
    def has_history(self) -> bool:
        """Whether the disk is intact, and may hold an acknowledged write."""
        return self.log_position.term > _BOOTSTRAP_TERM and not self.disk.damage


class Action(enum.Enum):
    WAIT = enum.auto()
    BOOTSTRAP = enum.auto()  # Start as a founding member of a cluster that has never had a leader.
    RESUME = enum.auto()  # Start from the local disk.
    REJOIN = enum.auto()  # Discard the local disk and copy the state from the peers, under a new member ID.
    RESET_MEMBERSHIP = enum.auto()  # Start from the local disk as the only member. Only an operator chooses it.


def find_outliers(disks: Mapping[int, DiskSummary]) -> set[int]:
    """Return the node, if any, whose disk belongs to another store or holds other data than both others."""
    outliers = set()
    if len(disks) == CLUSTER_SIZE and not any(disk.damage for disk in disks.values()):
        for index, disk in disks.items():
            first, second = (disks[other] for other in disks if other != index)
            is_foreign = first.store_id == second.store_id and disk.is_foreign_to(first.store_id)
            if is_foreign or (first == second and disk.contradicts(first)):
                outliers.add(index)
    return outliers


def choose_action(index: int, reports: Mapping[int, NodeReport]) -> Action:
    """Return what stopped node `index` does, given the reports of the reachable nodes, itself included."""
    peers = {peer_index: report for peer_index, report in reports.items() if peer_index != index}
    # A linearizable read proves that a node has every committed entry. Once all other voters have proved it, this
    # node's disk is not needed, so it is never trusted.
    voter_indexes = frozenset[int]().union(*(report.voter_indexes for report in peers.values())) - {index}
    if voter_indexes:
        are_voters_current = all(voter in peers and peers[voter].voter_indexes for voter in voter_indexes)
        # A sole voter has had its membership reset, and may lack writes that this disk has.
        is_disk_needed = len(voter_indexes) == 1 and reports[index].has_history
        return Action.REJOIN if are_voters_current and not is_disk_needed else Action.WAIT
    # A leader remembers what this node acknowledged. Without a quorum it steps down within two election timeouts.
    if len(reports) < CLUSTER_SIZE or any(report.is_leader for report in peers.values()):
        return Action.WAIT
    disks = {node: report.disk for node, report in reports.items()}
    if not any(report.has_history or report.disk.damage for report in reports.values()):
        return Action.BOOTSTRAP
    # A copy repeats any damage of its source. It outvotes no disk, and starts only if one of the two others is lost.
    copies = {node for node, report in reports.items() if report.is_unverified_copy}
    usable_nodes = {node for node, disk in disks.items() if not disk.damage}
    if not copies:
        usable_nodes -= find_outliers(disks)
    elif sum(reports[node].has_history for node in reports.keys() - copies) == CLUSTER_SIZE - 1:
        usable_nodes -= copies
    if any(disks[first].contradicts(disks[second]) for first, second in itertools.combinations(usable_nodes, 2)):
        return Action.WAIT
    positions = {node: report.log_position if node in usable_nodes else EMPTY_LOG for node, report in reports.items()}
    if positions[index] == EMPTY_LOG or all(report.is_running for report in peers.values()):
        return Action.WAIT
    # The newest of all three logs has every committed entry. Only one other node runs beside it, so no quorum can
    # form without it.
    newest, second, oldest = sorted(reports, key=lambda node: (positions[node], node), reverse=True)
    if index == newest or (index == second and not reports[oldest].is_running):
        return Action.RESUME
    return Action.WAIT
