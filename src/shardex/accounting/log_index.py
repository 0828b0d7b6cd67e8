"""The index that an adopter leaves of a fenced log, so that the closes of its streams need not each search the log.

A log's replay includes the latest record of each running request, or its start. The adopter writes, with the fence,
each request's latest interim record, or else the sequence of its latest batch, in BUCKET_COUNT values by request ID.
An index describes immutable batches, so it is never wrong, however old it is. The log's next fence overwrites it.
"""

import collections
import zlib

from msgspec import Struct

from shardex.accounting import layout
from shardex.ledger.batch import Batch
from shardex.ledger.packing import StoredBatch, encode_batch
from shardex.ledger.segment import LoggedRequest

BUCKET_COUNT = 32
MAX_INDEXED_REQUEST_COUNT = 20_000  # A log with more gets no index.
MAX_INDEXED_SIZE_BYTES = 2 << 20  # Of the records. Beyond it, a request gets only its sequence.


class IndexBucket(Struct, array_like=True):
    """The requests with a record in the batches after `after_sequence`, up to `last_sequence`."""

    after_sequence: int = 0
    last_sequence: int = 0
    # By request ID: its revision, and a batch with only its latest record. Or the sequence of that record's batch.
    records: dict[str, tuple[int, bytes] | int] = {}

    def decode_record(self, request_id: str) -> LoggedRequest | None:
        if not isinstance(row := self.records.get(request_id), tuple):
            return None
        revision, encoded = row
        return LoggedRequest(revision, StoredBatch(revision, "", 0, encoded).decode_batch().requests[0])


def get_bucket_key(writer_id: str, request_id: str) -> str:
    return _get_key(writer_id, zlib.crc32(request_id.encode()) % BUCKET_COUNT)


def _get_key(writer_id: str, bucket_index: int) -> str:
    return f"{layout.LOG_INDEX_PREFIX}{writer_id}/{bucket_index}"


class LogIndexBuilder:
    def __init__(self) -> None:
        self._requests: dict[str, tuple[int, LoggedRequest | None]] = {}  # By ID, with the sequence.

    def add_batch(self, batch: Batch, stored: StoredBatch) -> None:
        for record in batch.requests:
            if not record.is_screen:
                logged = LoggedRequest(stored.revision, record) if record.is_interim else None
                self._requests[record.request_id] = stored.sequence, logged

    def build_buckets(self, writer_id: str, after_sequence: int, last_sequence: int) -> dict[str, IndexBucket]:
        """Return every bucket by its key. The caller has added the batches between the two sequences."""
        if len(self._requests) > MAX_INDEXED_REQUEST_COUNT:
            return {}
        records: dict[str, dict[str, tuple[int, bytes] | int]] = collections.defaultdict(dict)
        size_bytes = 0
        for request_id, (sequence, logged) in self._requests.items():
            row: tuple[int, bytes] | int = sequence
            if logged and size_bytes < MAX_INDEXED_SIZE_BYTES:
                row = logged.revision, encode_batch(Batch(requests=[logged.record]))
                size_bytes += len(row[1])
            records[get_bucket_key(writer_id, request_id)][request_id] = row
        keys = (_get_key(writer_id, index) for index in range(BUCKET_COUNT))
        return {key: IndexBucket(after_sequence, last_sequence, records[key]) for key in keys}
