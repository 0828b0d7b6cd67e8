"""Searching the committed requests, which are in the gateways' logs or in the archive."""

import collections
import logging
from collections.abc import AsyncIterator
from typing import NamedTuple

from shardex.accounting import layout
from shardex.accounting.archive_client import ArchiveClient, SegmentLostError
from shardex.accounting.archive_host import SearchSegment
from shardex.accounting.log import HEADS_SELECTOR, get_last_sequences, iterate_log, iterate_logs, retry_on_truncation
from shardex.accounting.revisions import unstamp_entry
from shardex.errors import NotFoundError, UnavailableError
from shardex.ledger.batch import get_job_check_id
from shardex.ledger.request_id import ParsedRequestId, parse_request_id
from shardex.ledger.segment import LoggedRequest, RequestQuery, select_requests
from shardex.store.interface import Selector, Store

logger = logging.getLogger(__name__)

NEARBY_BATCH_COUNT = 6  # Read first: a short request ends within this many batches of its start.


class VoidedRange(NamedTuple):
    """The revisions of the jobs that were pending when a member was convicted."""

    member_id: str
    first_revision: int
    last_revision: int


async def read_page(store: Store, page: layout.CatalogPage) -> list[layout.Segment]:
    key = layout.get_page_key(page)
    return layout.decode_entry(await store.read(Selector(key)), key, list[layout.Segment])


class History:
    def __init__(self, store: Store, archive: ArchiveClient) -> None:
        self._store = store
        self._archive = archive

    async def find_request(self, request_id: str) -> LoggedRequest:
        parsed = parse_request_id(request_id)
        return await retry_on_truncation(lambda: self._find_request(parsed))

    async def iterate_requests(self, query: RequestQuery) -> AsyncIterator[LoggedRequest]:
        """Yield the retained requests that match a query by member, newest first."""
        state, requests = await retry_on_truncation(lambda: self._search_logs(query))
        for request in reversed(requests):
            yield request
        async for segment in self._iterate_segments(state, query):
            try:
                requests = await self._search_segment(segment, query)
            except SegmentLostError:
                logger.error("the jobs of member_id=%s omit segment=%s, which is lost", query.member_id, segment.name)
                continue
            for request in reversed(requests):
                yield request

    async def count_unarchived_batches(self, last_revision: int) -> int:
        """Return an upper bound on the batches up to `last_revision` that are still in the logs."""
        snapshot = await self._store.read(HEADS_SELECTOR, Selector(layout.ARCHIVE_KEY))
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        if state.pages and state.pages[-1].span.last_revision >= last_revision:
            return 0
        return sum(get_last_sequences(snapshot).values()) - sum(state.sequences.values())

    async def compute_refunds(self, voided: VoidedRange) -> dict[str, int]:
        """Return what each account paid for the voided jobs, except those already refunded as unverifiable."""
        selector = Selector(layout.get_unverifiable_prefix(voided.member_id), is_prefix=True)
        markers = (await self._store.read(selector)).entries
        refunded_keys = {key for key, entry in markers.items() if unstamp_entry(entry).revision <= voided.last_revision}
        refunds: dict[str, int] = collections.defaultdict(int)
        query = RequestQuery("", voided.member_id, voided.first_revision, voided.last_revision)
        async for request in self.iterate_requests(query):
            for job_index, job in enumerate(request.record.jobs):
                is_voided = job.signed_receipt.receipt.member_id == voided.member_id and job.disposition.is_paid
                if is_voided and layout.get_unverifiable_key(get_job_check_id(job)) not in refunded_keys:
                    refunds[request.record.get_payer_id(job_index)] += job.credit
        return refunds

    async def _find_request(self, request_id: ParsedRequestId) -> LoggedRequest:
        writer_id, query = request_id.writer_id, RequestQuery(request_id.text)
        snapshot = await self._store.read(Selector(layout.HEAD_PREFIX + writer_id), Selector(layout.ARCHIVE_KEY))
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        archived_sequence = state.sequences.get(writer_id, 0)
        error: Exception = NotFoundError(f"request_id={request_id.text} is unknown, still running or expired")
        if request_id.sequence < archived_sequence:
            async for segment in self._iterate_segments(state, query):
                try:
                    for request in await self._search_segment(segment, query):
                        return request
                except UnavailableError as archive_error:
                    error = archive_error
        last_sequence = get_last_sequences(snapshot).get(writer_id, 0)
        after_sequence = max(request_id.sequence, archived_sequence)
        nearby_sequence = min(after_sequence + NEARBY_BATCH_COUNT, last_sequence)
        for sequences in ((after_sequence, nearby_sequence), (after_sequence + NEARBY_BATCH_COUNT, last_sequence)):
            async for stored in iterate_log(self._store, writer_id, *sequences):
                for request in select_requests(stored, query):
                    return request
        raise error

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
        return await self._archive.call_any_host(segment.holder_ids, SearchSegment(segment.name, query))
