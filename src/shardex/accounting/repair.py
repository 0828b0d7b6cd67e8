"""Keeps enough copies of every segment, and starts to restore them as soon as a host changes."""

import asyncio
import collections
import logging
import random
from collections.abc import Mapping

from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.archive_client import MIN_COPY_COUNT, TARGET_COPY_COUNT, ArchiveClient
from shardex.accounting.archive_host import FindMissingSegments, GetDiskEpoch, ReadSegment
from shardex.accounting.history import read_page
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.ledger.encoding import encode_value
from shardex.store.interface import Selector, Store

logger = logging.getLogger(__name__)

SCAN_INTERVAL_S = 15.0
PROBE_TIMEOUT_S = 2.0
# Until then, an unreachable host counts toward TARGET_COPY_COUNT, but never toward MIN_COPY_COUNT.
HOST_REPLACEMENT_TIMEOUT_S = 600.0
CONCURRENT_REPAIR_COUNT = 4


class Repairer:
    def __init__(self, store: Store, archive: ArchiveClient) -> None:
        self.degraded_segment_count = 0  # With fewer reachable copies than the target, as of the latest scan.
        self.unreachable_segment_count = 0  # With no reachable copy.
        self._store = store
        self._archive = archive
        self._disk_epochs: dict[str, bytes] = {}  # Of the reachable hosts.
        self._scanned_disk_epochs: dict[str, bytes] = {}
        self._scanned_at_s = 0.0
        self._repair_slots = asyncio.Semaphore(CONCURRENT_REPAIR_COUNT)

    async def probe_hosts(self) -> None:
        async def fetch_disk_epoch(host_id: str) -> bytes | None:
            try:
                return await self._archive.call_host(host_id, GetDiskEpoch(), PROBE_TIMEOUT_S)
            except UnavailableError:
                return None

        host_ids = self._archive.list_host_ids()
        epochs = await asyncio.gather(*map(fetch_disk_epoch, host_ids))
        self._disk_epochs = {host_id: epoch for host_id, epoch in zip(host_ids, epochs, strict=True) if epoch}

    def reset_state(self) -> None:
        """Call while another coordinator is the leader, so that a takeover begins with a scan."""
        self._disk_epochs, self._scanned_disk_epochs = {}, {}
        self.degraded_segment_count = self.unreachable_segment_count = 0

    async def repair_when_due(self) -> None:
        """Scan the catalog if a host has restarted, failed or returned, and otherwise periodically."""
        disk_epochs = self._disk_epochs
        is_recent = get_monotonic_s() < self._scanned_at_s + SCAN_INTERVAL_S
        if not disk_epochs or (is_recent and disk_epochs == self._scanned_disk_epochs):
            return
        snapshot = await self._store.read(Selector(layout.ARCHIVE_KEY))
        copy_counts: collections.Counter[int] = collections.Counter()
        # A rolled-back disk lacks the newest segments, and refunds need those.
        for page in reversed(layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState).pages):
            copy_counts.update(await self._repair_page(page))
        self.degraded_segment_count = sum(copy_counts[count] for count in range(1, self._get_target_copy_count()))
        self.unreachable_segment_count = copy_counts[0]
        if self.unreachable_segment_count:
            logger.error("%d archive segments have no reachable copy", self.unreachable_segment_count)
        self._scanned_disk_epochs, self._scanned_at_s = disk_epochs, get_monotonic_s()

    def _get_target_copy_count(self) -> int:
        return min(TARGET_COPY_COUNT, len(self._archive.list_host_ids()))

    async def _repair_page(self, page: layout.CatalogPage) -> list[int]:
        """Return the number of reachable copies of each segment after the repair."""
        segments = await read_page(self._store, page)
        names_by_host = await self._find_copies([segment.name for segment in segments]) if segments else {}
        source_ids = {
            segment.name: [host_id for host_id, names in names_by_host.items() if segment.name in names]
            for segment in segments
        }
        segments.sort(key=lambda segment: len(source_ids[segment.name]))
        results = await asyncio.gather(
            *(self._repair_segment(each, source_ids[each.name], names_by_host) for each in segments)
        )
        changed_holders = {
            segment.name: holder_ids
            for segment, holder_ids in zip(segments, results, strict=True)
            if holder_ids and set(holder_ids) != set(segment.holder_ids)
        }
        if changed_holders:
            await self._update_holders(page, changed_holders)
        return [len(names_by_host.keys() & set(holder_ids)) for holder_ids in results]

    async def _find_copies(self, names: list[str]) -> dict[str, set[str]]:
        """Return which of `names` each reachable host has. Each host also hashes one of them, to find corruption."""
        names_by_host = {}
        for host_id in list(self._disk_epochs):
            try:
                missing_names = await self._archive.call_host(host_id, FindMissingSegments(names, random.choice(names)))
            except UnavailableError as error:
                logger.warning("node_id=%s did not list its segments: %s", host_id, error)
            else:
                names_by_host[host_id] = set(names).difference(missing_names)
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
        if not source_ids or copy_count <= 0 or not candidate_ids:
            return (*source_ids, *absent_ids)
        async with self._repair_slots:
            try:
                content = await self._archive.call_any_host(source_ids, ReadSegment(segment.name))
            except UnavailableError as error:
                logger.warning("the repair of segment=%s is delayed: %s", segment.name, error)
                return (*source_ids, *absent_ids)
            new_ids = await self._archive.write_copies(segment.name, content, candidate_ids, copy_count)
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
