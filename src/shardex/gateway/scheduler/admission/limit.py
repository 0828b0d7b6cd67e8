"""A gateway's limit on admitted work, which follows one measured signal. No I/O and no clock.

**Load** is in streams: a running request is 1, and a waiting prompt 1 or more. A new request's **level** is the load of
the gateway, plus that of its account, plus that of its model. So the busiest account and model reach the limit first.
**Pressure** is a measured delay divided by its target. The limit falls while it is above 1, and otherwise rises.
Below BURST_PRESSURE it starts its fall above the admitted level, so a brief delay refuses nothing.
"""

from collections import Counter, defaultdict

from shardex.errors import OverloadedError

MIN_LEVEL = 48
BURST_LEVEL = 400  # Beyond it, the limit is at most twice the recent peak, which bounds the queue of a sudden overload.
MAX_TOTAL_LOAD = 4096  # Bounds the gateway's memory.
GAIN_PER_S = 0.4  # The relative change of the limit, per relative error of the pressure.
BURST_PRESSURE = 1.4  # Above it, the limit is also divided by the square of the excess, for as long as that lasts.
_MAX_PRESSURE_RATIO = 4.0
_PEAK_HALF_LIFE_S = 5.0


class LoadLimit:
    def __init__(self) -> None:
        self.max_level: float = BURST_LEVEL
        self.model_loads = Counter[str]()  # By manifest ID; never zero.
        self._account_loads = Counter[str]()
        self._loads_by_model = defaultdict[str, Counter[str]](Counter)  # By manifest ID and account ID.
        self._total_load = 0
        self._admitted_level = 0  # The highest since the last update.
        self._peak_level = 0.0
        self._excess_pressure = 1.0

    def require_room(self, manifest_id: str, account_id: str) -> None:
        """The request's own size does not count, so that small requests cannot starve a large one."""
        level = 1 + self._total_load + self._account_loads[account_id] + self.model_loads[manifest_id]
        reduced_level = max(MIN_LEVEL, self.max_level / self._excess_pressure**2)
        if level > min(self.max_level, reduced_level) or self._total_load >= MAX_TOTAL_LOAD:
            raise OverloadedError("the gateway is at its limit of admitted work")
        self._admitted_level = max(self._admitted_level, level)

    def is_above_share(self, manifest_id: str, account_id: str) -> bool:
        """Return whether the account has more than an equal share of the model's load."""
        loads = self._loads_by_model[manifest_id]
        return loads[account_id] * len(loads) > self.model_loads[manifest_id]

    def add_load(self, manifest_id: str, account_id: str, load: int) -> None:
        """A negative `load` removes load."""
        self._total_load += load
        for loads, key in (
            (self.model_loads, manifest_id),
            (self._account_loads, account_id),
            (self._loads_by_model[manifest_id], account_id),
        ):
            loads[key] += load
            if not loads[key]:
                del loads[key]

    def update_limit(self, pressure: float, elapsed_s: float) -> None:
        admitted_level, self._admitted_level = self._admitted_level, 0
        self._peak_level = max(admitted_level, self._peak_level * 0.5 ** (elapsed_s / _PEAK_HALF_LIFE_S))
        self._excess_pressure = max(1, pressure / BURST_PRESSURE)
        if pressure <= 1:
            ceiling: float = max(BURST_LEVEL, 2 * self._peak_level)
        elif admitted_level:
            ceiling = self._peak_level * max(1, BURST_PRESSURE / pressure)
        else:
            return  # A lower limit would not end the running requests sooner, and would delay the recovery.
        factor = min(_MAX_PRESSURE_RATIO, max(1 / _MAX_PRESSURE_RATIO, pressure)) ** (-GAIN_PER_S * elapsed_s)
        self.max_level = max(MIN_LEVEL, min(factor * self.max_level, ceiling))
