"""Immutable, content-addressed values that may be larger than a transaction."""

from blake3 import blake3

from shardex.errors import NotFoundError, TooLargeError
from shardex.store.interface import Selector, Store

MAX_BLOB_SIZE_BYTES = 256 << 20
PART_SIZE_BYTES = 1 << 20


async def put_blob(store: Store, content: bytes) -> str:
    """Durably store `content` and return its ID. Write the row that refers to the ID afterwards."""
    if len(content) > MAX_BLOB_SIZE_BYTES:
        raise TooLargeError(f"blob size_bytes={len(content)} exceeds {MAX_BLOB_SIZE_BYTES}")
    blob_id = blake3(content).hexdigest()
    for index, offset in enumerate(range(0, len(content) + 1, PART_SIZE_BYTES)):
        await store.transact({}, {_get_part_key(blob_id, index): content[offset : offset + PART_SIZE_BYTES]})
    return blob_id


async def get_blob(store: Store, blob_id: str) -> bytes:
    """Return the blob's content. Raise NotFoundError if it is absent, incomplete or damaged."""
    listing = await store.read(Selector(f"blobs/{blob_id}/", is_prefix=True, keys_only=True))
    parts = []
    for key in listing.entries:
        snapshot = await store.read(Selector(key))
        parts += [entry.value for entry in snapshot.entries.values()]
    content = b"".join(parts)
    if not parts or blake3(content).hexdigest() != blob_id:
        raise NotFoundError(f"blob_id={blob_id[:64]} is absent, incomplete or damaged")
    return content


def _get_part_key(blob_id: str, index: int) -> str:
    return f"blobs/{blob_id}/{index:06d}"
