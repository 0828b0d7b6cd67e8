"""Verdicts on mixtures of experts: honest members with drift, and members that run one expert fewer.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.experts qwen3_moe --request-count 100

The weights are random. The routing has the shape of Qwen3-30B-A3B, Mixtral-8x7B, gpt-oss-20b, GLM-4.5-Air,
Qwen3-Next or Qwen3.5-35B-A3B, and a request that of `full`.
"""

import argparse
import asyncio
import json
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.tolerance.members import SkippingRouter, encode_edge, run_routed_job
from benchmarks.tolerance.ties import create_tied_states
from shardex.audit.judge import judge_jobs, replay_job
from shardex.audit.span import judge_span_states
from shardex.manifest.schema import KvDtype
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens, open_model
from tests.model.checkpoints import VOCABULARY_SIZE, create_config, write_checkpoint

SIZES = {"hidden_size": 256, "num_attention_heads": 4, "num_hidden_layers": 16, "max_position_embeddings": 1 << 16}
RECURRENT_SIZES = {
    "head_dim": 64,
    "linear_num_value_heads": 4,
    "linear_key_head_dim": 128,
    "linear_value_head_dim": 128,
}
ROUTING = {
    "qwen3_moe": {"num_experts": 128, "num_experts_per_tok": 8, "moe_intermediate_size": 64},
    "mixtral": {},
    "gpt_oss": {"num_local_experts": 32, "intermediate_size": 64, "head_dim": 64, "sliding_window": 128},
    "glm4_moe": {"n_routed_experts": 128, "num_experts_per_tok": 8, "moe_intermediate_size": 64, "head_dim": 64},
    "qwen3_next": {"num_experts": 512, "num_experts_per_tok": 10, "moe_intermediate_size": 32} | RECURRENT_SIZES,
    "qwen3_5_moe_text": {"num_experts": 256, "num_experts_per_tok": 8, "moe_intermediate_size": 64} | RECURRENT_SIZES,
}
BLOCK_COUNT = 4
OUTPUT_TOKEN_COUNT = 211
TIE_COUNT = 52


def judge_tied_job(judges: list[Block], previous_job: JobInput, job: JobInput) -> dict[str, int]:
    """The last member returns its input with wrong choices, after an accomplice has made near ties exact."""
    previous, last = judges[-2:]
    states = create_tied_states(last, last.embed_input(job.payload), job.prompt_token_count - 1, TIE_COUNT)
    job = replace(job, payload=previous.layout.replace_output_states(job.payload, states))
    choices = bytes(len(states) * last.layout.routing_size_bytes)
    output = last.encode_output(job, states[job.prompt_token_count - 1 :], choices)
    (verdict,) = judge_jobs(last, [(job, last.layout.create_trace(choices, job.prompt_token_count) + output)])
    (previous_verdict,) = judge_jobs(previous, [(previous_job, job.payload)])
    return {"tied": 1, "tied_convicted": verdict.is_mismatch, "accomplice_convicted": previous_verdict.is_mismatch}


def measure_verdicts(
    directory: Path, request_count: int, tied_request_count: int, prompt_length: int, drift: float, kv_dtype: KvDtype
) -> dict[str, float]:
    manifest, tensors = open_model(directory, BLOCK_COUNT, kv_dtype=kv_dtype)
    manifest = replace(manifest, contract=replace(manifest.contract, drift_bound=drift))
    judges, members = ([Block(manifest, index, tensors, error) for index in range(BLOCK_COUNT)] for error in (0, drift))

    async def replay(block_index: int, job: JobInput, *options) -> bytes:
        return replay_job(judges[block_index], job, *options)

    counts, honest_scores, cheater_scores = Counter(), [], []
    for seed in range(request_count):
        token_ids = np.random.default_rng(seed).integers(VOCABULARY_SIZE, size=prompt_length + OUTPUT_TOKEN_COUNT)
        job = previous_job = first_job = JobInput(encode_tokens(token_ids), prompt_length, Sampling())
        for index, (judge, member) in enumerate(zip(judges, members, strict=True)):
            ((states, choices),), ((_, expected_choices),) = member._run_jobs([job]), judge._run_jobs([job])
            (verdict,) = judge_jobs(judge, [(job, output := encode_edge(member, job, states, choices))])
            counts.update(honest=1, convicted=verdict.is_mismatch, undecided=verdict.has_unverified_token)
            honest_scores.append(verdict.score)
            if choices != expected_choices:
                (blind,) = judge_jobs(judge, [(job, encode_edge(judge, job, states, expected_choices))])
                counts.update(flipped=1, convicted_if_undeclared=blind.is_mismatch)
            if seed % 5 == 0:
                (verdict,) = judge_jobs(judge, [(job, run_routed_job(judge, job, SkippingRouter()))])
                counts.update(cheating=1, cheating_convicted=verdict.is_mismatch)
                cheater_scores.append(verdict.score)
            if index == BLOCK_COUNT - 1 and seed < tied_request_count:
                counts.update(judge_tied_job(judges, previous_job, job))
            if index % 2:
                verdict = asyncio.run(judge_span_states(replay, manifest, range(index + 1), first_job, output))
                counts.update(
                    spans=1, spans_suspended=verdict.is_mismatch, spans_undecided=verdict.has_unverified_token
                )
            previous_job, job = job, replace(job, payload=output)
    return {**counts, "max_honest_score": max(honest_scores), "min_cheating_score": min(cheater_scores)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family", choices=ROUTING)
    parser.add_argument("--request-count", type=int, default=100)
    parser.add_argument("--tied-request-count", type=int, default=0, help="Requests that `judge_tied_job` repeats.")
    parser.add_argument("--prompt-length", type=int, default=1155)
    parser.add_argument("--drift", type=float, default=1e-6)
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        config = create_config(arguments.family, initializer_range=1 / 16, **SIZES, **ROUTING[arguments.family])
        write_checkpoint(Path(name), config)
        results = measure_verdicts(
            Path(name),
            arguments.request_count,
            arguments.tied_request_count,
            arguments.prompt_length,
            arguments.drift,
            arguments.kv_dtype,
        )
    print(json.dumps(results))


if __name__ == "__main__":
    main()
