"""Reads batches of format version 1. Archive segments are immutable, so the migration cannot rewrite those."""

from msgspec import Struct

from shardex.ledger.receipt import SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, Outcome, RequestRecord, Resolution

_REFUNDED_OUTCOME = 2


class Job(Struct, array_like=True):
    signed_receipt: SignedReceipt
    credit: int
    disposition: int
    is_unpaid: bool = False

    def convert_job(self) -> JobRecord:
        if self.disposition >= Disposition.UNPAID or (self.is_unpaid and not self.disposition):
            return JobRecord(self.signed_receipt, 0, Disposition.UNPAID)
        return JobRecord(self.signed_receipt, self.credit, Disposition(self.disposition))


class Request(Struct, array_like=True):
    request_id: str
    account_id: str
    ended_at_s: float
    jobs: list[Job]
    is_screen: bool
    is_tainted: bool
    fee: int
    subsidized_job_count: int

    def convert_request(self) -> RequestRecord:
        fields = {name: getattr(self, name) for name in self.__struct_fields__}
        fields["jobs"] = [job.convert_job() for job in self.jobs]
        return RequestRecord(**fields)


class OpenCheck(Struct, array_like=True):
    job: Job
    payer_id: str
    opened_at_s: float
    job_revision: int


class ClosedCheck(Struct, array_like=True):
    resolution: tuple[bytes, int, str, int]
    payer_id: str
    credit: int
    job_revision: int

    @property
    def is_refunded(self) -> bool:
        return self.resolution[3] == _REFUNDED_OUTCOME

    def convert_resolution(self) -> Resolution:
        return Resolution(*self.resolution[:3], Outcome.EXCUSED if self.is_refunded else Outcome(self.resolution[3]))


class Batch(Struct, array_like=True):
    closed_writer_id: str | None
    withdrawals: dict[str, int]
    requests: list[Request]
    returns: dict[str, int]
    closed_checks: list[ClosedCheck]
    check_counts: tuple[int, int, int]
    carried_checks: list[OpenCheck]
