"""Runs the planner on one coordinator at a time, and commits its decisions."""

import asyncio
import collections
import itertools
import logging
import random
from typing import NoReturn

from msgspec import Struct

from shardex.audit.rates import derive_rates
from shardex.clock import get_monotonic_s
from shardex.coordinator.leases import LeaseService
from shardex.coordinator.member_rows import commit_member_rows
from shardex.coordinator.members import MemberService
from shardex.coordinator.placement.model import BlockCost, estimate_block_costs
from shardex.coordinator.placement.planner import PlacementChanges, PlacementInput, Planner
from shardex.coordinator.placement.presence import assess_members
from shardex.coordinator.placement.takeover import Leadership, TakeoverService, map_gateway_sites
from shardex.errors import UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.node.link import RENEWAL_INTERVAL_S
from shardex.node.messages import MemberFaults
from shardex.node.runtime import Node
from shardex.registry.manifest_use import MAX_AGE_S, list_used_ids, open_use_table
from shardex.store.revision_clock import RevisionClock
from shardex.store.table import Table, refresh_tables
from shardex.tasks import run_together, wait_for_event
from shardex.transport.connection import Connection
from shardex.transport.messages import Request
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MIN_ROUND_INTERVAL_S = 0.25
MAX_ROUND_INTERVAL_S = 2.0
IDLE_ROUND_INTERVAL_S = 1.05  # While the registry is unchanged. Just over the planner's ARRIVAL_PAUSE_S.
# Planning blocks the event loop that grants leases, so it is given at most this share of the time.
MAX_PLANNING_SHARE = 0.05
HEARTBEAT_INTERVAL_S = 2.0
TAKEOVER_AFTER_S = 6.0  # A gateway that fails with the leader must be replaced within 10 s.
PRESENCE_TIMEOUT_S = 2.0
MAX_DEMAND_AGE_S = 60.0
MAX_CHANGE_COUNT_PER_ROUND = 2000
_LEADER_KEY = "leader"


class PresentMembers(Struct, array_like=True):
    member_ids: list[str]  # Those that are connected and have recently requested a lease.
    faults: dict[str, MemberFaults]  # A member may report to one coordinator, and ask another for leases.


class GetPresentMembers(Request[PresentMembers]):
    """Coordinator to coordinator."""


class PlacementService:
    """Every write is conditional on the revision of the leader's row, which fences a paused leader."""

    def __init__(self, node: Node, leases: LeaseService, members: MemberService) -> None:
        self.planner: Planner | None = None  # None unless this coordinator is the leader.
        self.takeover = TakeoverService(node.endpoint, node.registry)
        self._fence: dict[str, int] = {}
        self._node = node
        self._registry = node.registry
        self._leases = leases
        self._members = members
        self._leader = Table(node.store, "placement", str)
        self._manifest_use = open_use_table(node.store)
        self._use_clock = RevisionClock(self._manifest_use, MAX_AGE_S)
        self._demand_clock = RevisionClock(node.registry.demand, MAX_DEMAND_AGE_S)
        self._leader_revision = 0
        self._leader_changed_at_s = get_monotonic_s()
        self._block_costs: dict[str, tuple[BlockCost, ...]] = {}
        self._is_registry_changed = asyncio.Event()
        for table in self._registry.mirrored_tables:
            table.add_listener(lambda *_: self._is_registry_changed.set())
        node.endpoint.on_request(GetPresentMembers, self._get_present_members, Role.COORDINATOR)

    async def run(self) -> None:
        await run_together(self._run_rounds(), self.takeover.run())

    async def _run_rounds(self) -> NoReturn:
        while True:
            planning_s = 0.0
            self._is_registry_changed.clear()
            try:
                if planner := await self._keep_leadership():
                    planning_s = await self._run_round(planner)
                else:
                    self.takeover.leadership = None
            except UnavailableError as error:
                logger.warning("placement round failed: %s", error)
            delay_s = min(max(planning_s / MAX_PLANNING_SHARE, MIN_ROUND_INTERVAL_S), MAX_ROUND_INTERVAL_S)
            await asyncio.sleep(delay_s)
            await wait_for_event(self._is_registry_changed, IDLE_ROUND_INTERVAL_S - delay_s)

    async def _keep_leadership(self) -> Planner | None:
        if self.planner and get_monotonic_s() - self._leader_changed_at_s < HEARTBEAT_INTERVAL_S:
            return self.planner
        leader_id, revision = await self._leader.get_with_revision(_LEADER_KEY)
        silence_s = get_monotonic_s() - self._leader_changed_at_s
        if leader_id not in (None, self._node.node_id):
            self.planner, self.takeover.store_used_at_s = None, get_monotonic_s()
            if revision != self._leader_revision:
                self._leader_revision, self._leader_changed_at_s = revision, get_monotonic_s()
                return None
            if silence_s < TAKEOVER_AFTER_S:
                return None
        new_revision = await self._leader.compare_and_swap(_LEADER_KEY, revision, self._node.node_id)
        if new_revision is None:
            self.planner = None
            return None
        self._leader_revision, self._leader_changed_at_s = new_revision, get_monotonic_s()
        self._fence[self._leader.get_store_key(_LEADER_KEY)] = new_revision
        self.takeover.store_used_at_s = get_monotonic_s()
        # After a pause or a store outage, the absence timers restart: the coordinator was absent, not the members.
        if self.planner is None or silence_s >= TAKEOVER_AFTER_S:
            logger.info("this coordinator now runs placement")
            self.planner = Planner(random.SystemRandom(), get_monotonic_s())
            self.takeover.leadership = Leadership(self._fence, {}, ())
        return self.planner

    async def _run_round(self, planner: Planner) -> float:
        """Return the time spent planning."""
        registry = self._registry
        faults = await self._collect_present_members()
        await refresh_tables(registry.store, [*registry.mirrored_tables, registry.demand, self._manifest_use])
        self.takeover.store_used_at_s = started_at_s = get_monotonic_s()
        present_ids, unreachable_ids = assess_members(faults, registry.ownership.get_scheduler_id)
        state = self._create_input(present_ids)
        self.takeover.leadership = Leadership(self._fence, state.demand, unreachable_ids)
        changes = planner.plan_round(state, started_at_s)
        planning_s = get_monotonic_s() - started_at_s
        await self._commit_changes(changes)
        return planning_s

    def _list_placed_manifests(self) -> list[VerifiedManifest]:
        """A manifest that no name refers to keeps its members while a gateway has requests for it."""
        registry = self._registry
        manifests = registry.list_current_manifests()
        if retired_ids := list_used_ids(self._use_clock) - {manifest.manifest_id for manifest in manifests}:
            retired_ids &= {record.block.manifest_id for record in registry.members.rows.values() if record.block}
        return [*manifests, *filter(None, map(registry.get_unrevoked_manifest, sorted(retired_ids)))]

    def _create_input(self, present_ids: set[str]) -> PlacementInput:
        registry = self._registry
        self._block_costs = {
            manifest.manifest_id: self._block_costs.get(manifest.manifest_id) or estimate_block_costs(manifest)
            for manifest in self._list_placed_manifests()
        }
        demand: dict[str, float] = collections.defaultdict(float)
        failing_ids: set[str] = set()
        for report in self._demand_clock.list_recent_rows():
            failing_ids.update(report.failing_member_ids)
            for manifest_id, tokens_per_s in report.tokens_per_s.items():
                demand[manifest_id] += tokens_per_s
        return PlacementInput(
            registry.members.rows,
            present_ids,
            registry.convictions.rows,
            self._block_costs,
            demand,
            registry.partitions.rows,
            self.takeover.states.list_receiver_ids(),
            len(registry.list_services(Role.GATEWAY)),
            derive_rates(registry.get_settings().replica_budget).uses_screens,
            registry.suspensions.rows,
            failing_ids,
            map_gateway_sites(registry),
        )

    async def _commit_changes(self, changes: PlacementChanges) -> None:
        """Rows that fail their conditions are planned again in the next round."""
        members, partitions = self._registry.members, self._registry.partitions
        # A long commit would delay the heartbeat, so the remainder waits for later rounds.
        rows = dict(itertools.islice(changes.members.items(), MAX_CHANGE_COUNT_PER_ROUND))
        revisions = {member_id: members.revisions[member_id] for member_id in rows}
        if await partitions.write(changes.new_partitions, conditions=self._fence):
            await commit_member_rows(members, rows, self._fence, revisions)
            await partitions.write({}, changes.empty_partition_ids, self._fence)

    async def _collect_present_members(self) -> dict[str, MemberFaults]:
        connections = list(self._node.link.pool.connections.values())
        calls = (connection.call(GetPresentMembers(), PRESENCE_TIMEOUT_S) for connection in connections)
        results = await asyncio.gather(*calls, return_exceptions=True)
        answers = [result for result in results if isinstance(result, PresentMembers)]
        faults = dict(item for answer in answers for item in answer.faults.items())
        return {each: faults.get(each) or MemberFaults() for answer in answers for each in answer.member_ids}

    async def _get_present_members(self, connection: Connection, request: GetPresentMembers) -> PresentMembers:
        oldest_s = get_monotonic_s() - 1.5 * RENEWAL_INTERVAL_S
        member_ids = [
            peer.peer_id
            for peer, requested_at_s in self._leases.requested_at_s.items()
            if requested_at_s >= oldest_s and peer in self._members.member_connections
        ]
        return PresentMembers(member_ids, self._members.list_faults())
