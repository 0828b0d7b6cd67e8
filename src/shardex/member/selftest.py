"""Predicts the audit result: runs probes as a member does, and scores them against the float64 reference."""

from typing import NamedTuple

from shardex.audit.judge import judge_jobs
from shardex.audit.probe import create_probe_input
from shardex.audit.routing import ClaimedRouter, read_routing_claim
from shardex.audit.score import compute_token_scores
from shardex.model.arrays import REFERENCE_DTYPE
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import JobInput

PROBE_COUNT = 8


class SelftestResult(NamedTuple):
    block_index: int
    max_score: float
    tolerance_floor: float
    failure: str  # Empty if the block passed.


def check_block(block: Block, reference_block: Block, first_seed: int) -> SelftestResult:
    """`reference_block` has the same weights without drift.

    The judge alone would pass a machine whose float32 error is consistent, since it first compares with a local
    float32 replay. A replica's replay is on another machine, so the score is taken against float64 as well.
    """
    seeds = range(first_seed, first_seed + PROBE_COUNT)
    jobs = [create_probe_input(block.manifest, block.block_index, seed) for seed in seeds]
    claims = [(job, _run_job_in_steps(block, job)) for job in jobs]
    max_score = 0.0
    for job, output in claims:
        first_position = block.layout.get_first_output_position(job)
        router = ClaimedRouter(read_routing_claim(block.layout, job, b"", output), block.layout.start_layer)
        reference = reference_block.compute_routed_states(job, router, REFERENCE_DTYPE)
        inputs = reference_block.embed_input(job.payload)[first_position:]
        scores = compute_token_scores(
            block.layout.read_output_states(output), reference, inputs, block.layout.is_output_rounded
        )
        max_score = max(max_score, float(scores.max()))
    floor = block.manifest.contract.tolerance_floor
    failure = next((verdict.reason for verdict in judge_jobs(reference_block, claims) if verdict.is_mismatch), "")
    if not failure and max_score > floor:
        failure = f"score={max_score:.3g} is above tolerance_floor={floor:g}"
    return SelftestResult(block.block_index, max_score, floor, failure)


def _run_job_in_steps(block: Block, job: JobInput) -> bytes:
    """Run one prefill step and then one step per position, as in a generation."""
    row_size_bytes = block.layout.input_row_size_bytes
    prompt_size_bytes = job.prompt_token_count * row_size_bytes
    offsets = range(prompt_size_bytes, len(job.payload), row_size_bytes)
    payloads = [job.payload[:prompt_size_bytes], *(job.payload[start : start + row_size_bytes] for start in offsets)]
    cache = block.create_cache(block.layout.count_positions(job.payload))
    return b"".join(block.run_steps([BlockStep(cache, payload, job.sampling)])[0] for payload in payloads)
