"""Seals, which pass the right to write a request's records from its own log to another; `closes` has the protocol."""

from shardex.accounting import layout
from shardex.accounting.revisions import stamp_value, unstamp_entry
from shardex.errors import UnavailableError
from shardex.ledger.encoding import decode_value, encode_value
from shardex.ledger.request_id import ParsedRequestId, parse_request_id
from shardex.store.interface import Selector, Snapshot, Store


class SealedRequestError(UnavailableError):
    """Another gateway has closed the request, and needs its edges. The record is never written."""


def encode_seal(locator: str, process_id: bytes, revision_offset: int) -> bytes:
    """`locator` is a request ID of the closing writer, and so says where to search for its records."""
    return stamp_value(encode_value(f"{locator} {process_id.hex()}"), revision_offset)


def decode_seal(snapshot: Snapshot, request_id: str) -> ParsedRequestId | None:
    """Return the locator of the request's closes, or None if it is not sealed."""
    fields = _decode_fields(snapshot, request_id)
    return parse_request_id(fields[0]) if fields else None


def decode_sealing_process_id(snapshot: Snapshot, request_id: str) -> bytes | None:
    """Return None also for a seal of format version 4, which names no process."""
    fields = _decode_fields(snapshot, request_id)
    return bytes.fromhex(fields[1]) if fields[1:] else None


def _decode_fields(snapshot: Snapshot, request_id: str) -> list[str]:
    entry = snapshot.entries.get(layout.SEAL_PREFIX + request_id)
    return decode_value(unstamp_entry(entry).value, str).split() if entry else []


async def read_sealed_ids(store: Store, writer_id: str) -> tuple[set[str], int]:
    """Return the writer's sealed requests, and the ledger revision up to which seals may have expired."""
    seals = Selector(layout.SEAL_PREFIX + writer_id, is_prefix=True, keys_only=True)
    snapshot = await store.read(seals, Selector(layout.ARCHIVE_KEY))
    request_ids = {key.removeprefix(layout.SEAL_PREFIX) for key in snapshot.entries if key != layout.ARCHIVE_KEY}
    return request_ids, layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState).expired_revision
