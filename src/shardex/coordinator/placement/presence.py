"""Which members count as holders. Absences shorter than a grace period change no assignment."""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Mapping

from msgspec import Struct

from shardex.node.messages import MemberFaults
from shardex.registry.records import BlockId, MemberRecord
from shardex.transport.messages import Request

OFFLINE_AFTER_S = 12.0  # Longer than a member takes to fail over from a paused coordinator.
LOST_AFTER_S = 60.0
SETTLED_AFTER_S = 60.0
# A member that is not admitted within this time plus its download time stops counting as a holder.
STALLED_AFTER_S = 300.0
MIN_DOWNLOAD_BYTES_PER_S = 1 << 20


class PresentMembers(Struct, array_like=True):
    member_ids: list[str]  # Those that are connected and have recently requested a lease.
    faults: dict[str, MemberFaults]  # A member may report to one coordinator, and ask another for leases.


class GetPresentMembers(Request[PresentMembers]):
    """Coordinator to coordinator."""


def assess_members(
    faults: Mapping[str, MemberFaults], get_scheduler_id: Callable[[str], str]
) -> tuple[set[str], set[str]]:
    """Return the members that can run jobs, and the gateways that most of their members cannot reach.

    `faults` has the report of each connected member; the others count as absent. Such a gateway is itself at fault,
    and replacing its members would not help.
    """
    schedulers = {member_id: get_scheduler_id(member_id) for member_id in faults}
    cut_off_ids = {
        each
        for each, gateway_id in schedulers.items()
        if gateway_id and gateway_id == faults[each].unreachable_gateway_id
    }
    member_counts, failure_counts = Counter(schedulers.values()), Counter(map(schedulers.__getitem__, cut_off_ids))
    unreachable_ids = {each for each, count in failure_counts.items() if 2 * count > member_counts[each]}
    capable_ids = {
        member_id
        for member_id, gateway_id in schedulers.items()
        if not faults[member_id].is_local and (member_id not in cut_off_ids or gateway_id in unreachable_ids)
    }
    return capable_ids, unreachable_ids


class PresenceTracker:
    """Times are on the placing coordinator's own clock, and start when it takes over."""

    def __init__(self) -> None:
        self.changed_at_s = 0.0  # When a member last appeared.
        self._moved_ids: set[str] = set()  # Those that have had more than one block.
        self._seen_at_s: dict[str, float] = {}
        self._assigned_at_s: dict[str, tuple[BlockId | None, float]] = {}

    def observe(self, records: Mapping[str, MemberRecord], present_ids: Iterable[str], now_s: float) -> None:
        for member_id, record in records.items():
            if member_id not in self._seen_at_s:
                self._seen_at_s[member_id] = now_s if record.is_online else now_s - OFFLINE_AFTER_S
                self.changed_at_s = now_s
            assigned = self._assigned_at_s.get(member_id)
            if assigned is None or assigned[0] != record.block:
                if assigned and assigned[0]:
                    self._moved_ids.add(member_id)
                self._assigned_at_s[member_id] = (record.block, now_s)
        for member_id in present_ids:
            if member_id in records:
                if not self.is_online(member_id, now_s):  # Its time to load the block starts again.
                    self._assigned_at_s[member_id] = (records[member_id].block, now_s)
                self._seen_at_s[member_id] = now_s

    def is_present(self, member_id: str, now_s: float) -> bool:
        return self._seen_at_s[member_id] == now_s

    def is_online(self, member_id: str, now_s: float) -> bool:
        return now_s - self._seen_at_s[member_id] < OFFLINE_AFTER_S

    def is_lost(self, member_id: str, now_s: float) -> bool:
        return now_s - self._seen_at_s[member_id] >= LOST_AFTER_S

    def is_settled(self, member_id: str, block_size_bytes: int, now_s: float) -> bool:
        """Whether demand may move a member. Its first block was assigned without demand, and binds it less."""
        download_s = math.inf if member_id in self._moved_ids else block_size_bytes / MIN_DOWNLOAD_BYTES_PER_S
        return now_s - self._assigned_at_s[member_id][1] >= min(SETTLED_AFTER_S, download_s)

    def is_stalled(self, member_id: str, block_size_bytes: int, now_s: float) -> bool:
        """Whether a member that is not yet admitted has had enough time."""
        allowed_s = STALLED_AFTER_S + block_size_bytes / MIN_DOWNLOAD_BYTES_PER_S
        return now_s - self._assigned_at_s[member_id][1] >= allowed_s
