"""Segments: immutable files of consecutive batches.

A file is a little-endian uint32 header size, the header, then the encoded batches. The header holds each batch's
digest, and the file's name holds the header's digest, so a query verifies only the bytes that it reads.
"""

import collections
import io
import struct
from collections.abc import Sequence
from typing import Annotated, BinaryIO, TypeVar

from blake3 import blake3
from msgspec import Meta, Struct

from shardex.errors import VerificationError
from shardex.ledger.encoding import encode_value
from shardex.ledger.migration import decode_any_version
from shardex.ledger.packing import StoredBatch
from shardex.ledger.records import RequestRecord
from shardex.ledger.request_id import parse_request_id

SegmentName = Annotated[str, Meta(pattern=r"\A[0-9]{20}-[0-9a-f]{64}\Z")]  # Last revision, header digest.

MAX_HEADER_SIZE_BYTES = 64 << 20
_HEADER_SIZE = struct.Struct("<I")


class Span(Struct, frozen=True, array_like=True, gc=False):
    """Inclusive bounds on the revisions of some batches, and on the creation times in their request IDs."""

    first_revision: int
    last_revision: int
    first_created_at_ms: int
    last_created_at_ms: int


class RequestQuery(Struct, frozen=True, array_like=True):
    """Selects one request by `request_id`, or the requests that `member_id` served in a range of revisions."""

    request_id: str = ""
    member_id: str = ""
    first_revision: int = 0
    last_revision: int = 2**63 - 1
    writer_id: str = ""  # The log to search for `request_id`, if it is not the request's own.

    def overlaps_span(self, span: Span) -> bool:
        if self.request_id:
            created_at_ms = parse_request_id(self.request_id).created_at_ms
            return span.first_created_at_ms <= created_at_ms <= span.last_created_at_ms
        return self.first_revision <= span.last_revision and span.first_revision <= self.last_revision

    def matches_request(self, request: RequestRecord) -> bool:
        if self.request_id:
            return request.request_id.endswith(self.request_id)
        return any(job.signed_receipt.receipt.member_id == self.member_id for job in request.jobs)


class LoggedRequest(Struct, frozen=True, array_like=True):
    revision: int
    record: RequestRecord


class _BatchEntry(Struct, frozen=True, array_like=True, gc=False):
    span: Span
    writer_id: str
    sequence: int
    offset: int  # From the end of the header.
    size_bytes: int
    digest: bytes


class _Header(Struct, array_like=True):
    batches: list[_BatchEntry]
    batch_indexes: dict[str, list[int]]  # By member ID: the batches that hold its jobs.


class _HeaderPrefix(Struct, array_like=True):
    """A header without its member index, which is nearly all of its decoding time in a large co-op."""

    batches: list[_BatchEntry]


_HeaderT = TypeVar("_HeaderT", _Header, _HeaderPrefix)


def merge_spans(spans: Sequence[Span]) -> Span:
    return Span(
        min(span.first_revision for span in spans),
        max(span.last_revision for span in spans),
        min(span.first_created_at_ms for span in spans),
        max(span.last_created_at_ms for span in spans),
    )


def select_requests(stored: StoredBatch, query: RequestQuery) -> list[LoggedRequest]:
    is_in_range = query.first_revision <= stored.revision <= query.last_revision
    if not (is_in_range and stored.may_hold_id(query.request_id or query.member_id)):
        return []
    requests = stored.decode_batch().requests
    return [LoggedRequest(stored.revision, request) for request in requests if query.matches_request(request)]


def build_segment(batches: Sequence[StoredBatch]) -> tuple[str, Span, bytes]:
    """Return the name, span and content of the segment of `batches`, which are in the order of revision."""
    header = _Header([], collections.defaultdict(list))
    offset = 0
    for batch_index, stored in enumerate(batches):
        member_ids, request_ids = stored.list_ids()
        for member_id in member_ids:
            header.batch_indexes[member_id].append(batch_index)
        times_ms = [parse_request_id(request_id).created_at_ms for request_id in request_ids]
        span = Span(stored.revision, stored.revision, min(times_ms, default=2**48), max(times_ms, default=0))
        digest = blake3(stored.encoded).digest()
        header.batches.append(_BatchEntry(span, stored.writer_id, stored.sequence, offset, len(stored.encoded), digest))
        offset += len(stored.encoded)
    encoded_header = encode_value(header)
    name = f"{batches[-1].revision:020}-{blake3(encoded_header).hexdigest()}"
    content = b"".join([_HEADER_SIZE.pack(len(encoded_header)), encoded_header, *(each.encoded for each in batches)])
    return name, merge_spans([entry.span for entry in header.batches]), content


def search_segment(name: str, file: BinaryIO, query: RequestQuery) -> list[LoggedRequest]:
    """Return the requests that match `query`, oldest first. Raise VerificationError if a byte read is corrupt."""
    if query.request_id:
        writer_id = query.writer_id or parse_request_id(query.request_id).writer_id
        entries = [entry for entry in _read_header(name, file, _HeaderPrefix).batches if entry.writer_id == writer_id]
    else:
        header = _read_header(name, file, _Header)
        entries = [header.batches[index] for index in header.batch_indexes.get(query.member_id, ())]
    header_end = file.tell()
    batches = (_read_batch(name, file, header_end, entry) for entry in entries if query.overlaps_span(entry.span))
    return [request for stored in batches for request in select_requests(stored, query)]


def verify_segment(name: str, content: bytes) -> None:
    list_segment_batches(name, content)


def list_segment_batches(name: str, content: bytes) -> list[StoredBatch]:
    file = io.BytesIO(content)
    header = _read_header(name, file, _HeaderPrefix)
    header_end = file.tell()
    return [_read_batch(name, file, header_end, entry) for entry in header.batches]


def _read_header(name: str, file: BinaryIO, header_type: type[_HeaderT]) -> _HeaderT:
    size_bytes = int.from_bytes(file.read(_HEADER_SIZE.size), "little")
    encoded = file.read(min(size_bytes, MAX_HEADER_SIZE_BYTES))
    if not name.endswith(blake3(encoded).hexdigest()):
        raise VerificationError(f"the header of segment={name} does not match its digest")
    return decode_any_version(encoded, header_type)


def _read_batch(name: str, file: BinaryIO, header_end: int, entry: _BatchEntry) -> StoredBatch:
    file.seek(header_end + entry.offset)
    encoded = file.read(entry.size_bytes)
    if blake3(encoded).digest() != entry.digest:
        raise VerificationError(f"revision={entry.span.last_revision} in segment={name} does not match its digest")
    return StoredBatch(entry.span.last_revision, entry.writer_id, entry.sequence, encoded)
