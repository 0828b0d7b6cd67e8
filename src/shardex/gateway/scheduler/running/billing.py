"""Draws a request's committed jobs, records them in the ledger, and hands them to the auditor.

- A request's records are written one at a time. Each names the previous one, and replaces its jobs' credit.
- Only the positions behind delivered tokens are paid, but every committed job is drawn, paid or not.
- A check starts only once its job's record is durable, so that an adopter finds it after a crash.
- After a commit whose outcome is unknown, no further record is written, because it could pay a position twice.
"""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
import time

from msgspec.structs import replace

from shardex.accounting.writer import CommitUnknownError, LedgerWriter, Reservation
from shardex.errors import ShardexError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.auditing.auditor import Auditor
from shardex.gateway.scheduler.committed import CommittedAttempt, ExpectedPayment
from shardex.gateway.scheduler.pricing import (
    compute_earlier_credit,
    compute_fee,
    compute_max_credit,
    compute_screen_credit,
    get_cached_token_count,
    price_added_tokens,
    price_attempts,
)
from shardex.ledger.receipt import SignedReceipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, RequestRecord
from shardex.tasks import wait_for_event

BALANCE_RETRY_DELAY_S = 2.0
MAX_CHECK_DELAY_S = 0.5  # Of the wait for an answer's delivery. The checks fill their members' windows meanwhile.


@dataclasses.dataclass(slots=True)
class _Entry:
    attempt: CommittedAttempt
    dispositions: list[Disposition]
    is_running: bool = True
    drawn_at_s: float = 0.0  # Unix time.
    recorded_jobs: list[JobRecord] = dataclasses.field(default_factory=list)
    recorded_attempt: CommittedAttempt | None = None
    subsidies: dict[int, int] = dataclasses.field(default_factory=dict)  # By block index.
    has_started_checks: bool = False
    screen_fee: int = 0
    payment: ExpectedPayment | None = None  # If its checks start before any output is delivered.

    def create_jobs(self, attempt: CommittedAttempt, credit: int) -> list[JobRecord]:
        previous = self.recorded_jobs[0] if self.recorded_jobs else None
        return [
            JobRecord(
                SignedReceipt(attempt.create_receipt(index), b""),
                credit,
                disposition,
                prior_credit=previous.credit if previous else None,
                is_running=self.is_running,
                was_running=previous.is_running if previous else False,
                prior_subsidy=self.subsidies.get(index, 0),
            )
            for index, disposition in enumerate(self.dispositions)
        ]


async def require_balance(request: GenerationRequest, credit: int, writer: LedgerWriter, has_screen_fee: bool) -> None:
    """Raise unless the account could pay `credit` after the unrecorded earlier parts, whose close would else borrow."""
    if request.earlier_records and not request.earlier_records.is_set():
        writer.release(
            await writer.reserve(request.account_id, credit + compute_earlier_credit(request, has_screen_fee))
        )


class Billing:
    def __init__(
        self, request: GenerationRequest, reservation: Reservation, writer: LedgerWriter, auditor: Auditor
    ) -> None:
        self._request = request
        self._reservation = reservation
        self._writer = writer
        self._auditor = auditor
        self._entries: dict[bytes, _Entry] = {}  # By ticket ID, in the order of the attempts.
        self._commit_lock = asyncio.Lock()
        self._revision = 0  # Of the latest record.
        self._is_commit_unknown = False  # The store may have a later record, or may apply one at any time.

    async def extend_reservation(self, token_count: int) -> bool:
        """Fund `token_count` tokens in all, and make them `reserved_tokens`. Return False if the account cannot."""
        request, has_screen_fee = self._request, self._auditor.charges_screens
        credit = compute_max_credit(dataclasses.replace(request, reserved_tokens=token_count), has_screen_fee)
        credit -= compute_max_credit(request, has_screen_fee)
        while (recorded := request.earlier_records) and not recorded.is_set():
            with contextlib.suppress(ShardexError):
                await require_balance(request, credit, self._writer, has_screen_fee)
                break
            await wait_for_event(recorded, BALANCE_RETRY_DELAY_S)
        if is_funded := await self._writer.extend_reservation(self._reservation, credit):
            request.reserved_tokens = token_count
        return is_funded

    def update_attempt(self, attempt: CommittedAttempt, is_running: bool, is_check_forced: bool = False) -> None:
        dispositions = self._auditor.draw_jobs(attempt, is_running, is_check_forced)
        entry = self._entries.setdefault(attempt.ticket.ticket_id, _Entry(attempt, dispositions))
        entry.attempt, entry.dispositions, entry.is_running = attempt, dispositions, is_running
        entry.drawn_at_s = time.time()

    async def commit_record(
        self, delivered_count: int, is_interim: bool, is_sent: asyncio.Future[bool | None] | None = None
    ) -> RequestRecord:
        """Pay for the positions behind `delivered_count` tokens, then start the checks of the ended attempts.

        With `is_sent`, the tokens are not delivered yet, and the charge is reversed if its result is False.
        """
        async with self._commit_lock:
            request = self._request
            # An attempt may advance or end during the commit.
            snapshots = [(entry, entry.attempt, entry.is_running) for entry in self._entries.values()]
            attempts = [attempt for _, attempt, _ in snapshots]
            credits = price_attempts(request, attempts, delivered_count)
            job_lists = [
                entry.create_jobs(attempt, credit)
                for (entry, attempt, _), credit in zip(snapshots, credits, strict=True)
            ]
            jobs = [job for job_list in job_lists for job in job_list]
            fee = compute_fee(request, sum(credits)) + price_added_tokens(request, attempts, delivered_count)
            if is_interim and not delivered_count:
                expected_credits = price_attempts(request, attempts, request.max_tokens)
                for (entry, _, is_running), credit in zip(snapshots, expected_credits, strict=True):
                    if not (is_running or entry.has_started_checks):
                        entry.payment = ExpectedPayment(credit)
            if self._auditor.charges_screens:
                for (entry, attempt, _), job_list in zip(snapshots, job_lists, strict=True):
                    if not entry.has_started_checks:
                        self._price_screens(entry, attempt, job_list)
                    fee += 0 if is_interim or not delivered_count else entry.screen_fee
            record = RequestRecord(
                request.request_id, request.account_id, time.time(), jobs, fee=fee, is_interim=is_interim
            )
            if jobs:
                record.first_request_id = request.first_request_id
                record.cached_token_count = get_cached_token_count(request, attempts)
                record.prior_revision = self._revision
                if is_sent is not None and request.prepaid_credit:
                    totals = itertools.accumulate(job.added_credit for job in reversed(jobs))
                    record.subsidized_job_count = sum(total <= request.prepaid_credit for total in totals)
                # After a store outage, edges must not expire by the time of the record.
                draw_times_s = [entry.drawn_at_s for entry, _, _ in snapshots if not entry.has_started_checks]
                record.draw_age_s = int(record.ended_at_s - min([record.ended_at_s, *draw_times_s]))
                await self._write_record(record, is_sent)
            payer_ids = map(record.get_payer_id, range(len(jobs)))
            for (entry, attempt, is_running), job_list in zip(snapshots, job_lists, strict=True):
                entry.recorded_jobs, entry.recorded_attempt = job_list, attempt
                for index, (job, payer_id) in enumerate(zip(job_list, payer_ids, strict=False)):
                    if payer_id == TREASURY_ACCOUNT_ID:
                        entry.subsidies[index] = entry.subsidies.get(index, 0) + job.added_credit
                if not (is_running or entry.has_started_checks):
                    entry.has_started_checks = True
                    if is_sent is None:
                        self._auditor.start_checks(attempt, job_list, entry.payment)
                    else:
                        self._defer_checks(attempt, job_list, is_sent)
                if entry.payment and not is_interim:
                    if is_sent is None:
                        entry.payment.resolve_payment(delivered_count > 0)
                    else:
                        is_sent.add_done_callback(functools.partial(_resolve_payment, entry.payment))
            return record

    def _price_screens(self, entry: _Entry, attempt: CommittedAttempt, jobs: list[JobRecord]) -> None:
        """Repeated failovers can exceed the reserved fee. Replicas then judge the jobs, and no screen is paid."""
        if entry.payment:  # Its screeners know the draw before the requester decides to pay, so a mean would not do.
            price = self._request.manifest.content.credit_per_token
            screened_jobs = [
                replace(job, credit=entry.payment.credit) for job in jobs if job.disposition == Disposition.SCREEN
            ]
            entry.screen_fee = sum(compute_screen_credit(job, price) for job in screened_jobs)
        else:
            entry.screen_fee = self._auditor.compute_screen_fee(attempt, jobs)
        max_fee = compute_max_credit(self._request, has_screen_fee=True) - compute_max_credit(self._request)
        if sum(each.screen_fee for each in self._entries.values()) > max_fee:
            entry.screen_fee = 0
            for index, job in enumerate(jobs):
                if job.disposition == Disposition.SCREEN:
                    job.disposition = entry.dispositions[index] = Disposition.ESCALATION

    async def _write_record(self, record: RequestRecord, is_sent: asyncio.Future[bool | None] | None) -> None:
        if self._is_commit_unknown:
            raise CommitUnknownError(f"the previous record of request_id={record.request_id} may be in the store")
        try:
            self._revision = await self._writer.commit(record, self._reservation, is_sent)
        except (CommitUnknownError, asyncio.CancelledError):
            self._is_commit_unknown = True
            raise

    def _defer_checks(
        self, attempt: CommittedAttempt, jobs: list[JobRecord], is_sent: asyncio.Future[bool | None]
    ) -> None:
        """A job that may be reversed adds no stake, and gets no paid screen, because a reversal refunds its fee."""

        def start_checks(_: object = None) -> None:
            timer.cancel()
            is_sent.remove_done_callback(start_checks)
            is_paid = is_sent.done() and is_sent.result() is not False
            self._auditor.start_checks(attempt, jobs if is_paid else [replace(job, credit=0) for job in jobs])

        def handle_timeout() -> None:
            if not is_sent.done():  # Otherwise its callback is already scheduled.
                start_checks()

        timer = asyncio.get_running_loop().call_later(MAX_CHECK_DELAY_S, handle_timeout)
        is_sent.add_done_callback(start_checks)

    @property
    def is_funded(self) -> bool:
        return self._writer.is_reserved(self._reservation)

    @property
    def is_starved(self) -> bool:
        return self._writer.is_starved(self._request.account_id)

    async def renew_reservation(self) -> bool:
        return await self._writer.renew_reservation(self._reservation)

    def withdraw_record(self, error: ShardexError) -> None:
        """Make a running `commit_record` raise `error`, unless its record may already be in the store."""
        self._writer.withdraw_requests((self._request.request_id,), error)

    def close(self) -> None:
        """Release the reservation. If the last commit failed, check what an earlier one recorded."""
        self._writer.release(self._reservation)
        for ticket_id, entry in self._entries.items():
            if entry.has_started_checks:
                continue
            if (attempt := entry.recorded_attempt) and not self._is_commit_unknown:
                self._auditor.start_checks(attempt, entry.recorded_jobs)
            else:
                self._auditor.abandon_attempt(ticket_id)
        self._entries.clear()


def _resolve_payment(payment: ExpectedPayment, is_sent: asyncio.Future[bool | None]) -> None:
    payment.resolve_payment(is_sent.result() is not False)
