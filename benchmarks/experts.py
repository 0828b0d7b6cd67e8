"""Speed of a mixture of experts beside llama.cpp, on one GGUF file with a published model's layers and random weights.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.experts qwen3-30b --llama-bench BUILD/bin/llama-batched-bench

Rates are tokens/s through `--layer-count` layers and a negligible output head. The engines alternate, on all cores that
the process may use. `limit_1` is the rate at which those cores only read the weights of one token.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import gguf
import numba
import numpy as np
from gguf import GGMLQuantizationType as GgufType

from benchmarks.kernels import measure_step
from shardex.model.arrays import allocate_huge_pages
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.execution.block import Block
from shardex.model.reference import open_model

VOCABULARY_SIZE, PROMPT_LENGTH, STREAM_COUNT, CACHED_COUNT = 1024, 512, 16, 32
ROUND_COUNT = 21
# The architecture; the hidden, expert and head size; the numbers of heads, KV heads, experts and active experts.
SHAPES = {
    "qwen3-30b": ("qwen3moe", 2048, 768, 128, 32, 4, 128, 8),
    "gpt-oss-20b": ("gpt-oss", 2880, 2880, 64, 64, 8, 32, 4),
}


def create_tensor(shape: tuple[int, ...], gguf_type: GgufType, gain: float) -> np.ndarray:
    """A matrix is a random sample of a few quantized groups, because quantizing all of it would take minutes."""
    generator, deviation = np.random.default_rng(), gain * shape[-1] ** -0.5
    if gguf_type == GgufType.F32:
        return (deviation * generator.standard_normal(shape)).astype(np.float32)
    groups = gguf.quantize((deviation * generator.standard_normal((4096, 32))).astype(np.float32), gguf_type)
    return groups.take(generator.integers(len(groups), size=np.prod(shape) // 32), 0).reshape(*shape[:-1], -1)


def write_model(path: Path, shape_name: str, layer_count: int, vocabulary_size: int = VOCABULARY_SIZE) -> int:
    """Return the bytes that one token reads. Like gpt-oss's published GGUF file, its attention is Q8_0."""
    name, hidden_size, expert_size, head_size, head_count, kv_head_count, expert_count, active_count = SHAPES[
        shape_name
    ]
    writer, is_gpt_oss, read_size_bytes = gguf.GGUFWriter(path, name), name == "gpt-oss", 0
    writer.add_tokenizer_model("none")
    writer.add_layer_norm_rms_eps(1e-5)
    writer.add_rope_freq_base(150_000.0)
    sizes = {"block_count": layer_count, "context_length": 32_768, "vocab_size": vocabulary_size}
    sizes |= {"embedding_length": hidden_size, "expert_count": expert_count, "expert_used_count": active_count}
    sizes |= dict.fromkeys(["feed_forward_length", "expert_feed_forward_length"], expert_size)
    sizes |= {"attention.head_count": head_count, "attention.head_count_kv": kv_head_count}
    sizes |= dict.fromkeys(["attention.key_length", "attention.value_length"], head_size)
    for key, value in (sizes | ({"attention.sliding_window": 128} if is_gpt_oss else {})).items():
        writer.add_uint32(f"{name}.{key}", value)

    def add_matrix(prefix: str, shape: tuple[int, ...], gguf_type: GgufType, gain: float = 1.0) -> None:
        nonlocal read_size_bytes
        writer.add_tensor(f"{prefix}.weight", values := create_tensor(shape, gguf_type, gain), raw_dtype=gguf_type)
        read_size_bytes += values[:active_count].nbytes if len(shape) == 3 else values.nbytes * (prefix != "token_embd")
        if is_gpt_oss and prefix.startswith("blk"):
            writer.add_tensor(f"{prefix}.bias", np.zeros(shape[:-1], np.float32))

    def add_vector(prefix: str, size: int) -> None:
        writer.add_tensor(f"{prefix}.weight", np.ones(size, np.float32))

    add_matrix("token_embd", (vocabulary_size, hidden_size), GgufType.Q8_0, hidden_size**0.5)
    add_matrix("output", (vocabulary_size, hidden_size), GgufType.Q8_0)
    add_vector("output_norm", hidden_size)
    attention_type, expert_type = (GgufType.Q8_0, GgufType.MXFP4) if is_gpt_oss else (GgufType.Q4_0,) * 2
    vectors = {"attn_norm": hidden_size, "post_attention_norm" if is_gpt_oss else "ffn_norm": hidden_size}
    vectors |= {"attn_sinks": head_count} if is_gpt_oss else {"attn_q_norm": head_size, "attn_k_norm": head_size}
    for prefix in (f"blk.{index}" for index in range(layer_count)):
        for vector_name, size in vectors.items():
            add_vector(f"{prefix}.{vector_name}", size)
        for letter, count in zip("qkv", (head_count, kv_head_count, kv_head_count), strict=True):
            add_matrix(f"{prefix}.attn_{letter}", (count * head_size, hidden_size), attention_type)
        add_matrix(f"{prefix}.attn_output", (hidden_size, head_count * head_size), attention_type, 0.3)
        add_matrix(f"{prefix}.ffn_gate_inp", (expert_count, hidden_size), GgufType.F32)
        for matrix_name in ("gate", "up"):
            add_matrix(f"{prefix}.ffn_{matrix_name}_exps", (expert_count, expert_size, hidden_size), expert_type)
        add_matrix(f"{prefix}.ffn_down_exps", (expert_count, hidden_size, expert_size), expert_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    return read_size_bytes


@numba.njit(nogil=True)
def read_lines(words: np.ndarray, stream_count: int) -> int:
    """Read one word of each cache line, from `stream_count` addresses at once."""
    total, length = 0, len(words) // stream_count
    for index in range(0, length, 8):
        for stream in range(stream_count):
            total += words[stream * length + index]
    return total


def measure_one_stream(block: Block, memory: np.ndarray, thread_count: int, read_size_bytes: int) -> dict[str, float]:
    """Return the rates of decoding and of the best pattern of reads, as medians of rounds that alternate them.

    A shared host's bandwidth changes within a second. Threads take the parts of `memory` in turn, as they take tasks.
    """
    steps_ms, reads_s, parts = [], {count: [] for count in (1, 3, 5, 7, 13)}, np.array_split(memory, 64)
    with ThreadPoolExecutor(thread_count) as pool:
        for _ in range(ROUND_COUNT):
            steps_ms.append(measure_step([block], 1, CACHED_COUNT, 1, duration_s=0.05))
            for stream_count, durations_s in reads_s.items():
                start_s = time.perf_counter()
                list(pool.map(read_lines, parts, [stream_count] * len(parts)))
                durations_s.append(time.perf_counter() - start_s)
    bytes_per_s = memory.nbytes / min(map(np.median, reads_s.values()))
    return {"decode_1": 1000 / np.median(steps_ms), "limit_1": bytes_per_s / read_size_bytes}


def measure_llama(program: Path, path: Path, thread_count: int) -> dict[str, float]:
    def run_case(prompt_length: int, output_length: int, stream_counts: str) -> list[dict[str, float]]:
        command = [program, "-m", path, "-t", thread_count, "-c", 8192, "-npp", prompt_length, "-ntg", output_length]
        command += ["-npl", stream_counts, "--output-format", "jsonl"]
        output = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=True).stdout
        return [json.loads(line) for line in output.splitlines() if line.startswith("{")]

    # The first of each pair faults the weights in.
    *_, single, batch = run_case(CACHED_COUNT, 32, f"{STREAM_COUNT},1,{STREAM_COUNT}")
    *_, prompt = run_case(PROMPT_LENGTH, 1, "1,1")
    return {"decode_1": single["speed_tg"], "decode_16": batch["speed_tg"], "prompt": prompt["speed_pp"]}


def measure_batches(block: Block) -> dict[str, float]:
    cases = {"decode_16": (STREAM_COUNT, CACHED_COUNT, 1), "prompt": (1, 0, PROMPT_LENGTH)}
    return {name: 1000 * case[0] * case[2] / measure_step([block], *case) for name, case in cases.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--llama-bench", type=Path, help="llama.cpp's llama-batched-bench, built for this processor")
    parser.add_argument("--layer-count", type=int, default=8)
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments, thread_count = parser.parse_args(), len(os.sched_getaffinity(0))
    memory = allocate_huge_pages(1 << 30).view(np.int64)
    memory[:] = 1
    with tempfile.TemporaryDirectory() as name:
        read_size_bytes = write_model(path := Path(name, "model.gguf"), arguments.shape, arguments.layer_count)
        manifest, tensors = open_model(resolve_model_directory(str(path)), 1, kv_dtype="int16")
        block = Block(manifest, 0, tensors, thread_count=thread_count)
        for _ in range(arguments.repeat_count):
            rates = {"shardex": measure_one_stream(block, memory, thread_count, read_size_bytes)}
            rates["shardex"] |= measure_batches(block)
            if arguments.llama_bench:
                rates["llama.cpp"] = measure_llama(arguments.llama_bench, path, thread_count)
            print(
                json.dumps({name: {key: round(rate, 1) for key, rate in each.items()} for name, each in rates.items()})
            )


if __name__ == "__main__":
    main()
