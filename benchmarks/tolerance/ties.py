"""An input of a mixture of experts in which many near ties between experts are exact."""

import numpy as np

from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.expert_routing import Router, select_largest

_ITERATION_COUNT = 12


def create_tied_states(block: Block, states: Array, position_count: int, tie_count: int) -> Array:
    """Close the `tie_count` smallest gaps that the block's first router has in the first `position_count` rows."""
    weights, experts = block._layers[0], block.manifest.architecture.experts
    states = states.astype(np.float64)

    def compute_logits() -> Array:
        block.compute_reference(states, np.matmul, router := Router())
        return router.logits[0]

    logits = compute_logits()
    pairs = select_largest(logits, experts.active_count + 1)[:, -2:]
    positions = np.argsort(-np.diff(np.take_along_axis(logits, pairs, 1))[:position_count, 0])[:tie_count]
    active, inactive = pairs[positions].T
    # The gradient of a gap, without the attention's small part in it.
    gradients = (weights.router.read_rows(active) - weights.router.read_rows(inactive)) * weights.mlp_gains
    gaps = logits[positions, active] - logits[positions, inactive]
    states[positions] += 1e-4 * gradients
    logits = compute_logits()
    slopes = (logits[positions, active] - logits[positions, inactive] - gaps) / 1e-4
    for _ in range(_ITERATION_COUNT):
        states[positions] -= ((logits[positions, active] - logits[positions, inactive]) / slopes)[:, None] * gradients
        logits = compute_logits()
    return states.astype(np.float32)
