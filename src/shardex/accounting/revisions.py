"""Ledger revisions, which order batches and survive a restore, although a restore renumbers the store's revisions.

A ledger revision is the store revision plus an offset. A backup pins the ledger revision of each existing value,
and raises the offset above them all.
"""

from msgspec import Struct

from shardex.accounting import layout
from shardex.ledger.encoding import decode_value, encode_value, set_current_version
from shardex.store.interface import Entry, Snapshot


class _StampedValue(Struct, array_like=True, gc=False):
    content: bytes
    revision_offset: int
    is_pinned: bool = False  # The offset is the whole ledger revision.


def stamp_value(content: bytes, revision_offset: int) -> bytes:
    return encode_value(_StampedValue(content, revision_offset))


def unstamp_entry(entry: Entry) -> Entry:
    """Return the content of a stamped value, with its ledger revision."""
    stamped = decode_value(set_current_version(entry.value), _StampedValue)
    return Entry(stamped.content, stamped.revision_offset + (0 if stamped.is_pinned else entry.revision))


def pin_revisions(snapshot: Snapshot) -> dict[str, bytes]:
    """Return the values to back up from a snapshot of the whole store."""
    values = {key: entry.value for key, entry in snapshot.entries.items()}
    for key, entry in snapshot.entries.items():
        if key.startswith((layout.BATCH_PREFIX, layout.UNVERIFIABLE_PREFIX)):
            values[key] = encode_value(_StampedValue(*unstamp_entry(entry), is_pinned=True))
    revision_offset = decode_value(set_current_version(values.get(layout.REVISION_OFFSET_KEY, encode_value(0))), int)
    values[layout.REVISION_OFFSET_KEY] = encode_value(revision_offset + snapshot.revision)
    return values
