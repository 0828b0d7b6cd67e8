"""Searching the committed requests, which are in the gateways' logs or in the archive."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable

from shardex.accounting import layout
from shardex.accounting.archive_client import ArchiveClient, SegmentLostError
from shardex.accounting.archive_host import SearchSegment
from shardex.accounting.log import (
    HEADS_SELECTOR,
    LogTruncatedError,
    decode_heads,
    get_last_sequences,
    iterate_log,
    iterate_logs,
    retry_on_truncation,
)
from shardex.accounting.log_index import IndexBucket, get_bucket_key
from shardex.accounting.seals import decode_seal
from shardex.errors import NotFoundError, UnavailableError
from shardex.ledger.request_id import ParsedRequestId, parse_request_id
from shardex.ledger.segment import LoggedRequest, RequestQuery, select_requests
from shardex.store.interface import Selector, Snapshot, Store
from shardex.store.read_batcher import ReadBatcher

logger = logging.getLogger(__name__)

CONCURRENT_SEARCH_COUNT = 8  # For closes. It is half of the reads that a store client runs at once.
NEARBY_BATCH_COUNT = 6  # Read first: a short request ends within this many batches of its start.
HEDGE_DELAY_S = (
    0.5  # The end of a stream waits for this search when a site is lost, and so may its segments' holders be.
)


async def read_page(store: Store, page: layout.CatalogPage) -> list[layout.Segment]:
    key = layout.get_page_key(page)
    return layout.decode_entry(await store.read(Selector(key)), key, list[layout.Segment])


def _get_creation_time_ms(request_id: str) -> int:
    return parse_request_id(request_id).created_at_ms


def _get_start_sequence(request_id: ParsedRequestId, head: layout.Head) -> int:
    """Return a sequence that precedes all of the request's records."""
    is_rewound = request_id.created_at_ms <= 1000 * head.rewound_at_s
    return min(request_id.sequence, head.rewound_sequence) if is_rewound else request_id.sequence


class History:
    def __init__(self, store: Store, archive: ArchiveClient) -> None:
        self._store = store
        self._archive = archive
        self._index_reads = ReadBatcher(store)
        self.search_slots = asyncio.Semaphore(CONCURRENT_SEARCH_COUNT)

    async def find_request(self, request_id: str) -> LoggedRequest:
        """Return the request's newest record."""
        parsed = parse_request_id(request_id)
        return await retry_on_truncation(lambda: self._find_request(parsed))

    async def find_unclosed_request(self, request_id: str) -> LoggedRequest | None:
        """Return the newest record in the request's own log, if any. That takes one read if the log has an index."""
        parsed = parse_request_id(request_id)
        return await retry_on_truncation(lambda: self._find_unclosed_request(parsed))

    async def find_close(self, request_id: str, locator: ParsedRequestId) -> LoggedRequest | None:
        """Return the request's newest record in the log that its seal names, if any."""
        query = RequestQuery(request_id, writer_id=locator.writer_id)

        async def search_log() -> LoggedRequest | None:
            return await self._search_log(await self._read_log_end(locator.writer_id), locator, query)

        return await retry_on_truncation(search_log)

    async def find_continued_request(self, request_id: str) -> list[LoggedRequest]:
        """Return the newest record of the request, if it has one, and those of its continuations, in order."""
        prefix = layout.get_continuation_prefix(parse_request_id(request_id).text)
        snapshot = await self._store.read(Selector(prefix, is_prefix=True, keys_only=True))
        later_ids = sorted((key.removeprefix(prefix) for key in snapshot.entries), key=_get_creation_time_ms)
        records = []
        for each in (request_id, *later_ids):
            try:
                records.append(await self.find_request(each))
            except NotFoundError:
                if not later_ids or (each == later_ids[-1] and not records):
                    raise
        return records

    async def iterate_requests(
        self, query: RequestQuery, on_lost_segment: Callable[[str], None] = lambda _: None
    ) -> AsyncIterator[LoggedRequest]:
        """Yield the retained requests that match a query by member, newest first. Lost segments are skipped."""
        state, requests = await retry_on_truncation(lambda: self._search_logs(query))
        for request in reversed(requests):
            yield request
        async for segment in self._iterate_segments(state, query):
            try:
                requests = await self._search_segment(segment, query)
            except SegmentLostError:
                logger.error("the jobs of member_id=%s omit segment=%s, which is lost", query.member_id, segment.name)
                on_lost_segment(segment.name)
                continue
            for request in reversed(requests):
                yield request

    async def _find_request(self, request_id: ParsedRequestId) -> LoggedRequest:
        snapshot = await self._read_log_end(request_id.writer_id, Selector(layout.SEAL_PREFIX + request_id.text))
        locator = decode_seal(snapshot, request_id.text)
        if locator and (logged := await self.find_close(request_id.text, locator)):
            return logged
        if logged := await self._search_log(snapshot, request_id, RequestQuery(request_id.text)):
            return logged
        raise NotFoundError(f"request_id={request_id.text} is unknown, still running or expired")

    async def _find_unclosed_request(self, request_id: ParsedRequestId) -> LoggedRequest | None:
        writer_id, query = request_id.writer_id, RequestQuery(request_id.text)
        bucket_key = get_bucket_key(writer_id, request_id.text)
        snapshot = await self._index_reads.read(Selector(layout.HEAD_PREFIX + writer_id), Selector(bucket_key))
        head = layout.decode_entry(snapshot, layout.HEAD_PREFIX + writer_id, layout.Head)
        bucket = layout.decode_entry(snapshot, bucket_key, IndexBucket)
        logged, row = bucket.decode_record(request_id.text), bucket.records.get(request_id.text)
        is_indexed = row is not None or _get_start_sequence(request_id, head) >= bucket.after_sequence
        if is_indexed and head.sequence == bucket.last_sequence and not isinstance(row, int):
            return logged
        async with self.search_slots:
            if is_indexed and head.sequence <= bucket.last_sequence + NEARBY_BATCH_COUNT:
                ranges = [(row - 1, row)] if isinstance(row, int) else []
                with contextlib.suppress(LogTruncatedError):
                    for sequences in (*ranges, (bucket.last_sequence, head.sequence)):
                        async for stored in iterate_log(self._store, writer_id, *sequences):
                            logged = next(reversed(select_requests(stored, query)), logged)
                    return logged
            return await self._search_log(await self._read_log_end(writer_id), request_id, query)

    async def _read_log_end(self, writer_id: str, *selectors: Selector) -> Snapshot:
        keys = layout.HEAD_PREFIX + writer_id, layout.ARCHIVE_KEY
        return await self._store.read(*map(Selector, keys), *selectors)

    async def _search_log(
        self, snapshot: Snapshot, request_id: ParsedRequestId, query: RequestQuery
    ) -> LoggedRequest | None:
        """Search the log that issued `request_id`, from then on. A later close may follow any close."""
        writer_id, is_close = request_id.writer_id, bool(query.writer_id)
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        archived_sequence = state.sequences.get(writer_id, 0)
        head = decode_heads(snapshot).get(writer_id, layout.Head())
        start_sequence = _get_start_sequence(request_id, head)
        newest: LoggedRequest | None = None
        archive_error: UnavailableError | None = None
        if start_sequence < archived_sequence:
            try:
                newest = await self._find_archived_request(state, query, start_sequence < head.last_reversal_sequence)
            except UnavailableError as error:
                archive_error = error

        def is_last_record(logged: LoggedRequest, sequence: int) -> bool:
            """Return whether no batch after `sequence` can replace `logged`."""
            may_be_reversed = logged.record.is_provisional and sequence < head.last_reversal_sequence
            return not (logged.record.is_interim or may_be_reversed or is_close)

        if newest is not None and is_last_record(newest, archived_sequence):
            return newest
        after_sequence = max(start_sequence, archived_sequence)
        nearby_sequence = min(after_sequence + NEARBY_BATCH_COUNT, head.sequence)
        for sequences in ((after_sequence, nearby_sequence), (after_sequence + NEARBY_BATCH_COUNT, head.sequence)):
            async for stored in iterate_log(self._store, writer_id, *sequences):
                newest = next(reversed(select_requests(stored, query)), newest)
                if newest is not None and is_last_record(newest, stored.sequence):
                    return newest
        if newest is None and archive_error:
            raise archive_error
        return newest

    async def _find_archived_request(
        self, state: layout.ArchiveState, query: RequestQuery, has_later_reversal: bool
    ) -> LoggedRequest | None:
        """Return the newest archived record. Raise UnavailableError if an unreadable segment may hold it.

        The search begins at the oldest segment, because the later ones span a creation time for as long as any older
        request runs.
        """
        newest: LoggedRequest | None = None
        archive_error: UnavailableError | None = None
        for segment in reversed([each async for each in self._iterate_segments(state, query)]):
            try:
                requests = await self._search_segment(segment, query)
            except UnavailableError as error:
                archive_error = error
                continue
            if requests:
                newest, archive_error = requests[-1], None
                may_be_replaced = newest.record.is_interim or (newest.record.is_provisional and has_later_reversal)
                if not (may_be_replaced or query.writer_id):
                    break
        if archive_error is not None:
            raise archive_error
        return newest

    async def _search_logs(self, query: RequestQuery) -> tuple[layout.ArchiveState, list[LoggedRequest]]:
        snapshot = await self._store.read(HEADS_SELECTOR, Selector(layout.ARCHIVE_KEY))
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        requests = []
        async for stored in iterate_logs(self._store, state.sequences, get_last_sequences(snapshot)):
            if stored.revision > query.last_revision:
                break
            requests += select_requests(stored, query)
        return state, requests

    async def _iterate_segments(self, state: layout.ArchiveState, query: RequestQuery) -> AsyncIterator[layout.Segment]:
        for page in reversed(state.pages):
            if not query.overlaps_span(page.span):
                continue
            for segment in reversed(await read_page(self._store, page)):
                # A segment that was added after `state` was read holds batches that the caller reads from the logs.
                if segment.span.last_revision <= page.span.last_revision and query.overlaps_span(segment.span):
                    yield segment

    async def _search_segment(self, segment: layout.Segment, query: RequestQuery) -> list[LoggedRequest]:
        return await self._archive.call_any_host(segment.holder_ids, SearchSegment(segment.name, query), HEDGE_DELAY_S)
