"""Route selection: one member per block, and whether each edge is direct or relayed.

- A model's holders are arranged into chains, whose links are opened ahead of requests.
- Jobs fill one chain before the next, so that they share frames. The chain that is filled first rotates.
- A job leaves its chain only at a block whose member cannot take it, and a failover keeps its healthy members.
- Jobs that had to use a standby keep new ones with them for a while, although its block's holder has recovered.
- In a surge of requests, the standbys form up to two more chains. Placement takes seconds to add any.
- Where computation outweighs a hop, a faster member gains more than a larger batch, so each is drawn by its speed.
"""

import dataclasses
import functools
import itertools
import math
import operator
import random
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from shardex.chain.layout import BlockKey, JobSize
from shardex.clock import get_monotonic_s
from shardex.errors import NoRouteError, OverloadedError
from shardex.gateway.scheduler.routing.arrangement import Arrangement
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.links import LinkRequests, is_linked
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.regions import Regions
from shardex.gateway.scheduler.routing.speed import CANDIDATE_COUNT, draw_candidate_index

MAINTENANCE_INTERVAL_S = 0.25
# A chain wakes up as often for its last few jobs as for many, so its turn lasts this many times their mean age.
TURN_AGE_FACTOR = 50
MAX_ROTATION_DURATION_S = 480.0  # In this time, each of a model's chains has a turn.

# A return to the holder adds a route, whose frames cost the same however few streams it has.
MIN_STANDBY_DURATION_S = 20.0
_RELAYED_EDGE_COST = 4  # A direct edge between regions costs 1, so no exchange gives up a direct edge for distance.
# A model surges while its new prompts need this share of each chain's time. A chain that is merely delayed gets no
# standbys: their machines are as busy, and their frames would add to that.
SURGE_PROMPT_LOAD = 0.2
SURGE_MEMORY_S = 1.0  # The time constant of that share, and how long a surge outlasts it.
STANDBY_CHAIN_COUNT = 2  # Each is used once the chains before it all have that share.
MAX_STANDBY_UTILIZATION = 0.8  # The rest is for their own models.
_MAX_COUNTED_PROMPT_S = 0.05  # A few long prompts are no surge.

_MemberFilter = Callable[[MemberState], bool]
_Chain = list[MemberState | None]  # By block index; None if the block has no healthy holder.


class Route(NamedTuple):
    members: list[MemberState]
    relayed_edges: list[bool]
    linked_by_s: float  # When the links that were requested for it should be open; 0 without any.


class RouteRating(NamedTuple):
    utilization: float  # Above 1 if a job would risk a deadline on the route.
    fill: float  # 1 or more if jobs should spread to another chain.


class RoutedJob(NamedTuple):
    manifest_id: str
    sizes: Sequence[JobSize]  # By block index. Members whose limits are lower are skipped.
    is_compute_bound: bool = False
    rate_route: Callable[[Sequence[MemberState]], RouteRating] = lambda _: RouteRating(0.0, 0.0)
    prompt_s: float = 0.0  # Of each member's time. With 0, the job neither counts toward a surge nor goes to standbys.


@dataclasses.dataclass(slots=True)
class _StandbyChain:
    members: _Chain = dataclasses.field(default_factory=list)
    used_until_s: float = 0.0  # Until then, it gets the jobs for which it is the best route.


class _ModelChains:
    def __init__(self, links: LinkRequests, generator: random.Random) -> None:
        self.regions = regions = Regions(generator)

        def get_edge_cost(sender: MemberState, receiver: MemberState) -> int:
            is_direct = links.can_link(sender, receiver)
            return int(not regions.is_same_region(sender, receiver)) if is_direct else _RELAYED_EDGE_COST

        self.arrangement = Arrangement(get_edge_cost, generator)
        self.holders: list[list[MemberState]] = []  # By block index, as they were arranged.
        self.healthy_holders: set[MemberState] = set()
        self.chains: list[_Chain] = []
        self.first_index = 0  # Of the chain that is filled first.
        self.turn_started_at_s = 0.0
        self.detour: list[MemberState] = []  # The latest route that no chain could provide.
        self.detour_started_at_s = 0.0
        self.replacements: dict[int, MemberState] = {}  # By block index: the latest member used instead of a holder.
        self.standby_chains = [_StandbyChain() for _ in range(STANDBY_CHAIN_COUNT)]
        self._prompt_load = self._prompted_at_s = 0.0

    def record_prompt(self, prompt_s: float, now_s: float) -> None:
        self._prompt_load *= math.exp((self._prompted_at_s - now_s) / SURGE_MEMORY_S)
        self._prompt_load += min(prompt_s, _MAX_COUNTED_PROMPT_S) / SURGE_MEMORY_S
        self._prompted_at_s = now_s
        for chain_count, standby_chain in enumerate(self.standby_chains, len(self.chains)):
            if self._prompt_load > SURGE_PROMPT_LOAD * chain_count:
                standby_chain.used_until_s = now_s + SURGE_MEMORY_S

    def list_used_standby_chains(self, now_s: float) -> list[_Chain]:
        return [each.members for each in self.standby_chains if now_s < each.used_until_s]


class Router:
    def __init__(self, directory: Directory, generator: random.Random | None = None) -> None:
        self._directory = directory
        self._generator = generator or random.SystemRandom()
        self._now_s = 0.0
        self._is_retry = False
        self._models: dict[str, _ModelChains] = {}  # By manifest ID.
        self._links = LinkRequests(directory.find_way)
        self._route_revision = 0  # The introducer's, as of the last maintenance.

    def is_servable(self, manifest_id: str, block_count: int) -> bool:
        return all(self._directory.loaders.get((manifest_id, index)) for index in range(block_count))

    def has_unavailable_block(self, manifest_id: str, block_count: int) -> bool:
        """Return whether even the smallest job has no route."""
        loaders = self._directory.loaders
        return not all(any(map(self._is_available, loaders[manifest_id, index])) for index in range(block_count))

    def has_route(self, manifest_id: str, sizes: Sequence[JobSize]) -> bool:
        """Return whether each block has an available member that could hold its job of `sizes`."""
        loaders = self._directory.loaders
        return all(
            any(self._is_available(each) and size.is_within(each.max_job_size) for each in loaders[manifest_id, index])
            for index, size in enumerate(sizes)
        )

    def has_alternative(self, key: BlockKey, route_members: Sequence[MemberState]) -> bool:
        loaders = self._directory.loaders[key]
        return any(self._is_available(member) and member not in route_members for member in loaders)

    def get_loaders(self, key: BlockKey) -> list[MemberState]:
        return self._directory.loaders[key]

    def count_preferred_members(self, key: BlockKey) -> int:
        self._now_s = get_monotonic_s()
        return sum(map(self._is_preferred, self._directory.loaders[key]))

    def maintain_chains(self, block_counts: Mapping[str, int], mean_ages_s: Mapping[str, float]) -> None:
        """Arrange and rotate the chains of the models in `block_counts`, open their links, and forget other models.

        Both arguments are by manifest ID. `mean_ages_s` has the mean age of the running requests.
        """
        self._now_s = get_monotonic_s()
        self._links.remove_ended(self._now_s)
        self._models = {key: model for key, model in self._models.items() if key in block_counts}
        if self._route_revision != (revision := self._directory.introducer.revision):
            self._route_revision = revision
            for model in self._models.values():
                model.holders = []  # Arrange them again, since other pairs may now be able to link.
        for manifest_id, block_count in block_counts.items():
            model = self._update_chains(manifest_id, block_count)
            if model.regions.record_measurements():
                model.holders = []
                self._update_chains(manifest_id, block_count)
            self._arrange_standbys(manifest_id, model)
            # Each standby chain's links are opened once it is the next to be used.
            standby_count = len(model.list_used_standby_chains(self._now_s)) + 1
            standby_chains = (each.members for each in model.standby_chains[:standby_count])
            for chain in (*model.chains, *standby_chains, *model.regions.unmeasured_pairs):
                for sender, receiver in itertools.pairwise(chain):
                    if sender and receiver and not is_linked(sender, receiver):
                        self._links.request_link(sender, receiver, self._now_s)
            max_turn_s = MAX_ROTATION_DURATION_S / (len(model.chains) or 1)
            turn_s = min(max_turn_s, TURN_AGE_FACTOR * mean_ages_s.get(manifest_id, 0.0))
            if self._now_s >= model.turn_started_at_s + turn_s:
                model.first_index, model.turn_started_at_s = model.first_index + 1, self._now_s

    def select_members(
        self, job: RoutedJob, previous_members: Sequence[MemberState] = (), is_retry: bool = False
    ) -> list[MemberState]:
        """Return the best route, even if it is late. It keeps the healthy `previous_members`.

        Raise OverloadedError if a block's members are all at their lag bound, and NoRouteError if it has none.
        """
        self._now_s, self._is_retry = get_monotonic_s(), is_retry
        chains = self._order_chains(job, is_retry)
        if previous_members:  # The replacements of the most similar chain have their links open.
            chains.sort(key=lambda chain: -sum(map(operator.is_, chain, previous_members)))
            return self._compose_route(job, chains, previous_members)
        model = self._models[job.manifest_id]
        model.record_prompt(job.prompt_s, self._now_s)
        if not (is_retry or job.is_compute_bound) and self._can_keep_detour(job, model):
            return self._share_with_standbys(job, model, model.detour)
        candidates = []
        for members in self._list_candidates(job, chains):
            utilization, fill = job.rate_route(members)
            if utilization < 1 and (fill < 1 or job.is_compute_bound):
                return self._share_with_standbys(job, model, members)
            candidates.append((max(1.0, utilization), utilization >= 1, fill, members))
        if candidates:
            return self._share_with_standbys(job, model, min(candidates, key=lambda each: each[:3])[3])
        members = self._compose_route(job, chains, ())
        if members != model.detour:
            model.detour, model.detour_started_at_s = members, self._now_s
        return self._share_with_standbys(job, model, members)

    def create_route(self, manifest_id: str, members: list[MemberState], is_relayed: bool, is_timed: bool) -> Route:
        """Request the missing links. `is_relayed` relays every edge; `is_timed` those of members without a speed."""
        linked_by_s, now_s = 0.0, get_monotonic_s()
        needs_relay = [is_relayed or member.relayed_job_count > 0 or member.is_witnessed for member in members]
        relayed_edges = [True] * (len(members) + 1)
        for index, (sender, receiver) in enumerate(itertools.pairwise(members), 1):
            if not (needs_relay[index - 1] or needs_relay[index]):
                if is_linked(sender, receiver):
                    relayed_edges[index] = False
                else:
                    linked_by_s = max(linked_by_s, self._links.request_link(sender, receiver, now_s))
        for index, member in enumerate(members if is_timed else ()):
            if member.step_times[manifest_id, index].needs_sample():
                relayed_edges[index : index + 2] = True, True
        return Route(members, relayed_edges, linked_by_s)

    def _arrange_standbys(self, manifest_id: str, model: _ModelChains) -> None:
        """Keep the standbys that are still healthy, so that their links last. A block without one has a holder.

        A surge delays standbys too, and each change would add a route that has measured nothing.
        """
        holders = model.chains[0] if model.chains else []
        holders = [each or model.replacements.get(block_index) for block_index, each in enumerate(holders)]
        used_members = set(holders)
        for standby_chain in model.standby_chains:
            if self._now_s >= standby_chain.used_until_s:
                previous_members, standby_chain.members = standby_chain.members, []
                for block_index, holder in enumerate(holders):
                    key = manifest_id, block_index
                    standbys = [
                        each
                        for each in self._directory.loaders[key]
                        if each.chain_block != key and each.is_healthy(self._now_s) and each not in used_members
                    ]
                    standbys = [each for each in standbys if each in previous_members] or standbys
                    standby_chain.members.append(member := self._generator.choice(standbys) if standbys else holder)
                    used_members.add(member)
            used_members.update(standby_chain.members)

    def _share_with_standbys(self, job: RoutedJob, model: _ModelChains, chain: list[MemberState]) -> list[MemberState]:
        """Return `chain`, or in a surge a chain of standbys if that is better."""
        if not (job.prompt_s and (standby_chains := model.list_used_standby_chains(self._now_s))):
            return chain
        max_utilization = min(MAX_STANDBY_UTILIZATION, job.rate_route(chain).utilization)
        for members in ([each for each in standby_chain if each] for standby_chain in standby_chains):
            if self._can_take_job(job, members) and (utilization := job.rate_route(members)[0]) < max_utilization:
                chain, max_utilization = members, utilization
        return chain

    def _can_take_job(self, job: RoutedJob, members: list[MemberState]) -> bool:
        return len(members) == len(job.sizes) and all(
            (job.manifest_id, index) in member.usable_blocks and self._has_room(member, job.sizes[index])
            for index, member in enumerate(members)
        )

    def _can_keep_detour(self, job: RoutedJob, model: _ModelChains) -> bool:
        """Return whether the job should join the streams of a recent route through standbys."""
        if not model.detour or self._now_s >= model.detour_started_at_s + MIN_STANDBY_DURATION_S:
            return False
        if not (self._can_take_job(job, model.detour) and all(member.load.job_count for member in model.detour)):
            return False
        utilization, fill = job.rate_route(model.detour)
        return utilization < 1 and (fill < 1 or len(model.chains) == 1)

    def _list_candidates(self, job: RoutedJob, chains: list[_Chain]) -> Iterator[list[MemberState]]:
        if job.is_compute_bound:
            yield self._compose_route(job, chains, ())
        for chain in chains:
            members = [each for each, size in zip(chain, job.sizes, strict=True) if each and self._has_room(each, size)]
            if len(members) == len(chain):
                yield members

    def _compose_route(
        self, job: RoutedJob, chains: list[_Chain], previous_members: Sequence[MemberState]
    ) -> list[MemberState]:
        members: list[MemberState] = []
        for block_index, size in enumerate(job.sizes):
            key, is_eligible = (job.manifest_id, block_index), functools.partial(_is_eligible, members, size)
            previous = previous_members[block_index] if previous_members else None
            if previous and key in previous.usable_blocks and self._has_room(previous, size) and is_eligible(previous):
                members.append(previous)
                continue
            column = dict.fromkeys(chain[block_index] for chain in chains)
            holders = [each for each in column if each and self._has_room(each, size) and is_eligible(each)]
            if job.is_compute_bound:
                members.append(_draw_member(key, holders[:CANDIDATE_COUNT] or self._list_fallbacks(key, is_eligible)))
            elif holders:
                members.append(holders[0])
            else:
                members.append(self._select_fallback(key, size, is_eligible))
        return members

    def _select_fallback(self, key: BlockKey, size: JobSize, is_eligible: _MemberFilter) -> MemberState:
        """Prefer the standby that already replaces the holder. Any other would add a route."""
        model, block_index = self._models[key[0]], key[1]
        surge_members = set(itertools.chain(*model.list_used_standby_chains(self._now_s)))

        def compute_cost(member: MemberState) -> tuple[bool, bool, int]:
            is_kept = member is model.replacements.get(block_index) and self._has_room(member, size)
            return not is_kept, member in surge_members, member.load.memory_bytes

        model.replacements[block_index] = member = min(self._list_fallbacks(key, is_eligible), key=compute_cost)
        return member

    def _update_chains(self, manifest_id: str, block_count: int) -> _ModelChains:
        """Return the model's chains, rearranged if a holder has come, gone, failed or recovered."""
        if manifest_id not in self._models:
            self._models[manifest_id] = _ModelChains(self._links, self._generator)
        model = self._models[manifest_id]
        holders = [self._directory.holders[manifest_id, index] for index in range(block_count)]
        healthy_holders = {member for column in holders for member in column if member.is_healthy(self._now_s)}
        if holders != model.holders:
            model.holders = list(map(list, holders))
            model.regions.set_holders(itertools.chain(*holders))
            model.arrangement.set_holders(holders)
        elif healthy_holders == model.healthy_holders:
            return model
        model.healthy_holders, model.chains = healthy_holders, model.arrangement.list_chains(healthy_holders)
        return model

    def _order_chains(self, job: RoutedJob, is_retry: bool) -> list[_Chain]:
        """Start at a random chain if there is no batch to join, or if the first one may be the cause of a failure."""
        model = self._update_chains(job.manifest_id, len(job.sizes))
        if not model.chains:
            return []
        if not any(member.load.job_count for member in model.holders[0]):
            model.first_index = self._generator.randrange(len(model.chains))
        is_random = is_retry or job.is_compute_bound
        index = self._generator.randrange(len(model.chains)) if is_random else model.first_index % len(model.chains)
        return model.chains[index:] + model.chains[:index]

    def _list_fallbacks(self, key: BlockKey, is_eligible: _MemberFilter) -> list[MemberState]:
        """Return the block's healthy holders, screeners and standbys or, failing that, its members in backoff."""
        loaders = list(filter(is_eligible, self._directory.loaders[key]))
        available = [member for member in loaders if self._is_available(member)]
        if not available:
            if any(not member.is_unresponsive for member in loaders):
                raise OverloadedError(f"every member with block_index={key[1]} is busy or waiting for its checks")
            raise NoRouteError(f"no reachable member has block_index={key[1]} of manifest_id={key[0]}")
        if preferred := [member for member in available if self._is_preferred(member)]:
            return preferred
        # One that refuses every job has the least load, and would get every retry.
        return [min(available, key=lambda member: member.backed_off_at_s)] if self._is_retry else available

    def _is_available(self, member: MemberState) -> bool:
        return not member.is_unresponsive and member.lag.has_room()

    def _is_preferred(self, member: MemberState) -> bool:
        return member.is_healthy(self._now_s) and member.lag.has_room()

    def _has_room(self, member: MemberState, size: JobSize) -> bool:
        return member.has_room(size) and self._is_preferred(member)


def _draw_member(key: BlockKey, members: list[MemberState]) -> MemberState:
    return members[draw_candidate_index([(each.step_times[key], each.lag.running_count) for each in members])]


def _is_eligible(earlier_members: list[MemberState], job_size: JobSize, member: MemberState) -> bool:
    return member not in earlier_members and job_size.is_within(member.max_job_size)
