"""Branches: how a speculative job replaces its rejected positions.

A **rollback** is a step that restarts a job at an earlier position. That position names the new **branch**. A branch
starts with a released token, so its first position is never rejected, and branch numbers only grow.

A rollback discards evidence, so only the gateway may order one: the step carries a tag for each member. Commitments
cover the branch, so a member that has not applied a rollback cannot release a token after it. A neighbour therefore
cannot hold a rollback back and use it later against released positions.
"""

import collections
from collections.abc import Iterable
from hmac import compare_digest
from typing import Protocol

from blake3 import blake3

from shardex.chain.commitments import TAG_SIZE_BYTES
from shardex.errors import ProtocolError

MAX_UNCOMMITTED_COUNT = 32  # Decode positions of one job that may be in the chain at once.


class Hasher(Protocol):
    def update(self, content: bytes, /) -> object: ...

    def digest(self) -> bytes: ...


class RollbackHasher:
    """Continues an edge's digest by one row per `update`, and keeps its state at each of the recent positions."""

    def __init__(self, hasher: Hasher, token_count: int) -> None:
        assert isinstance(hasher, blake3)
        self._states = collections.deque([hasher], MAX_UNCOMMITTED_COUNT + 1)
        self._token_count = token_count

    def update(self, row: bytes, /) -> None:
        self._states.append(self._states[-1].copy().update(row))
        self._token_count += 1

    def digest(self) -> bytes:
        return self._states[-1].digest()

    def get_prefix_digest(self, token_count: int) -> bytes:
        return self._states[-1 - self._count_later_rows(token_count)].digest()

    def truncate(self, token_count: int) -> None:
        for _ in range(self._count_later_rows(token_count)):
            self._states.pop()
        self._token_count = token_count

    def _count_later_rows(self, token_count: int) -> int:
        if not 0 <= self._token_count - token_count < len(self._states):
            raise ProtocolError(f"an edge with {self._token_count} positions has no state at token_count={token_count}")
        return self._token_count - token_count


def compute_rollback_tags(job_keys: Iterable[bytes], branch: int) -> bytes:
    """The message is shorter than that of any commitment, so neither tag can serve as the other."""
    return b"".join([blake3(branch.to_bytes(4), key=job_key).digest(TAG_SIZE_BYTES) for job_key in job_keys])


def is_rollback_authentic(job_key: bytes, block_index: int, branch: int, rollback_tags: bytes) -> bool:
    tag = rollback_tags[block_index * TAG_SIZE_BYTES : (block_index + 1) * TAG_SIZE_BYTES]
    return compare_digest(tag, compute_rollback_tags([job_key], branch))
