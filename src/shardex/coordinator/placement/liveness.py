"""Decides which gateways can schedule, from their heartbeats.

Time is counted in this coordinator's ticks, so that its own pause or overload makes no gateway look silent.

| State | Entered | Its partitions | Gets others |
|---|---|---|---|
| up | by a heartbeat that is ready | stay | at once from a gateway that is down; by load once it is stable |
| suspect | after SUSPECT_AFTER_S without one, and at this coordinator's start | stay | no |
| down | after DOWN_AFTER_S without one; sooner if it stops, or its connection closes | move | no |

One gateway may stall, but several at once rarely do. So those of a site that is wholly silent, while most gateways are
heard, are down after SITE_DOWN_AFTER_S.

A gateway that most of its members cannot reach is also down. It is tried again after a delay, as it then has none.
So is one that no replica answers, for as long as one answers another gateway that is up.

A gateway that is up is **lagging** once its event loop has been late for LAGGING_AFTER_S. It
then counts as **slow**, and gets no partition while another can take it, until SLOW_RETRY_DELAY_S after its lag ended.
Moves only make a general overload worse. So at most MAX_SLOW_SHARE of the gateways are slow, and none is lagging
within OVERLOAD_MEMORY_S after more than that share were late.
"""

import collections
import dataclasses
import math
from collections.abc import Container, Iterable, Mapping
from typing import NamedTuple

from shardex.node.messages import HEARTBEAT_INTERVAL_S, SchedulerState
from shardex.registry.records import OutageCause

TICK_INTERVAL_S = 0.25
SUSPECT_AFTER_S = 3 * HEARTBEAT_INTERVAL_S
DOWN_AFTER_S = 5.0
SITE_DOWN_AFTER_S = 2.5
CLOSED_DOWN_AFTER_S = 0.5  # A running gateway redials within 0.1 s.
UNREACHABLE_DOWN_AFTER_S = 6.0
UNREACHABLE_RETRY_DELAY_S = 30.0
NO_REPLICA_DOWN_AFTER_S = 6.0  # Gateways redial a restarted replica up to 2 s apart.
MAX_LAG_S = 0.05
LAGGING_AFTER_S = 2.0
SLOW_RETRY_DELAY_S = 30.0
MAX_SLOW_SHARE = 0.1  # Rounded up.
OVERLOAD_MEMORY_S = 10.0
STABLE_AFTER_S = 2.0  # The delays double with each recent fault, so a gateway that keeps failing gets no partition.
MAX_DOUBLING_COUNT = 6
OUTAGE_MEMORY_S = 600.0


class GatewayStates(NamedTuple):
    up_ids: list[str]
    stable_ids: set[str]
    outage_causes: dict[str, OutageCause]  # By the ID of each gateway that is down.
    slow_ids: set[str]
    lagging_ids: set[str]

    def list_receiver_ids(self) -> list[str]:
        return [each for each in self.up_ids if each not in self.slow_ids] or self.up_ids


@dataclasses.dataclass(slots=True)
class _Gateway:
    """Times are those of `LivenessTracker.now_s`."""

    ready_at_s: float
    state: SchedulerState | None = None  # Of its latest heartbeat.
    heard_at_s: float = 0.0
    closed_at_s: float | None = None
    reached_at_s: float = 0.0
    has_replica: bool = True
    lacks_replica_since_s: float = math.inf  # While another gateway has one.
    excluded_until_s: float = 0.0
    cause: OutageCause | None = None  # None unless it is down.
    down_at_s: float = -OUTAGE_MEMORY_S  # The latest time at which it was down.
    doubling_count: int = 0
    late_since_s: float = math.inf
    lagged_at_s: float = -math.inf
    slow_duration_s: float = 0.0


class LivenessTracker:
    def __init__(self) -> None:
        self.now_s = 0.0
        self._overloaded_at_s = -math.inf
        self._gateways: dict[str, _Gateway] = {}

    def record_heartbeat(
        self, gateway_id: str, state: SchedulerState, lag_s: float = 0.0, has_replica: bool = True
    ) -> None:
        gateway = self._get_gateway(gateway_id)
        gateway.has_replica = has_replica
        gateway.late_since_s = min(gateway.late_since_s, self.now_s) if lag_s > MAX_LAG_S else math.inf
        gateway.state, gateway.heard_at_s, gateway.closed_at_s = state, self.now_s, None
        if state == SchedulerState.READY:
            gateway.ready_at_s = self.now_s

    def record_close(self, gateway_id: str) -> None:
        self._get_gateway(gateway_id).closed_at_s = self.now_s

    def restart_timeouts(self) -> None:
        """Call while this coordinator cannot use the store: the gateways' faults may be its own, or everybody's."""
        for gateway in self._gateways.values():
            if gateway.ready_at_s < self.now_s - SUSPECT_AFTER_S and not gateway.cause:
                gateway.ready_at_s = self.now_s - SUSPECT_AFTER_S
            gateway.reached_at_s = self.now_s

    def advance_tick(
        self, gateway_ids: Iterable[str], unreachable_ids: Container[str], sites: Mapping[str, str] | None = None
    ) -> GatewayStates:
        """`gateway_ids` are the registered gateways. Most members of those in `unreachable_ids` cannot reach them."""
        self.now_s = now_s = self.now_s + TICK_INTERVAL_S
        self._gateways = {each: self._get_gateway(each) for each in gateway_ids}
        # If most connections close together, this coordinator's network is the likelier cause.
        closed = [each for each in self._gateways.values() if each.closed_at_s is not None and not each.cause]
        if 2 * len(closed) > len(self._gateways):
            for gateway in closed:
                gateway.closed_at_s = math.inf
        states, lost_ids = GatewayStates([], set(), {}, set(), set()), self._find_lost_sites(sites or {})
        is_replica_reached = any(
            each.has_replica and each.state and not each.cause and now_s - each.ready_at_s <= SUSPECT_AFTER_S
            for each in self._gateways.values()
        )
        for gateway_id, gateway in self._gateways.items():
            is_cut_off = is_replica_reached and not gateway.has_replica
            gateway.lacks_replica_since_s = min(gateway.lacks_replica_since_s, now_s) if is_cut_off else math.inf
            if gateway_id not in unreachable_ids or gateway.cause:
                gateway.reached_at_s = now_s
            is_ready = gateway.state == SchedulerState.READY and now_s - gateway.ready_at_s <= SUSPECT_AFTER_S
            is_up = is_ready and gateway.closed_at_s is None and now_s >= gateway.excluded_until_s
            if cause := self._find_cause(gateway, gateway_id in lost_ids) or (None if is_up else gateway.cause):
                self._record_outage(gateway)
                states.outage_causes[gateway_id] = cause
            elif is_up:
                states.up_ids.append(gateway_id)
                if now_s - gateway.down_at_s >= STABLE_AFTER_S * 2**gateway.doubling_count:
                    states.stable_ids.add(gateway_id)
            gateway.cause = cause
        self._find_slow_gateways(states)
        return states

    def _find_slow_gateways(self, states: GatewayStates) -> None:
        now_s, gateways = self.now_s, {each: self._gateways[each] for each in states.up_ids}
        max_count = math.ceil(MAX_SLOW_SHARE * len(gateways))
        if sum(each.late_since_s <= now_s for each in gateways.values()) > max_count:
            self._overloaded_at_s = now_s
        states.slow_ids.update(key for key, each in gateways.items() if now_s < each.lagged_at_s + each.slow_duration_s)
        for gateway_id, gateway in gateways.items():
            if now_s - gateway.late_since_s < LAGGING_AFTER_S or now_s < self._overloaded_at_s + OVERLOAD_MEMORY_S:
                continue
            if gateway_id not in states.slow_ids:
                if len(states.slow_ids) >= max_count:
                    continue
                doubled_s = min(2 * gateway.slow_duration_s, SLOW_RETRY_DELAY_S * 2**MAX_DOUBLING_COUNT)
                is_repeated = now_s < gateway.lagged_at_s + gateway.slow_duration_s + OUTAGE_MEMORY_S
                gateway.slow_duration_s = doubled_s if is_repeated else SLOW_RETRY_DELAY_S
                states.slow_ids.add(gateway_id)
            gateway.lagged_at_s = now_s
            states.lagging_ids.add(gateway_id)
        states.stable_ids.difference_update(states.slow_ids)

    def _get_gateway(self, gateway_id: str) -> _Gateway:
        if gateway_id not in self._gateways:
            self._gateways[gateway_id] = _Gateway(ready_at_s=self.now_s, reached_at_s=self.now_s)
        return self._gateways[gateway_id]

    def _find_lost_sites(self, sites: Mapping[str, str]) -> set[str]:
        """Return the IDs of their gateways. `sites` is by gateway ID."""
        silent_ids = {key for key, each in self._gateways.items() if self.now_s - each.heard_at_s > SUSPECT_AFTER_S}
        if 2 * len(silent_ids) > len(self._gateways):
            return set()
        gateway_counts, silent_counts = (
            collections.Counter(sites.values()),
            collections.Counter(map(sites.get, silent_ids)),
        )
        return {key for key, site in sites.items() if silent_counts[site] == gateway_counts[site] > 1}

    def _find_cause(self, gateway: _Gateway, is_site_lost: bool) -> OutageCause | None:
        now_s = self.now_s
        if gateway.state == SchedulerState.STOPPING:
            return OutageCause.STOPPED
        if gateway.closed_at_s is not None and now_s - gateway.closed_at_s > CLOSED_DOWN_AFTER_S:
            return OutageCause.SILENT
        if now_s - gateway.ready_at_s > (SITE_DOWN_AFTER_S if is_site_lost and gateway.state else DOWN_AFTER_S):
            is_heard = gateway.state and now_s - gateway.heard_at_s <= SUSPECT_AFTER_S
            return OutageCause.UNREADY if is_heard else OutageCause.SILENT
        if now_s - gateway.reached_at_s > UNREACHABLE_DOWN_AFTER_S:
            gateway.excluded_until_s = now_s + UNREACHABLE_RETRY_DELAY_S * 2**gateway.doubling_count
            return OutageCause.UNREACHABLE
        if now_s - gateway.lacks_replica_since_s > NO_REPLICA_DOWN_AFTER_S:
            return OutageCause.NO_REPLICA
        return None

    def _record_outage(self, gateway: _Gateway) -> None:
        if not gateway.cause:
            is_repeated = self.now_s - gateway.down_at_s < OUTAGE_MEMORY_S and gateway.state != SchedulerState.STOPPING
            gateway.doubling_count = min(gateway.doubling_count + 1, MAX_DOUBLING_COUNT) if is_repeated else 0
        gateway.down_at_s = self.now_s
