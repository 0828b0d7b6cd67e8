"""Draws a request's committed jobs, records them in the ledger, and hands them to the auditor."""

import asyncio
import dataclasses
import time

from shardex.accounting.writer import LedgerWriter, Reservation
from shardex.errors import ShardexError
from shardex.gateway.auditing.auditor import Auditor
from shardex.gateway.committed import CommittedAttempt
from shardex.gateway.request import GenerationRequest
from shardex.gateway.running.pricing import compute_fee, price_attempts
from shardex.ledger.receipt import SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, RequestRecord


@dataclasses.dataclass(slots=True)
class _Entry:
    attempt: CommittedAttempt
    dispositions: list[Disposition]
    is_running: bool = True
    recorded_jobs: list[JobRecord] = dataclasses.field(default_factory=list)
    recorded_attempt: CommittedAttempt | None = None
    has_started_checks: bool = False
    screen_fee: int = 0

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
            )
            for index, disposition in enumerate(self.dispositions)
        ]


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

    def update_attempt(self, attempt: CommittedAttempt, is_running: bool, is_check_forced: bool = False) -> None:
        dispositions = self._auditor.draw_jobs(attempt, is_running, is_check_forced)
        entry = self._entries.setdefault(attempt.ticket.ticket_id, _Entry(attempt, dispositions))
        entry.attempt, entry.dispositions, entry.is_running = attempt, dispositions, is_running

    async def commit_record(self, delivered_count: int, is_interim: bool) -> RequestRecord:
        """Pay for the positions behind `delivered_count` tokens, then start the checks of the ended attempts."""
        async with self._commit_lock:
            request = self._request
            # An attempt may advance or end during the commit.
            snapshots = [(entry, entry.attempt, entry.is_running) for entry in self._entries.values()]
            credits = price_attempts(request, [attempt for _, attempt, _ in snapshots], delivered_count)
            job_lists = [
                entry.create_jobs(attempt, credit)
                for (entry, attempt, _), credit in zip(snapshots, credits, strict=True)
            ]
            jobs = [job for job_list in job_lists for job in job_list]
            fee = compute_fee(request, sum(credits))
            if self._auditor.charges_screens:
                for (entry, attempt, _), job_list in zip(snapshots, job_lists, strict=True):
                    if not entry.has_started_checks:
                        entry.screen_fee = self._auditor.compute_screen_fee(attempt, job_list)
                    fee += 0 if is_interim else entry.screen_fee
            record = RequestRecord(
                request.request_id, request.account_id, time.time(), jobs, fee=fee, is_interim=is_interim
            )
            if jobs:
                record.cached_token_count = snapshots[0][1].ticket.cached_token_count
                await self._writer.commit(record, self._reservation)
            for (entry, attempt, is_running), job_list in zip(snapshots, job_lists, strict=True):
                entry.recorded_jobs, entry.recorded_attempt = job_list, attempt
                if not (is_running or entry.has_started_checks):
                    entry.has_started_checks = True
                    self._auditor.start_checks(attempt, job_list)
            return record

    def withdraw_record(self, error: ShardexError) -> None:
        """Make a running `commit_record` raise `error`, unless its record may already be in the store."""
        self._writer.withdraw_requests((self._request.request_id,), error)

    def close(self) -> None:
        """Release the reservation. If the last commit failed, check what an earlier one recorded."""
        self._writer.release(self._reservation)
        for ticket_id, entry in self._entries.items():
            if entry.has_started_checks:
                continue
            if attempt := entry.recorded_attempt:
                self._auditor.start_checks(attempt, entry.recorded_jobs)
            else:
                self._auditor.discard_attempt(ticket_id)
        self._entries.clear()
