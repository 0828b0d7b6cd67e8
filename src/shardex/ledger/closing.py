"""The record with which another gateway closes a stream whose scheduler is lost. It has no I/O.

A close continues the request's newest record, exactly as the scheduler's own next record would have. The rules:

- It keeps every job of that record, and pays each only the difference, so no position is paid twice.
- The first final record fixes each receipt and its draw. A later close only raises the credit within those receipts.
- A job that was still running, or had no record, gets its final draw over every position known to be committed.
  A provisional draw cannot stand in for it, because an adopter's fetches may have revealed that one.
- A job whose provisional draw opened a check stays drawn, so that its final check can take over any suspension.

For example, a record paid 100 positions of a running job, and the front end then received 130 and delivered 120. The
close has a receipt of 130 positions with a new draw, a credit of 120 and a prior credit of 100.
"""

import itertools
from collections.abc import Callable, Sequence
from typing import NamedTuple

from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, RequestRecord
from shardex.ledger.segment import LoggedRequest

DrawJobs = Callable[[list[Receipt]], list[Disposition]]


class DeliveredAttempt(NamedTuple):
    """What a front end knows of one attempt."""

    receipts: list[Receipt]  # By block index.
    credits: list[int]  # Likewise; for the delivered positions.


def create_close(
    request_id: str,
    account_id: str,
    previous: LoggedRequest | None,
    attempts: Sequence[DeliveredAttempt],
    draw_jobs: DrawJobs,
    now_s: float,
) -> RequestRecord | None:
    """Return the record that follows `previous`, without a fee. Return None if `previous` is final and complete."""
    record = RequestRecord(request_id, account_id, now_s, [])
    delivered = {attempt.receipts[0].ticket_id: attempt for attempt in attempts}
    if previous:
        assert previous.record.account_id == account_id and not previous.record.is_provisional
        record.cached_token_count = previous.record.cached_token_count
        record.is_tainted = previous.record.is_tainted
        for ticket_id, group in itertools.groupby(_continue_jobs(previous.record), _get_ticket_id):
            record.jobs += _close_jobs(list(group), delivered.pop(ticket_id, None), draw_jobs)
        if not previous.record.is_interim:
            record.prior_fee = previous.record.prior_fee + previous.record.fee
            record.final_revision = previous.record.final_revision or previous.revision
            return record if record.added_credit else None
        record.prior_revision = previous.revision
    for receipts, credits in delivered.values():
        rows = zip(receipts, credits, draw_jobs(receipts), strict=True)
        record.jobs += [JobRecord(SignedReceipt(receipt, b""), credit, drawn) for receipt, credit, drawn in rows]
    return record


def create_reversal(previous: LoggedRequest | None) -> RequestRecord | None:
    """Return the close of a buffered answer that never reached its front end, or None if that is not charged."""
    return previous.record.create_reversal(previous.revision) if previous and previous.record.is_provisional else None


def _get_ticket_id(job: JobRecord) -> bytes:
    return job.signed_receipt.receipt.ticket_id


def _continue_jobs(record: RequestRecord) -> list[JobRecord]:
    """Return the jobs of `record` as a next record that changes nothing would have them."""
    return [
        JobRecord(
            job.signed_receipt,
            job.credit,
            job.disposition,
            prior_credit=job.credit,
            was_running=job.is_running,
            prior_subsidy=job.prior_subsidy + job.added_credit * (record.get_payer_id(index) == TREASURY_ACCOUNT_ID),
        )
        for index, job in enumerate(record.jobs)
    ]


def _close_jobs(jobs: list[JobRecord], attempt: DeliveredAttempt | None, draw_jobs: DrawJobs) -> list[JobRecord]:
    """Update the recorded `jobs` of one attempt. Without `attempt`, none of its tokens reached the front end."""
    receipts = [job.signed_receipt.receipt for job in jobs]
    if jobs[0].was_running:
        # The record of a running attempt without a drawn job has no digests.
        if attempt and (attempt.receipts[0].token_count >= receipts[0].token_count or not receipts[0].input_digest):
            receipts = attempt.receipts
        if receipts[0].input_digest:
            for job, receipt, drawn in zip(jobs, receipts, draw_jobs(receipts), strict=True):
                is_escalated = job.disposition.opens_check and not drawn.opens_check
                job.signed_receipt = SignedReceipt(receipt, b"")
                job.disposition = Disposition.ESCALATION if is_escalated else drawn
    if attempt and attempt.receipts[0].token_count <= receipts[0].token_count:
        for job, credit in zip(jobs, attempt.credits, strict=True):
            job.credit = max(job.credit, credit)
    return jobs
