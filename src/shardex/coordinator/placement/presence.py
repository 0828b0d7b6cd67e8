"""Which members count as holders. Absences shorter than a grace period change no assignment."""

from collections import Counter
from collections.abc import Iterable, Mapping

from shardex.node.messages import MemberFaults
from shardex.registry.records import BlockId, MemberRecord

OFFLINE_AFTER_S = 12.0  # Longer than a member takes to fail over from a paused coordinator.
LOST_AFTER_S = 60.0
SETTLED_AFTER_S = 60.0
# A member that is not admitted within this time plus its download time stops counting as a holder.
STALLED_AFTER_S = 300.0
MIN_DOWNLOAD_BYTES_PER_S = 1 << 20


def find_capable_members(records: Mapping[str, MemberRecord], faults: Mapping[str, MemberFaults]) -> set[str]:
    """Return the connected members, whose reports are in `faults`, that can run jobs. The others count as absent.

    A gateway that most members of its cell cannot reach is itself at fault, and replacing them would not help.
    """
    cells = {member_id: records[member_id].cell for member_id in faults if member_id in records}
    member_counts = Counter(cells.values())
    failure_counts = Counter(
        (cell, gateway_id) for each, cell in cells.items() for gateway_id in faults[each].unreachable_gateway_ids
    )
    return {
        member_id
        for member_id, cell in cells.items()
        if not faults[member_id].is_local
        and all(
            2 * failure_counts[cell, each] > member_counts[cell] for each in faults[member_id].unreachable_gateway_ids
        )
    }


class PresenceTracker:
    """Times are on the placing coordinator's own clock, and start when it takes over."""

    def __init__(self) -> None:
        self.changed_at_s = 0.0  # When a member last appeared.
        self._seen_at_s: dict[str, float] = {}
        self._assigned_at_s: dict[str, tuple[BlockId | None, float]] = {}

    def observe(self, records: Mapping[str, MemberRecord], present_ids: Iterable[str], now_s: float) -> None:
        for member_id, record in records.items():
            if member_id not in self._seen_at_s:
                self._seen_at_s[member_id] = now_s if record.is_online else now_s - OFFLINE_AFTER_S
                self.changed_at_s = now_s
            if member_id not in self._assigned_at_s or self._assigned_at_s[member_id][0] != record.block:
                self._assigned_at_s[member_id] = (record.block, now_s)
        for member_id in present_ids:
            if member_id in records:
                if not self.is_online(member_id, now_s):  # Its time to load the block starts again.
                    self._assigned_at_s[member_id] = (records[member_id].block, now_s)
                self._seen_at_s[member_id] = now_s

    def is_online(self, member_id: str, now_s: float) -> bool:
        return now_s - self._seen_at_s[member_id] < OFFLINE_AFTER_S

    def is_lost(self, member_id: str, now_s: float) -> bool:
        return now_s - self._seen_at_s[member_id] >= LOST_AFTER_S

    def is_settled(self, member_id: str, now_s: float) -> bool:
        return now_s - self._assigned_at_s[member_id][1] >= SETTLED_AFTER_S

    def is_stalled(self, member_id: str, block_size_bytes: int, now_s: float) -> bool:
        """Whether a member that is not yet admitted has had enough time."""
        allowed_s = STALLED_AFTER_S + block_size_bytes / MIN_DOWNLOAD_BYTES_PER_S
        return now_s - self._assigned_at_s[member_id][1] >= allowed_s
