"""Batches: the entries of a gateway's log. The store revision that wrote a batch orders it among all logs."""

import math

from msgspec import Struct, field
from msgspec.structs import replace

from shardex.ledger.receipt import Receipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, RequestRecord, Resolution

CheckId = tuple[bytes, int, str]  # Ticket ID, block index, member ID.


class CheckCounts(Struct, array_like=True, gc=False):
    replica_check_count: int = 0
    escalation_count: int = 0
    screen_count: int = 0

    def add_counts(self, other: "CheckCounts") -> None:
        self.replica_check_count += other.replica_check_count
        self.escalation_count += other.escalation_count
        self.screen_count += other.screen_count


class OpenCheck(Struct, array_like=True, gc=False):
    job: JobRecord
    opened_at_s: float  # Infinite if no verdict is due.
    job_revision: int  # The revision of the batch with the job's final draw; 0 if the check holds no credit.
    route: list[Receipt]  # Of every block of the job's attempt, in order.
    payer_id: str = TREASURY_ACCOUNT_ID
    record_revision: int = 0  # Of the job's record, also if it holds no credit; 0 in format version 2.
    predecessors: list[tuple[int, str]] = []  # Block index and ID of each member whose outputs the route inherited.
    provisional_request_id: str = ""  # Set until the job's charge is confirmed.
    is_interim: bool = False  # The job's latest record is interim, so a later one may change its credit.

    def get_payer_id(self) -> str:
        """The treasury takes over a charge that is never confirmed."""
        return TREASURY_ACCOUNT_ID if self.provisional_request_id else self.payer_id

    def create_closed_check(self, resolution: Resolution) -> "ClosedCheck":
        return ClosedCheck(resolution, self.job_revision)

    def create_suspension_check(self) -> "OpenCheck":
        """Return what stays open after the job's resolution, so that an adopter can end the check's suspensions."""
        job = replace(self.job, disposition=Disposition.UNDRAWN)
        return replace(self, job=job, opened_at_s=math.inf, job_revision=0)


class ClosedCheck(Struct, frozen=True, array_like=True, gc=False):
    """A resolution with the revision of its job, so that the ledger state needs no entry per open check."""

    resolution: Resolution
    job_revision: int


class Batch(Struct, array_like=True):
    """The fields are applied in this order."""

    closed_writer_id: str | None = None  # This writer has ended; its allowances return to their accounts.
    withdrawals: dict[str, int] = {}  # From each account into the writer's allowance.
    requests: list[RequestRecord] = []
    returns: dict[str, int] = {}  # From the writer's allowance back to each account.
    closed_checks: list[ClosedCheck] = []
    check_counts: CheckCounts = field(default_factory=CheckCounts)
    carried_checks: list[OpenCheck] = []  # Open checks from an earlier batch, of this or an adopted writer.
    sent_request_ids: list[str] = []  # Their provisional charges are final.
    orphaned_request_ids: list[str] = []  # The writer cannot learn whether their answers were sent.
    fenced_at_s: int = 0  # Unix time. Set if `closed_writer_id` was fenced, and so may still have requests to charge.
    pool_withdrawals: dict[str, int] = {}  # From each account into its pool.
    pool_draws: dict[str, int] = {}  # From each account's pool into the writer's allowance.


def get_check_id(record: Receipt | Resolution) -> CheckId:
    return record.ticket_id, record.block_index, record.member_id


def get_job_check_id(job: JobRecord) -> CheckId:
    return get_check_id(job.signed_receipt.receipt)


def _create_open_check(request: RequestRecord, job: JobRecord, job_revision: int) -> OpenCheck:
    receipts = (each.signed_receipt.receipt for each in request.jobs)
    route = [receipt for receipt in receipts if receipt.ticket_id == job.signed_receipt.receipt.ticket_id]
    payer_id = request.get_check_payer_id()
    predecessors = _list_predecessors(request, route) if route[0].prefix_commitment else []
    if job.is_running:
        return OpenCheck(job, math.inf, 0, route, payer_id, job_revision, predecessors, is_interim=request.is_interim)
    opened_at_s, provisional_id = request.ended_at_s - request.draw_age_s, _get_provisional_id(request)
    return OpenCheck(
        job, opened_at_s, job_revision, route, payer_id, job_revision, predecessors, provisional_id, request.is_interim
    )


def _get_provisional_id(request: RequestRecord) -> str:
    return request.request_id if request.is_provisional else ""


def _list_predecessors(request: RequestRecord, route: list[Receipt]) -> list[tuple[int, str]]:
    """Return the replaced members of the attempts that `route` resumes, directly or not."""
    receipts = {
        (each.ticket_id, each.block_index): each for each in (job.signed_receipt.receipt for job in request.jobs)
    }
    predecessors = set()
    for last_receipt in route:
        receipt = last_receipt
        while previous := receipts.get((receipt.prefix_commitment[len(receipt.input_digest) :], receipt.block_index)):
            receipt = previous
            if receipt.member_id != last_receipt.member_id:
                predecessors.add((receipt.block_index, receipt.member_id))
    return sorted(predecessors)


class OpenChecks:
    """A writer's open checks: the same replay of its log serves the writer, its restart and its adopter."""

    def __init__(self) -> None:
        # Each with the sequence of the last batch that opened or carried it, in ascending order of that sequence.
        self.entries: dict[CheckId, tuple[int, OpenCheck]] = {}

    def apply_batch(self, batch: Batch, sequence: int, revision: int) -> None:
        for closed in batch.closed_checks:
            self.entries.pop(get_check_id(closed.resolution), None)
        for check in batch.carried_checks:
            self._append_check(check, sequence)
        for request in batch.requests:
            for job in request.jobs:
                is_drawn = job.disposition and job.disposition.opens_check and job.has_new_draw
                if job.was_running and (entry := self.entries.get(get_job_check_id(job))):
                    if entry[1].job.disposition.opens_check:
                        del self.entries[get_job_check_id(job)]
                    elif job.is_running:  # Only a final check can take over the suspensions of a suspension check.
                        is_drawn = False
                if is_drawn:
                    self._append_check(_create_open_check(request, job, revision), sequence)
                elif job.disposition and (entry := self.entries.get(get_job_check_id(job))):
                    # A dispute holds the job's current credit, and refunds it after a conviction.
                    current_job = replace(entry[1].job, credit=0 if request.is_reversal else job.credit)
                    check = replace(entry[1], job=current_job, is_interim=request.is_interim)
                    check.record_revision = request.final_revision or revision
                    check.provisional_request_id = _get_provisional_id(request)
                    self.entries[get_job_check_id(job)] = entry[0], check
        if sent_ids := set(batch.sent_request_ids):
            for check_id, (opened_sequence, check) in self.entries.items():
                if check.provisional_request_id in sent_ids:
                    self.entries[check_id] = opened_sequence, replace(check, provisional_request_id="")

    def summarize_after(self, batch: Batch, sequence: int) -> tuple[int, float | None, set[str]]:
        """Describe the checks once `batch` is applied.

        Return the first sequence to replay, when the oldest was opened, and the members of the due provisional ones.
        """
        result = OpenChecks()
        result.entries = self.entries.copy()
        result.apply_batch(batch, sequence, 0)
        if not result.entries:
            return sequence + 1, None, set()
        due_checks = [check for _, check in result.entries.values() if check.opened_at_s < math.inf]
        member_ids = {check.job.signed_receipt.receipt.member_id for check in due_checks if check.job.is_running}
        first_sequence, _ = next(iter(result.entries.values()))
        return first_sequence, min((check.opened_at_s for check in due_checks), default=math.inf), member_ids

    def apply_clock_step(self, step_s: float, now_s: float) -> None:
        """Keep each check's age across a step of the wall clock. A check that is dated after `now_s` gets age 0."""
        for _, check in self.entries.values():
            if check.opened_at_s < math.inf:
                check.opened_at_s = min(check.opened_at_s + step_s, now_s)

    def select_latest(self, check: OpenCheck) -> OpenCheck:
        """An adoption may bring the provisional check of a job whose final or suspension check is already here."""
        _, previous = self.entries.get(get_job_check_id(check.job), (0, check))
        is_superseded = check.job.is_running and not previous.job.is_running
        return previous if is_superseded or previous.job_revision > check.job_revision else check

    def _append_check(self, check: OpenCheck, sequence: int) -> None:
        check, check_id = self.select_latest(check), get_job_check_id(check.job)
        self.entries.pop(check_id, None)
        self.entries[check_id] = (sequence, check)
