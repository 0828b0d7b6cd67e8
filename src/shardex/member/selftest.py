"""Predicts the audit result: runs probes as a member does, and judges them against the float64 reference."""

from typing import NamedTuple

from shardex.audit.judge import judge_jobs, judge_states
from shardex.audit.probe import create_probe_input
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

    `judge_jobs` alone would pass a machine whose float32 error is consistent, since it first compares with a local
    float32 replay. A replica's replay is on another machine, so the states are judged against float64 as well.
    """
    seeds = range(first_seed, first_seed + PROBE_COUNT)
    jobs = [create_probe_input(block.manifest, block.block_index, seed) for seed in seeds]
    claims = [(job, _run_job_in_steps(block, job)) for job in jobs]
    verdicts = []
    for claim in claims:
        verdicts.append(judge_states(reference_block, *claim))
        if verdicts[-1].is_mismatch:  # Each takes up to 32 noisy runs in float64.
            break
    max_score = max(verdict.score for verdict in verdicts)
    verdicts += [] if verdicts[-1].is_mismatch else judge_jobs(reference_block, claims)
    failure = next((each.reason for each in verdicts if each.is_mismatch), "")
    return SelftestResult(block.block_index, max_score, block.manifest.contract.tolerance_floor, failure)


def _run_job_in_steps(block: Block, job: JobInput) -> bytes:
    """Run one prefill step and then one step per position, as in a generation."""
    row_size_bytes = block.layout.input_row_size_bytes
    prompt_size_bytes = job.prompt_token_count * row_size_bytes
    offsets = range(prompt_size_bytes, len(job.payload), row_size_bytes)
    payloads = [job.payload[:prompt_size_bytes], *(job.payload[start : start + row_size_bytes] for start in offsets)]
    cache = block.create_cache(block.layout.count_positions(job.payload))
    rows = b"".join(block.run_steps([BlockStep(cache, payload, job.sampling)])[0] for payload in payloads)
    return block.layout.create_trace(cache.expert_choices, job.prompt_token_count) + rows
