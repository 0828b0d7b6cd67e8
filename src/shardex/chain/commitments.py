"""Commitments: what each member has vouched for when a token is released.

Each edge has a running digest of its bytes, salted with the ticket ID. With each step that leads to a token, a member
appends its output digest and a **tag** of the branch, the position count and both of its digests. Only the member and
the gateway know the job key, which binds the tag to the ticket and the block. The input digest is not sent: the gateway
verifies the tag with the previous member's output digest, so a valid tag also shows that the edge's two ends agree.
"""

from collections.abc import Sequence
from hmac import compare_digest

from blake3 import blake3

DIGEST_SIZE_BYTES = 32
TAG_SIZE_BYTES = 16


def compute_tag(job_key: bytes, token_count: int, digests: bytes, branch: int = 0) -> bytes:
    """`digests` is the input digest, then the output digest, of the first `token_count` positions."""
    return blake3((branch << 32 | token_count).to_bytes(8) + digests, key=job_key).digest(TAG_SIZE_BYTES)


def find_invalid_tag(
    job_keys: Sequence[bytes], token_count: int, edge_digests: bytes, tags: bytes, branch: int = 0
) -> int | None:
    """Return the first block whose tag does not cover its two of the concatenated `edge_digests`."""
    for index, job_key in enumerate(job_keys):
        digests = edge_digests[index * DIGEST_SIZE_BYTES : (index + 2) * DIGEST_SIZE_BYTES]
        tag = tags[index * TAG_SIZE_BYTES : (index + 1) * TAG_SIZE_BYTES]
        if not compare_digest(tag, compute_tag(job_key, token_count, digests, branch)):
            return index
    return None


def split_digests(digests: bytes) -> list[bytes]:
    return [digests[start : start + DIGEST_SIZE_BYTES] for start in range(0, len(digests), DIGEST_SIZE_BYTES)]
