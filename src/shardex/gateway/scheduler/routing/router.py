"""Route selection: one member per block, and whether each edge is direct or relayed.

- A model's holders are arranged into chains, whose links are opened ahead of requests.
- Jobs fill one chain before the next, so that they share frames. The chain that is filled first rotates.
- A job leaves its chain only at a block whose member cannot take it, and a failover keeps its healthy members.
- For a large block, a faster member gains more than a larger batch, so each member is drawn by its speed.
"""

import collections
import functools
import itertools
import random
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from shardex.chain.layout import BlockKey, ChainLayout, JobSize
from shardex.clock import compute_phase, get_monotonic_s
from shardex.errors import NoRouteError, OverloadedError
from shardex.gateway.scheduler.routing.arrangement import Arrangement
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.links import LinkRequests, is_linked
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.speed import CANDIDATE_COUNT, MIN_TIMED_PARAMETER_COUNT, draw_candidate_index

MAINTENANCE_INTERVAL_S = 0.25
ROTATION_DURATION_S = 6.0  # In this time, each of a model's chains is filled first once.
# A chain that waits for steps wakes up as often for its last few jobs as for many, so its turn far outlasts a request.
PACED_ROTATION_DURATION_S = 480.0
# A holder takes jobs until a decode step over all of them has this many multiplications, or this many rows.
MAX_BATCH_MULTIPLICATION_COUNT = 48_000_000
MAX_BATCH_JOB_COUNT = 128
MAX_BATCH_CONTEXT_TOKEN_COUNT = 80_000  # Or until it attends to this many prompt tokens; see journal/batching.md.
MAX_BACKLOG_TOKEN_COUNT = 16384  # Or until this many prompt tokens wait for it.

_MemberFilter = Callable[[MemberState], bool]
_Chain = list[MemberState | None]  # By block index; None if the block has no healthy holder.


class Route(NamedTuple):
    members: list[MemberState]
    relayed_edges: list[bool]
    linked_by_s: float  # When the links that were requested for it should be open; 0 without any.


class _ModelChains:
    def __init__(self, links: LinkRequests, generator: random.Random) -> None:
        self.arrangement = Arrangement(links.can_link, generator)
        self.holders: list[list[MemberState]] = []  # By block index, as they were arranged.
        self.healthy_holders: set[MemberState] = set()
        self.chains: list[_Chain] = []


class Router:
    def __init__(self, directory: Directory, generator: random.Random | None = None) -> None:
        self._directory = directory
        self._generator = generator or random.SystemRandom()
        self._now_s = 0.0
        self._is_retry = False
        self._models: dict[str, _ModelChains] = {}  # By manifest ID.
        self._links = LinkRequests(directory.find_way)
        self._route_revision = 0  # The introducer's, as of the last maintenance.
        self.inner_edge_counts = collections.Counter[bool]()  # Of all routes so far, by whether they were relayed.

    def is_servable(self, manifest_id: str, block_count: int) -> bool:
        return all(self._directory.loaders.get((manifest_id, index)) for index in range(block_count))

    def has_unavailable_block(self, manifest_id: str, block_count: int) -> bool:
        """Return whether even the smallest job has no route."""
        loaders = self._directory.loaders
        return not all(any(map(self._is_available, loaders[manifest_id, index])) for index in range(block_count))

    def has_alternative(self, key: BlockKey, route_members: Sequence[MemberState]) -> bool:
        loaders = self._directory.loaders[key]
        return any(self._is_available(member) and member not in route_members for member in loaders)

    def count_preferred_members(self, key: BlockKey) -> int:
        self._now_s = get_monotonic_s()
        return sum(map(self._is_preferred, self._directory.loaders[key]))

    def maintain_chains(self, block_counts: dict[str, int]) -> None:
        """Arrange the chains of these models, by manifest ID, and open their links. Forget those of other models."""
        self._now_s = get_monotonic_s()
        self._links.remove_ended(self._now_s)
        self._models = {key: model for key, model in self._models.items() if key in block_counts}
        if self._route_revision != (revision := self._directory.introducer.revision):
            self._route_revision = revision
            for model in self._models.values():
                model.holders = []  # Arrange them again, since other pairs may now be able to link.
        for manifest_id, block_count in block_counts.items():
            for chain in self._update_chains(manifest_id, block_count):
                for sender, receiver in itertools.pairwise(chain):
                    if sender and receiver and not is_linked(sender, receiver):
                        self._links.request_link(sender, receiver, self._now_s)

    def select_route(
        self,
        manifest_id: str,
        layout: ChainLayout,
        previous_members: Sequence[MemberState],
        is_relayed: bool,
        rotation_duration_s: float | None,
        has_decode_steps: bool = True,
        job_sizes: Sequence[JobSize] = (),
        is_retry: bool = False,
    ) -> Route:
        """Return a route that keeps the healthy `previous_members`. `is_relayed` forces every edge to be relayed.

        Without `rotation_duration_s`, start at a random chain, as suits a scheduler with nothing to batch.
        Skip the members whose limits are below their block's entry in `job_sizes`.
        Raise OverloadedError if a block's members are all at their lag bound, and NoRouteError if it has none.
        """
        self._now_s, self._is_retry = get_monotonic_s(), is_retry
        is_timed = max(layout.parameter_counts) >= MIN_TIMED_PARAMETER_COUNT
        chains = self._order_chains(manifest_id, layout.block_count, None if is_timed else rotation_duration_s)
        job_limit = min(MAX_BATCH_JOB_COUNT, MAX_BATCH_MULTIPLICATION_COUNT // max(layout.parameter_counts) or 1)
        sizes: Sequence[JobSize | None] = job_sizes or [None] * layout.block_count
        get_load = functools.partial(_compute_load, job_limit)

        def has_room(member: MemberState | None, size: JobSize | None) -> bool:
            return bool(member and self._is_preferred(member) and _fits(member, size) and get_load(member) < 1)

        chain = None if is_timed else next((each for each in chains if all(map(has_room, each, sizes))), None)
        members: list[MemberState] = []
        for block_index, size in enumerate(sizes):
            key = (manifest_id, block_index)
            previous = previous_members[block_index] if previous_members else None
            is_eligible = functools.partial(_is_eligible, members, size)
            if previous and previous.chain_block == key and self._is_preferred(previous) and is_eligible(previous):
                members.append(previous)
            elif chain and (holder := chain[block_index]) and is_eligible(holder):
                members.append(holder)
            else:
                column = dict.fromkeys(each[block_index] for each in chains)
                holders = [each for each in column if each and self._is_preferred(each) and is_eligible(each)]
                if is_timed:
                    members.append(
                        _draw_member(key, holders[:CANDIDATE_COUNT] or self._list_fallbacks(key, is_eligible))
                    )
                else:
                    with_room = (each for each in holders if get_load(each) < 1)
                    members.append(next(with_room, None) or min(self._list_fallbacks(key, is_eligible), key=get_load))
        relayed_edges, linked_by_s = self._select_relayed_edges(members, is_relayed)
        for index, member in enumerate(members if is_timed and has_decode_steps else ()):
            if member.step_times[manifest_id, index].needs_sample():
                relayed_edges[index : index + 2] = True, True
        self.inner_edge_counts.update(relayed_edges[1:-1])
        return Route(members, relayed_edges, linked_by_s)

    def _update_chains(self, manifest_id: str, block_count: int) -> list[_Chain]:
        """Return the model's chains, rearranged if a holder has come, gone, failed or recovered."""
        if manifest_id not in self._models:
            self._models[manifest_id] = _ModelChains(self._links, self._generator)
        model = self._models[manifest_id]
        holders = [self._directory.holders[manifest_id, index] for index in range(block_count)]
        healthy_holders = set(filter(self._is_healthy, itertools.chain(*holders)))
        if holders != model.holders:
            model.holders = list(map(list, holders))
            model.arrangement.set_holders(holders)
        elif healthy_holders == model.healthy_holders:
            return model.chains
        model.healthy_holders, model.chains = healthy_holders, model.arrangement.list_chains(healthy_holders)
        return model.chains

    def _order_chains(self, manifest_id: str, block_count: int, rotation_duration_s: float | None) -> list[_Chain]:
        chains = self._update_chains(manifest_id, block_count)
        if rotation_duration_s is None:
            fraction = self._generator.random()
        else:
            fraction = (time.time() / rotation_duration_s + compute_phase(manifest_id)) % 1  # Models take turns.
        start_index = int(fraction * len(chains))
        return chains[start_index:] + chains[:start_index]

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

    def _is_healthy(self, member: MemberState) -> bool:
        return not member.is_unresponsive and self._now_s >= member.backoff_until_s

    def _is_available(self, member: MemberState) -> bool:
        return not member.is_unresponsive and member.lag.has_room()

    def _is_preferred(self, member: MemberState) -> bool:
        return self._is_healthy(member) and member.lag.has_room()

    def _select_relayed_edges(self, members: list[MemberState], is_relayed: bool) -> tuple[list[bool], float]:
        """Request the missing links, and return `relayed_edges` and `linked_by_s` of a `Route`."""
        linked_by_s = 0.0
        needs_relay = [is_relayed or member.relayed_job_count > 0 or member.is_witnessed for member in members]
        relayed_edges = [True] * (len(members) + 1)
        for index, (sender, receiver) in enumerate(itertools.pairwise(members), 1):
            if not (needs_relay[index - 1] or needs_relay[index]):
                if is_linked(sender, receiver):
                    relayed_edges[index] = False
                else:
                    linked_by_s = max(linked_by_s, self._links.request_link(sender, receiver, self._now_s))
        return relayed_edges, linked_by_s


def _compute_load(job_limit: int, member: MemberState) -> float:
    """Return 1 or more if the member should get no further job while another has room."""
    return max(
        member.lag.running_count / job_limit,
        member.context_token_count / MAX_BATCH_CONTEXT_TOKEN_COUNT,
        sum(member.waiting_prompts.values()) / MAX_BACKLOG_TOKEN_COUNT,
    )


def _draw_member(key: BlockKey, members: list[MemberState]) -> MemberState:
    return members[draw_candidate_index([(each.step_times[key], each.lag.running_count) for each in members])]


def _fits(member: MemberState, job_size: JobSize | None) -> bool:
    return job_size is None or job_size.is_within(member.max_job_size)


def _is_eligible(earlier_members: list[MemberState], job_size: JobSize | None, member: MemberState) -> bool:
    return member not in earlier_members and _fits(member, job_size)
