"""Ledger revisions, which order batches and survive a restore, although a restore renumbers the store's revisions.

A ledger revision is the store revision plus an offset. A backup pins the ledger revision of each existing value,
and raises the offset above them all.
"""

from collections.abc import Iterator, Mapping

from msgspec import Struct

from shardex.accounting import layout
from shardex.ledger.encoding import FORMAT_VERSION, encode_value
from shardex.ledger.migration import decode_any_version
from shardex.store.interface import Entry, Export


class _StampedValue(Struct, array_like=True, gc=False):
    content: bytes
    revision_offset: int
    is_pinned: bool = False  # The offset is the whole ledger revision.


def stamp_value(content: bytes, revision_offset: int) -> bytes:
    return encode_value(_StampedValue(content, revision_offset))


def unstamp_entry(entry: Entry) -> Entry:
    """Return the content of a stamped value, with its ledger revision."""
    stamped = decode_any_version(entry.value, _StampedValue)
    return Entry(stamped.content, stamped.revision_offset + (0 if stamped.is_pinned else entry.revision))


def pin_revisions(export: Export) -> Iterator[tuple[str, bytes]]:
    """Yield the keys and values to back up. No version rises, so the release that wrote them can restore them."""
    offset_values, version = {}, b""
    for key, entry in export.entries:
        if key.startswith("ledger/"):
            version = max(version, entry.value[:1])
        if key == layout.REVISION_OFFSET_KEY:
            offset_values[key] = entry.value
        elif key.startswith((layout.BATCH_PREFIX, *layout.EXPIRING_PREFIXES)):
            yield key, entry.value[:1] + encode_value(_StampedValue(*unstamp_entry(entry), is_pinned=True))[1:]
        else:
            yield key, entry.value
    offset = encode_value(decode_revision_offset(offset_values) + export.revision)
    yield layout.REVISION_OFFSET_KEY, (version or FORMAT_VERSION) + offset[1:]


def decode_revision_offset(values: Mapping[str, bytes | memoryview]) -> int:
    """In a backup, the offset is the ledger revision at which it was taken."""
    return decode_any_version(bytes(values.get(layout.REVISION_OFFSET_KEY, encode_value(0))), int)
