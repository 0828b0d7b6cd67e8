"""A gateway's interface to the ledger: reservations, group commit, heartbeats and adoption."""

import asyncio
import collections
import itertools
import logging
import math
import time
from collections.abc import Callable
from typing import NamedTuple

from blake3 import blake3

from shardex.accounting import layout
from shardex.accounting.adoption import HEARTBEAT_INTERVAL_S, FailureDetector, Suspect, adopt_writer
from shardex.accounting.allowances import Allowances, Reservation
from shardex.accounting.appender import RETRY_DELAY_S, LogAppender
from shardex.accounting.log import HEADS_SELECTOR, decode_heads
from shardex.clock import get_monotonic_s, get_tick_delay_s
from shardex.errors import FencedError, InvalidInputError, OverloadedError, TooLargeError, UnavailableError
from shardex.ledger.batch import Batch, CheckCounts, CheckId, OpenCheck, get_check_id
from shardex.ledger.records import Disposition, JobRecord, RequestRecord, Resolution
from shardex.ledger.request_id import create_request_id, parse_request_id
from shardex.store.interface import Selector, Store
from shardex.tasks import retry_until_available, run_periodically, run_together, wait_for_event

__all__ = ["LedgerWriter", "Reservation"]

logger = logging.getLogger(__name__)

GROUP_COMMIT_INTERVAL_S = 0.1  # A commit costs etcd milliseconds of CPU, whatever its size.
BACKGROUND_COMMIT_INTERVAL_S = 0.2  # For resolutions and counters, which nobody waits for.
POLL_INTERVAL_S = 0.5
CLOSE_TIMEOUT_S = 3.0
# The archiver keeps every batch from an open check onward, so an older check is written again.
CARRY_INTERVAL_S = 15.0
MAX_CARRIED_CHECK_COUNT = 2000  # Per batch, as are the next two.
MAX_BATCH_JOB_COUNT = 4000
MAX_RESOLUTION_COUNT = 700
MAX_QUEUED_REQUEST_COUNT = 20_000


class _QueuedRequest(NamedTuple):
    record: RequestRecord
    future: asyncio.Future[None] | None


class LedgerWriter:
    """Appends one gateway's records to its log.

    `on_adopted` receives the jobs whose open checks this writer now owns. `on_fenced` means that it no longer
    owns any; the writer then continues as a new incarnation.
    """

    def __init__(
        self,
        store: Store,
        gateway_id: str,
        cell: int | str,
        on_adopted: Callable[[list[JobRecord]], None],
        on_fenced: Callable[[], None],
    ) -> None:
        self.writer_id = blake3(gateway_id.encode()).hexdigest(8)
        self.supervised_member_ids: set[str] = set()
        self._store = store
        self._on_adopted = on_adopted
        self._on_fenced = on_fenced
        self._appender = LogAppender(store, self.writer_id, cell)
        self._append_lock = asyncio.Lock()
        self._detector = FailureDetector(self.writer_id, cell)
        self._suspects: list[Suspect] = []
        self._wakeup = asyncio.Event()
        self._allowances = Allowances(store, self._wakeup.set)
        self._queue: collections.deque[_QueuedRequest] = collections.deque()
        self._deferred_records: list[RequestRecord] = []
        self._resolutions: dict[CheckId, Resolution] = {}
        self._check_counts = CheckCounts()
        self._fault_sequences: dict[str, int] = {}  # By member ID: own batches with a fault, until settled.
        self._committed_at_s = self._committed_at_unix_s = self._marked_at_s = 0.0
        self._carry_sequence = self._marked_sequence = 0
        self._is_closed = False

    async def start(self) -> None:
        """Take over this gateway's log, waiting for the store if necessary."""
        await retry_until_available(self._appender.claim_log, RETRY_DELAY_S)
        self._record_commit()
        self._report_adopted([check for _, check in self._appender.open_checks.entries.values()])

    async def run(self) -> None:
        await run_together(
            run_periodically(self._poll_store, POLL_INTERVAL_S, is_aligned=True),
            run_periodically(self._commit_when_due, 0),
        )

    async def close(self) -> None:
        """Commit what is queued, return the allowances, and offer the open checks for adoption.

        If that fails, another gateway does the last two after the adoption timeout.
        """
        self._is_closed = True
        try:
            async with asyncio.timeout(CLOSE_TIMEOUT_S), self._append_lock:
                while self._queue or self._resolutions or self._check_counts != CheckCounts():
                    await self._commit_batch()
                await self._appender.append_batch(Batch(closed_writer_id=self.writer_id), {}, is_last=True)
        except (TimeoutError, UnavailableError) as error:
            logger.warning("the log of writer_id=%s was not closed: %r", self.writer_id, error)
        if not self._append_lock.locked():  # Otherwise `run` is in a commit, and fails the queue when cancelled.
            self._discard_state(FencedError(f"ledger writer_id={self.writer_id} is closed"))

    def create_request_id(self) -> str:
        return create_request_id(self.writer_id, self._appender.head.sequence, time.time())

    async def reserve(self, account_id: str, credit: int) -> Reservation:
        """Set `credit` aside for one request, until `commit` or `release`. Raise InsufficientCreditError."""
        self._require_open()
        if len(self._queue) >= MAX_QUEUED_REQUEST_COUNT:
            raise OverloadedError(f"{MAX_QUEUED_REQUEST_COUNT} requests are waiting for the ledger store")
        return await self._allowances.reserve(account_id, credit)

    async def renew_reservation(self, reservation: Reservation) -> Reservation:
        """Return the unused `reservation`, or an equal one if this writer has been fenced since it was made."""
        if reservation in self._allowances.reservations:
            return reservation
        return await self.reserve(reservation.account_id, reservation.credit)

    def release(self, reservation: Reservation) -> None:
        """Free `reservation`, unless it was already committed or released."""
        self._allowances.release(reservation)
        if self._queue and not self._allowances.reservations:
            self._wakeup.set()

    async def commit(self, record: RequestRecord, reservation: Reservation | None) -> None:
        """Charge for `record`, and return once it is durable. Cancelling the call does not withdraw the record.

        After a FencedError, the record is in the ledger at most once.
        """
        self._require_open()
        self._validate_record(record)
        if reservation is not None:
            if reservation not in self._allowances.reservations:
                raise FencedError(f"the reservation of request_id={record.request_id} is no longer valid")
            self._allowances.release(reservation)
        self._allowances.charge_request(record)
        if not self._queue or not self._allowances.reservations:
            self._wakeup.set()
        future = asyncio.get_running_loop().create_future()
        self._queue.append(_QueuedRequest(record, future))
        await future

    def defer_screen(self, record: RequestRecord) -> None:
        """Count a screen that opens no check, and write its record with the next batch. Nobody waits for it."""
        self._validate_record(record)
        self._deferred_records.append(record)
        self.count_checks(screen_count=1)

    def resolve(self, resolution: Resolution) -> None:
        """End an open check, in a later batch. Any other check, and a second resolution, are ignored."""
        check_id = get_check_id(resolution)
        if check_id in self._appender.open_checks.entries:
            self._resolutions.setdefault(check_id, resolution)

    def count_checks(self, replica_check_count: int = 0, escalation_count: int = 0, screen_count: int = 0) -> None:
        self._check_counts.add_counts(CheckCounts(replica_check_count, escalation_count, screen_count))

    def _require_open(self) -> None:
        if self._is_closed:
            raise FencedError(f"ledger writer_id={self.writer_id} is closed")

    def _validate_record(self, record: RequestRecord) -> None:
        if parse_request_id(record.request_id).writer_id != self.writer_id:
            raise InvalidInputError(f"request_id={record.request_id} was not issued by writer_id={self.writer_id}")
        if len(record.jobs) > MAX_BATCH_JOB_COUNT:
            raise TooLargeError(f"request has {len(record.jobs)} jobs; the limit is {MAX_BATCH_JOB_COUNT}")
        if record.fee < 0 or any(job.credit < 0 for job in record.jobs):
            raise InvalidInputError(f"request_id={record.request_id} has a negative fee or credit")

    def _compute_commit_delay_s(self) -> float:
        """Return how long to wait. While callers wait too, that helps only if a running request can join them."""
        is_awaited = bool(self._queue) or self._allowances.has_waiters
        if self._is_closed:
            return math.inf
        if self._suspects or (is_awaited and not self._allowances.reservations):
            return 0.0
        if is_awaited or len(self._resolutions) >= MAX_RESOLUTION_COUNT:
            interval_s = GROUP_COMMIT_INTERVAL_S
        elif self._resolutions or self._allowances.has_changes or self._check_counts != CheckCounts():
            interval_s = BACKGROUND_COMMIT_INTERVAL_S
        else:
            interval_s = HEARTBEAT_INTERVAL_S
        return self._committed_at_s + get_tick_delay_s(interval_s, self._committed_at_unix_s) - get_monotonic_s()

    async def _commit_when_due(self) -> None:
        while (delay_s := self._compute_commit_delay_s()) > 0:
            self._wakeup.clear()
            await wait_for_event(self._wakeup, min(delay_s, BACKGROUND_COMMIT_INTERVAL_S))
        async with self._append_lock:
            try:
                await self._commit_batch()
                await self._adopt_suspects()
            except FencedError as error:
                await self._restart_after_fence(error)

    async def _commit_batch(self) -> None:
        try:
            withdrawals, updates = await self._allowances.plan_withdrawals()
        except UnavailableError as error:
            logger.warning("reading the accounts failed: %s", error)
            withdrawals, updates = {}, {}
        batch = self._build_batch()
        batch.withdrawals = withdrawals
        self._appender.recalled_account_ids = self._allowances.list_starved_account_ids()
        try:
            while not await self._appender.append_batch(batch, updates):
                batch.withdrawals, updates = {}, {}  # Another gateway withdrew first; the next batch tries again.
                self._allowances.change_lane()
        except asyncio.CancelledError:
            self._is_closed = True  # The outcome is unknown, so this incarnation must not write again.
            self._discard_state(FencedError(f"ledger writer_id={self.writer_id} was cancelled during a commit"))
            raise
        self._record_commit()
        self._allowances.add_withdrawals(batch.withdrawals)
        self._record_faults(batch)
        for closed in batch.closed_checks:
            del self._resolutions[get_check_id(closed.resolution)]
        for _ in batch.requests:
            if (future := self._queue.popleft().future) and not future.done():
                future.set_result(None)

    def _build_batch(self) -> Batch:
        batch = Batch(check_counts=self._check_counts)
        self._check_counts = CheckCounts()
        self._queue.extend(_QueuedRequest(record, None) for record in self._deferred_records)
        self._deferred_records.clear()
        job_count = 0
        for record, _ in self._queue:
            job_count += len(record.jobs) or 1
            if job_count > MAX_BATCH_JOB_COUNT:
                break
            batch.requests.append(record)
        entries = self._appender.open_checks.entries
        for check_id, resolution in itertools.islice(self._resolutions.items(), MAX_RESOLUTION_COUNT):
            _, check = entries[check_id]
            batch.closed_checks.append(check.create_closed_check(resolution))
        batch.carried_checks = self._select_carried_checks()
        batch.returns, self._allowances.returns = self._allowances.returns, {}
        return batch

    def _select_carried_checks(self) -> list[OpenCheck]:
        """Return the unresolved checks that were last written one to two carry intervals ago."""
        if get_monotonic_s() >= self._marked_at_s + CARRY_INTERVAL_S:
            self._marked_at_s = get_monotonic_s()
            self._carry_sequence, self._marked_sequence = self._marked_sequence, self._appender.head.sequence
        entries = itertools.islice(self._appender.open_checks.entries.items(), MAX_CARRIED_CHECK_COUNT)
        return [
            check
            for check_id, (sequence, check) in entries
            if sequence <= self._carry_sequence and check_id not in self._resolutions
        ]

    def _record_commit(self) -> None:
        self._committed_at_s, self._committed_at_unix_s = get_monotonic_s(), time.time()
        self._detector.record_own_write(self._committed_at_s)

    def _record_faults(self, batch: Batch) -> None:
        """Supervise the members that `batch` faults at once, without waiting for the settler."""
        jobs = (job for request in batch.requests for job in request.jobs)
        member_ids = [job.signed_receipt.receipt.member_id for job in jobs if job.disposition is Disposition.FAULTED]
        member_ids += [closed.resolution.member_id for closed in batch.closed_checks if closed.is_refunded]
        self._fault_sequences.update(dict.fromkeys(member_ids, self._appender.head.sequence))
        self.supervised_member_ids.update(member_ids)

    async def _poll_store(self) -> None:
        snapshot = await self._store.read(HEADS_SELECTOR, Selector(layout.SUMMARY_KEY))
        summary = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary)
        applied_sequence = summary.sequences.get(self.writer_id, 0)
        self._fault_sequences = {
            member_id: sequence for member_id, sequence in self._fault_sequences.items() if sequence > applied_sequence
        }
        self.supervised_member_ids.clear()
        self.supervised_member_ids.update(summary.supervised_member_ids, self._fault_sequences)
        heads = [head for writer_id, head in decode_heads(snapshot).items() if writer_id != self.writer_id]
        self._allowances.select_returns(
            {each for head in heads if head.is_active for each in head.recalled_account_ids}
        )
        self._suspects = self._detector.find_suspects(snapshot, get_monotonic_s())
        if self._suspects:
            self._wakeup.set()

    async def _adopt_suspects(self) -> None:
        suspects, self._suspects = self._suspects, []
        for suspect in suspects:
            checks = await adopt_writer(self._store, self._appender, suspect)
            logger.info("adopted %d open checks of writer_id=%s", len(checks), suspect.writer_id)
            self._report_adopted(checks)

    def _report_adopted(self, checks: list[OpenCheck]) -> None:
        if checks:
            self._on_adopted([check.job for check in checks])

    async def _restart_after_fence(self, error: FencedError) -> None:
        logger.warning("%s", error)
        self._discard_state(error)
        self._on_fenced()
        if not self._is_closed:
            await self.start()

    def _discard_state(self, error: FencedError) -> None:
        self._allowances.fail_waiters(error)
        self._allowances = Allowances(self._store, self._wakeup.set)
        self._appender.open_checks.entries.clear()
        self._resolutions.clear()
        while self._queue:
            if (future := self._queue.popleft().future) and not future.done():
                future.set_exception(error)
