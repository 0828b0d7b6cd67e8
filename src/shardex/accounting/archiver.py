"""Moves settled batches from the store into segments, and expires the segments."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.archive_client import MIN_COPY_COUNT, TARGET_COPY_COUNT, ArchiveClient
from shardex.accounting.archive_host import DeleteSegments
from shardex.accounting.history import read_page
from shardex.accounting.log import HEADS_SELECTOR, decode_heads, get_agreed_time_s, iterate_logs
from shardex.accounting.revisions import unstamp_entry
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.ledger.encoding import encode_value
from shardex.ledger.packing import StoredBatch
from shardex.ledger.segment import build_segment, merge_spans
from shardex.registry.machines import MIN_MACHINE_COUNT, spans_machines
from shardex.store.interface import ROLLBACK_KEY, Selector, Store

# A segment is full at either limit.
SEGMENT_SIZE_BYTES = 8 << 20
SEGMENT_BATCH_COUNT = 1000
CONCURRENT_SEGMENT_COUNT = 4  # One at a time, the archiver falls behind at 3,000 requests/s; see journal/scale.md.
MAX_BACKLOG_BATCH_COUNT = 2000  # Of a busy co-op, whose open checks alone keep 25 s of its logs in the store.
TAKEOVER_TIMEOUT_S = 20.0
PAGE_SEGMENT_COUNT = 256
PAGE_DURATION_S = 3600.0
MAX_DELETE_COUNT = 1000


class Archiver:
    """Every change to the catalog is conditional on a revision, so two archivers only waste work."""

    def __init__(self, store: Store, archive: ArchiveClient, node_id: str, retention_s: float) -> None:
        self._store = store
        self._archive = archive
        self._node_id = node_id
        self._retention_s = retention_s
        self._archived_count = -1  # Of batches.
        self._progressed_at_s = 0.0

    async def should_archive(self) -> bool:
        """Return whether this coordinator should archive.

        The settlement leader does, until the co-op is busy. Then another coordinator takes the work from it, so that
        settlement has a core to itself. Any coordinator takes over from one that has stopped.
        """
        snapshot = await self._store.read(Selector(layout.SUMMARY_KEY), Selector(layout.ARCHIVE_KEY))
        summary = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary)
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        if (archived_count := sum(state.sequences.values())) != self._archived_count:
            self._archived_count, self._progressed_at_s = archived_count, get_monotonic_s()
        if sum(summary.sequences.values()) - archived_count <= MAX_BACKLOG_BATCH_COUNT:
            return summary.settler_id == self._node_id
        has_stopped = get_monotonic_s() >= self._progressed_at_s + TAKEOVER_TIMEOUT_S
        return has_stopped or state.archiver_id in (self._node_id, summary.settler_id, "")

    async def seal_segments(self) -> bool:
        """Archive the oldest batches that are applied and hold no open check. Return whether more may remain."""
        keys = layout.SUMMARY_KEY, layout.ARCHIVE_KEY, ROLLBACK_KEY
        snapshot = await self._store.read(HEADS_SELECTOR, *map(Selector, keys))
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        applied_sequences = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).sequences
        heads = decode_heads(snapshot)
        groups: list[list[StoredBatch]] = []
        size_bytes, is_full = 0, True
        last_sequences = {key: min(each, heads[key].replay_sequence) for key, each in applied_sequences.items()}
        async for stored in iterate_logs(self._store, state.sequences, last_sequences):
            if stored.sequence >= heads[stored.writer_id].replay_sequence:
                break  # An adopter may need this batch.
            if is_full:
                groups.append([])
                size_bytes = 0
            groups[-1].append(stored)
            size_bytes += len(stored.encoded)
            is_full = size_bytes >= SEGMENT_SIZE_BYTES or len(groups[-1]) == SEGMENT_BATCH_COUNT
            if is_full and len(groups) == CONCURRENT_SEGMENT_COUNT:
                break
        segments = await asyncio.gather(*map(self._write_segment, groups))
        # Expiry is irreversible, so the fastest clock dates a segment, and the slowest expires it.
        writer_ids = {stored.writer_id for batches in groups for stored in batches}
        times_s = [head.written_at_s for key, head in heads.items() if head.is_active or key in writer_ids]
        now_s = max([time.time(), *times_s])
        for segment, batches in zip(segments, groups, strict=True):
            if not await self._commit_segment(segment, batches, now_s, layout.get_revision(snapshot, ROLLBACK_KEY)):
                return False
        return is_full and bool(groups)

    async def expire_segments(self) -> None:
        """Delete the catalog pages whose newest segment is older than the retention time, then their data."""
        snapshot = await self._store.read(HEADS_SELECTOR, Selector(layout.ARCHIVE_KEY))
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        expired_at_s = get_agreed_time_s(snapshot) - self._retention_s
        keys: list[str] = []
        while state.pages and state.pages[0].updated_at_s <= expired_at_s:
            page = state.pages.pop(0)
            state.expired_revision = page.span.last_revision
            keys.append(layout.get_page_key(page))
            if len(keys) == MAX_DELETE_COUNT:
                break
        conditions = {layout.ARCHIVE_KEY: layout.get_revision(snapshot, layout.ARCHIVE_KEY)}
        if not keys or not await self._store.transact(conditions, {layout.ARCHIVE_KEY: encode_value(state)}, keys):
            return
        for host_id in self._archive.list_host_ids():
            with contextlib.suppress(UnavailableError):  # The next expiry covers the same files.
                await self._archive.call_host(host_id, DeleteSegments(state.expired_revision + 1))
        markers = await self._store.read(*(Selector(prefix, is_prefix=True) for prefix in layout.EXPIRING_PREFIXES))
        keys = [
            key for key, entry in markers.entries.items() if unstamp_entry(entry).revision <= state.expired_revision
        ]
        for start in range(0, len(keys), MAX_DELETE_COUNT):
            await self._store.transact({}, {}, keys[start : start + MAX_DELETE_COUNT])

    async def _write_segment(self, batches: list[StoredBatch]) -> layout.Segment:
        host_ids = self._archive.list_host_ids()
        reachable_ids = list(filter(self._archive.is_reachable, host_ids))
        self._require_redundancy(reachable_ids)  # Otherwise each attempt would leave files that no catalog entry names.
        name, span, content = build_segment(batches)  # In a thread, it would only contend for the GIL.
        copy_count = min(len(reachable_ids), TARGET_COPY_COUNT)
        holder_ids = await self._archive.write_copies(name, content, host_ids, copy_count)
        self._require_redundancy(holder_ids)
        return layout.Segment(name, span, tuple(holder_ids))

    def _require_redundancy(self, host_ids: list[str]) -> None:
        if len(host_ids) < MIN_COPY_COUNT:
            raise UnavailableError(f"receipts stay in the store: fewer than {MIN_COPY_COUNT} archive hosts accept them")
        if not spans_machines(host_ids, self._archive.get_machines()):
            raise UnavailableError(f"receipts stay in the store: fewer than {MIN_MACHINE_COUNT} machines accept them")

    async def _commit_segment(
        self, segment: layout.Segment, batches: list[StoredBatch], now_s: float, rollback_revision: int
    ) -> bool:
        """Return False if any of `batches` is archived, or may be lost. A conflict with a repair is retried."""
        while True:
            snapshot = await self._store.read(Selector(layout.ARCHIVE_KEY), Selector(ROLLBACK_KEY))
            conditions = {key: layout.get_revision(snapshot, key) for key in (layout.ARCHIVE_KEY, ROLLBACK_KEY)}
            if conditions[ROLLBACK_KEY] != rollback_revision:
                return False
            state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
            if any(stored.sequence <= state.sequences.get(stored.writer_id, 0) for stored in batches):
                return False
            if await self._append_segment(segment, batches, state, conditions, now_s):
                return True

    async def _append_segment(
        self,
        segment: layout.Segment,
        batches: list[StoredBatch],
        state: layout.ArchiveState,
        conditions: dict[str, int],
        now_s: float,
    ) -> int | None:
        """Add `segment` to the catalog and to `state`, and delete its batches. Return the transaction's revision."""
        page, segments = layout.CatalogPage(segment.span, now_s, now_s), [segment]
        if state.pages and now_s < state.pages[-1].created_at_s + PAGE_DURATION_S:
            last_segments = await read_page(self._store, state.pages[-1])
            if len(last_segments) < PAGE_SEGMENT_COUNT:
                last_page = state.pages.pop()
                span, updated_at_s = merge_spans([last_page.span, segment.span]), max(last_page.updated_at_s, now_s)
                page = replace(last_page, span=span, updated_at_s=updated_at_s)
                segments = [*last_segments, segment]
        state.pages.append(page)
        state.archiver_id = self._node_id
        state.sequences.update((stored.writer_id, stored.sequence) for stored in batches)
        puts = {layout.ARCHIVE_KEY: encode_value(state), layout.get_page_key(page): encode_value(segments)}
        deletes = [layout.get_batch_key(stored.writer_id, stored.sequence) for stored in batches]
        return await self._store.transact(conditions, puts, deletes)
