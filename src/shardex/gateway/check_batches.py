"""Delays the random checks of each model, so that they start together.

A batch wakes each member and replica once, and finds the code and the weights in the processor's caches. The start
times follow the time of day, so all gateways agree on them. journal/audit-cost.md has the measurements.
"""

import asyncio
import time
import zlib
from collections.abc import Callable, Iterable

from shardex.audit.lag import LagWindow

MAX_CHECK_DELAY_S = 1.0
URGENT_CHECK_DELAY_S = 0.125
_URGENT_LAG_FRACTION = 1 / 3  # Of a gateway's share of the lag bound.


class _Batch:
    def __init__(self) -> None:
        self.started = asyncio.Event()
        self.is_urgent = False


class CheckBatches:
    def __init__(self, get_lag_share: Callable[[], int]) -> None:
        self._get_lag_share = get_lag_share
        self._batches: dict[str, _Batch] = {}  # By manifest ID; only those that have not started.

    async def wait_for_batch(self, manifest_id: str, window: LagWindow) -> None:
        """Wait until the model's next batch starts. `window` is that of the member under check."""
        if manifest_id not in self._batches:
            self._batches[manifest_id] = _Batch()
            self._schedule_start(manifest_id, MAX_CHECK_DELAY_S)
        self.observe_lags(manifest_id, [window])
        await self._batches[manifest_id].started.wait()

    def observe_lags(self, manifest_id: str, windows: Iterable[LagWindow]) -> None:
        """Start the model's batch within URGENT_CHECK_DELAY_S if a member could otherwise reach its lag bound."""
        batch = self._batches.get(manifest_id)
        if batch and not batch.is_urgent:
            batch.is_urgent = max(map(LagWindow.get_lag, windows)) >= _URGENT_LAG_FRACTION * self._get_lag_share()
            if batch.is_urgent:
                self._schedule_start(manifest_id, URGENT_CHECK_DELAY_S)

    def _schedule_start(self, manifest_id: str, interval_s: float) -> None:
        # Each model has its own phase, so that the co-op's checks do not all compete with requests at one instant.
        phase_s = MAX_CHECK_DELAY_S * zlib.crc32(manifest_id.encode()) / (1 << 32)
        delay_s = (phase_s - time.time()) % interval_s
        asyncio.get_running_loop().call_later(delay_s, self._start_batch, manifest_id, self._batches[manifest_id])

    def _start_batch(self, manifest_id: str, batch: _Batch) -> None:
        if not batch.started.is_set():
            batch.started.set()
            del self._batches[manifest_id]
