"""The publisher's test that the judge can decide a model's jobs: the judge's noisy runs, on a sample of tokens.

An int16 cache makes errors about 15 times larger, and on trained weights a search finds prompts with over 200 times the
sample's errors. So float32 is the default, and int16 needs a wide margin. See journal/kv-dtype-selection.md.
"""

import logging
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from shardex.audit.conditioning import MAX_NORM_ERROR, ReferenceTrace
from shardex.audit.judge import BIAS_SIGNS, MAX_TOLERANCE, TOLERANCE_FACTOR
from shardex.audit.routing import PinnedRouter
from shardex.audit.score import compute_token_scores
from shardex.errors import InvalidInputError
from shardex.manifest.schema import Manifest
from shardex.model.arrays import run_unchecked
from shardex.model.checkpoints.checkpoint import Checkpoint
from shardex.model.checkpoints.input_range import embed_sample, load_stored_layer
from shardex.model.execution.drift import Drift, NoisyMatmul
from shardex.model.execution.layer import ReferenceRun, apply_layer
from shardex.model.expert_routing import Router

logger = logging.getLogger(__name__)

MIN_INT16_MARGIN = 100
_NOISY_RUN_COUNT = 2


class BlockMargin(NamedTuple):
    block_index: int
    margin: float  # The factor by which the sample's errors could grow before a token is unverified.


def select_auditable_contract(checkpoint: Checkpoint, manifest: Manifest, on_layer: Callable[[], object]) -> Manifest:
    """Return `manifest`, with a float32 cache unless it has int16 and every block has MIN_INT16_MARGIN.

    Raise InvalidInputError if the sample is undecided even with float32. An exception from `on_layer` stops the test.
    """
    if manifest.contract.is_kv_int16:
        margins = iterate_margins(checkpoint, manifest, on_layer)
        if not (failure := next((each for each in margins if each.margin < MIN_INT16_MARGIN), None)):
            return manifest
        logger.warning(
            "%s gets a float32 KV cache: with int16, checks of block_index=%d have margin=%.3g, below %d",
            manifest.name,
            *failure,
            MIN_INT16_MARGIN,
        )
        manifest = manifest.replace_kv_dtype("float32")
    for block_index, margin in iterate_margins(checkpoint, manifest, on_layer):
        if margin < 1:
            raise InvalidInputError(
                f"checks of block_index={block_index} could not tell skipped work from rounding, even with a float32 "
                f"KV cache: on a sample, margin={margin:.3g} is below 1"
            )
    return manifest


def iterate_margins(
    checkpoint: Checkpoint, manifest: Manifest, on_layer: Callable[[], object]
) -> Iterator[BlockMargin]:
    """All runs of a block advance together, so that each layer is read once, and only one is in memory."""
    architecture, contract, inputs = manifest.architecture, manifest.contract, embed_sample(checkpoint)
    for block_index, entry in enumerate(manifest.blocks):
        trace, router, drift = ReferenceTrace(b"", len(inputs)), Router(), Drift(contract.drift_bound, b"")
        matmuls = [NoisyMatmul(drift, sign, uses_kernels=False) for sign in BIAS_SIGNS[:_NOISY_RUN_COUNT]]
        runs = [ReferenceRun(architecture, contract.is_kv_int16, np.matmul, router, trace)]
        for matmul in matmuls:
            runs.append(runs[0]._replace(matmul=matmul, router=PinnedRouter(router), observer=trace.create_observer()))
        reference, *noisy = states = [inputs.copy() for _ in runs]
        for layer_index in entry.layers:
            on_layer()
            weights = load_stored_layer(checkpoint, layer_index)
            for run, run_states in zip(runs, states, strict=True):
                run_unchecked(apply_layer, run, weights, run_states)
            for matmul in matmuls:
                matmul.release_matrices()
            del weights
        tolerance = TOLERANCE_FACTOR * max(float(compute_token_scores(each, reference, inputs).max()) for each in noisy)
        usage = max(tolerance / MAX_TOLERANCE, float(trace.errors.max()) / MAX_NORM_ERROR)
        yield BlockMargin(block_index, 1 / usage if usage else np.inf)
        inputs = reference
