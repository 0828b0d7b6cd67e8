"""Provisional charges. A buffered answer's record is durable before the answer is sent, and so before it is owed."""

from msgspec import Struct

from shardex.ledger.records import RequestRecord

# A fenced writer that is only paused has this long, from the record's creation, to report whether it sent the answer.
ORPHAN_TIMEOUT_S = 30


class ProvisionalCharge(Struct, array_like=True):
    """What a record charged, until its writer confirms or reverses it."""

    account_id: str
    revision: int
    ended_at_s: float
    fee: int
    payments: list[tuple[str, int]]  # The member ID and credit of each job.
    subsidized_job_count: int
    is_orphaned: bool = False  # Its writer was closed or fenced, or cannot learn whether the answer was sent.


def create_provisional_charge(request: RequestRecord, revision: int) -> ProvisionalCharge:
    payments = [(job.signed_receipt.receipt.member_id, job.added_credit) for job in request.jobs]
    return ProvisionalCharge(
        request.account_id, revision, request.ended_at_s, request.fee, payments, request.subsidized_job_count
    )
