"""Which experts a position runs, and the digests by which a member commits to its choices.

Rounding can flip a near tie between two experts, so each output row ends in one digest per layer: the XOR of a hash
of every (position, expert) that the layer has run up to that row. A block's last layer runs only for output rows, so
its digest covers only the row's own, and the next block accumulates it. Each block forwards the earlier digests, for
the check of a span. `audit/routing.py` recovers the choices from the digests.
A dense layer counts as running the first experts, by a margin that is no tie.

One digest identifies at most 48 choices, and the last block has no rows for the prompt. So it sends a **trace** before
its first row: the digests of its own layers, except the last, at every `TRACE_STRIDE`th position.
"""

import numpy as np

from shardex.manifest.schema import Experts
from shardex.model.arrays import Array

DIGEST_DTYPE = np.dtype("<u8")


def hash_choices(positions: Array, expert_indices: Array) -> Array:
    """Return SplitMix64 of each pair. It need not resist an attacker: a digest only selects among near ties."""
    values = (((positions << 16) + expert_indices + 1).astype(DIGEST_DTYPE)) * np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ (values >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> 27)) * np.uint64(0x94D049BB133111EB)
    hashes: Array = values ^ (values >> 31)
    return hashes


def hash_rows(choices: Array) -> Array:
    """Return the XOR of each position's hashes. The last two axes of `choices` are position and rank."""
    positions = np.arange(choices.shape[-2])[:, None]
    hashes: Array = np.bitwise_xor.reduce(hash_choices(positions, choices), -1)
    return hashes


def extend_digests(digests: bytearray, input_digests: Array, hashes: Array, first_position: int) -> None:
    """Replace the rows of `digests` from `first_position` on. The axes of both arrays are (position, layer).

    A row is one integer here, because each call of NumPy takes 10 µs once a pass has evicted the processor's caches.
    """
    input_count, count = input_digests.shape[1], input_digests.shape[1] + hashes.shape[1]
    accumulated_mask = (1 << 64 * (count - 1)) - (1 << 64 * max(input_count - 1, 0))
    row_size_bytes = count * DIGEST_DTYPE.itemsize
    del digests[first_position * row_size_bytes :]
    row = int.from_bytes(digests[-row_size_bytes:], "little")
    for input_row, hash_row in zip(input_digests, hashes, strict=True):
        row = row & accumulated_mask ^ int.from_bytes(input_row.tobytes() + hash_row.tobytes(), "little")
        digests += row.to_bytes(row_size_bytes, "little")


def select_largest(logits: Array, count: int) -> Array:
    """Return the indices of each row's `count` largest logits, in descending order; ties go to the lower index."""
    return np.argsort(-logits, kind="stable")[:, :count]


class Router:
    """Selects the experts of one reference run over a whole sequence, and records each layer's logits and choices.

    The logits of a sigmoid router are the scores by which it selects.
    """

    def __init__(self) -> None:
        self.logits: list[Array] = []
        self.choices: list[Array] = []

    def route_layer(self, logits: Array, experts: Experts) -> Array:
        """Return each position's experts in the next layer."""
        choices = self.select_experts(logits, experts.active_count)
        self.logits.append(logits)
        self.choices.append(choices)
        return choices

    def skip_layer(self, position_count: int, experts: Experts) -> None:
        """Record a dense layer."""
        self.route_layer(np.broadcast_to(-np.arange(float(experts.count)), (position_count, experts.count)), experts)

    def select_experts(self, logits: Array, active_count: int) -> Array:
        return select_largest(logits, active_count)

    def compute_digests(self, input_digests: Array) -> bytearray:
        """Return the digests of all positions; none for a model without experts."""
        digests = bytearray()
        if self.choices:
            extend_digests(digests, input_digests, hash_rows(np.stack(self.choices)).T, 0)
        return digests


def insert_digests(rows: bytes, row_count: int, digests: bytes | bytearray, suffix_size_bytes: int) -> bytes:
    """Insert an equal part of `digests` into each row, before its final `suffix_size_bytes`."""
    if not row_count or not digests:
        return rows
    row_size_bytes, size_bytes = len(rows) // row_count, len(digests) // row_count
    parts: list[bytes | bytearray] = []
    start = 0
    for index in range(row_count):
        stop = (index + 1) * row_size_bytes - suffix_size_bytes
        parts += rows[start:stop], digests[index * size_bytes : (index + 1) * size_bytes]
        start = stop
    return b"".join([*parts, rows[start:]])
