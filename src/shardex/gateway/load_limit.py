"""A limit on admitted work, for what requests share: a scheduler's cores, or an event loop. No I/O and no clock.

**Load** is in cores: the CPU time that a request needs per second to meet its deadlines. A new request's **level** is
the whole load, plus a part of its account's and of its model's. So the busiest of those reach the limit first.
**Pressure** is a measured delay divided by its target. The limit falls while it is above 1, and otherwise rises.
Its fall starts at the admitted level times BURST_PRESSURE over the pressure, so a slight delay refuses nothing.
A delay that no rise in requests explains is a **stall**, which refusals would not shorten, until it has lasted.
"""

from collections import defaultdict

MIN_LEVEL = 0.3
BURST_LEVEL = 2.6  # Beyond it, the limit is at most twice the recent peak, which bounds the queue of a sudden overload.
OWN_LOAD_WEIGHT = 0.3  # Of the account's load and of the model's, in a level.
GAIN_PER_S = 0.4  # The relative change of the limit, per relative error of the pressure.
BURST_PRESSURE = 1.4  # Above it, the limit is also divided by the square of the excess, for as long as that lasts.
MAX_STALL_S = 2.0
SURGE_FACTOR = 2.0  # Of the rate of requests over about half a second, to that over about five.
_RATE_HALF_LIVES_S = 0.5, 5.0
_MAX_PRESSURE_RATIO = 4.0
_PEAK_HALF_LIFE_S = 5.0
_UNITS_PER_CORE = 1_000_000  # Loads are summed as integers, so that each sum returns to 0.


class LoadLimit:
    def __init__(self) -> None:
        self.max_level = BURST_LEVEL
        self._model_loads: dict[str, int] = {}  # By manifest ID. No value is zero, here or in the next two.
        self._account_loads: dict[str, int] = {}
        self._model_account_loads = defaultdict[str, dict[str, int]](dict)  # By manifest ID, then by account ID.
        self._total_load = 0
        self._admitted_level = 0.0  # The highest since the last update.
        self._peak_level = 0.0
        self._excess_pressure = 1.0
        self._request_count = 0  # Since the last update.
        self._rates_per_s = [0.0] * len(_RATE_HALF_LIVES_S)
        self._stall_s = 0.0  # For how long the pressure has been above 1.

    def has_room(self, manifest_id: str, account_id: str) -> bool:
        """The request's own size does not count, so that small requests cannot starve a large one."""
        self._request_count += 1
        own_load = self._model_loads.get(manifest_id, 0) + self._account_loads.get(account_id, 0)
        level = (1 + self._total_load + OWN_LOAD_WEIGHT * own_load) / _UNITS_PER_CORE
        if level > min(self.max_level, max(MIN_LEVEL, self.max_level / self._excess_pressure**2)):
            return False
        self._admitted_level = max(self._admitted_level, level)
        return True

    def is_above_share(self, manifest_id: str, account_id: str) -> bool:
        """Return whether the account has more than an equal share of the model's load."""
        loads = self._model_account_loads[manifest_id]
        return loads.get(account_id, 0) * len(loads) > self._model_loads.get(manifest_id, 0)

    def change_load(self, manifest_id: str, account_id: str, previous_load: float, load: float) -> None:
        """Replace one request's `previous_load`."""
        change = round(load * _UNITS_PER_CORE) - round(previous_load * _UNITS_PER_CORE)
        if not change:
            return
        self._total_load += change
        for loads, key in (
            (self._model_loads, manifest_id),
            (self._account_loads, account_id),
            (self._model_account_loads[manifest_id], account_id),
        ):
            if total := loads.pop(key, 0) + change:
                loads[key] = total

    def update_limit(self, pressure: float, elapsed_s: float, is_refusing: bool = False) -> None:
        if self._detect_stall(pressure, elapsed_s) and not is_refusing:
            pressure = 1.0
        admitted_level, self._admitted_level = self._admitted_level, 0.0
        self._peak_level = max(admitted_level, self._peak_level * 0.5 ** (elapsed_s / _PEAK_HALF_LIFE_S))
        self._excess_pressure = max(1, pressure / BURST_PRESSURE)
        if pressure <= 1:
            ceiling = max(BURST_LEVEL, 2 * self._peak_level)
        elif admitted_level:
            ceiling = self._peak_level * BURST_PRESSURE / pressure
        else:
            return  # A lower limit would not end the running requests sooner, and would delay the recovery.
        factor = min(_MAX_PRESSURE_RATIO, max(1 / _MAX_PRESSURE_RATIO, pressure)) ** (-GAIN_PER_S * elapsed_s)
        self.max_level = max(MIN_LEVEL, min(factor * self.max_level, ceiling))

    def _detect_stall(self, pressure: float, elapsed_s: float) -> bool:
        rate_per_s, self._request_count = self._request_count / elapsed_s, 0
        self._rates_per_s = recent_per_s, usual_per_s = [
            rate_per_s + (previous_per_s - rate_per_s) * 0.5 ** (elapsed_s / half_life_s)
            for previous_per_s, half_life_s in zip(self._rates_per_s, _RATE_HALF_LIVES_S, strict=True)
        ]
        self._stall_s = self._stall_s + elapsed_s if pressure > 1 else 0.0
        return 0 < self._stall_s < MAX_STALL_S and recent_per_s < SURGE_FACTOR * usual_per_s
