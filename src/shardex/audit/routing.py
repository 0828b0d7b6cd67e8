"""Replays a job with the experts that its member claims to have run; see journal/expert-routing.md."""

import itertools
import math
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from shardex.model.arrays import Array
from shardex.model.expert_routing import Router, get_choice_dtype, select_largest
from shardex.model.job import JobInput
from shardex.model.job_layout import BlockLayout
from shardex.model.row_tiles import iterate_tiles

MAX_TIE_GAP = 1e-2  # A member may swap two experts whose logits are this close, or as close as rounding explains.


class LayerClaim(NamedTuple):
    first_position: int
    choices: bytes  # With the axes (position, rank).


class RoutingClaim(Struct, frozen=True, array_like=True):
    """The choices in an output edge, by layer index. Without experts, it has none."""

    layers: dict[int, LayerClaim]

    def is_repeated_by(self, other: "RoutingClaim") -> bool:
        """Return whether `other`, a claim for the same job and layers, has all these choices."""
        return all(other.layers[index].choices.endswith(layer.choices) for index, layer in self.layers.items())


def read_routing_claim(layout: BlockLayout, job: JobInput, prefix: bytes, output: bytes) -> RoutingClaim:
    """Return the claim for the block's own layers. `prefix` and `output` are the result of `layout.split_edge`."""
    if not layout.routing_size_bytes:
        return RoutingClaim({})
    return read_edge_claim(layout, job, prefix + output, len(prefix), layout.start_layer)


def read_edge_claim(
    layout: BlockLayout, job: JobInput, edge: bytes, output_offset: int, start_layer: int
) -> RoutingClaim:
    """Return a whole edge's claim for the layers from `start_layer` on. `edge` may be a FileBuffer."""
    trace_size_bytes, row_size_bytes = output_offset if layout.is_last else 0, layout.output_row_size_bytes
    trace_row_count = trace_size_bytes // layout.routing_size_bytes
    row_count = (len(edge) - trace_size_bytes) // row_size_bytes
    trace_tiles = iterate_tiles(edge, layout.routing_size_bytes, trace_row_count, layout.hidden_size, trace_size_bytes)
    tiles = itertools.chain(
        map(layout.read_trace_choices, trace_tiles),
        map(layout.read_output_choices, iterate_tiles(edge, row_size_bytes, row_count, layout.hidden_size)),
    )
    choices = np.concatenate([tile[:, start_layer:].copy() for tile in tiles])
    first_position, layers = job.prompt_token_count - 1 - trace_row_count if layout.is_last else 0, {}
    for index in range(start_layer, layout.stop_layer):
        start = trace_row_count if index == layout.stop_layer - 1 else 0
        layers[index] = LayerClaim(first_position + start, choices[start:, index - start_layer].tobytes())
    return RoutingClaim(layers)


class ClaimedRouter(Router):
    """Follows `claim` from `start_layer` on, wherever its gap is at most `max_gap`.

    The **gap** of a position is how far the best expert that it omits is ahead of the worst one that it runs. Choices
    that are not distinct experts in ascending order have an infinite gap, and are never followed.
    """

    def __init__(self, claim: RoutingClaim, start_layer: int, max_gap: float = math.inf) -> None:
        super().__init__()
        self.gaps: list[Array] = []  # By layer and position; 0 for this router's own choices.
        self._claim = claim
        self._start_layer = start_layer
        self._max_gap = max_gap

    def select_experts(self, logits: Array, active_count: int) -> Array:
        choices, (position_count, expert_count) = select_largest(logits, active_count), logits.shape
        first_position, content = self._claim.layers[self._start_layer + len(self.choices)]
        claimed = np.frombuffer(content, get_choice_dtype(expert_count)).reshape(-1, active_count)
        claimed = claimed[: max(0, position_count - first_position)].astype(np.intp)
        rows = np.flatnonzero((claimed != np.sort(choices[first_position:])).any(1))
        claimed, positions = claimed[rows], rows + first_position
        self.gaps.append(gaps := np.zeros(position_count))
        gaps[positions] = np.inf
        is_valid = (np.diff(claimed, append=expert_count) > 0).all(1)
        claimed, positions = claimed[is_valid], positions[is_valid]
        omitted_logits = logits[positions]
        min_logits = np.take_along_axis(omitted_logits, claimed, 1).min(1)
        np.put_along_axis(omitted_logits, claimed, -np.inf, 1)
        gaps[positions] = omitted_logits.max(1) - min_logits
        is_followed = gaps[positions] <= self._max_gap
        choices[positions[is_followed]] = claimed[is_followed]
        return choices


class PinnedRouter(Router):
    """Repeats the choices of `reference`, so that a noisy run measures rounding error alone."""

    def __init__(self, reference: Router) -> None:
        super().__init__()
        self._reference = reference

    def select_experts(self, logits: Array, active_count: int) -> Array:
        return self._reference.choices[len(self.choices)]
