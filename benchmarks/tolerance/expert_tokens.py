"""Traces the greedy tokens of a mixture of experts that differ from those of transformers.

    python -m benchmarks.tolerance.expert_tokens gpt_oss --prompt-count 120

Each answer is compared twice: with transformers' own experts, and with those that the drifting blocks ran.
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np
import torch

from shardex.manifest.schema import KvDtype
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import TOKEN_SIZE_BYTES, Sampling
from shardex.model.reference import encode_tokens, open_model
from tests.model.checkpoints import VOCABULARY_SIZE, create_config, write_checkpoint
from tests.model.routed_oracle import compute_routed_logits

PROMPT_LENGTH, OUTPUT_TOKEN_COUNT, BLOCK_COUNT = 200, 400, 4
MAX_LOGIT_GAP = 2e-3  # That of tests/e2e/test_families.py.


def measure_tokens(directory: Path, family: str, prompt_count: int, kv_dtype: KvDtype) -> dict[str, float]:
    config = create_config(family, num_hidden_layers=8, max_position_embeddings=1024, initializer_range=0.1)
    oracle = write_checkpoint(directory, config).requires_grad_(False)
    manifest, tensors = open_model(directory, BLOCK_COUNT, kv_dtype=kv_dtype)
    blocks, results = [Block(manifest, index, tensors, 1e-6) for index in range(BLOCK_COUNT)], []
    for seed in range(prompt_count):
        token_ids = np.random.default_rng(seed).integers(VOCABULARY_SIZE, size=PROMPT_LENGTH).tolist()
        caches, payload = [block.create_cache(1024) for block in blocks], encode_tokens(token_ids)
        for _ in range(OUTPUT_TOKEN_COUNT):
            for block, cache in zip(blocks, caches, strict=True):
                (payload,) = block.run_steps([BlockStep(cache, payload, Sampling())])
            token_ids.append(int.from_bytes(payload := payload[-TOKEN_SIZE_BYTES:], "little"))
        choices = blocks[-1].layout.read_trace_choices(bytes(caches[-1].expert_choices))
        routed_logits, expert_gap = compute_routed_logits(oracle, token_ids[:-1], PROMPT_LENGTH, choices)
        own_logits = oracle(torch.tensor([token_ids[:-1]])).logits[0, PROMPT_LENGTH - 1 :]
        indices = range(OUTPUT_TOKEN_COUNT), token_ids[PROMPT_LENGTH:]
        results.append([expert_gap, *((each.amax(1) - each[indices]).max() for each in (own_logits, routed_logits))])
    expert_gaps, own_gaps, routed_gaps = np.array(results).T
    return {
        "different_answer_count": int((own_gaps >= MAX_LOGIT_GAP).sum()),
        "different_without_flip_count": int(((own_gaps >= MAX_LOGIT_GAP) & (expert_gaps <= 0)).sum()),
        "different_with_equal_experts_count": int((routed_gaps >= MAX_LOGIT_GAP).sum()),
        "max_logit_gap": own_gaps.max(),
        "max_logit_gap_with_equal_experts": routed_gaps.max(),
        "max_expert_gap": expert_gaps.max(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("family")
    parser.add_argument("--prompt-count", type=int, default=120)
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        print(json.dumps(measure_tokens(Path(name), arguments.family, arguments.prompt_count, arguments.kv_dtype)))


if __name__ == "__main__":
    main()
