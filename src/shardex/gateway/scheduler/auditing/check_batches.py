"""Delays the random checks of each model, so that they start together.

A batch wakes each member and replica once, and finds the code and the weights in the processor's caches. The start
times follow the time of day, so all gateways agree on them. journal/audit-cost.md has the measurements.
"""

import asyncio
import bisect
import math
import time
from collections.abc import Iterable

from shardex.clock import compute_phase, get_tick_delay_s

MAX_CHECK_DELAY_S = 4.0
# The interval between start times halves at each of these fractions of a member's window.
_LAG_FRACTIONS = (0.4, 0.48, 0.56, 0.63, 0.7, 0.8)


def compute_batch_interval_s(utilization: float) -> float:
    return MAX_CHECK_DELAY_S / (1 << bisect.bisect(_LAG_FRACTIONS, utilization))


class _CheckBatch:
    def __init__(self) -> None:
        self.started = asyncio.Event()
        self.interval_s = math.inf


class CheckBatches:
    def __init__(self) -> None:
        self._batches: dict[str, _CheckBatch] = {}  # By manifest ID; only those that have not started.

    async def wait_for_batch(self, manifest_id: str, utilization: float) -> None:
        """Wait until the model's next batch starts. `utilization` is that of the checked member's window."""
        batch = self._batches.get(manifest_id) or self._batches.setdefault(manifest_id, _CheckBatch())
        self.observe_lags(manifest_id, [utilization])
        await batch.started.wait()

    def observe_lags(self, manifest_id: str, utilizations: Iterable[float]) -> None:
        """Start the model's batch earlier if a member could otherwise reach its lag bound."""
        if batch := self._batches.get(manifest_id):
            interval_s = compute_batch_interval_s(max(utilizations))
            if interval_s < batch.interval_s:
                batch.interval_s = interval_s
                # Each model has its own phase, so that the checks of all models do not delay requests at one instant.
                phase_s = MAX_CHECK_DELAY_S * compute_phase(manifest_id)
                delay_s = get_tick_delay_s(interval_s, time.time() - phase_s)
                asyncio.get_running_loop().call_later(delay_s, self._start_batch, manifest_id, batch)

    def start_now(self, manifest_id: str) -> None:
        if batch := self._batches.get(manifest_id):
            self._start_batch(manifest_id, batch)

    def start_all(self) -> None:
        """Start every waiting batch now, as before a shutdown."""
        for manifest_id in list(self._batches):
            self.start_now(manifest_id)

    def _start_batch(self, manifest_id: str, batch: _CheckBatch) -> None:
        if not batch.started.is_set():
            batch.started.set()
            del self._batches[manifest_id]
