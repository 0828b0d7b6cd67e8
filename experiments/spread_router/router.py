"""Route selection: one member per block, and whether each edge is direct or relayed."""

import itertools
import random
from collections.abc import Callable, Container, Sequence
from typing import NamedTuple

from shardex.chain.layout import BlockKey
from shardex.chain.messages import MAX_LINK_COUNT, OpenLink
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState

# Links are requested until a member has this many on each side, so their number does not grow with the co-op.
MIN_DOWNSTREAM_LINK_COUNT = 3
MIN_LINK_COUNT = 3
_LINK_REQUEST_INTERVAL_S = 1.0


class Route(NamedTuple):
    members: list[MemberState]
    relayed_edges: list[bool]


class Router:
    def __init__(self, directory: Directory, get_supervised_ids: Callable[[], Container[str]]) -> None:
        self.lag_share = 1
        self._directory = directory
        self._get_supervised_ids = get_supervised_ids
        self._now_s = 0.0

    def is_servable(self, manifest_id: str, block_count: int) -> bool:
        return all(self._directory.loaders.get((manifest_id, index)) for index in range(block_count))

    def has_alternative(self, key: BlockKey, route_members: Sequence[MemberState]) -> bool:
        return any(
            self._is_available(member) and member not in route_members for member in self._directory.loaders[key]
        )

    def select_route(
        self, manifest_id: str, block_count: int, previous_members: Sequence[MemberState], is_relayed: bool
    ) -> Route:
        """Return a route that keeps the healthy `previous_members`. `is_relayed` forces every edge to be relayed.

        Raise OverloadedError if a block's members are all at their lag bound, and UnavailableError if it has none.
        """
        self._now_s = get_monotonic_s()
        members: list[MemberState] = []
        for block_index in range(block_count):
            key = (manifest_id, block_index)
            previous = previous_members[block_index] if previous_members else None
            if previous and previous.chain_block == key and self._is_preferred(previous) and previous not in members:
                members.append(previous)
            else:
                members.append(self._select_member(key, members))
        supervised_ids = self._get_supervised_ids()
        is_watched = [is_relayed or m.watch_job_count > 0 or m.member_id in supervised_ids for m in members]
        relayed_edges = [True] * (block_count + 1)
        for index, (sender, receiver) in enumerate(itertools.pairwise(members), 1):
            if not (is_watched[index - 1] or is_watched[index]):
                relayed_edges[index] = not _is_linked(sender, receiver)
                if relayed_edges[index]:
                    self._request_link(sender, receiver)
        return Route(members, relayed_edges)

    def _select_member(self, key: BlockKey, earlier: list[MemberState]) -> MemberState:
        holders = self._directory.holders[key]
        candidates: list[MemberState] = []
        if holders:
            sample = random.choice(holders)
            if earlier:
                sender = earlier[-1]
                neighbours = map(self._directory.members.get, sender.linked_ids)
                candidates = [m for m in neighbours if m and m.chain_block == key and self._is_preferred(m)]
                needs_link = len(candidates) < MIN_DOWNSTREAM_LINK_COUNT or len(sample.linked_ids) < MIN_LINK_COUNT
                if needs_link and _can_link(sender, sample) and self._is_preferred(sample):
                    candidates.append(sample)
            else:
                candidates = [m for m in (sample, random.choice(holders)) if self._is_preferred(m)]
        if not candidates or any(member in earlier for member in candidates):
            candidates = self._list_fallbacks(key, earlier)
        return min(candidates, key=_estimate_load)

    def _list_fallbacks(self, key: BlockKey, earlier: list[MemberState]) -> list[MemberState]:
        """Return the healthy holders; failing that the healthy screeners; failing that those in backoff."""
        loaders = [member for member in self._directory.loaders[key] if member not in earlier]
        available = [member for member in loaders if self._is_available(member)]
        if not available:
            if any(not member.is_unresponsive for member in loaders):
                raise OverloadedError(f"every member with block_index={key[1]} is busy or waiting for its checks")
            raise UnavailableError(f"no reachable member has block_index={key[1]} of manifest_id={key[0]}")
        preferred = [member for member in available if self._is_preferred(member)]
        return [member for member in preferred if member.chain_block == key] or preferred or available

    def _is_available(self, member: MemberState) -> bool:
        return not member.is_unresponsive and member.lag.get_lag() < self.lag_share

    def _is_preferred(self, member: MemberState) -> bool:
        return self._now_s >= member.backoff_until_s and self._is_available(member)

    def _request_link(self, sender: MemberState, receiver: MemberState) -> None:
        dialler, listener = (sender, receiver) if receiver.address else (receiver, sender)
        is_due = self._now_s >= dialler.link_requested_at_s + _LINK_REQUEST_INTERVAL_S
        if is_due and listener.address and sender.chain_block and _can_link(sender, receiver):
            dialler.link_requested_at_s = self._now_s
            dialler.send(OpenLink(listener.address))


def _estimate_load(member: MemberState) -> float:
    return member.lag.running_count + random.random()


def _is_linked(sender: MemberState, receiver: MemberState) -> bool:
    return receiver.member_id in sender.linked_ids and sender.member_id in receiver.linked_ids


def _can_link(sender: MemberState, receiver: MemberState) -> bool:
    has_room = max(len(sender.linked_ids), len(receiver.linked_ids)) < MAX_LINK_COUNT
    return has_room and receiver.member_id not in sender.linked_ids and bool(sender.address or receiver.address)
