"""Count the outcomes of honest members' checks on sampled chat answers.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.chat MODEL_DIRECTORY --request-count 1000

The model must use ChatML. Its members have drift at the contract's bound, and decode step by step. The questions quote
Python's reference manual. The exit status is 1 after a conviction, or if 1 check in 1,000 is undecided.
"""

import argparse
import collections
import json
import sys
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
from tokenizers import Tokenizer

from shardex.audit.judge import judge_jobs
from shardex.audit.policy import select_outcome
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import TOKEN_SIZE_BYTES, JobInput, Sampling
from shardex.model.reference import encode_tokens, open_model

BATCH_SIZE, BLOCK_COUNT, OUTPUT_TOKEN_COUNT = 25, 4, 32
SYSTEM_TURN = "<|im_start|>system\nYou are a helpful AI assistant named SmolLM, trained by Hugging Face<|im_end|>\n"
QUESTIONS = ("Explain this: {}", "Summarize: {}", "Is this true? {}", "Translate into French: {}", "{}?", "Rhyme: {}")


def create_prompt(words: list[str], generator: np.random.Generator) -> str:
    start = generator.integers(len(words) - 40)
    question = generator.choice(QUESTIONS).format(" ".join(words[start : start + generator.integers(1, 40)]))
    return f"{SYSTEM_TURN}<|im_start|>user\n{question}<|im_end|>\n<|im_start|>assistant\n"


def generate_edges(members: list[Block], jobs: list[JobInput]) -> list[list[bytes]]:
    """Return each edge of each of `jobs`, whose payloads are prompts."""
    caches = [[each.create_cache(job.prompt_token_count + OUTPUT_TOKEN_COUNT) for job in jobs] for each in members]
    edges, payloads = [[b""] * len(jobs) for _ in range(BLOCK_COUNT + 1)], [job.payload for job in jobs]
    for _ in range(OUTPUT_TOKEN_COUNT):
        for index in range(BLOCK_COUNT + 1):
            edges[index] = [edge + payload for edge, payload in zip(edges[index], payloads, strict=True)]
            if index < BLOCK_COUNT:
                steps = map(BlockStep, caches[index], payloads, (job.sampling for job in jobs))
                payloads = members[index].run_steps(list(steps))
        payloads = [payload[-TOKEN_SIZE_BYTES:] for payload in payloads]
    return edges


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--request-count", type=int, default=1000)
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="float32")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    manifest, tensors = open_model(arguments.model_directory, BLOCK_COUNT, "int16", kv_dtype=arguments.kv_dtype)
    members = [Block(manifest, index, tensors, manifest.contract.drift_bound) for index in range(BLOCK_COUNT)]
    judges = [Block(manifest, index, tensors) for index in range(BLOCK_COUNT)]
    tokenizer = Tokenizer.from_file(str(arguments.model_directory / "tokenizer.json"))
    words, generator = " ".join(topics.values()).split(), np.random.default_rng(arguments.seed)
    counts, max_score = collections.Counter[str](), 0.0
    for start in range(0, arguments.request_count, BATCH_SIZE):
        prompts = [tokenizer.encode(create_prompt(words, generator)).ids for _ in range(BATCH_SIZE)]
        jobs = [JobInput(encode_tokens(ids), len(ids), Sampling(0.7, 0.9, start + i)) for i, ids in enumerate(prompts)]
        edges = generate_edges(members, jobs)
        for judge, inputs, outputs in zip(judges, edges, edges[1:], strict=False):
            claims = [
                (JobInput(payload, job.prompt_token_count, job.sampling), output)
                for job, payload, output in zip(jobs, inputs, outputs, strict=True)
            ]
            for verdict in judge_jobs(judge, claims):
                counts[select_outcome(verdict).name.lower()] += 1
                max_score = max(max_score, verdict.score)
    print(json.dumps({**counts, "max_score": max_score}))
    sys.exit(bool(counts["convicted"] or 1000 * counts["undecided"] >= counts.total()))


if __name__ == "__main__":
    main()
