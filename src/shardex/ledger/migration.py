"""Converts the values of format versions 1 to 3 that `accounting.migration` cannot rewrite, whenever they are read.

- Logs and segments are immutable, so their batches keep the version that wrote them. Versions 2 and 3 stored a `Batch`
  as it is, so it and its parts may only gain trailing fields with defaults.
- A segment's header, a value's stamp and the revision offset are the same in all versions. `store backup` reads the
  last two before the migration has run.
"""

from msgspec import Struct

from shardex.ledger import batch as current
from shardex.ledger.encoding import EARLIER_FORMAT_VERSIONS, FORMAT_VERSION, ValueT, decode_value
from shardex.ledger.receipt import SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, Outcome, RequestRecord, Resolution

VERSION_1 = b"\x01"
_REFUNDED_OUTCOME = 2


class _Job(Struct, array_like=True):
    signed_receipt: SignedReceipt
    credit: int
    disposition: int
    is_unpaid: bool = False

    def convert_job(self) -> JobRecord:
        if self.disposition >= Disposition.UNPAID or (self.is_unpaid and not self.disposition):
            return JobRecord(self.signed_receipt, 0, Disposition.UNPAID)
        return JobRecord(self.signed_receipt, self.credit, Disposition(self.disposition))


class _Request(Struct, array_like=True):
    request_id: str
    account_id: str
    ended_at_s: float
    jobs: list[_Job]
    is_screen: bool
    is_tainted: bool
    fee: int
    subsidized_job_count: int

    def convert_request(self) -> RequestRecord:
        fields = {name: getattr(self, name) for name in self.__struct_fields__}
        fields["jobs"] = [job.convert_job() for job in self.jobs]
        return RequestRecord(**fields)


class _OpenCheck(Struct, array_like=True):
    job: _Job
    payer_id: str
    opened_at_s: float
    job_revision: int


class _ClosedCheck(Struct, array_like=True):
    resolution: tuple[bytes, int, str, int]
    payer_id: str
    credit: int
    job_revision: int

    @property
    def is_refunded(self) -> bool:
        return self.resolution[3] == _REFUNDED_OUTCOME

    def convert_resolution(self) -> Resolution:
        return Resolution(*self.resolution[:3], Outcome.EXCUSED if self.is_refunded else Outcome(self.resolution[3]))


class Version1Batch(Struct, array_like=True):
    closed_writer_id: str | None
    withdrawals: dict[str, int]
    requests: list[_Request]
    returns: dict[str, int]
    closed_checks: list[_ClosedCheck]
    check_counts: tuple[int, int, int]
    carried_checks: list[_OpenCheck]


def set_current_version(encoded: bytes) -> bytes:
    """Make a value of an earlier version decodable. The caller must decode it with that version's type."""
    return FORMAT_VERSION + encoded[1:] if encoded.startswith(EARLIER_FORMAT_VERSIONS) else encoded


def decode_any_version(encoded: bytes, value_type: type[ValueT]) -> ValueT:
    """The caller knows that `value_type` is the type of `encoded` in its version."""
    return decode_value(set_current_version(encoded), value_type)


def decode_earlier_batch(encoded: bytes) -> current.Batch:
    if not encoded.startswith(VERSION_1):
        return decode_any_version(encoded, current.Batch)
    batch = decode_any_version(encoded, Version1Batch)
    return current.Batch(
        batch.closed_writer_id,
        batch.withdrawals,
        [request.convert_request() for request in batch.requests],
        batch.returns,
        [current.ClosedCheck(closed.convert_resolution(), closed.job_revision) for closed in batch.closed_checks],
        current.CheckCounts(*batch.check_counts),
        [
            current.OpenCheck(check.job.convert_job(), check.opened_at_s, check.job_revision, [])
            for check in batch.carried_checks
        ],
    )
