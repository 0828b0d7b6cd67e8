"""Tells which replicas are lost, so that the others replace their copies without an operator."""

import asyncio
import collections

from shardex.clock import get_monotonic_s
from shardex.registry.holdings import Holdings
from shardex.registry.machines import Machines
from shardex.registry.registry import Registry
from shardex.registry.replicas import map_replica_machines

HEARTBEAT_INTERVAL_S = 60.0
MAX_MISSED_HEARTBEAT_COUNT = 10


class Heartbeats:
    """Each replica rewrites its row of `replica_heartbeats` periodically. That of `holdings` goes to every gateway.

    Time is counted in this replica's own writes, so neither a clock nor a store outage makes another seem lost.
    """

    def __init__(self, registry: Registry, node_id: str) -> None:
        self._registry = registry
        self._node_id = node_id
        self._revisions: collections.deque[int] = collections.deque(maxlen=MAX_MISSED_HEARTBEAT_COUNT + 1)
        self._due_at_s = 0.0
        self._start_revision = max(registry.holdings.revision, registry.replica_heartbeats.revision)
        self._rollback_revision = registry.replica_heartbeats.rollback_revision

    async def write_holdings(self, holdings: Holdings) -> None:
        """Write `holdings` if they have changed, and a heartbeat if one is due."""
        registry, table = self._registry, self._registry.replica_heartbeats
        if holdings != registry.holdings.rows.get(self._node_id):
            await registry.holdings.put(self._node_id, holdings)
            await registry.holdings.refresh()
        if get_monotonic_s() >= self._due_at_s:
            await table.put(self._node_id, True)
            await asyncio.gather(table.refresh(), registry.holdings.refresh())
            self._discard_lost_revisions()
            self._revisions.append(table.revision)
            self._due_at_s = get_monotonic_s() + HEARTBEAT_INTERVAL_S

    def is_row_current(self, replica_id: str) -> bool:
        """Return whether a replica has written either row since this one started, and within about two intervals."""
        self._discard_lost_revisions()
        min_revision = self._revisions[-3] if len(self._revisions) >= 3 else self._start_revision
        return self._get_revision(replica_id) > min_revision

    def map_live_replicas(self) -> Machines:
        """Return the machine of each registered replica that has not missed MAX_MISSED_HEARTBEAT_COUNT heartbeats."""
        self._discard_lost_revisions()
        registry = self._registry
        min_revision = self._revisions[0] if len(self._revisions) == self._revisions.maxlen else 0
        return {
            replica_id: machine
            for replica_id, machine in map_replica_machines(registry).items()
            if max(registry.services.revisions[replica_id], self._get_revision(replica_id)) >= min_revision
        }

    def _get_revision(self, replica_id: str) -> int:
        tables = self._registry.holdings, self._registry.replica_heartbeats
        return max(table.revisions.get(replica_id, 0) for table in tables)

    def _discard_lost_revisions(self) -> None:
        """Start again after the store lost writes, because its new revisions may be below the recorded ones."""
        table = self._registry.replica_heartbeats
        if table.rollback_revision != self._rollback_revision:
            self._rollback_revision, self._start_revision = table.rollback_revision, table.revision
            self._revisions.clear()
