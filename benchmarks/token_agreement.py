"""Greedy tokens of a published model that differ from those of transformers in float32, given the same earlier tokens.

    python -m benchmarks.token_agreement MODEL_DIRECTORY --chunk-count 32

The chain has four blocks, int16 edges and drift at the bound. The text is Python's `pydoc_data.topics`.
"""

import argparse
import json
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
import transformers

from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens, open_model

CHUNK_LENGTH = 512


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--chunk-count", type=int, default=32)
    arguments = parser.parse_args()
    directory, chains = arguments.model_directory, {}
    for kv_dtype in ("float32", "int16"):
        manifest, tensors = open_model(directory, 4, "int16", kv_dtype=kv_dtype)
        chains[kv_dtype] = [Block(manifest, index, tensors, manifest.contract.drift_bound) for index in range(4)]
    oracle = transformers.AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    token_ids = transformers.AutoTokenizer.from_pretrained(directory).encode(
        " ".join(" ".join(topics.values()).split())
    )
    chunks = np.reshape(token_ids[: arguments.chunk_count * CHUNK_LENGTH], (-1, CHUNK_LENGTH))
    gaps: dict[str, list[float]] = {kv_dtype: [] for kv_dtype in chains}  # Of the differing tokens' logits.
    for chunk in chunks:
        with torch.inference_mode():
            logits = oracle(torch.tensor(chunk)[None]).logits[0].numpy()
        for kv_dtype, blocks in chains.items():
            edge = encode_tokens(chunk)
            for block in blocks:
                (edge,) = block.replay([JobInput(edge, 1, Sampling())])
            selected_logits = np.take_along_axis(logits, blocks[-1].layout.view_output_tokens(edge), 1)[:, 0]
            gaps[kv_dtype] += [float(gap) for gap in logits.max(1) - selected_logits if gap]
    print(json.dumps({"token_count": chunks.size} | {f"{kv_dtype}_gaps": each for kv_dtype, each in gaps.items()}))


if __name__ == "__main__":
    main()
