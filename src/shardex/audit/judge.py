"""The adaptive judge: the only code that can find a job's output wrong.

A crafted input can make honest rounding error arbitrarily large, so a score above the floor is compared with
the scores of honest runs on the same input. docs/tolerance.md gives the argument. The noise of those runs is
seeded by the input, so the same evidence always gets the same verdict.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np
from blake3 import blake3

from shardex.audit.conditioning import SKETCH_SIZE, ReferenceTrace
from shardex.audit.evidence import has_forged_prefix
from shardex.audit.expert_gaps import judge_expert_gaps
from shardex.audit.routing import MAX_TIE_GAP, ClaimedRouter, PinnedRouter, RoutingClaim, read_routing_claim
from shardex.audit.score import compute_token_scores, project_errors
from shardex.audit.verdict import Verdict
from shardex.manifest.schema import Manifest
from shardex.model.admissibility import is_job_admissible, is_refused_by_every_member
from shardex.model.arrays import REFERENCE_DTYPE, VALUE_DTYPE, Array, FloatDtype, Matmul
from shardex.model.cache_layout import compute_cache_size_bytes
from shardex.model.execution.block import Block, KvCache
from shardex.model.execution.drift import Drift, NoisyMatmul
from shardex.model.execution.head import MAX_BATCH_ROW_COUNT
from shardex.model.execution.layer import MAX_TILE_ROW_COUNT
from shardex.model.execution.matrix import MAX_SLICE_WEIGHT_COUNT
from shardex.model.expert_routing import Router
from shardex.model.families import FAMILIES
from shardex.model.job import VALUE_SIZE_BYTES, JobInput, list_row_sizes_bytes
from shardex.model.kernels.program import MAX_PASS_ROW_COUNT, pad_to_panels
from shardex.model.layout import compute_loaded_size_bytes

TOLERANCE_FACTOR = 8
MAX_TOLERANCE = 0.1  # Above this, a token's tolerance could admit skipped work.
BIAS_SIGNS = (0, 1, -1) + (0,) * 29  # One noisy run each; see `NoisyMatmul`.
# From this run on, a gross error may convict. In fewer runs, float32 could round all the noise away.
MIN_CONCLUSIVE_RUN_COUNT = 10
_EARLY_STOP_PROBABILITY = 1e-17  # Per run and token, for an honest member.
_MAX_HONEST_ERROR = 6  # In standard deviations of the noise.
_MAX_LINEAR_NORM_ERROR = 0.1
SUSPICION_RUN_COUNT = 3  # An honest output is almost never an outlier after these runs, whatever its input.

# Called with a job that is still an outlier after SUSPICION_RUN_COUNT noisy runs. The other runs may take minutes.
SuspicionCallback = Callable[[JobInput], None]


def judge_jobs(
    block: Block,
    claims: Sequence[tuple[JobInput, bytes]],
    has_exact_tokens: bool = True,
    on_suspicion: SuspicionCallback = lambda _: None,
    allows_alignment: bool = True,
) -> list[Verdict]:
    """Return one verdict per (job, claimed output). Both may be arbitrary; `block` must have no injected drift.

    `has_exact_tokens` is False for version 1 receipts, which allow either token of a near tie.
    `allows_alignment` is False for version 1 evidence files, whose judge had no tolerance for aligned drift.
    """
    if block.drift:
        raise ValueError(f"the judge needs a block with drift=0, not drift={block.drift}")
    layout = block.layout
    parts = [(job, *layout.split_edge(job, edge, layout.count_positions(job.payload))) for job, edge in claims]
    verdicts = [_check_form(block, job, output) for job, _, output in parts]
    replays = iter(
        block.compute_states([job for (job, _), verdict in zip(claims, verdicts, strict=True) if not verdict])
    )
    return [
        verdict or _judge_job(block, *part, next(replays), has_exact_tokens, on_suspicion, allows_alignment)
        for part, verdict in zip(parts, verdicts, strict=True)
    ]


def judge_extension(
    block: Block, job: JobInput, edge: bytes, cache: KvCache, on_suspicion: SuspicionCallback
) -> Verdict:
    """Judge one job, and extend `cache` to its end. Its rows for the positions in `cache` must have passed before."""
    layout = block.layout
    prefix, output = layout.split_edge(job, edge, layout.count_positions(job.payload))
    if verdict := _check_form(block, job, output):
        return verdict
    payload = job.payload[cache.token_count * layout.input_row_size_bytes :]
    replayed = block.extend_cache(cache, payload, layout.count_output_rows(job))
    passed_rows = output[: -len(replayed) * layout.output_row_size_bytes]
    replayed = np.concatenate([layout.read_output_states(passed_rows), replayed])
    return _judge_job(block, job, prefix, output, replayed, has_exact_tokens=True, on_suspicion=on_suspicion)


def judge_tokens(block: Block, claims: Sequence[tuple[JobInput, bytes]]) -> list[Verdict]:
    """Judge only whether the token IDs of each output, which is whole rows, follow from its states."""
    return [_check_tokens(block, job, output) or Verdict(False, False, 0.0, "") for job, output in claims]


def judge_states(block: Block, job: JobInput, edge: bytes) -> Verdict:
    """Judge the states of a well-formed `edge` as a replica does whose own replay differs from them.

    All runs are in float64, because an error of this machine's kernels would otherwise raise its own tolerance.
    """
    prefix, output = block.layout.split_edge(job, edge, block.layout.count_positions(job.payload))
    routing, states = read_routing_claim(block.layout, job, prefix, output), block.layout.read_output_states(output)
    return _judge_adaptively(block, job, states, 0, routing, lambda _: None, noisy_dtype=REFERENCE_DTYPE)


def replay_job(block: Block, job: JobInput, noisy_run_index: int | None, routing: RoutingClaim | None = None) -> bytes:
    """Return the output of `job`, with the noise of run `noisy_run_index`, or no bytes if `job` is inadmissible.

    A noisy run has the experts that `routing` claims. A run without noise has those within MAX_TIE_GAP, and its output
    shows which: like any run with `routing` or noise, it starts with its trace.
    """
    if not is_job_admissible(block.manifest, block.block_index, job):
        return b""
    if noisy_run_index is None and routing is None:
        return block.replay([job])[0]
    matmul: Matmul = np.matmul
    if noisy_run_index is not None:
        seed = blake3(job.payload).digest() + bytes([noisy_run_index])
        matmul = NoisyMatmul(Drift(block.manifest.contract.drift_bound, seed), BIAS_SIGNS[noisy_run_index])
    max_gap = MAX_TIE_GAP if noisy_run_index is None else math.inf
    router = ClaimedRouter(routing, block.layout.start_layer, max_gap) if routing else Router()
    states = block.compute_routed_states(job, router, matmul=matmul)
    choices = router.encode_choices(block.layout.read_input_choices(job.payload))
    return block.layout.create_trace(choices, job.prompt_token_count) + block.encode_output(job, states, choices)


def estimate_working_memory_bytes(manifest: Manifest, block_index: int, position_count: int) -> int:
    """Return the peak memory of `judge_jobs` beside the weights and the claims. The float64 run determines it."""
    architecture, entry = manifest.architecture, manifest.blocks[block_index]
    state_size = pad_to_panels(max(architecture.hidden_size, architecture.head_count * architecture.head_size))
    mlp_size = pad_to_panels(architecture.max_intermediate_size)
    # The claimed and computed states, one layer's keys and values, and three arrays of scores for 64 queries.
    position_size = (
        4 * state_size + 2 * architecture.kv_head_count * architecture.head_size + 192 * architecture.head_count
    )
    norm_count = 4 + FAMILIES[architecture.family].has_head_norms * (
        architecture.head_count + architecture.kv_head_count
    )
    position_size += (entry.stop_layer - entry.start_layer) * norm_count * SKETCH_SIZE // 2  # In float32.
    # The reference's queries and keys in float32.
    head_values = (architecture.head_count + architecture.kv_head_count) * architecture.head_size
    position_size += (entry.stop_layer - entry.start_layer) * head_values // 2
    tile_size = min(position_count, MAX_TILE_ROW_COUNT) * (5 * mlp_size + 6 * state_size)
    weight_slice_size = min(MAX_SLICE_WEIGHT_COUNT + 64 * mlp_size, state_size * mlp_size)
    reference_size = position_count * position_size + tile_size + 2 * weight_slice_size
    kernel_size = min(position_count, MAX_PASS_ROW_COUNT) * (5 * state_size + 3 * mlp_size)
    if recurrence := architecture.recurrence:  # The sketches of its norms, its convolution's arrays, and its state.
        norm_count = len(entry.layers) * (2 * recurrence.key_head_count + recurrence.value_head_count)
        reference_size += position_count * norm_count * SKETCH_SIZE // 2
        reference_size += min(position_count, MAX_TILE_ROW_COUNT) * 7 * recurrence.channel_count
        reference_size += 3 * recurrence.key_size * recurrence.value_width
        kernel_size += min(position_count, MAX_PASS_ROW_COUNT) * 2 * pad_to_panels(recurrence.channel_count)
    if experts := architecture.experts:  # The logits of two runs, and the kernels' rows per active expert.
        reference_size += position_count * 4 * state_size  # Routing needs the whole sequence.
        reference_size += position_count * experts.count * (2 * (entry.stop_layer - entry.start_layer) + 8)
        kernel_size *= 1 + experts.active_count
    if block_index == len(manifest.blocks) - 1:
        kernel_size += (2 * min(position_count, MAX_BATCH_ROW_COUNT) + 24) * architecture.vocabulary_size
        reference_size += 3 * min(MAX_SLICE_WEIGHT_COUNT, architecture.vocabulary_size * state_size)
    kv_size_bytes = compute_cache_size_bytes(manifest, entry.layers, position_count)
    return REFERENCE_DTYPE.itemsize * reference_size + VALUE_SIZE_BYTES * kernel_size + kv_size_bytes


def estimate_check_memory_bytes(manifest: Manifest, block_index: int, position_count: int) -> int:
    """Return the peak memory of one check, with its weights. Its tensors are held decoded and in their message."""
    tensor_bytes = position_count * sum(list_row_sizes_bytes(manifest)[block_index : block_index + 2])
    weight_bytes = compute_loaded_size_bytes(manifest.architecture, manifest.blocks[block_index])
    return weight_bytes + 2 * tensor_bytes + estimate_working_memory_bytes(manifest, block_index, position_count)


def _check_form(block: Block, job: JobInput, output: bytes) -> Verdict | None:
    if has_forged_prefix(job, block.layout.input_row_size_bytes):
        return Verdict(True, False, math.inf, "the input does not start with the failed job's committed input")
    if not is_job_admissible(block.manifest, block.block_index, job):
        is_mismatch = is_refused_by_every_member(block.manifest, block.block_index, job.payload)
        return Verdict(is_mismatch, True, math.inf if is_mismatch else 0.0, "the input is inadmissible")
    if not block.layout.has_output_size(job, output):
        expected_size_bytes = block.layout.count_output_rows(job) * block.layout.output_row_size_bytes
        return Verdict(True, False, math.inf, f"the output has {len(output)} bytes; expected {expected_size_bytes}")
    return None


def _judge_job(
    block: Block,
    job: JobInput,
    prefix: bytes,
    output: bytes,
    replayed: Array,
    has_exact_tokens: bool,
    on_suspicion: SuspicionCallback,
    allows_alignment: bool = True,
) -> Verdict:
    claimed = block.layout.read_output_states(output)
    inputs = block.embed_input(job.payload)[block.layout.get_first_output_position(job) :]
    scores = compute_token_scores(claimed, replayed, inputs, block.layout.is_output_rounded)
    gap_verdict = Verdict(False, False, 0.0, "")
    floor = block.manifest.contract.tolerance_floor
    if block.layout.routing_size_bytes and scores.max() > floor and np.isfinite(replayed).all():  # A tie may flip.
        routing = read_routing_claim(block.layout, job, prefix, output)
        replayed = block.compute_routed_states(job, router := ClaimedRouter(routing, block.layout.start_layer))
        gap_verdict = _judge_gaps(block, job, routing, np.fmax.reduce(router.gaps), on_suspicion)
        if gap_verdict.is_mismatch:
            return gap_verdict
        scores = compute_token_scores(claimed, replayed, inputs, block.layout.is_output_rounded)
    max_score = float(scores.max(initial=0))
    if max_score <= floor:
        verdict = Verdict(False, False, max_score, "")
    elif not np.isfinite(replayed).all():
        return Verdict(False, True, max_score, "the block's weights overflow float32 on this input")
    else:
        # One token convicts. It needs no later position, and no other output of the last layer, so it is tried first.
        row = int(np.argmax(scores >= min(max_score, MAX_TOLERANCE)))
        routing = read_routing_claim(block.layout, job, prefix, output)
        verdict = _judge_adaptively(block, job, claimed[: row + 1], row, routing, on_suspicion, allows_alignment)
        if not verdict.is_mismatch and len(claimed) > 1:
            verdict = _judge_adaptively(block, job, claimed, 0, routing, on_suspicion, allows_alignment)
    if verdict.is_mismatch:
        return verdict
    verdict = gap_verdict if gap_verdict.has_unverified_token else verdict
    return _check_tokens(block, job, output, has_exact_tokens) or verdict


def _judge_gaps(
    block: Block, job: JobInput, routing: RoutingClaim, gaps: Array, on_suspicion: SuspicionCallback
) -> Verdict:
    """`gaps` has each position's largest gap. The first wide one needs no later position, so it is tried alone."""
    verdict, positions = Verdict(False, False, 0.0, ""), np.flatnonzero(gaps > MAX_TIE_GAP).tolist()

    def on_run(run_index: int) -> None:
        if run_index == SUSPICION_RUN_COUNT:
            on_suspicion(job)

    for position in sorted({*positions[:1], *positions[-1:]}):
        payload = job.payload[: (position + 1) * block.layout.input_row_size_bytes]
        if (verdict := judge_expert_gaps(block, payload, routing, BIAS_SIGNS, TOLERANCE_FACTOR, on_run)).is_mismatch:
            break
    return verdict


def _judge_adaptively(
    block: Block,
    job: JobInput,
    claimed: Array,
    first_row: int,
    routing: RoutingClaim,
    on_suspicion: SuspicionCallback,
    allows_alignment: bool = True,
    noisy_dtype: FloatDtype = VALUE_DTYPE,
) -> Verdict:
    """Judge the output rows from `first_row` to `len(claimed)` against a float64 reference and noisy runs."""
    contract, claimed = block.manifest.contract, claimed[first_row:]
    first_position = block.layout.get_first_output_position(job) + first_row
    payload = job.payload[: (first_position + len(claimed)) * block.layout.input_row_size_bytes]
    states, router = block.embed_input(payload), ClaimedRouter(routing, block.layout.start_layer)
    inputs = states[first_position:]
    trace = ReferenceTrace(seed := blake3(payload).digest(), len(states))
    reference = block.compute_reference(states.astype(REFERENCE_DTYPE), np.matmul, router, first_position, trace)
    scores = compute_token_scores(claimed, reference, inputs, block.layout.is_output_rounded)
    tolerances, noise_scores = np.full(len(scores), contract.tolerance_floor), np.zeros(len(scores))
    drift, aligned_squares = Drift(contract.drift_bound, seed), np.zeros(len(scores))
    for run_index, bias_sign in enumerate(BIAS_SIGNS):
        if not find_outliers(scores, tolerances).any():
            break  # Tolerances only grow, so further runs cannot convict.
        if run_index == SUSPICION_RUN_COUNT:
            on_suspicion(job)
        # Noisy runs are not rounded to int16: the allowance would hide their error, but not all of a member's.
        noisy_router = PinnedRouter(router)
        matmul = NoisyMatmul(drift, bias_sign, uses_kernels=noisy_dtype == VALUE_DTYPE)
        noisy_states = states.astype(noisy_dtype, copy=False)
        noisy = block.compute_reference(noisy_states, matmul, noisy_router, first_position, trace.create_observer())
        decided_count = trace.count_stable_positions()
        tolerances[max(0, decided_count - first_position) :] = np.inf
        noise_scores = np.maximum(noise_scores, compute_token_scores(noisy, reference, inputs))
        tolerances = np.maximum(tolerances, TOLERANCE_FACTOR * noise_scores)
        aligned_squares += np.square(project_errors(noisy, claimed, reference, inputs, block.layout.is_output_rounded))
        aligned = allows_alignment * compute_alignment_factor(block) * np.sqrt(aligned_squares / len(BIAS_SIGNS))
        # The member chooses that direction, so it leaves a token unverified only if it explains a gross error.
        is_explained = (scores > MAX_TOLERANCE) & (scores <= aligned)
        tolerances = np.maximum(tolerances, np.where(is_explained, aligned, np.minimum(aligned, MAX_TOLERANCE)))
        early_tolerances = _compute_early_tolerances(
            np.maximum(tolerances, aligned), float(trace.errors.max()), run_index + 1
        )
        if ((scores > early_tolerances) & find_outliers(scores, tolerances)).any():
            scores = np.where(scores > early_tolerances, scores, 0)
            break
    # An unstable position cannot convict, but a small score that an honest run has reached there still passes.
    floors = np.maximum(contract.tolerance_floor, np.minimum(noise_scores, MAX_TOLERANCE / TOLERANCE_FACTOR))
    return create_verdict(scores, tolerances, floors, first_position)


def compute_alignment_factor(block: Block) -> float:
    """Return the largest ratio of a member's error in one direction to the RMS of the noise in that direction.

    An input that is fitted to a member's drift makes the errors of a position's N product elements add up, which is
    at most sqrt(N) times their independent sum. A noisy run has at least two such sums.
    """
    architecture, layers = block.manifest.architecture, block.manifest.blocks[block.block_index].layers
    return math.sqrt(architecture.count_parameters(layers) / architecture.hidden_size / 2)


def _compute_early_tolerances(tolerances: Array, norm_error: float, run_count: int) -> Array:
    """Return the scores above which a token convicts without the remaining runs.

    A sum of uniform errors has a density of at most 1 / (sqrt(6) deviations). So all runs are `factor` times smaller
    than an honest error with at most _EARLY_STOP_PROBABILITY. That holds while errors are linear, so no norm may leave
    its linear range at `factor` times its error either.
    """
    factor = _MAX_HONEST_ERROR * 2 / math.sqrt(6) * _EARLY_STOP_PROBABILITY ** (-1 / run_count)
    if run_count < MIN_CONCLUSIVE_RUN_COUNT or factor * norm_error > _MAX_LINEAR_NORM_ERROR:
        return np.full_like(tolerances, np.inf)
    early_tolerances: Array = tolerances * (factor / TOLERANCE_FACTOR)
    return early_tolerances


def find_outliers(scores: Array, tolerances: Array) -> Array:
    """Return, per token, whether its score is a mismatch."""
    is_outlier: Array = (scores > tolerances) & ((tolerances <= MAX_TOLERANCE) | np.isinf(scores))
    return is_outlier


def create_verdict(scores: Array, tolerances: Array, floor: float | Array, first_position: int) -> Verdict:
    """`floor` is the largest score that passes an infinite tolerance."""
    max_score = float(scores.max(initial=0))
    if (is_outlier := find_outliers(scores, tolerances)).any():
        row = int(is_outlier.argmax())
        reason = f"position {first_position + row} has score={scores[row]:.3g}, above tolerance={tolerances[row]:.3g}"
        return Verdict(True, False, max_score, reason)
    # A tolerance above MAX_TOLERANCE still passes a score of the size of the noise that MAX_TOLERANCE allows.
    max_scores = np.where(np.isinf(tolerances), floor, MAX_TOLERANCE / TOLERANCE_FACTOR)
    if (is_unverified := (tolerances > MAX_TOLERANCE) & (scores > max_scores)).any():
        row = int(is_unverified.argmax())
        reason = f"position {first_position + row} is ill-conditioned: tolerance={tolerances[row]:.3g}"
        return Verdict(False, True, max_score, reason)
    return Verdict(False, False, max_score, "")


def _check_tokens(block: Block, job: JobInput, output: bytes, has_exact_tokens: bool = True) -> Verdict | None:
    """Return a mismatch if a token does not follow from the state that the member committed to beside it."""
    if not block.layout.is_last:
        return None
    head = block.get_head()
    token_ids = block.layout.view_output_tokens(output)[:, 0].tolist()
    states = block.layout.read_output_states(output)
    if has_exact_tokens:
        row = head.find_wrong_token(job, states, token_ids)
    else:
        margin = head.compute_logit_margin(block.manifest.contract.drift_bound)
        row = head.find_implausible_token(job, states, token_ids, margin)
    if row is None:
        return None
    reason = f"token_id={token_ids[row]} does not follow from the state at position {job.prompt_token_count - 1 + row}"
    return Verdict(True, False, math.inf, reason)
