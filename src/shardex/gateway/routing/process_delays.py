"""Avoids the members of paced chains whose machines are short of CPU time. See journal/scale.md.

A small block's step takes less time than waiting for a core does. That wait is a ping's duration beyond the network's
round trip, which no other member can affect.
"""

from shardex.gateway.routing.directory import MemberState

MIN_AVOIDED_DELAY_S = 0.03
MIN_AVOIDED_DELAY_RATIO = 2  # To the mean, which includes a general overload and this gateway's own delay.
AVOIDANCE_DURATION_S = 20.0
SAMPLE_INTERVAL_S = 1.0
MIN_REMOTE_ROUND_TRIP_S = 0.001  # Closer members probably share one machine, so none is a better choice.
_MAX_SAMPLE_S = 0.25
_MEMBER_WEIGHT = 0.3
_MEAN_WEIGHT = 0.05


class ProcessDelays:
    def __init__(self) -> None:
        self._delays_s: dict[MemberState, float] = {}
        self._claimed_at_s: dict[MemberState, float] = {}
        self._batch_intervals_s: dict[MemberState, float] = {}  # A chain's first member defers reading for this long.
        self._mean_delay_s = 0.0

    def claim_sample(self, member: MemberState, batch_interval_s: float, now_s: float) -> bool:
        """Return whether to ping `member`, which is in a paced chain."""
        is_remote = member.round_trip_s >= MIN_REMOTE_ROUND_TRIP_S
        if is_due := is_remote and now_s >= self._claimed_at_s.get(member, 0.0) + SAMPLE_INTERVAL_S:
            self._claimed_at_s[member], self._batch_intervals_s[member] = now_s, batch_interval_s
        return is_due

    def record_ping(self, member: MemberState, duration_s: float, now_s: float) -> None:
        if member not in self._claimed_at_s:
            return
        pacing_s = self._batch_intervals_s[member] if member.chain_block and member.chain_block[1] == 0 else 0.0
        sample_s = min(max(0.0, duration_s - member.round_trip_s - pacing_s), _MAX_SAMPLE_S)
        self._mean_delay_s += _MEAN_WEIGHT * (sample_s - self._mean_delay_s)
        delay_s = self._delays_s.get(member, 0.0)
        self._delays_s[member] = delay_s = delay_s + _MEMBER_WEIGHT * (sample_s - delay_s)
        if delay_s > max(MIN_AVOIDED_DELAY_S, MIN_AVOIDED_DELAY_RATIO * self._mean_delay_s):
            member.backoff_until_s = max(member.backoff_until_s, now_s + AVOIDANCE_DURATION_S)
