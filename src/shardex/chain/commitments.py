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
# Creating a keyed hasher costs more than a tag, so the key is a prefix of the input, which BLAKE3 allows because it has
# no length extension. Only the event loop's thread uses this.
_tag_hasher = blake3()


def compute_tag(job_key: bytes, token_count: int, digests: bytes, branch: int = 0) -> bytes:
    """`digests` is the input digest, then the output digest, of the first `token_count` positions."""
    return _compute_tags((job_key,), token_count, digests, branch)


def find_invalid_tag(
    job_keys: Sequence[bytes], token_count: int, edge_digests: bytes, tags: bytes, branch: int = 0
) -> int | None:
    """Return the first block whose tag does not cover its two of the concatenated `edge_digests`."""
    expected_tags = _compute_tags(job_keys, token_count, edge_digests, branch)
    if compare_digest(tags[: len(expected_tags)], expected_tags):
        return None
    stops = range(TAG_SIZE_BYTES, len(expected_tags) + 1, TAG_SIZE_BYTES)
    return next(index for index, stop in enumerate(stops) if not compare_digest(tags[:stop], expected_tags[:stop]))


def _compute_tags(job_keys: Sequence[bytes], token_count: int, edge_digests: bytes, branch: int) -> bytes:
    header, tags, start, hasher = (branch << 32 | token_count).to_bytes(8), b"", 0, _tag_hasher
    for job_key in job_keys:
        hasher.reset()
        hasher.update(job_key + header + edge_digests[start : start + 2 * DIGEST_SIZE_BYTES])
        tags += hasher.digest(TAG_SIZE_BYTES)
        start += DIGEST_SIZE_BYTES
    return tags


def split_digests(digests: bytes) -> list[bytes]:
    return [digests[start : start + DIGEST_SIZE_BYTES] for start in range(0, len(digests), DIGEST_SIZE_BYTES)]
