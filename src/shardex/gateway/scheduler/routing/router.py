"""Route selection: one member per block, and whether each edge is direct or relayed.

A block's holders form a ring. A route starts at the same fraction of every block's ring, so a member has only a few
neighbours however large the co-op is. The fraction advances with the time of day, so every holder gets an equal
share of the work, while the requests of one moment meet at the same members and are batched. For a large block,
the member is instead drawn by its speed from a few holders at a random fraction.
"""

import functools
import itertools
import math
import random
import time
from collections.abc import Callable, Sequence
from typing import NamedTuple

from shardex.chain.layout import BlockKey, ChainLayout, JobSize
from shardex.chain.messages import MAX_LINK_COUNT, OpenLink
from shardex.clock import compute_phase, get_monotonic_s
from shardex.errors import NoRouteError, OverloadedError
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.speed import CANDIDATE_COUNT, MIN_TIMED_PARAMETER_COUNT, draw_candidate_index

TURN_DURATION_S = 2.0
# A chain that waits for steps wakes up as often for its last few jobs as for many, so its turn far outlasts a request.
PACED_TURN_DURATION_S = 300.0
# A holder takes jobs until a decode step over all of them has this many multiplications, or this many rows.
MAX_BATCH_MULTIPLICATION_COUNT = 48_000_000
MAX_BATCH_JOB_COUNT = 128
MAX_BATCH_CONTEXT_TOKEN_COUNT = 80_000  # Or until it attends to this many prompt tokens; see journal/batching.md.
# A holder with this many of a gateway's prompts waiting is passed over, if that many tokens wait at all gateways.
MAX_WAITING_PROMPT_COUNT = 2
MIN_BACKLOG_TOKEN_COUNT = 16384
MAX_LINK_WAIT_S = 0.4
_LINK_ROUND_TRIP_COUNT = 10  # Opening a link takes five, and a first member's batch interval.
_LINK_REQUEST_INTERVAL_S = 0.2
_LINK_MEMORY_S = 60.0  # A link that does not open is awaited once in this time.

_MemberFilter = Callable[[MemberState], bool]


class Route(NamedTuple):
    members: list[MemberState]
    relayed_edges: list[bool]
    linked_by_s: float  # When the links that were requested for it should be open; 0 without any.


class Router:
    def __init__(self, directory: Directory) -> None:
        self._directory = directory
        self._now_s = 0.0
        self._is_retry = False
        self._linked_by_s: dict[tuple[MemberState, MemberState], float] = {}  # Of requested links, oldest first.
        self.set_gateways(0, 1)

    def set_gateways(self, gateway_index: int, gateway_count: int) -> None:
        """Record this gateway's index among those of its cell, which share the members."""
        self._gateway_index = gateway_index
        self._gateway_count = gateway_count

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

    def select_route(
        self,
        manifest_id: str,
        layout: ChainLayout,
        previous_members: Sequence[MemberState],
        is_relayed: bool,
        turn_duration_s: float | None,
        has_decode_steps: bool = True,
        job_sizes: Sequence[JobSize] = (),
        is_retry: bool = False,
    ) -> Route:
        """Return a route that keeps the healthy `previous_members`. `is_relayed` forces every edge to be relayed.

        Without `turn_duration_s`, start at a random fraction of the rings, as suits a gateway with nothing to batch.
        Skip the members whose limits are below their block's entry in `job_sizes`.
        Raise OverloadedError if a block's members are all at their lag bound, and NoRouteError if it has none.
        """
        self._now_s, self._is_retry = get_monotonic_s(), is_retry
        batch_job_count = min(MAX_BATCH_JOB_COUNT, MAX_BATCH_MULTIPLICATION_COUNT // max(layout.parameter_counts) or 1)
        job_limit = math.ceil(batch_job_count / self._gateway_count)
        context_limit = MAX_BATCH_CONTEXT_TOKEN_COUNT // self._gateway_count
        if is_timed := max(layout.parameter_counts) >= MIN_TIMED_PARAMETER_COUNT:
            turn_duration_s = None
        ring_fraction = self._compute_ring_fraction(manifest_id, batch_job_count, turn_duration_s)
        members: list[MemberState] = []
        for block_index in range(layout.block_count):
            key = (manifest_id, block_index)
            previous = previous_members[block_index] if previous_members else None
            is_eligible = functools.partial(_is_eligible, members, job_sizes[block_index] if job_sizes else None)
            if previous and previous.chain_block == key and self._is_preferred(previous) and is_eligible(previous):
                members.append(previous)
            elif is_timed:
                members.append(self._draw_member(key, ring_fraction, is_eligible))
            else:
                members.append(self._select_member(key, ring_fraction, job_limit, context_limit, is_eligible))
            if block_index == 0 and turn_duration_s == PACED_TURN_DURATION_S and members[0].chain_block == key:
                # Batches form at the first member, and never merge once divided. So its jobs continue from its
                # fraction of the rings, and a later member has room for a failed neighbour's jobs too.
                ring_fraction = self._move_ring_fraction(ring_fraction, key, members[0])
                job_limit, context_limit = 2 * job_limit, 2 * context_limit
        relayed_edges, linked_by_s = self._select_relayed_edges(members, is_relayed)
        for index, member in enumerate(members if is_timed and has_decode_steps else ()):
            if member.step_times[manifest_id, index].needs_sample():
                relayed_edges[index : index + 2] = True, True
        return Route(members, relayed_edges, linked_by_s)

    def _compute_ring_fraction(self, manifest_id: str, batch_job_count: int, turn_duration_s: float | None) -> float:
        """Gateways agree on the fraction, unless one job from each would already exceed a batch."""
        if turn_duration_s is None:
            return random.random()
        holder_count = len(self._directory.holders[manifest_id, 0]) or 1
        group_count = math.ceil(self._gateway_count / batch_job_count)
        phase = compute_phase(manifest_id)  # Models change their chains at different times.
        return ((time.time() / turn_duration_s + phase) / holder_count + self._gateway_index / group_count) % 1

    def _move_ring_fraction(self, ring_fraction: float, key: BlockKey, holder: MemberState) -> float:
        """Return the fraction that has the same offset within `holder`'s part of the ring."""
        holders = self._directory.holders[key]
        return (holders.index(holder) + ring_fraction * len(holders) % 1) / len(holders) % 1

    def _select_member(
        self, key: BlockKey, ring_fraction: float, job_limit: int, context_limit: int, is_eligible: _MemberFilter
    ) -> MemberState:
        holders = self._directory.holders[key]
        start_index = int(ring_fraction * len(holders))
        full_holders = []
        prompt_limit = MAX_WAITING_PROMPT_COUNT * (2 if key[1] else 1)  # A later member would divide a batch.

        def get_load(member: MemberState) -> tuple[int, int]:
            return self._count_backlog_tokens(member, prompt_limit), member.lag.running_count

        for offset in range(len(holders)):
            member = holders[start_index + offset - len(holders)]
            if self._is_preferred(member) and is_eligible(member):
                has_room = member.lag.running_count < job_limit and member.context_token_count < context_limit
                if has_room and not self._count_backlog_tokens(member, prompt_limit):
                    return member
                full_holders.append(member)
        if all(self._count_backlog_tokens(member, prompt_limit) for member in full_holders):
            return min(self._list_fallbacks(key, is_eligible), key=get_load)
        return min(full_holders, key=get_load)

    def _count_backlog_tokens(self, member: MemberState, prompt_limit: int) -> int:
        """Return the tokens of this gateway's prompts that wait for `member`, or 0 if they are few."""
        if len(member.waiting_prompts) < prompt_limit:
            return 0
        token_count = sum(member.waiting_prompts.values())
        return token_count if token_count * self._gateway_count >= MIN_BACKLOG_TOKEN_COUNT else 0

    def _draw_member(self, key: BlockKey, ring_fraction: float, is_eligible: _MemberFilter) -> MemberState:
        holders = self._directory.holders[key]
        start_index = int(ring_fraction * len(holders))
        ring = holders[start_index:] + holders[:start_index]
        preferred = (member for member in ring if self._is_preferred(member) and is_eligible(member))
        members = list(itertools.islice(preferred, CANDIDATE_COUNT)) or self._list_fallbacks(key, is_eligible)
        return members[draw_candidate_index([(each.step_times[key], each.lag.running_count) for each in members])]

    def _list_fallbacks(self, key: BlockKey, is_eligible: _MemberFilter) -> list[MemberState]:
        """Return the block's healthy screeners or standbys or, failing that, its members that are in backoff."""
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
        return self._now_s >= member.backoff_until_s and self._is_available(member)

    def _select_relayed_edges(self, members: list[MemberState], is_relayed: bool) -> tuple[list[bool], float]:
        """Request the missing links, and return `relayed_edges` and `linked_by_s` of a `Route`."""
        linked_by_s = 0.0
        needs_relay = [is_relayed or member.relayed_job_count > 0 or member.is_witnessed for member in members]
        relayed_edges = [True] * (len(members) + 1)
        for index, (sender, receiver) in enumerate(itertools.pairwise(members), 1):
            if not (needs_relay[index - 1] or needs_relay[index]):
                if receiver.member_id in sender.linked_ids and sender.member_id in receiver.linked_ids:
                    relayed_edges[index] = False
                else:
                    linked_by_s = max(linked_by_s, self._request_link(sender, receiver))
        return relayed_edges, linked_by_s

    def _request_link(self, sender: MemberState, receiver: MemberState) -> float:
        """Return when the link should be open, or 0 if it is impossible."""
        dialler, listener = (sender, receiver) if receiver.address else (receiver, sender)
        if not listener.address or max(len(sender.linked_ids), len(receiver.linked_ids)) >= MAX_LINK_COUNT:
            return 0.0
        if self._now_s >= dialler.link_requested_at_s + _LINK_REQUEST_INTERVAL_S:
            dialler.link_requested_at_s = self._now_s
            dialler.send(OpenLink(listener.address))
        times_s = self._linked_by_s
        while times_s and times_s[oldest_link := next(iter(times_s))] < self._now_s - _LINK_MEMORY_S:
            del times_s[oldest_link]
        wait_s = min(MAX_LINK_WAIT_S, _LINK_ROUND_TRIP_COUNT * max(sender.round_trip_s, receiver.round_trip_s))
        return times_s.setdefault((sender, receiver), self._now_s + wait_s)


def _is_eligible(earlier_members: list[MemberState], job_size: JobSize | None, member: MemberState) -> bool:
    return member not in earlier_members and (job_size is None or job_size.is_within(member.max_job_size))
