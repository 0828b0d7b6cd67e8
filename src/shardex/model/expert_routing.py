"""Which experts a position runs, and how a member commits to them.

Rounding can flip a near tie between two experts, so each output row ends in its **choices**: for every layer so far,
the indices of the position's active experts, in ascending order. Each block forwards those of the earlier blocks, for
the check of a span. A dense layer counts as running the first experts, by a margin that is no tie.

The last block has no rows for the prompt. So its edge starts with a **trace**: the choices of every earlier position.
Its last layer runs only for output rows, so the trace says nothing about that layer.
"""

import numpy as np

from shardex.manifest.schema import Experts
from shardex.model.arrays import Array
from shardex.model.job import compute_choices_size_bytes, get_expert_index_size_bytes


def get_choice_dtype(expert_count: int) -> np.dtype[np.generic]:
    return np.dtype(f"<u{get_expert_index_size_bytes(expert_count)}")


def encode_choices(input_choices: Array, choices: Array) -> bytes:
    """Return one row per position, given the earlier blocks' choices and a block's own, which may have any order.

    The axes of both arrays are (position, layer, rank).
    """
    values = np.concatenate([input_choices, np.sort(choices)], 1, dtype=input_choices.dtype, casting="unsafe")
    position_count, layer_count, active_count = values.shape
    size_bytes = compute_choices_size_bytes(layer_count * active_count * values.itemsize)
    rows = np.zeros((position_count, size_bytes // values.itemsize), values.dtype)
    rows[:, : layer_count * active_count] = values.reshape(position_count, -1)
    return rows.tobytes()


def decode_choices(rows: Array, layer_count: int, experts: Experts) -> Array:
    """Return the axes (position, layer, rank), given the bytes of each position's choices as a row of `rows`."""
    dtype = get_choice_dtype(experts.count)
    values = rows[:, : layer_count * experts.active_count * dtype.itemsize].copy().view(dtype)
    return values.reshape(len(rows), layer_count, experts.active_count)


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

    def encode_choices(self, input_choices: Array) -> bytes:
        """Return the choices of all positions; none for a model without experts."""
        return encode_choices(input_choices, np.stack(self.choices, 1)) if self.choices else b""


def insert_choices(rows: bytes, row_count: int, choices: bytes | bytearray, suffix_size_bytes: int) -> bytes:
    """Insert an equal part of `choices` into each row, before its final `suffix_size_bytes`."""
    if not row_count or not choices:
        return rows
    row_size_bytes, size_bytes = len(rows) // row_count, len(choices) // row_count
    parts: list[bytes | bytearray] = []
    start = 0
    for index in range(row_count):
        stop = (index + 1) * row_size_bytes - suffix_size_bytes
        parts += rows[start:stop], choices[index * size_bytes : (index + 1) * size_bytes]
        start = stop
    return b"".join([*parts, rows[start:]])
