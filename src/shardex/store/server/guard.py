"""Decides when and how a stopped store node may start. No I/O.

Raft assumes that a disk keeps what it acknowledged. A node cannot tell that its own disk is old or empty, so it asks
its peers. The rules keep every acknowledged write if at most one disk is damaged at a time.
"""

import enum
from collections.abc import Mapping

from msgspec import Struct

from shardex.store.server.config import CLUSTER_SIZE
from shardex.store.server.wal import EMPTY_LOG, LogPosition

# etcd writes its initial configuration in term 1; the first leader has term 2.
_BOOTSTRAP_TERM = 1


class NodeReport(Struct, frozen=True, array_like=True):
    log_position: LogPosition
    is_running: bool = False
    is_leader: bool = False
    # The nodes in etcd's configuration. Empty unless a linearizable read on this node has just succeeded.
    voter_indexes: frozenset[int] = frozenset()


class Action(enum.Enum):
    WAIT = enum.auto()
    BOOTSTRAP = enum.auto()  # Start as a founding member of a cluster that has never had a leader.
    RESUME = enum.auto()  # Start from the local disk.
    REJOIN = enum.auto()  # Discard the local disk and copy the state from the peers, under a new member ID.
    RESET_MEMBERSHIP = enum.auto()  # Start from the local disk as the only member. Only an operator chooses it.


def choose_action(index: int, reports: Mapping[int, NodeReport]) -> Action:
    """Return what stopped node `index` does, given the reports of the reachable nodes, itself included."""
    peers = {peer_index: report for peer_index, report in reports.items() if peer_index != index}
    # A linearizable read proves that a node has every committed entry. Once all other voters have proved it, this
    # node's disk is not needed, so it is never trusted.
    voter_indexes = frozenset[int]().union(*(report.voter_indexes for report in peers.values())) - {index}
    if voter_indexes:
        are_voters_current = all(voter in peers and peers[voter].voter_indexes for voter in voter_indexes)
        return Action.REJOIN if are_voters_current else Action.WAIT
    # A leader remembers what this node acknowledged. Without a quorum it steps down within two election timeouts.
    if len(reports) < CLUSTER_SIZE or any(report.is_leader for report in peers.values()):
        return Action.WAIT
    if all(report.log_position.term <= _BOOTSTRAP_TERM for report in reports.values()):
        return Action.BOOTSTRAP
    if reports[index].log_position == EMPTY_LOG or all(report.is_running for report in peers.values()):
        return Action.WAIT
    # The newest of all three logs has every committed entry. Only one other node runs beside it, so no quorum can
    # form without it.
    newest, second, oldest = sorted(reports, key=lambda node: (reports[node].log_position, node), reverse=True)
    if index == newest or (index == second and not reports[oldest].is_running):
        return Action.RESUME
    return Action.WAIT
