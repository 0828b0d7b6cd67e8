"""Batches: the entries of a gateway's log. The store revision that wrote a batch orders it among all logs."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import Struct, field

from shardex.ledger.accounts import FINE_FACTOR
from shardex.ledger.encoding import decode_value
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import JobRecord, Outcome, RequestRecord, Resolution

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
    payer_id: str
    opened_at_s: float
    job_revision: int  # The revision of the batch that paid for the job.
    later_credits: dict[str, int] = {}  # From `RequestRecord.get_later_credits`.

    def create_closed_check(self, resolution: Resolution) -> "ClosedCheck":
        later_credits = self.later_credits if resolution.outcome.is_failure else {}
        return ClosedCheck(
            resolution, self.payer_id, self.job.credit, self.job_revision, later_credits, self.job.check_weight
        )


class ClosedCheck(Struct, frozen=True, array_like=True, gc=False):
    """A resolution with the facts of its job, so that the books need no entry per open check."""

    resolution: Resolution
    payer_id: str
    credit: int
    job_revision: int
    later_credits: dict[str, int] = {}  # Empty unless the check failed.
    weight: int = FINE_FACTOR

    @property
    def is_refunded(self) -> bool:
        return self.resolution.outcome is Outcome.UNVERIFIABLE


class Batch(Struct, array_like=True):
    """The books apply the fields in this order."""

    closed_writer_id: str | None = None  # This writer has ended; its allowances return to their accounts.
    withdrawals: dict[str, int] = {}  # From each account into the writer's allowance.
    requests: list[RequestRecord] = []
    returns: dict[str, int] = {}  # From the writer's allowance back to each account.
    closed_checks: list[ClosedCheck] = []
    check_counts: CheckCounts = field(default_factory=CheckCounts)
    carried_checks: list[OpenCheck] = []  # Open checks from an earlier batch, of this or an adopted writer.


class StoredBatch(NamedTuple):
    revision: int
    writer_id: str
    sequence: int
    encoded: bytes

    def decode_batch(self) -> Batch:
        return decode_value(self.encoded, Batch)


def get_check_id(record: Receipt | Resolution) -> CheckId:
    return record.ticket_id, record.block_index, record.member_id


def get_job_check_id(job: JobRecord) -> CheckId:
    return get_check_id(job.signed_receipt.receipt)


def list_new_checks(requests: Iterable[RequestRecord], revision: int) -> Iterator[OpenCheck]:
    for request in requests:
        for job_index, job in enumerate(request.jobs):
            if job.disposition and job.disposition.opens_check:
                payer_id, later_credits = request.get_payer_id(job_index), request.get_later_credits(job_index)
                yield OpenCheck(job, payer_id, request.ended_at_s, revision, later_credits)


class OpenChecks:
    """A writer's open checks: the same replay of its log serves the writer, its restart and its adopter."""

    def __init__(self) -> None:
        # Each with the sequence of the last batch that holds it, in ascending order of that sequence.
        self.entries: dict[CheckId, tuple[int, OpenCheck]] = {}

    def apply_batch(self, batch: Batch, sequence: int, revision: int) -> None:
        for closed in batch.closed_checks:
            self.entries.pop(get_check_id(closed.resolution), None)
        for check in (*batch.carried_checks, *list_new_checks(batch.requests, revision)):
            check_id = get_job_check_id(check.job)
            self.entries.pop(check_id, None)
            self.entries[check_id] = (sequence, check)

    def summarize_after(self, batch: Batch, sequence: int) -> tuple[int, float | None]:
        """Return the first sequence to replay, and when the oldest check was opened, once `batch` is applied."""
        closed_ids = {get_check_id(closed.resolution) for closed in batch.closed_checks}
        moved_ids = closed_ids.union(get_job_check_id(check.job) for check in batch.carried_checks)
        remaining = [entry for check_id, entry in self.entries.items() if check_id not in moved_ids]
        remaining += [(sequence, check) for check in (*batch.carried_checks, *list_new_checks(batch.requests, 0))]
        if not remaining:
            return sequence + 1, None
        return remaining[0][0], min(check.opened_at_s for _, check in remaining)
