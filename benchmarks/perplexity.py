"""Perplexity of a model as it is published, by the method of llama-perplexity: the second half of each chunk counts.

python -m benchmarks.perplexity MODEL_DIRECTORY TEXT_FILE --quantize q4
"""

import argparse
import math
from pathlib import Path

import numpy as np
from tokenizers import Tokenizer

from shardex.model.checkpoints.packing import PackingOptions, pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens
from shardex.node.resources import measure_core_count
from shardex.trust.identity import Identity

CHUNK_LENGTH = 512


def compute_losses(blocks: list[Block], token_ids: list[int]) -> list[float]:
    prompt_count = CHUNK_LENGTH // 2 + 1
    payload = encode_tokens(token_ids[:-1])
    for block in blocks[:-1]:
        (payload,) = block.replay([JobInput(payload, prompt_count, Sampling())])
    (states,) = blocks[-1].compute_states([JobInput(payload, prompt_count, Sampling())])
    rows = zip(blocks[-1].get_head().iterate_logits(states), token_ids[prompt_count:], strict=True)
    return [np.logaddexp.reduce(logits, dtype=np.float64) - logits[token_id] for logits, token_id in rows]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("text_path", type=Path)
    parser.add_argument("--quantize", choices=["q8", "q4"])
    parser.add_argument("--chunk-count", type=int, default=20)
    arguments = parser.parse_args()
    directory, options = arguments.model_directory, PackingOptions(quantization=arguments.quantize)
    manifest = pack_model(directory, "model", Identity.generate(), options).manifest.content
    blocks = [
        Block(manifest, index, read_tensors(read_block_file(directory, manifest, index)), 0, measure_core_count())
        for index in range(len(manifest.blocks))
    ]
    token_ids = Tokenizer.from_file(str(directory / "tokenizer.json")).encode(arguments.text_path.read_text()).ids
    starts = range(0, len(token_ids) - CHUNK_LENGTH + 1, CHUNK_LENGTH)[: arguments.chunk_count]
    losses = [compute_losses(blocks, token_ids[start : start + CHUNK_LENGTH]) for start in starts]
    size_bytes = sum(block.file.size_bytes for block in manifest.blocks)
    print(f"perplexity={math.exp(np.mean(losses)):.4f} chunk_count={len(losses)} size_bytes={size_bytes}")


if __name__ == "__main__":
    main()
