"""Measures the near ties between experts in a job, and makes many of them exact."""

import numpy as np

from shardex.audit.routing import ClaimedRouter, RoutingClaim, read_routing_claim
from shardex.model.arrays import REFERENCE_DTYPE, Array
from shardex.model.execution.block import Block
from shardex.model.expert_routing import Router, select_largest
from shardex.model.job import JobInput

_ITERATION_COUNT = 12


def read_claim(block: Block, job: JobInput, edge: bytes) -> RoutingClaim:
    return read_routing_claim(
        block.layout, job, *block.layout.split_edge(job, edge, block.layout.count_positions(job.payload))
    )


def measure_max_gap(block: Block, job: JobInput, edge: bytes) -> float:
    router = ClaimedRouter(read_claim(block, job, edge), block.layout.start_layer)
    block.compute_routed_states(job, router, REFERENCE_DTYPE)
    return float(np.max(router.gaps))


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
