"""The manifests that gateways still need, so that placement retires one only after its last request."""

import collections
import contextlib
import math
import time
from collections.abc import Iterator

from msgspec import Struct

from shardex.clock import get_monotonic_s
from shardex.registry.registry import Registry
from shardex.store.interface import Store
from shardex.store.revision_clock import RevisionClock
from shardex.store.table import Table

POLL_INTERVAL_S = 0.5
RENEWAL_INTERVAL_S = 15.0
MAX_AGE_S = 60.0  # An older row is that of a stopped gateway.


class ManifestUseRecord(Struct, frozen=True):
    reported_at_s: float
    # Those with open requests, and those that a request may resolve before the gateway's next report.
    manifest_ids: frozenset[str]


def open_use_table(store: Store) -> Table[ManifestUseRecord]:
    """The rows are by gateway ID."""
    return Table(store, "manifest_use", ManifestUseRecord)


def list_used_ids(clock: RevisionClock[ManifestUseRecord]) -> set[str]:
    return {manifest_id for row in clock.list_recent_rows() for manifest_id in row.manifest_ids}


class ManifestUseReporter:
    def __init__(self, registry: Registry, gateway_id: str) -> None:
        self._registry = registry
        self._gateway_id = gateway_id
        self._table = open_use_table(registry.store)
        self._request_counts = collections.Counter[str]()  # By manifest ID.
        self._reported_ids = frozenset[str]()
        self._reported_at_s = -math.inf

    @contextlib.contextmanager
    def hold_manifest(self, manifest_id: str) -> Iterator[None]:
        self._request_counts[manifest_id] += 1
        try:
            yield
        finally:
            self._request_counts[manifest_id] -= 1

    async def report_changes(self) -> None:
        current_ids = (manifest.manifest_id for manifest in self._registry.list_current_manifests())
        manifest_ids = frozenset((*current_ids, *+self._request_counts))
        if manifest_ids != self._reported_ids or get_monotonic_s() >= self._reported_at_s + RENEWAL_INTERVAL_S:
            await self._table.put(self._gateway_id, ManifestUseRecord(time.time(), manifest_ids))
            self._reported_ids, self._reported_at_s = manifest_ids, get_monotonic_s()
