"""Checksums of stored values. Neither etcd nor SQLite checks what it reads from its database file.

In etcd, a value is stored as MARKER, the value and its checksum. A legacy value, which an earlier release wrote, cannot
be rewritten, because that would change its revision. The store nodes instead record the legacy values' checksums once,
under IDENTITY_PREFIX, beside the store's ID.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

from blake3 import blake3

from shardex.errors import VerificationError

MARKER = b"\xc1shardex"
CHECKSUM_SIZE_BYTES = 8
# Sorts before every printable key, so no selector covers it.
IDENTITY_PREFIX = b"\x01identity/"
STORE_ID_KEY = IDENTITY_PREFIX + b"id"  # Differs between any two histories: after a bootstrap, restore or reset.
LEGACY_REVISION_KEY = IDENTITY_PREFIX + b"legacy-revision"
LEGACY_CHECKSUMS_PREFIX = IDENTITY_PREFIX + b"legacy-checksums/"


class LegacyChecksums(NamedTuple):
    """The checksums of all values without MARKER at `revision`."""

    revision: int = 0
    checksums: frozenset[bytes] = frozenset()


def compute_checksum(key: bytes, value: bytes | memoryview) -> bytes:
    return blake3(key + b"\0").update(value).digest(CHECKSUM_SIZE_BYTES)


def add_checksum(key: bytes, value: bytes) -> bytes:
    return b"".join((MARKER, value, compute_checksum(key, value)))


def has_marker(stored_value: bytes) -> bool:
    return stored_value.startswith(MARKER)


def remove_checksum(stored_value: bytes) -> bytes:
    return stored_value[len(MARKER) : -CHECKSUM_SIZE_BYTES] if has_marker(stored_value) else stored_value


def is_pair_intact(pair: Any, legacy: LegacyChecksums) -> bool:
    """Return whether etcd's KeyValue `pair` has the key and value that were written."""
    key, stored_value = pair.key, pair.value
    content = memoryview(stored_value)[len(MARKER) : -CHECKSUM_SIZE_BYTES]
    is_match: bool = compute_checksum(key, content) == stored_value[-CHECKSUM_SIZE_BYTES:]
    if has_marker(stored_value):
        return is_match
    if is_match or key.startswith(IDENTITY_PREFIX):  # The marker is damaged.
        return False
    # A command of an earlier release may still write. Its value must not make every disk count as damaged.
    return pair.mod_revision > legacy.revision or compute_checksum(key, stored_value) in legacy.checksums


def verify_pair(pair: Any, legacy: LegacyChecksums) -> None:
    if not is_pair_intact(pair, legacy):
        raise VerificationError(f"key={pair.key[:80]!r} at revision={pair.mod_revision} does not match its checksum")


def decode_legacy_checksums(identity_pairs: Iterable[Any]) -> LegacyChecksums:
    """`identity_pairs` are the intact pairs under IDENTITY_PREFIX."""
    values = {pair.key: remove_checksum(pair.value) for pair in identity_pairs}
    content = b"".join(value for key, value in values.items() if key.startswith(LEGACY_CHECKSUMS_PREFIX))
    offsets = range(0, len(content), CHECKSUM_SIZE_BYTES)
    checksums = frozenset(content[offset : offset + CHECKSUM_SIZE_BYTES] for offset in offsets)
    return LegacyChecksums(int(values.get(LEGACY_REVISION_KEY, 0)), checksums)
