"""Judges the choices of experts whose gap exceeds MAX_TIE_GAP, as it can if a crafted input magnifies rounding errors.

A layer's logits depend only on the choices in earlier layers. So each gap is compared with the noise and the
conditioning up to its own layer, and the effects of a false choice cannot excuse that choice.
"""

from collections.abc import Callable, Sequence

import numpy as np
from blake3 import blake3

from shardex.audit.conditioning import ReferenceTrace
from shardex.audit.routing import MAX_TIE_GAP, ClaimedRouter, PinnedRouter, RoutingClaim
from shardex.audit.verdict import Verdict
from shardex.model.arrays import REFERENCE_DTYPE, Array
from shardex.model.execution.block import Block
from shardex.model.execution.drift import Drift, NoisyMatmul
from shardex.model.expert_routing import Router


class _ErrorMeter(PinnedRouter):
    """Records how far one noisy run moves any difference of two logits; infinity if that is no sample."""

    def __init__(self, reference: Router, trace: ReferenceTrace) -> None:
        super().__init__(reference)
        self.errors: list[Array] = []  # By layer and position.
        self._trace = trace

    def select_experts(self, logits: Array, active_count: int) -> Array:
        errors = np.ptp(logits - self._reference.logits[len(self.choices)], 1)
        errors[self._trace.count_stable_positions() :] = np.inf
        self.errors.append(np.where(np.isnan(errors), np.inf, errors))
        return super().select_experts(logits, active_count)


def judge_expert_gaps(
    block: Block,
    payload: bytes,
    routing: RoutingClaim,
    bias_signs: Sequence[int],
    tolerance_factor: float,
    on_run: Callable[[int], None],
) -> Verdict:
    """Judge the choices for the positions of `payload`. There is at most one noisy run per element of `bias_signs`."""
    states, router = block.embed_input(payload), ClaimedRouter(routing, block.layout.start_layer)
    trace = ReferenceTrace(seed := blake3(payload).digest(), len(states))
    block.compute_reference(states.astype(REFERENCE_DTYPE), np.matmul, router, len(states), trace)
    gaps, drift = np.stack(router.gaps), Drift(block.manifest.contract.drift_bound, seed)
    tolerances = np.full(gaps.shape, MAX_TIE_GAP)
    for run_index, bias_sign in enumerate(bias_signs):
        if not (gaps > tolerances).any():
            break
        on_run(run_index)
        trace.errors[:] = 0  # Those of an earlier run include its later layers.
        meter = _ErrorMeter(router, trace)
        block.compute_reference(states, NoisyMatmul(drift, bias_sign), meter, len(states), trace.create_observer())
        tolerances = np.maximum(tolerances, tolerance_factor * np.stack(meter.errors))
    is_mismatch = bool((gaps > tolerances).any())
    indices = np.argwhere(gaps > tolerances if is_mismatch else (gaps > MAX_TIE_GAP) & np.isinf(tolerances))
    if not len(indices):
        return Verdict(False, False, 0.0, "")
    layer, position = indices[0]
    reason = (
        f"position {position} runs experts with gap={gaps[layer, position]:.3g} in layer "
        f"{block.layout.start_layer + layer}, at tolerance={tolerances[layer, position]:.3g}"
    )
    return Verdict(is_mismatch, not is_mismatch, float(gaps[layer, position]), reason)
