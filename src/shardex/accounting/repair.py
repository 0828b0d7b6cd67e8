"""Keeps enough copies of every segment, and starts to restore them as soon as a host changes."""

import asyncio
import functools
import logging
import random
from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.archive_client import MIN_COPY_COUNT, TARGET_COPY_COUNT, ArchiveClient
from shardex.accounting.archive_host import FindMissingSegments, GetDiskEpoch, ReadSegment
from shardex.accounting.history import read_page
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.ledger.encoding import encode_value
from shardex.registry.machines import MIN_MACHINE_COUNT, is_redundant, rate_spread
from shardex.store.interface import Selector, Store

logger = logging.getLogger(__name__)

SCAN_INTERVAL_S = 15.0
DEGRADED_SCAN_INTERVAL_S = 3.0  # Another coordinator may be repairing.
PROBE_TIMEOUT_S = 2.0
# Until then, an unreachable host counts toward TARGET_COPY_COUNT, but never toward MIN_COPY_COUNT.
HOST_REPLACEMENT_TIMEOUT_S = 600.0
CONCURRENT_REPAIR_COUNT = 4


class ScanResult(Struct):
    """Numbers of segments."""

    degraded_count: int = 0  # With fewer verified, reachable copies than the target, or on too few machines.
    unreachable_count: int = 0  # Those of them with no such copy.
    lost_count: int = 0  # Those of them that every host reports missing.


class Repairer:
    """Every coordinator scans, so that each one's result is true even if the leader is down. The leader repairs."""

    def __init__(self, store: Store, archive: ArchiveClient) -> None:
        self.result = ScanResult()  # Of the latest complete scan.
        self._store = store
        self._archive = archive
        self._disk_epochs: dict[str, bytes | None] = {}  # None for an unreachable host.
        self._scanned_disk_epochs: dict[str, bytes | None] | None = None
        self._scanned_at_s = 0.0
        self._is_repairing = False
        self._repair_slots = asyncio.Semaphore(CONCURRENT_REPAIR_COUNT)

    @property
    def is_result_current(self) -> bool:
        """Whether no host has been added, restarted, failed or lost a file since the scan of `result` began."""
        is_probed = list(self._disk_epochs) == self._archive.list_host_ids()
        return is_probed and self._disk_epochs == self._scanned_disk_epochs

    async def probe_hosts(self) -> None:
        async def fetch_disk_epoch(host_id: str) -> bytes | None:
            try:
                return await self._archive.call_host(host_id, GetDiskEpoch(), PROBE_TIMEOUT_S)
            except UnavailableError:
                return None

        host_ids = self._archive.list_host_ids()
        self._disk_epochs = dict(zip(host_ids, await asyncio.gather(*map(fetch_disk_epoch, host_ids)), strict=True))

    async def repair_when_due(self, is_leader: bool) -> None:
        """Scan the catalog if a host has restarted, failed or returned, and otherwise periodically."""
        disk_epochs = self._disk_epochs
        is_waiting = self.result.degraded_count and not self._is_repairing
        is_recent = get_monotonic_s() < self._scanned_at_s + (
            DEGRADED_SCAN_INTERVAL_S if is_waiting else SCAN_INTERVAL_S
        )
        if not disk_epochs or (is_recent and disk_epochs == self._scanned_disk_epochs):
            return
        self._is_repairing, result = is_leader, ScanResult()
        try:
            snapshot = await self._store.read(Selector(layout.ARCHIVE_KEY))
            # A rolled-back disk lacks the newest segments, and refunds need those.
            for page in reversed(layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState).pages):
                await self._repair_page(page, result)
        except UnavailableError:
            self._scanned_disk_epochs = None
            raise
        if result.unreachable_count and is_leader:
            logger.error("%d archive segments have no reachable copy", result.unreachable_count)
        self.result, self._scanned_disk_epochs, self._scanned_at_s = result, disk_epochs, get_monotonic_s()

    def _get_target_copy_count(self) -> int:
        return min(TARGET_COPY_COUNT, len(self._archive.list_host_ids()))

    async def _repair_page(self, page: layout.CatalogPage, result: ScanResult) -> None:
        """Add to `result` the segments that lack copies after the repair."""
        segments = await read_page(self._store, page)
        names_by_host = await self._find_copies([segment.name for segment in segments]) if segments else {}
        source_ids = {
            segment.name: [host_id for host_id, names in names_by_host.items() if segment.name in names]
            for segment in segments
        }
        if not all(source_ids.values()) and not await read_page(self._store, page):
            return  # The page has expired meanwhile.
        if self._is_repairing:
            segments.sort(key=lambda segment: len(source_ids[segment.name]))
            repairs = (self._repair_segment(each, source_ids[each.name], names_by_host) for each in segments)
            changed_holders = {}
            for segment, holder_ids in zip(segments, await asyncio.gather(*repairs), strict=True):
                source_ids[segment.name] = [host_id for host_id in holder_ids if host_id in names_by_host]
                if holder_ids and set(holder_ids) != set(segment.holder_ids):
                    changed_holders[segment.name] = holder_ids
            if changed_holders:
                await self._update_holders(page, changed_holders)
        machines = self._archive.get_machines()
        for host_ids in source_ids.values():
            result.degraded_count += not is_redundant(host_ids, machines, TARGET_COPY_COUNT)
            result.unreachable_count += not host_ids
            result.lost_count += not host_ids and names_by_host.keys() >= machines.keys()

    async def _find_copies(self, names: list[str]) -> dict[str, set[str]]:
        """Return which of `names` each reachable host has. The leader has each hash one again, to find bit rot."""
        names_by_host = {}

        async def query_host(host_id: str) -> None:
            request = FindMissingSegments(names, random.choice(names) if self._is_repairing else None)
            try:
                while not (missing := await self._archive.call_host(host_id, request)).is_complete:
                    request = FindMissingSegments(names)
            except UnavailableError as error:
                logger.warning("node_id=%s did not list its segments: %s", host_id, error)
            else:
                names_by_host[host_id] = set(names).difference(missing.names)

        await asyncio.gather(*(query_host(host_id) for host_id, epoch in self._disk_epochs.items() if epoch))
        return names_by_host

    async def _repair_segment(
        self, segment: layout.Segment, source_ids: list[str], names_by_host: Mapping[str, set[str]]
    ) -> tuple[str, ...]:
        """Return the hosts that have the segment, or are expected to return with it."""
        absent_ids = [
            host_id
            for host_id in segment.holder_ids
            if host_id not in names_by_host and self._archive.get_outage_s(host_id) < HOST_REPLACEMENT_TIMEOUT_S
        ]
        copy_count = max(MIN_COPY_COUNT, self._get_target_copy_count() - len(absent_ids)) - len(source_ids)
        candidate_ids = [host_id for host_id in names_by_host if host_id not in source_ids]
        if copy_count <= 0:  # One more, if it would be the first on a second machine or at a second site.
            rate = functools.partial(rate_spread, machines=self._archive.get_machines(), max_count=MIN_MACHINE_COUNT)
            copy_count, rating = 1, rate(source_ids)
            candidate_ids = [each for each in candidate_ids if rate([each, *source_ids]) > rating]
        if not source_ids or copy_count <= 0 or not candidate_ids:
            return (*source_ids, *absent_ids)
        async with self._repair_slots:
            try:
                content = await self._archive.call_any_host(source_ids, ReadSegment(segment.name))
            except UnavailableError as error:
                logger.warning("the repair of segment=%s is delayed: %s", segment.name, error)
                return (*source_ids, *absent_ids)
            new_ids = await self._archive.write_copies(segment.name, content, candidate_ids, copy_count, source_ids)
        return (*source_ids, *new_ids, *absent_ids)

    async def _update_holders(self, page: layout.CatalogPage, holder_ids: Mapping[str, tuple[str, ...]]) -> None:
        # Rewriting the archive key makes a concurrent append to this page fail instead of undoing the repair.
        key = layout.get_page_key(page)
        while key in (snapshot := await self._store.read(Selector(layout.ARCHIVE_KEY), Selector(key))).entries:
            segments = [
                replace(segment, holder_ids=holder_ids.get(segment.name, segment.holder_ids))
                for segment in layout.decode_entry(snapshot, key, list[layout.Segment])
            ]
            state_value, state_revision = snapshot.entries[layout.ARCHIVE_KEY]
            puts = {layout.ARCHIVE_KEY: state_value, key: encode_value(segments)}
            if await self._store.transact({layout.ARCHIVE_KEY: state_revision}, puts):
                return
