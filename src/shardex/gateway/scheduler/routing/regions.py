"""Groups one model's holders into regions, so that a chain crosses between regions as seldom as possible. No I/O.

Two nodes are near if their round trip is under NEAR_ROUND_TRIP_S, and a region is all that such pairs connect. The
scheduler measures its own round trips. So only the **remote** holders, which are not near it, link to be measured.

A member can delay packets to seem far from anyone. But the others of its region still connect that neighbour, so it can
only leave its region, and not select a member in it. For example, if a, b and c are all near, and a denies being near
c, then a-b and b-c still make them one region. journal/home-routers.md has what two colluders gain.
"""

import random
from collections.abc import Iterable

from shardex.chain.messages import NEAR_ROUND_TRIP_S
from shardex.gateway.scheduler.routing.links import is_linked
from shardex.gateway.scheduler.routing.member_state import MemberState

# The remote holders form a ring in random order, and each is measured against this many successors.
SUCCESSOR_COUNT = 4

_Pair = tuple[MemberState, MemberState]


class Regions:
    def __init__(self, generator: random.Random) -> None:
        self.unmeasured_pairs: list[_Pair] = []  # The caller opens their links.
        self._generator = generator
        self._ring: list[MemberState] = []
        self._is_near: dict[_Pair, bool] = {}  # A result outlasts its link.
        self._regions: dict[MemberState, set[MemberState]] = {}  # Of the remote holders.

    def is_same_region(self, first: MemberState, second: MemberState) -> bool:
        return self._regions.get(first) is self._regions.get(second)

    def set_holders(self, holders: Iterable[MemberState]) -> None:
        remote = dict.fromkeys(each for each in holders if each.round_trip_s >= NEAR_ROUND_TRIP_S)
        self._ring = ring = [each for each in self._ring if each in remote]
        for member in remote:
            if member not in self._regions:
                ring.insert(self._generator.randrange(len(ring) + 1), member)
        self._is_near = {pair: each for pair, each in self._is_near.items() if all(map(remote.__contains__, pair))}
        pairs = dict.fromkeys(
            (first, second) if first.member_id < second.member_id else (second, first)
            for offset in range(1, min(SUCCESSOR_COUNT + 1, len(ring)))
            for first, second in zip(ring, ring[offset:] + ring[:offset], strict=True)
        )
        self.unmeasured_pairs = [pair for pair in pairs if pair not in self._is_near]
        self._regions = {member: {member} for member in ring}
        for pair, is_near in self._is_near.items():
            if is_near:
                self._merge_regions(*pair)

    def record_measurements(self) -> bool:
        """Take the result of each pair that has linked. Return whether the regions have changed."""
        has_changed = False
        for first, second in self.unmeasured_pairs:
            if is_linked(first, second):
                is_near = second.member_id in first.near_ids and first.member_id in second.near_ids
                self._is_near[first, second] = is_near
                if is_near and not self.is_same_region(first, second):
                    self._merge_regions(first, second)
                    has_changed = True
        self.unmeasured_pairs = [pair for pair in self.unmeasured_pairs if pair not in self._is_near]
        return has_changed

    def _merge_regions(self, first: MemberState, second: MemberState) -> None:
        smaller, larger = sorted((self._regions[first], self._regions[second]), key=len)
        if smaller is not larger:
            larger |= smaller
            self._regions |= dict.fromkeys(smaller, larger)
