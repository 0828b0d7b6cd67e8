"""Merkle trees over the chunks of a shard. Leaves and inner nodes are hashed under different keys."""

from collections.abc import Sequence

from blake3 import blake3

from shardex.errors import InvalidInputError

DIGEST_SIZE_BYTES = 32
_LEAF_KEY = b"shardex merkle leaf 1".ljust(32, b"\0")
_NODE_KEY = b"shardex merkle node 1".ljust(32, b"\0")


def hash_leaf(chunk: bytes | bytearray | memoryview) -> bytes:
    """Return the digest of one chunk. Releases the GIL."""
    return blake3(chunk, key=_LEAF_KEY).digest()


def compute_root(leaves: Sequence[bytes]) -> str:
    """Return the root, in hexadecimal. The last node of a level with an odd count moves up unchanged."""
    if not leaves or any(len(leaf) != DIGEST_SIZE_BYTES for leaf in leaves):
        raise InvalidInputError(f"leaves must be one or more digests of {DIGEST_SIZE_BYTES} bytes")
    level = list(leaves)
    while len(level) > 1:
        pairs = zip(level[::2], level[1::2], strict=False)
        parents = [blake3(left + right, key=_NODE_KEY).digest() for left, right in pairs]
        level = parents + level[2 * len(parents) :]
    return level[0].hex()
