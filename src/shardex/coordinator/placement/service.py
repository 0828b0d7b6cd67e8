"""Runs the planner on one coordinator at a time, and commits its decisions."""

import asyncio
import collections
import logging
import random
from typing import NoReturn

from shardex.audit.rates import derive_rates
from shardex.clock import get_monotonic_s
from shardex.coordinator.member_rows import BATCH_ROW_COUNT, commit_member_rows
from shardex.coordinator.placement.model import BlockCost, estimate_block_costs
from shardex.coordinator.placement.planner import PlacementChanges, PlacementInput, Planner, merge_admissions
from shardex.coordinator.placement.presence import GetPresentMembers, PresentMembers, assess_members
from shardex.coordinator.placement.rosters import RosterPublisher
from shardex.coordinator.placement.takeover import Leadership, TakeoverService, map_gateway_sites
from shardex.errors import UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.node.messages import MemberFaults
from shardex.node.runtime import Node
from shardex.registry.manifest_use import MAX_AGE_S, list_used_ids, open_use_table
from shardex.store.revision_clock import RevisionClock
from shardex.store.table import Table, mirror_tables, refresh_tables
from shardex.tasks import run_periodically, run_together, wait_for_event
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MIN_ROUND_INTERVAL_S = 0.25
MAX_ROUND_INTERVAL_S = 2.0
SURGE_POLL_INTERVAL_S = 0.1
IDLE_ROUND_INTERVAL_S = 1.05  # While the registry is unchanged. Just over the planner's ARRIVAL_PAUSE_S.
# Planning blocks the event loop that grants leases, so it is given at most this share of the time.
MAX_PLANNING_SHARE = 0.05
HEARTBEAT_INTERVAL_S = 1.0
LEADERSHIP_POLL_INTERVAL_S = 0.5
TAKEOVER_AFTER_S = 6.0
URGENT_TAKEOVER_AFTER_S = 3.0  # While a gateway that is down has partitions: it may have failed with the leader.
PRESENCE_TIMEOUT_S = 2.0
MAX_PRESENCE_AGE_S = 30.0
# The planner's clock advances by at most this per round, so that no stall here or in the store ages a member.
MAX_CLOCK_STEP_S = 3.0
MAX_DEMAND_AGE_S = 60.0
MAX_CHANGE_COUNT_PER_ROUND = 2000
CONCURRENT_BATCH_COUNT = 4
_LEADER_KEY = "leader"
_HEARTBEAT_KEY = "heartbeat"


class PlacementService:
    """Every write is conditional on the revision of the leader's row, which fences a paused leader."""

    def __init__(self, node: Node) -> None:
        self.planner: Planner | None = None  # None unless this coordinator is the leader.
        self.takeover = TakeoverService(node.endpoint, node.registry)
        self._fence: dict[str, int] = {}
        self._node = node
        self._registry = node.registry
        self._leader = Table(node.store, "placement", str)
        self._manifest_use = open_use_table(node.store)
        self._use_clock = RevisionClock(self._manifest_use, MAX_AGE_S)
        self._demand_clock = RevisionClock(node.registry.demand, MAX_DEMAND_AGE_S)
        self._answers: dict[Connection, tuple[PresentMembers, float]] = {}  # With their times.
        self._planner_time_s = self._planned_at_s = get_monotonic_s()
        self._leader_revision = 0
        self._leader_changed_at_s = get_monotonic_s()
        self._block_costs: dict[str, tuple[BlockCost, ...]] = {}
        self._is_registry_changed = asyncio.Event()
        for table in self._registry.mirrored_tables:
            table.add_listener(lambda *_: self._is_registry_changed.set())

    async def run(self) -> None:
        keeping = run_periodically(self._keep_leadership, LEADERSHIP_POLL_INTERVAL_S)
        rosters = RosterPublisher(self._registry, lambda: self._fence if self.planner else None)
        mirroring = mirror_tables(self._registry.store, [self._registry.demand])
        await run_together(keeping, mirroring, self._run_rounds(), self.takeover.run(), rosters.run())

    async def _run_rounds(self) -> NoReturn:
        while True:
            planning_s = 0.0
            self._is_registry_changed.clear()
            try:
                if self.planner:
                    planning_s = await self._run_round(self.planner)
            except UnavailableError as error:
                logger.warning("placement round failed: %s", error)
            await self._wait_for_round(min(planning_s / MAX_PLANNING_SHARE, MAX_ROUND_INTERVAL_S))

    async def _wait_for_round(self, delay_s: float) -> None:
        """Wait for `delay_s`, and then for a change of the registry. A surge of demand ends the wait sooner."""
        started_at_s = get_monotonic_s()
        await asyncio.sleep(MIN_ROUND_INTERVAL_S)
        while (remaining_s := started_at_s + delay_s - get_monotonic_s()) > 0:
            if self.planner and self.planner.has_surge(self._sum_demand(), self._get_planner_time_s()):
                return
            await asyncio.sleep(min(remaining_s, SURGE_POLL_INTERVAL_S))
        await wait_for_event(self._is_registry_changed, started_at_s + IDLE_ROUND_INTERVAL_S - get_monotonic_s())

    async def _keep_leadership(self) -> Planner | None:
        """It does not wait for a round, which may take longer than TAKEOVER_AFTER_S on a busy coordinator."""
        if self.planner and get_monotonic_s() - self._leader_changed_at_s < HEARTBEAT_INTERVAL_S:
            return self.planner
        rows = await self._leader.get_many([_LEADER_KEY, _HEARTBEAT_KEY])
        self.takeover.store_used_at_s = now_s = get_monotonic_s()
        leader_id, revision = rows.get(_LEADER_KEY, (None, 0))
        fence = {self._leader.get_store_key(_LEADER_KEY): revision}
        if fence == self._fence and leader_id == self._node.node_id:
            if await self._leader.write({_HEARTBEAT_KEY: leader_id}, conditions=fence):
                self._leader_changed_at_s = now_s
            return self.planner
        self.planner = self.takeover.leadership = None
        if leader_id not in (None, self._node.node_id):
            if (latest_revision := max(row[1] for row in rows.values())) != self._leader_revision:
                self._leader_revision, self._leader_changed_at_s = latest_revision, now_s
                return None
            down_ids = self.takeover.states.outage_causes
            is_urgent = any(each.scheduler_id in down_ids for each in self._registry.partitions.rows.values())
            if now_s - self._leader_changed_at_s < (URGENT_TAKEOVER_AFTER_S if is_urgent else TAKEOVER_AFTER_S):
                return None
        if new_revision := await self._leader.compare_and_swap(_LEADER_KEY, revision, self._node.node_id):
            logger.info("this coordinator now runs placement")
            self._fence, self._leader_changed_at_s = dict.fromkeys(fence, new_revision), now_s
            self.planner = Planner(random.SystemRandom(), self._planner_time_s)
            self.takeover.leadership = Leadership(self._fence, {}, ())
            self._is_registry_changed.set()
        return self.planner

    async def _run_round(self, planner: Planner) -> float:
        """Return the time spent planning."""
        registry = self._registry
        faults = await self._collect_present_members()
        await refresh_tables(registry.store, [*registry.mirrored_tables, registry.demand, self._manifest_use])
        if planner is not self.planner:
            return 0.0
        started_at_s = get_monotonic_s()
        self._planner_time_s, self._planned_at_s = self._get_planner_time_s(), started_at_s
        present_ids, unreachable_ids = assess_members(faults, registry.ownership.get_scheduler_id)
        state = self._create_input(present_ids)
        self.takeover.leadership = Leadership(self._fence, state.demand, unreachable_ids)
        changes = planner.plan_round(state, self._planner_time_s)
        planning_s = get_monotonic_s() - started_at_s
        await self._commit_changes(changes)
        return planning_s

    def _get_planner_time_s(self) -> float:
        return self._planner_time_s + min(get_monotonic_s() - self._planned_at_s, MAX_CLOCK_STEP_S)

    def _list_placed_manifests(self) -> list[VerifiedManifest]:
        """A manifest that no name refers to keeps its members while a gateway has requests for it."""
        registry = self._registry
        manifests = registry.list_current_manifests()
        if retired_ids := list_used_ids(self._use_clock) - {manifest.manifest_id for manifest in manifests}:
            retired_ids &= {record.block.manifest_id for record in registry.members.rows.values() if record.block}
        return [*manifests, *filter(None, map(registry.get_unrevoked_manifest, sorted(retired_ids)))]

    def _sum_demand(self) -> dict[str, float]:
        demand: dict[str, float] = collections.defaultdict(float)
        for report in self._demand_clock.list_recent_rows():
            for manifest_id, tokens_per_s in report.tokens_per_s.items():
                demand[manifest_id] += tokens_per_s
        return demand

    def _create_input(self, present_ids: set[str]) -> PlacementInput:
        registry = self._registry
        self._block_costs = {
            manifest.manifest_id: self._block_costs.get(manifest.manifest_id) or estimate_block_costs(manifest)
            for manifest in self._list_placed_manifests()
        }
        failing_ids = {each for report in self._demand_clock.list_recent_rows() for each in report.failing_member_ids}
        return PlacementInput(
            registry.members.rows,
            present_ids,
            registry.convictions.rows,
            self._block_costs,
            self._sum_demand(),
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
        members, partitions, fence = self._registry.members, self._registry.partitions, self._fence
        # The remainder waits for later rounds, so that a failure is repaired meanwhile.
        member_ids = list(changes.members)[:MAX_CHANGE_COUNT_PER_ROUND]
        previous_rows = {member_id: members.rows[member_id] for member_id in member_ids}

        async def commit_batches() -> None:
            while batch_ids := member_ids[-BATCH_ROW_COUNT:]:
                del member_ids[-BATCH_ROW_COUNT:]
                rows = {
                    key: row
                    for key in batch_ids
                    if (row := merge_admissions(previous_rows[key], changes.members[key], members.rows.get(key)))
                }
                await commit_member_rows(members, rows, fence, {key: members.revisions[key] for key in rows})

        if await partitions.write(changes.new_partitions, conditions=fence):
            try:
                await asyncio.gather(*(commit_batches() for _ in range(CONCURRENT_BATCH_COUNT)))
            finally:
                member_ids.clear()
            await partitions.write({}, changes.empty_partition_ids, fence)

    async def _collect_present_members(self) -> dict[str, MemberFaults]:
        """A coordinator that is connected but slow must not make its members absent, so its last answer stands."""
        connections = list(self._node.link.pool.connections.values())
        calls = (connection.call(GetPresentMembers(), PRESENCE_TIMEOUT_S) for connection in connections)
        results, now_s = await asyncio.gather(*calls, return_exceptions=True), get_monotonic_s()
        self._answers = {
            key: answer
            for key, answer in self._answers.items()
            if key in connections and answer[1] > now_s - MAX_PRESENCE_AGE_S
        }
        for connection, result in zip(connections, results, strict=True):
            if isinstance(result, PresentMembers):
                self._answers[connection] = result, now_s
        answers = [answer for answer, _ in self._answers.values()]
        faults = dict(item for answer in answers for item in answer.faults.items())
        return {each: faults.get(each) or MemberFaults() for answer in answers for each in answer.member_ids}
