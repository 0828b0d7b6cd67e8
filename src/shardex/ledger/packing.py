"""The stored form of a batch. It is most of what the store receives, and all of what the archive keeps.

- The jobs of one attempt share a ticket, a credit and their edges' digests, so they are stored as one `PackedAttempt`.
- Hexadecimal IDs are stored as bytes. A batch lists each member and manifest once, and refers to them by index.
- A running attempt with no drawn job is stored without its digests and sampling. Only a check reads those, an adopter
  opens none for that attempt, and its next record has the digests of a longer output.

Except for that omission, `decode_batch(encode_batch(batch)) == batch` for any batch. Each struct may gain trailing
fields with defaults.
"""

import functools
from collections.abc import Iterable
from typing import Any, NamedTuple

from msgspec import Struct

from shardex.errors import VerificationError
from shardex.ledger.batch import Batch, CheckCounts, ClosedCheck, OpenCheck
from shardex.ledger.encoding import EARLIER_FORMAT_VERSIONS, decode_value, encode_value
from shardex.ledger.migration import decode_earlier_batch
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, Outcome, RequestRecord, Resolution
from shardex.model.job import Sampling

_PackedId = Any  # bytes, or str if the ID is not hexadecimal. msgspec has no union of the two.
_NO_SAMPLING = Sampling()


class _JobDetails(Struct, frozen=True, array_like=True, gc=False):
    """The fields in which the jobs of an attempt may differ, but rarely do."""

    signature: bytes = b""
    witness_id: str | None = None
    prefix_commitment: bytes = b""
    prior_subsidy: int = 0


_NO_DETAILS = _JobDetails()


class PackedAttempt(Struct, array_like=True, gc=False):
    """Jobs of one ticket on consecutive blocks."""

    ticket_id: bytes
    manifest_index: int
    first_block_index: int
    token_count: int
    prompt_token_count: int
    salt: bytes | None  # None if it is the ticket ID.
    credit: int  # Of each job, as is the next field.
    prior_credit: int | None
    is_running: bool
    was_running: bool
    sampling: Sampling | None
    edge_digests: list[bytes]  # One more than there are jobs, unless they are omitted.
    member_indexes: list[int]
    dispositions: list[Disposition]  # Empty if no job is drawn.
    details: list[_JobDetails]  # Empty if no job has any.


class PackedRequest(Struct, array_like=True, gc=False):
    request_id: _PackedId
    account_id: _PackedId
    ended_at_s: float
    attempts: list[PackedAttempt]
    flags: int  # A sum of the FLAG constants.
    fee: int
    subsidized_job_count: int
    cached_token_count: int
    prior_revision: int
    draw_age_s: int
    loan_credit: int
    prior_fee: int = 0
    final_revision: int = 0
    first_request_id: _PackedId = b""


SCREEN_FLAG, TAINTED_FLAG, INTERIM_FLAG, PROVISIONAL_FLAG, REVERSAL_FLAG = 1, 2, 4, 8, 16


class _ClosedCheck(Struct, array_like=True, gc=False):
    ticket_id: bytes
    block_index: int
    member_index: int
    outcome: Outcome
    job_revision: int


class _OpenCheck(Struct, array_like=True, gc=False):
    job: PackedAttempt
    opened_at_s: float
    job_revision: int
    route: list[PackedAttempt]
    payer_id: str
    record_revision: int
    predecessors: list[tuple[int, str]]
    provisional_request_id: str
    is_interim: bool


class PackedBatch(Struct, array_like=True, gc=False):
    member_ids: list[_PackedId]
    requests: list[PackedRequest]
    manifest_ids: list[_PackedId]
    closed_writer_id: str | None
    withdrawals: dict[str, int]
    returns: dict[str, int]
    closed_checks: list[_ClosedCheck]
    check_counts: CheckCounts
    carried_checks: list[_OpenCheck]
    sent_request_ids: list[_PackedId]
    orphaned_request_ids: list[_PackedId]
    fenced_at_s: int
    pool_withdrawals: dict[str, int]
    pool_draws: dict[str, int]


class _RequestPrefix(Struct, array_like=True, gc=False):
    request_id: _PackedId


class _BatchPrefix(Struct, array_like=True, gc=False):
    member_ids: list[_PackedId]
    requests: list[_RequestPrefix]


class StoredBatch(NamedTuple):
    """A batch in a log or a segment. Both are immutable, so it keeps the format version that wrote it."""

    revision: int
    writer_id: str
    sequence: int
    encoded: bytes

    def decode_batch(self) -> Batch:
        if self.encoded.startswith(EARLIER_FORMAT_VERSIONS):
            return decode_earlier_batch(self.encoded)
        try:
            packed = decode_value(self.encoded, PackedBatch)
            unpacker = Unpacker(packed)
            return unpacker.unpack_batch(list(map(unpacker.unpack_request, packed.requests)))
        except (IndexError, ValueError) as error:
            raise VerificationError(f"the batch of revision={self.revision} is malformed: {error!r}") from None

    def decode_packed_batch(self) -> PackedBatch:
        if self.encoded.startswith(EARLIER_FORMAT_VERSIONS):
            return pack_batch(decode_earlier_batch(self.encoded))
        return decode_value(self.encoded, PackedBatch)

    def list_ids(self) -> tuple[list[str], list[str]]:
        """Return the IDs of its members and of its requests, several times faster than `decode_batch`."""
        if self.encoded.startswith(EARLIER_FORMAT_VERSIONS):
            requests = self.decode_batch().requests
            member_ids = {job.signed_receipt.receipt.member_id for request in requests for job in request.jobs}
            return sorted(member_ids), [request.request_id for request in requests]
        prefix = decode_value(self.encoded, _BatchPrefix)
        return _unpack_ids(prefix.member_ids), _unpack_ids(request.request_id for request in prefix.requests)

    def may_hold_id(self, text: str) -> bool:
        """A substring search for a member's or a request's ID, which rules out most batches without decoding them."""
        packed = _pack_id(text)
        return text.encode() in self.encoded or (isinstance(packed, bytes) and packed in self.encoded)


def encode_batch(batch: Batch) -> bytes:
    return encode_value(pack_batch(batch))


def pack_batch(batch: Batch) -> PackedBatch:
    packer = _Packer()
    requests = list(map(packer.pack_request, batch.requests))
    closed_checks = list(map(packer.pack_closed_check, batch.closed_checks))
    carried_checks = list(map(packer.pack_open_check, batch.carried_checks))
    return PackedBatch(
        list(map(_pack_recurring_id, packer.member_indexes)),
        requests,
        list(map(_pack_recurring_id, packer.manifest_indexes)),
        batch.closed_writer_id,
        batch.withdrawals,
        batch.returns,
        closed_checks,
        batch.check_counts,
        carried_checks,
        list(map(_pack_id, batch.sent_request_ids)),
        list(map(_pack_id, batch.orphaned_request_ids)),
        batch.fenced_at_s,
        batch.pool_withdrawals,
        batch.pool_draws,
    )


def _pack_id(text: str) -> bytes | str:
    try:
        packed = bytes.fromhex(text)
    except ValueError:
        return text
    return packed if packed.hex() == text else text


_pack_recurring_id = functools.lru_cache(maxsize=4096)(_pack_id)


def unpack_id(packed: bytes | str) -> str:
    return packed.hex() if isinstance(packed, bytes) else packed


def _unpack_ids(packed_ids: Iterable[bytes | str]) -> list[str]:
    return [packed.hex() if isinstance(packed, bytes) else packed for packed in packed_ids]


def _group_jobs(jobs: Iterable[JobRecord]) -> list[list[JobRecord]]:
    """Split `jobs` into the runs that one `PackedAttempt` can hold."""
    groups: list[list[JobRecord]] = []
    expected_fields = None
    for job in jobs:
        receipt = job.signed_receipt.receipt
        shared_fields = (
            *(receipt.ticket_id, receipt.manifest_id, receipt.token_count, receipt.prompt_token_count),
            *(receipt.sampling, receipt.salt, job.credit, job.prior_credit, job.is_running, job.was_running),
        )
        if (shared_fields, receipt.block_index, receipt.input_digest) != expected_fields:
            groups.append([])
        groups[-1].append(job)
        expected_fields = shared_fields, receipt.block_index + 1, receipt.output_digest
    return groups


class _Packer:
    def __init__(self) -> None:
        self.member_indexes: dict[str, int] = {}
        self.manifest_indexes: dict[str, int] = {}

    def pack_request(self, request: RequestRecord) -> PackedRequest:
        is_running_job_drawn = any(job.disposition for job in request.jobs if job.is_running)
        attempts = [
            self._pack_attempt(jobs, has_digests=is_running_job_drawn or not jobs[0].is_running)
            for jobs in _group_jobs(request.jobs)
        ]
        return PackedRequest(
            _pack_id(request.request_id),
            _pack_recurring_id(request.account_id),
            request.ended_at_s,
            attempts,
            SCREEN_FLAG * request.is_screen
            + TAINTED_FLAG * request.is_tainted
            + INTERIM_FLAG * request.is_interim
            + PROVISIONAL_FLAG * request.is_provisional
            + REVERSAL_FLAG * request.is_reversal,
            request.fee,
            request.subsidized_job_count,
            request.cached_token_count,
            request.prior_revision,
            request.draw_age_s,
            request.loan_credit,
            request.prior_fee,
            request.final_revision,
            _pack_id(request.first_request_id),
        )

    def pack_closed_check(self, closed: ClosedCheck) -> _ClosedCheck:
        each = closed.resolution
        member_index = self.member_indexes.setdefault(each.member_id, len(self.member_indexes))
        return _ClosedCheck(each.ticket_id, each.block_index, member_index, each.outcome, closed.job_revision)

    def pack_open_check(self, check: OpenCheck) -> _OpenCheck:
        route_jobs = (JobRecord(SignedReceipt(receipt, b""), 0, Disposition.UNDRAWN) for receipt in check.route)
        return _OpenCheck(
            self._pack_attempt([check.job]),
            check.opened_at_s,
            check.job_revision,
            [self._pack_attempt(jobs) for jobs in _group_jobs(route_jobs)],
            check.payer_id,
            check.record_revision,
            check.predecessors,
            check.provisional_request_id,
            check.is_interim,
        )

    def _pack_attempt(self, jobs: list[JobRecord], has_digests: bool = True) -> PackedAttempt:
        receipts, indexes = [job.signed_receipt.receipt for job in jobs], self.member_indexes
        first_job, first = jobs[0], receipts[0]
        dispositions = [job.disposition for job in jobs]
        details = [
            _JobDetails(signed.signature, signed.witness_id, signed.receipt.prefix_commitment, job.prior_subsidy)
            for job in jobs
            for signed in (job.signed_receipt,)
        ]
        return PackedAttempt(
            first.ticket_id,
            self.manifest_indexes.setdefault(first.manifest_id, len(self.manifest_indexes)),
            first.block_index,
            first.token_count,
            first.prompt_token_count,
            None if first.salt == first.ticket_id else first.salt,
            first_job.credit,
            first_job.prior_credit,
            first_job.is_running,
            first_job.was_running,
            first.sampling if has_digests and first.sampling != _NO_SAMPLING else None,
            [first.input_digest, *[receipt.output_digest for receipt in receipts]] if has_digests else [],
            [indexes.setdefault(receipt.member_id, len(indexes)) for receipt in receipts],
            dispositions if any(dispositions) else [],
            [] if details.count(_NO_DETAILS) == len(details) else details,
        )


class Unpacker:
    def __init__(self, batch: PackedBatch) -> None:
        self.member_ids = _unpack_ids(batch.member_ids)
        self._manifest_ids = _unpack_ids(batch.manifest_ids)
        self._batch = batch

    def unpack_batch(self, requests: list[RequestRecord]) -> Batch:
        """Return the batch, with `requests` in place of its own, which are most of the work."""
        batch = self._batch
        return Batch(
            batch.closed_writer_id,
            batch.withdrawals,
            requests,
            batch.returns,
            list(map(self._unpack_closed_check, batch.closed_checks)),
            batch.check_counts,
            list(map(self._unpack_open_check, batch.carried_checks)),
            _unpack_ids(batch.sent_request_ids),
            _unpack_ids(batch.orphaned_request_ids),
            batch.fenced_at_s,
            batch.pool_withdrawals,
            batch.pool_draws,
        )

    def unpack_request(self, request: PackedRequest) -> RequestRecord:
        flags = request.flags
        return RequestRecord(
            unpack_id(request.request_id),
            unpack_id(request.account_id),
            request.ended_at_s,
            self._unpack_jobs(request.attempts),
            bool(flags & SCREEN_FLAG),
            bool(flags & TAINTED_FLAG),
            request.fee,
            request.subsidized_job_count,
            bool(flags & INTERIM_FLAG),
            request.cached_token_count,
            request.prior_revision,
            bool(flags & PROVISIONAL_FLAG),
            bool(flags & REVERSAL_FLAG),
            request.draw_age_s,
            request.loan_credit,
            request.prior_fee,
            request.final_revision,
            unpack_id(request.first_request_id),
        )

    def _unpack_closed_check(self, closed: _ClosedCheck) -> ClosedCheck:
        member_id = self.member_ids[closed.member_index]
        return ClosedCheck(
            Resolution(closed.ticket_id, closed.block_index, member_id, closed.outcome), closed.job_revision
        )

    def _unpack_open_check(self, check: _OpenCheck) -> OpenCheck:
        (job,) = self._unpack_jobs([check.job])
        return OpenCheck(
            job,
            check.opened_at_s,
            check.job_revision,
            [each.signed_receipt.receipt for each in self._unpack_jobs(check.route)],
            check.payer_id,
            check.record_revision,
            check.predecessors,
            check.provisional_request_id,
            check.is_interim,
        )

    def _unpack_jobs(self, attempts: list[PackedAttempt]) -> list[JobRecord]:
        jobs, member_ids = [], self.member_ids
        for attempt in attempts:
            job_count, manifest_id = len(attempt.member_indexes), self._manifest_ids[attempt.manifest_index]
            digests = attempt.edge_digests or [b""] * (job_count + 1)
            dispositions = attempt.dispositions or [Disposition.UNDRAWN] * job_count
            sampling = _NO_SAMPLING if attempt.sampling is None else attempt.sampling
            salt = attempt.ticket_id if attempt.salt is None else attempt.salt
            for index, details in enumerate(attempt.details or [_NO_DETAILS] * job_count):
                receipt = Receipt(
                    attempt.ticket_id,
                    manifest_id,
                    attempt.first_block_index + index,
                    member_ids[attempt.member_indexes[index]],
                    attempt.token_count,
                    attempt.prompt_token_count,
                    sampling,
                    digests[index],
                    digests[index + 1],
                    salt,
                    details.prefix_commitment,
                )
                jobs.append(
                    JobRecord(
                        SignedReceipt(receipt, details.signature, details.witness_id),
                        attempt.credit,
                        dispositions[index],
                        attempt.prior_credit,
                        attempt.is_running,
                        attempt.was_running,
                        details.prior_subsidy,
                    )
                )
        return jobs
