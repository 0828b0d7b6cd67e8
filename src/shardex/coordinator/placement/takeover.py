"""Keeps every partition at a gateway that runs. It does not wait for the planner's rounds, which may take seconds."""

import asyncio
import logging
import math
from collections.abc import Container, Mapping
from typing import NamedTuple, NoReturn

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.coordinator.placement.liveness import TICK_INTERVAL_S, GatewayStates, LivenessTracker
from shardex.coordinator.placement.schedulers import AssignmentInput, SchedulerAssigner, estimate_partition_loads
from shardex.errors import UnavailableError
from shardex.node.messages import SchedulerHeartbeat
from shardex.registry.records import OutageRecord
from shardex.registry.registry import Registry
from shardex.store.interface import BATCH_KEY_COUNT
from shardex.store.table import Transaction, refresh_tables
from shardex.tasks import run_together
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

STORE_SILENCE_S = 4.5  # Placement reads its leader's row every second.
DEMAND_TIME_CONSTANT_S = 10.0  # Partitions follow a slower average than members, whose moves cost streams nothing.
BUSY_CPU_SHARE = 0.6
MAX_MOVE_COUNT = BATCH_KEY_COUNT // 2  # Per transaction.


class Leadership(NamedTuple):
    """What the latest round of the placement leader found."""

    fence: Mapping[str, int]  # The conditions of every write.
    demand: Mapping[str, float]
    unreachable_ids: Container[str]


def map_gateway_sites(registry: Registry) -> dict[str, str]:
    return {each.address.node_id: each.get_site() for each in registry.list_services(Role.GATEWAY)}


class TakeoverService:
    """Every coordinator follows the heartbeats, so that a new leader already knows which gateways are down."""

    def __init__(self, endpoint: Endpoint, registry: Registry) -> None:
        self.leadership: Leadership | None = None
        self.store_used_at_s = get_monotonic_s()
        self.states = GatewayStates([], set(), {}, set(), set())
        self.move_count = 0
        self._registry = registry
        self._liveness = LivenessTracker()
        self._assigner = SchedulerAssigner()
        self._demand: dict[str, float] = {}
        self._connections: dict[str, Connection] = {}  # Of each gateway's latest heartbeat.
        self._cpu_shares: dict[str, float] = {}  # By gateway ID.
        self._has_ticked = asyncio.Event()
        endpoint.on_message(SchedulerHeartbeat, self._handle_heartbeat, Role.GATEWAY)

    async def run(self) -> None:
        await run_together(self._count_ticks(), self._apply_states())

    def _handle_heartbeat(self, connection: Connection, heartbeat: SchedulerHeartbeat) -> None:
        self._liveness.record_heartbeat(connection.peer_id, heartbeat.state, heartbeat.lag_s, heartbeat.has_replica)
        self._cpu_shares[connection.peer_id] = heartbeat.cpu_share
        if self._connections.get(connection.peer_id) is not connection:
            self._connections[connection.peer_id] = connection
            connection.on_close(self._handle_close)

    def _handle_close(self, connection: Connection) -> None:
        if self._connections.get(connection.peer_id) is connection:
            del self._connections[connection.peer_id]
            self._liveness.record_close(connection.peer_id)

    async def _count_ticks(self) -> NoReturn:
        while True:
            await asyncio.sleep(TICK_INTERVAL_S)
            if get_monotonic_s() - self.store_used_at_s > STORE_SILENCE_S:
                self._liveness.restart_timeouts()
            sites, leadership = map_gateway_sites(self._registry), self.leadership
            slow_ids = self.states.slow_ids
            self.states = self._liveness.advance_tick(sites, leadership.unreachable_ids if leadership else (), sites)
            for each in self.states.slow_ids - slow_ids:
                logger.warning("gateway node_id=%s is slow: cpu_share=%.2f", each, self._cpu_shares[each])
            weight = -math.expm1(-TICK_INTERVAL_S / DEMAND_TIME_CONSTANT_S)
            self._demand = {
                key: latest * weight + self._demand.get(key, latest) * (1 - weight)
                for key, latest in (leadership.demand.items() if leadership else ())
            }
            self._has_ticked.set()

    async def _apply_states(self) -> NoReturn:
        while True:
            await self._has_ticked.wait()
            self._has_ticked.clear()
            # Without a gateway that is up, nothing could move, and this coordinator may be the one that is cut off.
            if self.leadership and self.states.up_ids:
                try:
                    await self._commit_changes(self.leadership.fence)
                except UnavailableError as error:
                    logger.warning("cannot reassign partitions: %s", error)

    async def _commit_changes(self, fence: Mapping[str, int]) -> None:
        registry, transaction = self._registry, Transaction(self._registry.store)
        moves = dict(list(self._plan_moves().items())[:MAX_MOVE_COUNT])
        for key, scheduler_id in moves.items():
            registry.partitions.add_condition(transaction, key, registry.partitions.revisions[key])
            partition = replace(registry.partitions.rows[key], scheduler_id=scheduler_id)
            registry.partitions.add_put(transaction, key, partition)
        for gateway_id, cause in self.states.outage_causes.items():
            if registry.outages.rows.get(gateway_id) != OutageRecord(cause):
                logger.warning("gateway node_id=%s is down: cause=%s", gateway_id, cause)
                registry.outages.add_put(transaction, gateway_id, OutageRecord(cause))
        for gateway_id in registry.outages.rows:
            if gateway_id in self.states.up_ids or gateway_id not in registry.services.rows:
                registry.outages.add_delete(transaction, gateway_id)
        if transaction.puts:
            transaction.conditions.update(fence)
            if await transaction.commit() is not None and moves:
                self.move_count += len(moves)
                logger.info("moved %d partitions to %d gateways", len(moves), len(set(moves.values())))
            await refresh_tables(registry.store, [registry.partitions, registry.outages])

    def _plan_moves(self) -> dict[str, str]:
        registry, states = self._registry, self.states
        partitions = registry.partitions.rows
        sizes = {key: len(registry.ownership.get_member_ids(key)) for key in partitions}
        loads = estimate_partition_loads(partitions, sizes, self._demand)
        removed_ids = {partition.scheduler_id for partition in partitions.values()} - registry.services.rows.keys()
        down_ids = removed_ids.union(states.outage_causes)
        up_ids = [each for each in states.up_ids if each not in down_ids]
        busy_ids = {each for each in up_ids if self._cpu_shares[each] >= BUSY_CPU_SHARE}
        gateways = (up_ids, states.stable_ids, busy_ids, down_ids, states.slow_ids, states.lagging_ids)
        state = AssignmentInput(
            partitions, sizes, loads, *gateways, map_gateway_sites(registry), registry.failures.rows
        )
        return self._assigner.plan_moves(state, self._liveness.now_s)
