"""A gateway's interface to the ledger: reservations, group commit, heartbeats and adoption.

- Only this writer appends to its log, and each append is conditional on the log's head; see `appender`.
- A request reserves credit from allowances that were withdrawn in advance, so admission usually needs no I/O.
- A record is written exactly once, also across a fence. Only CommitUnknownError leaves its outcome open.
- An open check is in the log, so whoever adopts the log gets it. A fenced writer loses its checks and allowances, and
  continues as a new incarnation.
- A writer that stops appending is adopted, so an idle one writes empty batches as heartbeats.
"""

import asyncio
import collections
import itertools
import logging
import math
import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass

from shardex.accounting import layout
from shardex.accounting.adoption import (
    Adoption,
    AdoptionHook,
    Suspect,
    acquire_lease,
    append_adoption,
    limit_checks,
    read_adoption,
    release_lease,
)
from shardex.accounting.allowances import Allowances, Reservation, WithdrawalPlan
from shardex.accounting.appender import RETRY_DELAY_S, AppendFencedError, LogAppender, Update
from shardex.accounting.log import HEADS_SELECTOR, decode_heads
from shardex.accounting.migration import require_supported_format
from shardex.accounting.overview import OVERVIEW_INTERVAL_S, OverviewBuilder
from shardex.accounting.ring import HEARTBEAT_INTERVAL_S, MAX_OBSERVATION_GAP_S, RING_SELECTORS, WriterRing
from shardex.accounting.seals import SealedRequestError, read_sealed_ids
from shardex.accounting.standings import Standings
from shardex.clock import get_monotonic_s, get_tick_delay_s
from shardex.errors import (
    FencedError,
    InsufficientCreditError,
    InvalidInputError,
    OverloadedError,
    TooLargeError,
    UnavailableError,
    VerificationError,
)
from shardex.ledger.batch import Batch, CheckCounts, CheckId, OpenCheck, get_check_id, get_job_check_id
from shardex.ledger.pools import PoolTable
from shardex.ledger.records import RequestRecord, Resolution
from shardex.ledger.request_id import compute_writer_id, create_request_id, parse_request_id
from shardex.ledger.views import Standing
from shardex.store.interface import Selector, Store
from shardex.tasks import retry_until_available, run_periodically, run_together, wait_for_event

__all__ = ["CommitUnknownError", "LedgerWriter", "Reservation"]

logger = logging.getLogger(__name__)

GROUP_COMMIT_INTERVAL_S = 0.1  # A commit costs etcd milliseconds of CPU, whatever its size.
# Many writers commit less often, down to MAX_GROUP_COMMIT_INTERVAL_S. etcd keeps 5,000 writes for a slow follower.
MAX_COOPERATIVE_COMMITS_PER_S = 512
MAX_GROUP_COMMIT_INTERVAL_S = 0.5
BACKGROUND_COMMIT_INTERVAL_S = 0.2  # For resolutions and counters, which nobody waits for.
POLL_INTERVAL_S = 0.5
ADOPTION_RETRY_DELAY_S = 2 * POLL_INTERVAL_S  # After a failure, so that another watcher acquires the lease first.
CLOSE_TIMEOUT_S = 3.0
FLUSH_TIMEOUT_S = 20.0  # For closing with queued records, which no other gateway can write.
# The archiver keeps every batch from an open check onward, so an older check is written again. A stream's next record
# replaces its provisional checks sooner than this.
CARRY_INTERVAL_S = 30.0
MAX_CARRIED_CHECK_COUNT = 2000  # Per batch, as are the next two.
MAX_BATCH_JOB_COUNT = 4000
MAX_RESOLUTION_COUNT = 700
MAX_BATCH_CONTINUATION_COUNT = 500  # Each is one more write of the transaction.
MAX_QUEUED_REQUEST_COUNT = 20_000
MAX_FUNDING_TASK_COUNT = 2000
_LOST_SEAL_MESSAGE = "this writer was fenced, so the request's seal must be read again"


class CommitUnknownError(UnavailableError):
    """The record was sent to the store, which may have applied it, or may apply it later."""


@dataclass(slots=True)
class _QueuedRequest:
    record: RequestRecord
    future: asyncio.Future[int] | None
    is_sent: asyncio.Future[bool | None] | None = None  # Of a provisional record.
    reservation: Reservation | None = None
    is_close: bool = False  # Of another log's request.
    revision: int = 0  # Once it is durable.
    funding_task: asyncio.Task[Reservation | None] | None = None  # Reserves the record's cost again after a fence.

    def complete_commit(self, error: Exception | None = None) -> None:
        if self.funding_task is not None:
            self.funding_task.cancel()
        if self.future is None or self.future.done():
            return
        if error is None:
            self.future.set_result(self.revision)
        else:
            self.future.set_exception(error)


class LedgerWriter:
    """Appends one gateway's records to its log.

    `on_adopted` receives the open checks that this writer now owns. `on_fenced` means that it no longer
    owns any; the writer then continues as a new incarnation.
    """

    def __init__(
        self,
        store: Store,
        gateway_id: str,
        on_adopted: Callable[[list[OpenCheck]], None],
        on_fenced: Callable[[], None],
    ) -> None:
        self.writer_id = compute_writer_id(gateway_id)
        # Receives the checks that an adoption is about to move. An UnavailableError postpones the adoption.
        self.prepare_adoption: AdoptionHook = lambda _: asyncio.sleep(0)
        # Receives the ID of a sealed request of this log, and returns whether it has deleted that seal.
        self.delete_seal: Callable[[str], Awaitable[bool]] = lambda _: asyncio.sleep(0, False)
        self.fence_count = 0  # It rises at each fence or rollback of the store, and at the claim that follows.
        self._store = store
        self._on_adopted = on_adopted
        self._on_fenced = on_fenced
        self._appender = LogAppender(store, self.writer_id)
        self.process_id = self._appender.process_id
        self._append_lock = asyncio.Lock()
        self._ring = WriterRing(self.writer_id)
        self._overview_builder = OverviewBuilder(store)
        self._suspects: list[Suspect] = []
        self._suspicion = asyncio.Event()
        self._adopting_incarnation_id = b""  # The incarnation that last called `prepare_adoption`.
        self._wakeup = asyncio.Event()
        self._allowances = self._create_allowances()
        self._queue: collections.deque[_QueuedRequest] = collections.deque()  # Charged to the allowances.
        self._unfunded_queue: collections.deque[_QueuedRequest] = collections.deque()  # A fence took their credit.
        self._unfinished_commit: tuple[Batch, dict[str, Update]] | None = None  # Its requests lead `_queue`.
        self._standings = Standings(store)
        self._deferred_records: list[RequestRecord] = []
        self._provisional_requests: dict[str, _QueuedRequest] = {}  # By ID. Durable, and not confirmed or reversed.
        self._confirmed_ids: dict[str, None] = {}  # Of other logs' provisional charges, until that is durable.
        self._resolutions: dict[CheckId, Resolution] = {}
        self._retained_ids: set[CheckId] = set()  # Checks whose suspension check stays open after their resolution.
        self._sealed_ids: set[str] = set()  # Of this log's requests, as of its latest fence.
        self._fenced_revision = self._expiry_count = 0
        self._check_counts = CheckCounts()
        self._committed_at_s = self._committed_at_unix_s = self._marked_at_s = 0.0
        self._carry_sequence = self._marked_sequence = 0
        self._is_closed = self._is_fenced = self._is_adopting = False

    @property
    def has_stable_checks(self) -> bool:
        """False while the log may have open checks that `on_adopted` has not received yet."""
        return not (self._is_fenced or self._is_adopting)

    @property
    def rollback_count(self) -> int:
        """It rises when this writer finds that the store may have lost writes."""
        return self._appender.rollback_count

    async def start(self) -> None:
        """Take over this gateway's log, waiting for the store if necessary."""
        await retry_until_available(lambda: require_supported_format(self._store), RETRY_DELAY_S)
        await self._start_incarnation()

    async def _start_incarnation(self) -> None:
        await self._appender.claim_log()
        self._allowances.pool_draws.claim_sequence = self._appender.head.sequence
        if self._is_fenced:
            await retry_until_available(self._drop_sealed_requests, RETRY_DELAY_S)
        self._is_fenced = False
        self.fence_count += 1
        self._record_commit()
        self._report_adopted([check for _, check in self._appender.open_checks.entries.values()])

    async def _drop_sealed_requests(self) -> None:
        """Other gateways may have closed requests while this process did not hold its log."""
        self._sealed_ids, expired_revision = await read_sealed_ids(self._store, self.writer_id)
        self._expiry_count += expired_revision > self._fenced_revision
        queued_requests = (*self._queue, *self._unfunded_queue)
        self.withdraw_requests(
            {each.record.request_id for each in queued_requests if self._may_be_sealed(each.record, each.reservation)},
            SealedRequestError(f"the request was closed while ledger writer_id={self.writer_id} was fenced"),
        )

    def _may_be_sealed(self, record: RequestRecord, reservation: Reservation | None) -> bool:
        is_stale = reservation is not None and reservation.expiry_count != self._expiry_count
        return is_stale or record.request_id in self._sealed_ids

    async def run(self) -> None:
        await run_together(
            run_periodically(self._poll_store, POLL_INTERVAL_S, is_aligned=True),
            run_periodically(self._commit_when_due, 0),
            run_periodically(self._adopt_suspects, 0),
            run_periodically(self._update_overview, OVERVIEW_INTERVAL_S),
            run_periodically(self._refresh_standings, 0),
        )

    async def close(self) -> None:
        """Commit what is queued, return the allowances, and offer the open checks for adoption.

        It works whether or not `run` was cancelled. If the store is unavailable, another gateway does the last two
        after the adoption timeout.
        """
        self._is_closed = True
        timeout_s = FLUSH_TIMEOUT_S if self._queue or self._unfunded_queue else CLOSE_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s), self._append_lock:
                await self._close_log()
        except (TimeoutError, UnavailableError) as error:
            logger.warning("the log of writer_id=%s was not closed: %r", self.writer_id, error)
        closed_error = FencedError(f"ledger writer_id={self.writer_id} is closed")
        self._allowances.fail_waiters(closed_error)
        self._fail_unsent_requests(closed_error)
        for queued in self._queue:
            queued.complete_commit(CommitUnknownError(f"{closed_error}, and the store did not confirm its last batch"))

    def get_standing(self, member_id: str) -> Standing:
        """Return the member's standing in the whole co-op, a few seconds old. The first call only starts its read."""
        return self._standings.get_standing(member_id)

    async def load_standings(self, member_ids: Collection[str]) -> None:
        """Read these standings now, so that the first `get_standing` of each is not empty."""
        await self._standings.load_standings(member_ids)

    async def read_latest_time_s(self) -> float:
        """Return the latest Unix time on any gateway's clock, as of its last write."""
        heads = decode_heads(await self._store.read(HEADS_SELECTOR)).values()
        return max([time.time(), *(head.written_at_s for head in heads)])

    def create_request_id(self) -> str:
        return create_request_id(self.writer_id, self._appender.head.sequence, time.time())

    async def reserve(self, account_id: str, credit: int) -> Reservation:
        """Set `credit` aside for one request, until `commit` or `release`. Raise InsufficientCreditError."""
        self._require_open()
        self._appender.require_writable()
        if len(self._queue) + len(self._unfunded_queue) >= MAX_QUEUED_REQUEST_COUNT:
            raise OverloadedError(f"{MAX_QUEUED_REQUEST_COUNT} requests are waiting for the ledger store")
        sequence = self._appender.head.sequence
        reservation = await self._allowances.reserve(account_id, credit)
        reservation.rollback_count, reservation.expiry_count = self.rollback_count, self._expiry_count
        reservation.after_sequence = sequence
        return reservation

    async def extend_reservation(self, reservation: Reservation, credit: int) -> bool:
        """Add `credit` to `reservation`, waiting for the store if necessary. Return False if the account lacks it."""
        addition = await self._reserve_when_available(reservation.account_id, credit)
        if addition:
            self._allowances.merge_reservation(addition, reservation)
        return addition is not None

    def is_reserved(self, reservation: Reservation) -> bool:
        return reservation in self._allowances.reservations

    def is_starved(self, account_id: str) -> bool:
        """Return whether a reservation of the account waits for credit that other writers hold."""
        return self._allowances.is_starved(account_id)

    async def renew_reservation(self, reservation: Reservation) -> bool:
        """Open `reservation` again after a fence, waiting for the store if necessary. Return False without credit."""
        while not self.is_reserved(reservation):
            replacement = await self._reserve_when_available(reservation.account_id, reservation.credit)
            if replacement is None:
                return False
            self._allowances.release(replacement)
            self._allowances.reopen_reservation(reservation)
        return True

    def release(self, reservation: Reservation) -> None:
        """Free `reservation`, unless it was already committed or released."""
        self._allowances.release(reservation)
        if self._queue and not self._allowances.reservations:
            self._wakeup.set()

    async def commit(
        self, record: RequestRecord, reservation: Reservation | None, is_sent: asyncio.Future[bool | None] | None = None
    ) -> int:
        """Charge for `record`, and return its ledger revision once it is durable. Cancelling does not withdraw it.

        An interim record leaves the rest of `reservation` open. The record is written exactly once, also if this
        writer is fenced. An error other than CommitUnknownError means that it is never written.
        With `is_sent`, the charge is provisional, and that result confirms or reverses it. None orphans it.
        """
        try:
            return await self._queue_record(record, reservation, is_sent)
        except SealedRequestError:
            fence_count = self.fence_count
            if record.is_interim or is_sent is not None or not await self.delete_seal(record.request_id):
                raise
            if fence_count == self.fence_count:  # Otherwise it may have been sealed again.
                self._sealed_ids.discard(record.request_id)
        return await self._queue_record(record, reservation, is_sent)

    async def _queue_record(
        self, record: RequestRecord, reservation: Reservation | None, is_sent: asyncio.Future[bool | None] | None
    ) -> int:
        self._require_open()
        self._validate_record(record)
        if self._may_be_sealed(record, reservation):
            raise SealedRequestError(f"request_id={record.request_id} was closed while its writer was fenced")
        record.is_provisional = is_sent is not None
        is_funded = reservation is None or reservation in self._allowances.reservations
        if reservation is not None and record.is_interim:
            self._allowances.reduce_reservation(reservation, record.added_credit)
        elif reservation is not None:
            self._allowances.release(reservation)
        if not self._queue or not self._allowances.reservations:
            self._wakeup.set()
        future: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        # The records of one request must stay in order.
        if is_funded and all(each.record.request_id != record.request_id for each in self._unfunded_queue):
            self._allowances.charge_request(record)
            self._queue.append(_QueuedRequest(record, future, is_sent, reservation))
        else:
            self._unfunded_queue.append(_QueuedRequest(record, future, is_sent, reservation))
        return await future

    async def commit_close(self, record: RequestRecord, fence_count: int) -> int:
        """Like `commit`, for another log's request that this writer has found sealed since it had `fence_count`.

        The account pays from its balance, or borrows. `on_adopted` receives the checks that `record` opens.
        Return the revision. A fence fails it with UnavailableError, because the seal may then be deleted.
        """
        self._require_open()
        self._validate_record(record, is_close=True)
        if fence_count != self.fence_count or self._is_fenced:
            raise UnavailableError(_LOST_SEAL_MESSAGE)
        reservation = Reservation(record.account_id, 0, self.rollback_count, self._expiry_count)
        future: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._unfunded_queue.append(_QueuedRequest(record, future, reservation=reservation, is_close=True))
        self._wakeup.set()
        return await future

    def confirm_charge(self, request_id: str) -> None:
        """Make another log's provisional charge final, with the next batch. Any other request is ignored."""
        self._confirmed_ids[request_id] = None

    def get_unconfirmed_time_s(self) -> float:
        """Return the earliest `ended_at_s` of a provisional charge whose `is_sent` is known, and not yet durable."""
        queued_requests = self._provisional_requests.values()
        return min(
            (each.record.ended_at_s for each in queued_requests if each.is_sent and each.is_sent.done()),
            default=math.inf,
        )

    def set_silent_gateways(self, gateway_ids: Iterable[str]) -> None:
        """Adopt the logs of these gateways sooner."""
        self._ring.silent_ids = set(map(compute_writer_id, gateway_ids))

    def set_evicted_gateways(self, gateway_ids: Iterable[str]) -> None:
        """These gateways run, but cannot end checks. So their open ones are adopted, and they adopt none."""
        self._ring.evicted_ids = set(map(compute_writer_id, gateway_ids))

    def get_failure_duration_s(self) -> float:
        return self._appender.get_failure_duration_s()

    def get_pending_duration_s(self) -> float:
        return self._appender.get_pending_duration_s()

    def withdraw_requests(self, request_ids: Collection[str], error: Exception) -> None:
        """Fail the commits of these requests with `error`, except those whose batch may already be in the store."""
        sent_count = len(self._unfinished_commit[0].requests) if self._unfinished_commit else 0
        for queued in reversed([self._queue.pop() for _ in range(len(self._queue) - sent_count)]):
            if queued.future and queued.record.request_id in request_ids:
                self._allowances.refund_request(queued.record)
                queued.complete_commit(error)
            else:
                self._queue.append(queued)
        for queued in [each for each in self._unfunded_queue if each.future and each.record.request_id in request_ids]:
            self._unfunded_queue.remove(queued)
            if (task := queued.funding_task) and task.done() and (reservation := task.result()):
                self._allowances.release(reservation)
            queued.complete_commit(error)

    def defer_screen(self, record: RequestRecord) -> None:
        """Count a screen that opens no check, and write its record with the next batch. Nobody waits for it."""
        self._validate_record(record)
        self._deferred_records.append(record)
        self.count_checks(screen_count=1)

    def resolve(self, resolution: Resolution, has_suspension_check: bool = False) -> None:
        """End an open check, in a later batch. Any other check, and a second outcome, are ignored.

        If `has_suspension_check`, the job's credit may settle, but the check can be adopted until the next call.
        """
        check_id = get_check_id(resolution)
        if self.get_open_check(check_id):
            self._resolutions.setdefault(check_id, resolution)
            (self._retained_ids.add if has_suspension_check else self._retained_ids.discard)(check_id)

    def has_unwritten_resolution(self, check_id: CheckId) -> bool:
        """A fence also ends this, although the check then stays open for its adopter."""
        return check_id in self._resolutions

    def get_open_check(self, check_id: CheckId) -> OpenCheck | None:
        """A fenced writer owns no check until its claim of the log is confirmed, because an adopter may precede it."""
        entry = self._appender.open_checks.entries.get(check_id)
        return entry[1] if entry and not self._is_fenced else None

    async def read_fence_conditions(self) -> dict[str, int]:
        """Return the conditions of a write that only the owner of this writer's checks may make."""
        return await self._appender.read_fence_conditions()

    def count_checks(self, replica_check_count: int = 0, escalation_count: int = 0, screen_count: int = 0) -> None:
        self._check_counts.add_counts(CheckCounts(replica_check_count, escalation_count, screen_count))

    def _create_allowances(self) -> Allowances:
        return Allowances(self._store, self._wakeup.set, lambda: self.get_failure_duration_s() > 0)

    def _require_open(self) -> None:
        if self._is_closed:
            raise FencedError(f"ledger writer_id={self.writer_id} is closed")

    def _validate_record(self, record: RequestRecord, is_close: bool = False) -> None:
        if not is_close and parse_request_id(record.request_id).writer_id != self.writer_id:
            raise InvalidInputError(f"request_id={record.request_id} was not issued by writer_id={self.writer_id}")
        if len(record.jobs) > MAX_BATCH_JOB_COUNT:
            raise TooLargeError(f"request has {len(record.jobs)} jobs; the limit is {MAX_BATCH_JOB_COUNT}")
        if record.fee < 0 or not all(0 <= (job.prior_credit or 0) <= job.credit for job in record.jobs):
            raise InvalidInputError(f"request_id={record.request_id} has a negative fee, credit or added credit")
        if record.fee and record.is_interim:
            raise InvalidInputError(f"request_id={record.request_id} has fee={record.fee} in an interim record")

    def _compute_commit_delay_s(self) -> float:
        """Return how long to wait. While callers wait too, that helps only if a running request can join them."""
        is_awaited = bool(self._queue) or self._allowances.has_waiters
        if self._is_closed:
            return math.inf
        if is_awaited and not self._allowances.reservations:
            return 0.0
        has_open_records = self._unfunded_queue or self._provisional_requests or self._confirmed_ids
        if is_awaited or has_open_records or len(self._resolutions) >= MAX_RESOLUTION_COUNT:
            interval_s = GROUP_COMMIT_INTERVAL_S
        elif self._resolutions or self._allowances.has_changes or self._check_counts != CheckCounts():
            interval_s = BACKGROUND_COMMIT_INTERVAL_S
        else:
            interval_s = HEARTBEAT_INTERVAL_S
        if not self._allowances.has_waiters:
            shared_interval_s = self._ring.writer_count / MAX_COOPERATIVE_COMMITS_PER_S
            interval_s = max(interval_s, min(shared_interval_s, MAX_GROUP_COMMIT_INTERVAL_S))
        return self._committed_at_s + get_tick_delay_s(interval_s, self._committed_at_unix_s) - get_monotonic_s()

    async def _commit_when_due(self) -> None:
        while (delay_s := self._compute_commit_delay_s()) > 0:
            self._wakeup.clear()
            await wait_for_event(self._wakeup, min(delay_s, BACKGROUND_COMMIT_INTERVAL_S))
        await self._append_changes()

    async def _append_changes(self, adoption: Adoption | None = None) -> None:
        async with self._append_lock:
            if self._is_closed:
                return
            try:
                await (self._append_adoption(adoption) if adoption else self._commit_batch())
            except AppendFencedError as error:
                self._end_incarnation(error)
                if not self._is_closed:
                    await self._start_incarnation()

    async def _close_log(self) -> None:
        while self._has_unwritten_records() or not self._is_fenced:
            try:
                if self._is_fenced:
                    await self._start_incarnation()
                if self._unfinished_commit is None:
                    await self._appender.finish_append()  # An adoption may have been cancelled.
                while self._has_unwritten_changes():
                    await self._commit_batch()
                    if self._unfunded_queue:
                        await asyncio.sleep(RETRY_DELAY_S)
                await self._appender.append_batch(Batch(closed_writer_id=self.writer_id), {}, is_last=True)
            except AppendFencedError as error:
                self._end_incarnation(error)
            else:
                return

    def _has_unwritten_records(self) -> bool:
        return bool(self._queue or self._unfunded_queue or self._deferred_records or self._list_delivery_results())

    def _list_delivery_results(self) -> list[tuple[str, bool | None]]:
        """Return the request ID and the result of `is_sent` of each provisional charge that has one."""
        futures = ((request_id, queued.is_sent) for request_id, queued in self._provisional_requests.items())
        results = [(request_id, future.result()) for request_id, future in futures if future and future.done()]
        return [*results, *((request_id, True) for request_id in self._confirmed_ids)]

    def _has_unwritten_changes(self) -> bool:
        has_records = self._has_unwritten_records() or self._unfinished_commit
        return bool(has_records or self._resolutions) or self._check_counts != CheckCounts()

    async def _commit_batch(self) -> None:
        """Write the next batch, or finish the one whose commit was cancelled."""
        batch, updates = self._unfinished_commit = self._unfinished_commit or await self._prepare_commit()
        while not await self._appender.append_batch(batch, updates):
            # Another gateway withdrew first; the next batch tries again.
            batch.withdrawals, batch.pool_withdrawals = {}, {}
            updates.clear()
            self._allowances.change_partition()
        self._unfinished_commit = None
        self._record_commit()
        self._allowances.add_withdrawals(batch.withdrawals)
        self._allowances.pool_draws.add_logged_draws(self._appender.head.sequence, batch.pool_draws)
        for closed in batch.closed_checks:
            check_id = get_check_id(closed.resolution)
            # A suspension check that ended during the commit needs the resolution once more.
            if check_id in self._retained_ids or check_id not in self._appender.open_checks.entries:
                del self._resolutions[check_id]
        self._drop_replaced_resolutions(batch)
        closes = [each.record for each in itertools.islice(self._queue, len(batch.requests)) if each.is_close]
        self._complete_requests(batch, self._appender.revision)
        check_ids = (get_job_check_id(job) for record in closes for job in record.jobs if job.has_new_draw)
        checks = filter(None, map(self.get_open_check, check_ids))
        self._report_adopted([check for check in checks if not check.job.is_running])

    def _drop_replaced_resolutions(self, batch: Batch) -> None:
        """A provisional check's outcome must not close the check, if any, with which `batch` has replaced it."""
        for request in batch.requests if self._resolutions else ():
            for check_id in (get_job_check_id(job) for job in request.jobs if job.was_running):
                if (check := self.get_open_check(check_id)) is None or check.job.disposition.opens_check:
                    self._resolutions.pop(check_id, None)

    def _complete_requests(self, batch: Batch, revision: int) -> None:
        for request_id in (*batch.sent_request_ids, *batch.orphaned_request_ids):
            self._provisional_requests.pop(request_id, None)
            self._confirmed_ids.pop(request_id, None)
        for _ in batch.requests:
            queued = self._queue.popleft()
            queued.revision = revision
            if queued.reservation:
                queued.reservation.after_sequence = self._appender.head.sequence - 1
            if queued.is_sent:
                self._provisional_requests[queued.record.request_id] = queued
            queued.complete_commit()

    async def _prepare_commit(self) -> tuple[Batch, dict[str, Update]]:
        self._fund_requests()
        try:
            plan = await self._allowances.plan_withdrawals()
        except UnavailableError as error:
            logger.warning("reading the accounts failed: %s", error)
            plan = WithdrawalPlan()
        batch = self._build_batch()
        batch.withdrawals, batch.pool_withdrawals = plan.credits, plan.pool_credits
        batch.pool_draws = self._allowances.take_pool_draws()
        sequences = (each.after_sequence for each in self._allowances.reservations)
        # The adopter's index must cover each running request. One without a recent record must not delay the archive.
        self._appender.indexed_after_sequence = min(
            (each for each in sequences if each >= self._carry_sequence), default=None
        )
        self._appender.pool_generation = self._allowances.pool_draws.generation
        self._appender.recalled_account_ids = self._allowances.list_starved_account_ids()
        return batch, plan.updates

    def _fund_requests(self) -> None:
        """Queue, in order, the unfunded records whose reservation has ended, and start those of the others."""
        while self._unfunded_queue and (task := self._unfunded_queue[0].funding_task) and task.done():
            queued = self._unfunded_queue.popleft()
            if reservation := task.result():
                self._allowances.release(reservation)
            if queued.is_sent and not reservation:  # Its answer is not sent, so the account need not borrow for it.
                message = f"account_id={queued.record.account_id} has spent this request's reservation"
                queued.complete_commit(InsufficientCreditError(message))
                continue
            queued.record.loan_credit = 0 if reservation else queued.record.added_credit
            self._allowances.charge_request(queued.record)
            self._queue.append(queued)
        for queued in itertools.islice(self._unfunded_queue, MAX_FUNDING_TASK_COUNT):
            queued.funding_task = queued.funding_task or asyncio.create_task(
                self._reserve_when_available(queued.record.account_id, queued.record.added_credit)
            )

    async def _reserve_when_available(self, account_id: str, credit: int) -> Reservation | None:
        """Return None if the account has spent the credit, or keeps it reserved elsewhere."""
        while True:
            try:
                return await self._allowances.reserve(account_id, credit)
            except InsufficientCreditError:
                return None
            except (OverloadedError, FencedError):
                await asyncio.sleep(RETRY_DELAY_S)
            except UnavailableError:
                if get_monotonic_s() < self._committed_at_s + MAX_OBSERVATION_GAP_S:  # The store is not the cause.
                    return None

    def _build_batch(self) -> Batch:
        batch = Batch(check_counts=self._check_counts)
        self._check_counts = CheckCounts()
        for request_id, is_sent in self._list_delivery_results():
            if is_sent is not False:
                (batch.sent_request_ids if is_sent else batch.orphaned_request_ids).append(request_id)
            else:
                unsent = self._provisional_requests.pop(request_id)
                self._deferred_records.append(unsent.record.create_reversal(unsent.revision))
        self._queue.extend(_QueuedRequest(record, None) for record in self._deferred_records)
        self._deferred_records.clear()
        job_count = continuation_count = 0
        for queued in self._queue:
            job_count += len(queued.record.jobs) or 1
            continuation_count += bool(queued.record.first_request_id)
            if job_count > MAX_BATCH_JOB_COUNT or continuation_count > MAX_BATCH_CONTINUATION_COUNT:
                break
            if queued.reservation and queued.reservation.rollback_count != self._appender.rollback_count:
                queued.record.prior_revision = 0  # The store may have lost any earlier record of this request.
            batch.requests.append(queued.record)
        entries = self._appender.open_checks.entries
        batch.carried_checks = self._select_carried_checks()
        for check_id, resolution in itertools.islice(self._resolutions.items(), MAX_RESOLUTION_COUNT):
            _, check = entries[check_id]
            batch.closed_checks.append(check.create_closed_check(resolution))
            if check_id in self._retained_ids:
                batch.carried_checks.append(check.create_suspension_check())
        batch.returns, self._allowances.returns = self._allowances.returns, {}
        return batch

    def _select_carried_checks(self) -> list[OpenCheck]:
        """Return the unresolved checks that were last written one to two carry intervals ago."""
        if get_monotonic_s() >= self._marked_at_s + CARRY_INTERVAL_S:
            self._marked_at_s = get_monotonic_s()
            self._carry_sequence, self._marked_sequence = self._marked_sequence, self._appender.head.sequence
        entries = itertools.islice(self._appender.open_checks.entries.items(), MAX_CARRIED_CHECK_COUNT)
        old_entries = itertools.takewhile(lambda entry: entry[1][0] <= self._carry_sequence, entries)
        return limit_checks(check for check_id, (_, check) in old_entries if check_id not in self._resolutions)

    def _record_commit(self) -> None:
        self._committed_at_s, self._committed_at_unix_s = get_monotonic_s(), time.time()
        self._ring.record_own_write(self._committed_at_s)

    async def _poll_store(self) -> None:
        allowances = self._allowances  # A table that was read for one incarnation may precede a rollback.
        snapshot = await self._store.read(
            *self._ring.list_selectors(),
            Selector(layout.RECALL_PREFIX, is_prefix=True),
            Selector(layout.POOL_TABLE_KEY, min_revision=allowances.pool_table_revision + 1),
        )
        if revision := layout.get_revision(snapshot, layout.POOL_TABLE_KEY):
            table = layout.decode_entry(snapshot, layout.POOL_TABLE_KEY, PoolTable)
            allowances.apply_pool_table(table, revision, self.writer_id)
        recalls = layout.decode_entries(snapshot, layout.RECALL_PREFIX, list[str])
        recalls.pop(self.writer_id, None)
        self._allowances.select_returns(sorted(set().union(*recalls.values())))
        if self._ring.is_outdated(snapshot):
            snapshot = await self._store.read(HEADS_SELECTOR, *RING_SELECTORS)
            self._ring.update_writers(snapshot)
        self._allowances.writer_count = self._ring.writer_count
        self._suspects = self._ring.find_suspects(snapshot, get_monotonic_s())
        if self._suspects:
            self._suspicion.set()

    async def _refresh_standings(self) -> None:
        await self._standings.refresh_when_due(self._ring.writer_count)

    async def _update_overview(self) -> None:
        if self._ring.is_first:
            self._appender.overview = await self._overview_builder.build_overview()

    async def _adopt_suspects(self) -> None:
        """Only the append holds `_append_lock`. A writer that paused its commits would be adopted in turn."""
        await self._suspicion.wait()
        self._suspicion.clear()
        for suspect in filter(self._may_adopt, self._suspects):
            if (lease_revision := await acquire_lease(self._store, suspect)) is None:
                continue
            delay_s = 0.0
            try:
                await self._adopt_log(suspect)
            except (UnavailableError, VerificationError) as error:  # A corrupt log must not end every gateway in turn.
                level = logging.ERROR if isinstance(error, VerificationError) else logging.WARNING
                logger.log(level, "cannot adopt writer_id=%s: %s", suspect.writer_id, error)
                delay_s = ADOPTION_RETRY_DELAY_S
            await release_lease(self._store, suspect.writer_id, lease_revision)
            await asyncio.sleep(delay_s)

    async def _adopt_log(self, suspect: Suspect) -> None:
        adoption = await read_adoption(self._store, suspect)
        if self._may_adopt(suspect):
            self._is_adopting, self._adopting_incarnation_id = True, self._appender.head.incarnation_id
            try:
                await self.prepare_adoption(adoption.oldest_checks)
                await self._append_changes(adoption)
            finally:
                self._is_adopting = False

    def _may_adopt(self, suspect: Suspect) -> bool:
        return not (self._is_closed or self._is_fenced) and self._ring.is_still_suspect(suspect)

    async def _append_adoption(self, adoption: Adoption) -> None:
        is_prepared = self._adopting_incarnation_id == self._appender.head.incarnation_id  # A fence voids the claims.
        if not (is_prepared and self._may_adopt(adoption.suspect)):
            return
        entries = self._appender.open_checks.entries
        provisional_ids = {check_id for check_id, (_, check) in entries.items() if check.job.is_running}
        if (checks := await append_adoption(self._appender, adoption)) is None:
            logger.info("writer_id=%s was not adopted, because its head has changed", adoption.suspect.writer_id)
            return
        for check_id in provisional_ids & {get_job_check_id(each.job) for each in checks if not each.job.is_running}:
            self._resolutions.pop(check_id, None)  # The outcome of the provisional check, which is now replaced.
            self._retained_ids.discard(check_id)
        logger.info("adopted %d open checks of writer_id=%s", len(checks), adoption.suspect.writer_id)
        self._report_adopted(checks)

    def _report_adopted(self, checks: list[OpenCheck]) -> None:
        if checks and not self._is_closed:
            self._on_adopted(checks)

    def _end_incarnation(self, error: AppendFencedError) -> None:
        """Drop the allowances and checks that the fence took, and keep the records that are not in the log."""
        logger.warning("%s", error)
        if self._unfinished_commit is not None:
            batch = self._unfinished_commit[0]
            if error.is_applied is False:
                self._check_counts.add_counts(batch.check_counts)
            elif error.is_applied:
                self._complete_requests(batch, error.revision)
            else:
                for _ in batch.requests:
                    self._queue.popleft().complete_commit(CommitUnknownError(str(error)))
        self._unfinished_commit, self._is_fenced, self._fenced_revision = None, True, self._appender.revision
        self._unfunded_queue.extendleft(reversed(self._queue))
        self._queue.clear()
        self.fence_count += 1
        for queued in [each for each in self._unfunded_queue if each.is_close]:
            self._unfunded_queue.remove(queued)
            queued.complete_commit(UnavailableError(_LOST_SEAL_MESSAGE))
        for queued in self._unfunded_queue:
            if queued.funding_task is not None:
                queued.funding_task.cancel()
                queued.funding_task = None
        self._allowances.fail_waiters(FencedError(str(error)))
        self._allowances = self._create_allowances()
        self._appender.open_checks.entries.clear()
        self._resolutions.clear()
        self._retained_ids.clear()
        self._on_fenced()

    def _fail_unsent_requests(self, error: Exception) -> None:
        sent_count = len(self._unfinished_commit[0].requests) if self._unfinished_commit else 0
        while len(self._queue) > sent_count:
            self._queue.pop().complete_commit(error)
        while self._unfunded_queue:
            self._unfunded_queue.pop().complete_commit(error)
