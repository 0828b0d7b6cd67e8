"""Closes, in this gateway's log, the streams that it delivered for a scheduler that did not record them.

Two logs must never pay for the same position, so a request has one writer at a time:

- Its own log has that right until the request is **sealed**. The seal is a key that names the closing log.
- A request is sealed only if its own log cannot add to it: its record is final, or its process does not hold the log.
  The seal is conditional on FENCE_KEY, which every claim of a log rewrites.
- A process that claims its log again reads the seals first, and drops those requests' records.
- A seal may lose its writer before the close. The request's own log may then delete it, again conditionally on
  FENCE_KEY, so a fenced writer reads its seals again before it writes a close.
- A close continues the newest record, which is read after the seal. So a repeated close adds nothing.
- A held stream may have several front ends. Only the one that `ledger.ownership` names may seal it. Any other waits
  for that seal, and takes over once the request's log has been lost for TAKEOVER_POLL_COUNT polls.

While a request's process holds its log, a **lookup** finds out whether it has written the final record. That reads the
log's whole tail, so the lookups for many clients that leave together could overload the store, which would delay those
very records. So a close first awaits a connected scheduler's confirmation, and lookups yield to a slow store.

For example, A is paused with a queued record, and is fenced. B seals the request, and closes it. When A wakes, its
append fails, and it finds the seal. Had A claimed its log first, B's seal would have failed, and A would pay.
"""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import math
from collections.abc import Awaitable, Callable, Iterator
from typing import NoReturn

from shardex.accounting import layout
from shardex.accounting.history import CONCURRENT_SEARCH_COUNT, History
from shardex.accounting.log import decode_heads
from shardex.accounting.owners import Owners
from shardex.accounting.seals import decode_seal, decode_sealing_process_id, encode_seal
from shardex.accounting.writer import LedgerWriter
from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, UnavailableError
from shardex.ledger.records import RequestRecord
from shardex.ledger.request_id import parse_request_id
from shardex.ledger.segment import LoggedRequest
from shardex.store.interface import ROLLBACK_KEY, Selector, Store
from shardex.store.read_batcher import ReadBatcher
from shardex.tasks import run_periodically, wait_for_event

logger = logging.getLogger(__name__)

# Members keep their edges, and the settler keeps a running job pending, for at least twice as long.
CLOSE_TIMEOUT_S = 300.0
SEAL_INTERVAL_S = 0.25
# While the request's process holds its log, lookups are this far apart, and follow only a write of that process.
LOOKUP_INTERVAL_S = 6.0
FIRST_LOOKUP_DELAY_S = 0.5  # A scheduler confirms a cancelled stream's record sooner.
CONNECTED_LOOKUP_DELAY_S = 45.0  # Likewise for a connected one, which may first hold the stream for 30 s.
SLOW_LOOKUP_S = 0.25  # Beyond LOOKUP_ROUND_TRIP_COUNT round trips to an idle store.
LOOKUP_ROUND_TRIP_COUNT = 10
OVERDUE_LOOKUP_S = 60.0  # A close yields to a slow store only for this long, because it must not expire.
LOOKUP_PAUSE_FACTOR = 10  # Of a slow lookup's time.
MAX_LOOKUP_PAUSE_S = 30.0
RETRY_DELAY_S = 0.5
# Two minutes, which is as long as a stream outlasts an outage. They are counted, so an outage of the store adds none.
TAKEOVER_POLL_COUNT = 480
LAST_TAKEOVER_POLL_COUNT = 520  # For a front end that has sent fewer tokens than another, and so may lack receipts.
MAX_DELETION_TRY_COUNT = 8
MAX_SEAL_COUNT = 400  # Per transaction.

CreateRecord = Callable[[LoggedRequest | None], Awaitable[RequestRecord | None]]
AcquireClose = Callable[[], Awaitable[bool]]  # Returns whether this front end may seal the request.


@dataclasses.dataclass(eq=False)
class Close:
    request_id: str
    process_id: bytes  # Of the scheduler that ran the request.
    locator: str
    created_at_s: float
    acquire: AcquireClose | None = None  # Of a held stream, until it has returned True.
    lost_poll_count: int = 0  # Since the request's process last held its log.
    should_acquire: bool = False
    has_other_seal: bool = False
    is_final: bool = False  # The request has a final record.
    may_be_sealed: bool = False
    record: RequestRecord | None = None  # The final one that pays for all that `write_close` was last asked to.
    is_sealed: bool = False
    may_be_written: bool = False  # This gateway's log may have a record of the request.
    # Its latest record there, and the writer's `rollback_count` before it. None unless that is known to be durable.
    written: tuple[LoggedRequest, int] | None = None
    head_revision: int = 0  # Of the request's own log, when it was first seen or last searched.
    lookup_at_s: float = math.inf  # Finite once that log has changed.
    searched_at_s: float = dataclasses.field(default_factory=get_monotonic_s)  # Or else created.
    lookup_delay_s: float = FIRST_LOOKUP_DELAY_S
    is_due: asyncio.Event = dataclasses.field(default_factory=asyncio.Event)  # For a lookup.

    @property
    def expiry_s(self) -> float:
        return self.created_at_s + CLOSE_TIMEOUT_S

    @property
    def writer_id(self) -> str:
        return parse_request_id(self.request_id).writer_id

    def observe_running_log(self, head_revision: int, may_look_up: bool) -> bool:
        """Make a lookup due, and return True, if the request's process may have written its final record."""
        self.lost_poll_count = 0
        self.head_revision = self.head_revision or head_revision
        if head_revision != self.head_revision:
            self.lookup_at_s = min(self.lookup_at_s, get_monotonic_s() + self.lookup_delay_s)
        is_overdue = get_monotonic_s() >= self.searched_at_s + OVERDUE_LOOKUP_S
        if not (may_look_up or is_overdue) or get_monotonic_s() < self.lookup_at_s:
            return False
        self.head_revision, self.lookup_at_s, self.lookup_delay_s = head_revision, math.inf, LOOKUP_INTERVAL_S
        self.searched_at_s = get_monotonic_s()
        self.is_due.set()
        return True

    def may_take_over(self, has_all_tokens: bool = True) -> bool:
        """A final record has fixed the receipts, so no other front end's close could pay for more."""
        return self.is_final or self.lost_poll_count >= (
            TAKEOVER_POLL_COUNT if has_all_tokens else LAST_TAKEOVER_POLL_COUNT
        )

    def observe_ended_log(self) -> bool:
        """Return whether the request, to which its own log cannot add, may be sealed now."""
        self.lost_poll_count += 1
        if self.acquire and (self.lost_poll_count == 1 or self.may_take_over()):
            self.should_acquire = True
            self.is_due.set()
        return self.acquire is None

    def observe_other_seal(self) -> None:
        if not self.has_other_seal or get_monotonic_s() >= self.lookup_at_s:
            self.has_other_seal, self.lookup_at_s = True, get_monotonic_s() + LOOKUP_INTERVAL_S
            self.is_due.set()


class LookupWindow:
    """How many lookups may run. It grows with each fast one, and a slow one closes it for a while."""

    def __init__(self) -> None:
        self._size, self._running_count, self._closed_until_s = 1, 0, 0.0
        self.round_trip_s = math.inf  # The shortest so far.

    def count_free_slots(self) -> int:
        return max(0, self._size - self._running_count) if get_monotonic_s() >= self._closed_until_s else 0

    @contextlib.contextmanager
    def hold_slot(self) -> Iterator[None]:
        started_at_s, self._running_count = get_monotonic_s(), self._running_count + 1
        try:
            yield
        finally:
            self._running_count -= 1
            duration_s = get_monotonic_s() - started_at_s - LOOKUP_ROUND_TRIP_COUNT * self.round_trip_s
            if duration_s < SLOW_LOOKUP_S:
                self._size = min(self._size + 1, CONCURRENT_SEARCH_COUNT)
            else:
                pause_s = min(MAX_LOOKUP_PAUSE_S, LOOKUP_PAUSE_FACTOR * duration_s)
                self._size, self._closed_until_s = 1, max(self._closed_until_s, get_monotonic_s() + pause_s)


class Closes:
    """Only one `Close` of a request gets its seal. Any other returns that one's record."""

    def __init__(self, store: Store, writer: LedgerWriter, history: History) -> None:
        self.owners = Owners(store)
        self._store = store
        self._writer = writer
        self._history = history
        self._unsealed: dict[Close, None] = {}  # An ordered set.
        self._lookup_window = LookupWindow()
        self._reads = ReadBatcher(store)
        writer.delete_seal = self._delete_abandoned_seal

    async def run(self) -> NoReturn:
        await run_periodically(self._seal_requests, SEAL_INTERVAL_S)

    def create_close(
        self, request_id: str, process_id: bytes, is_connected: bool = False, acquire: AcquireClose | None = None
    ) -> Close:
        close = Close(request_id, process_id, self._writer.create_request_id(), get_monotonic_s(), acquire)
        close.lookup_delay_s = CONNECTED_LOOKUP_DELAY_S if is_connected else FIRST_LOOKUP_DELAY_S
        return close

    async def write_close(self, close: Close, create_record: CreateRecord) -> RequestRecord | None:
        """Commit what `create_record` makes of the newest record. Return None if that is nothing, or `close` expires.

        `create_record` may be called several times, and may raise UnavailableError.
        """
        close.record = None
        while get_monotonic_s() < close.expiry_s:
            try:
                rollback_count, fence_count = self._writer.rollback_count, self._writer.fence_count
                is_sealed = not close.should_acquire and await self._wait_for_seal(close)
                if close.should_acquire:
                    if close.acquire and await close.acquire():
                        close.acquire = None
                    close.should_acquire = False
                    continue
                is_lookup = not (is_sealed or close.has_other_seal)
                with self._lookup_window.hold_slot() if is_lookup else contextlib.nullcontext():
                    previous = await self._find_record(close)
                close.is_final = previous is not None and not previous.record.is_interim
                if not (is_sealed or close.is_final):
                    continue
                if close.has_other_seal or (record := await create_record(previous)) is None:
                    close.record = previous.record if previous else None
                    return None
                if is_sealed and get_monotonic_s() < close.expiry_s:
                    close.may_be_written, close.written = True, None
                    revision = await self._writer.commit_close(record, fence_count)
                    close.record, close.written = record, (LoggedRequest(revision, record), rollback_count)
                    return record
            except UnavailableError as error:
                logger.warning("the close of request_id=%s will be retried: %s", close.request_id, error)
                await asyncio.sleep(RETRY_DELAY_S)
        logger.warning("the close of request_id=%s has expired after %g s", close.request_id, CLOSE_TIMEOUT_S)
        return None

    async def _delete_abandoned_seal(self, request_id: str) -> bool:
        """Return whether the seal of this log's request had no close, could get none, and is now deleted."""
        key = layout.SEAL_PREFIX + request_id
        for _ in range(MAX_DELETION_TRY_COUNT):
            try:
                snapshot = await self._reads.read(*map(Selector, (key, layout.FENCE_KEY, ROLLBACK_KEY)))
                locator, process_id = decode_seal(snapshot, request_id), decode_sealing_process_id(snapshot, request_id)
                if not (locator and process_id):
                    return False
                head_key = layout.HEAD_PREFIX + locator.writer_id
                head = layout.decode_entry(await self._reads.read(Selector(head_key)), head_key, layout.Head)
                if head.is_active and head.process_id == process_id:
                    return False
                async with self._history.search_slots:
                    if await self._history.find_close(request_id, locator):
                        return False
                conditions = {
                    each: layout.get_revision(snapshot, each) for each in (key, layout.FENCE_KEY, ROLLBACK_KEY)
                }
                if await self._store.transact(conditions, {}, [key]):
                    return True
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_S)
        return False

    async def _wait_for_seal(self, close: Close) -> bool:
        close.is_sealed = False  # A rollback of the store may have lost an earlier one.
        close.is_due.clear()
        self._unsealed[close] = None
        try:
            await wait_for_event(close.is_due, close.expiry_s - get_monotonic_s())
        finally:
            self._unsealed.pop(close, None)
        return close.is_sealed

    async def _find_record(self, close: Close) -> LoggedRequest | None:
        if close.written and close.written[1] == self._writer.rollback_count:
            return close.written[0]
        if not (close.may_be_written or close.has_other_seal):
            return await self._history.find_unclosed_request(close.request_id)
        async with self._history.search_slots:
            try:
                return await self._history.find_request(close.request_id)
            except NotFoundError:
                return None

    async def _seal_requests(self) -> None:
        closes = iter(list(self._unsealed))
        while group := list(itertools.islice(closes, MAX_SEAL_COUNT)):
            await self._seal_group(group)

    async def _seal_group(self, closes: list[Close]) -> None:
        fence_count = self._writer.fence_count
        keys = {layout.FENCE_KEY, ROLLBACK_KEY, layout.REVISION_OFFSET_KEY}
        keys.update(layout.HEAD_PREFIX + close.writer_id for close in closes)
        keys.update(
            layout.SEAL_PREFIX + close.request_id for close in closes if close.lost_poll_count or close.may_be_sealed
        )
        window, read_at_s = self._lookup_window, get_monotonic_s()
        snapshot = await self._store.read(*map(Selector, sorted(keys)))
        window.round_trip_s = min(window.round_trip_s, get_monotonic_s() - read_at_s)
        heads, offset = decode_heads(snapshot), layout.decode_entry(snapshot, layout.REVISION_OFFSET_KEY, int)
        sealed_closes, slot_count = [], window.count_free_slots()
        new_closes: dict[str, Close] = {}  # By request ID.
        for close in closes:
            head = heads.get(close.writer_id, layout.Head())
            if locator := decode_seal(snapshot, close.request_id):
                if locator.text == close.locator:
                    sealed_closes.append(close)
                else:
                    close.observe_other_seal()
            elif not close.is_final and head.is_active and head.process_id == close.process_id:
                head_revision = layout.get_revision(snapshot, layout.HEAD_PREFIX + close.writer_id)
                slot_count -= close.observe_running_log(head_revision, slot_count > 0)
            elif close.observe_ended_log() and close.request_id not in new_closes:  # One gateway can have two.
                close.may_be_sealed, close.has_other_seal = True, False  # A rollback may have lost the other one.
                new_closes[close.request_id] = close
        puts = {
            layout.SEAL_PREFIX + key: encode_seal(close.locator, self._writer.process_id, offset)
            for key, close in new_closes.items()
        }
        conditions = {key: layout.get_revision(snapshot, key) for key in (layout.FENCE_KEY, ROLLBACK_KEY, *puts)}
        if puts and await self._store.transact(conditions, puts):
            sealed_closes += new_closes.values()
        for close in sealed_closes if fence_count == self._writer.fence_count else ():
            self._unsealed.pop(close, None)
            close.is_sealed = True
            close.is_due.set()
