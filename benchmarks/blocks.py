"""Speed of one block with random weights, by shape, weight format and thread count, in one process.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.blocks --shapes 135m 14b --formats bf16 q4 --thread-counts 1 4

Each cell is the median of milliseconds per pass, then the rate of weight reads or of arithmetic.
"""

import argparse
import itertools

import numpy as np

from benchmarks.kernels import measure_ms
from shardex.manifest.schema import (
    STANDIN_KV_DTYPE,
    Architecture,
    BlockEntry,
    FileEntry,
    KvDtype,
    Manifest,
    NumericContract,
)
from shardex.model.arrays import BFLOAT16_DTYPE, VALUE_DTYPE, Array
from shardex.model.execution.block import Block, BlockStep
from shardex.model.kernels.program import GROUP_SIZE
from shardex.model.layout import get_tensor_shapes
from shardex.model.quantization import Q4_DTYPE, Q8_DTYPE, quantize_values
from shardex.model.wire import encode_states

# Hidden size, intermediate size, layers per block, heads and KV heads.
SHAPES = {
    "tiny": (128, 352, 1, 4, 4),
    "135m": (576, 1536, 30, 9, 3),
    "1.7b": (2048, 8192, 6, 32, 32),
    "14b": (5120, 13824, 2, 40, 8),
}
FORMATS = {"f32": VALUE_DTYPE, "bf16": BFLOAT16_DTYPE, "q8": Q8_DTYPE, "q4": Q4_DTYPE}


def create_tensor(shape: tuple[int, ...], dtype: np.dtype) -> Array:
    """Return a matrix whose rows are windows of one random row, which takes no memory until a block copies it."""
    if len(shape) == 1:
        return np.ones(shape, VALUE_DTYPE)
    step = GROUP_SIZE if dtype.names else 1
    row = np.random.default_rng().standard_normal((1, shape[1] + step * (shape[0] - 1))) / shape[1] ** 0.5
    row = quantize_values(row, dtype) if dtype.names else row.astype(dtype)
    return np.lib.stride_tricks.sliding_window_view(row[0], shape[1] // step)


def create_block(
    shape_name: str, format_name: str, thread_count: int, kv_dtype: KvDtype = STANDIN_KV_DTYPE, layer_count: int = 0
) -> tuple[Block, int]:
    """Return an inner block and the size of its weights in bytes."""
    hidden_size, mlp_size, default_layer_count, head_count, kv_head_count = SHAPES[shape_name]
    layer_count = layer_count or default_layer_count
    sizes = hidden_size, mlp_size, layer_count + 2, head_count, kv_head_count, hidden_size // head_count
    architecture = Architecture(*sizes, 64, 8192, 1e-5, 1e4)
    bounds = itertools.pairwise([0, 1, layer_count + 1, layer_count + 2])
    entries = tuple(BlockEntry(*pair, FileEntry("", ())) for pair in bounds)
    manifest = Manifest(1, shape_name, "", architecture, NumericContract(wire_dtype="int16"), entries, (), (), 1)
    manifest = manifest.replace_kv_dtype(kv_dtype)
    shapes = get_tensor_shapes(architecture, range(1, layer_count + 1))
    tensors = {name: create_tensor(shape, FORMATS[format_name]) for name, shape in shapes.items()}
    return Block(manifest, 1, tensors, thread_count=thread_count), sum(tensor.nbytes for tensor in tensors.values())


def measure_pass(block: Block, stream_count: int, cached_count: int, row_count: int, duration_s: float) -> float:
    def create_payload(count: int) -> bytes:
        return encode_states(np.random.default_rng().standard_normal((count, block.layout.hidden_size)), "int16")

    payload = create_payload(row_count)
    steps = [BlockStep(block.create_cache(cached_count + row_count), payload) for _ in range(stream_count)]
    if cached_count:
        block.run_steps([BlockStep(step.cache, create_payload(cached_count)) for step in steps])

    def run_pass() -> None:
        for step in steps:
            step.cache.truncate(cached_count)
        block.run_steps(steps)

    return measure_ms(run_pass, duration_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=["135m"])
    parser.add_argument("--formats", nargs="+", choices=FORMATS, default=["bf16", "q8", "q4"])
    parser.add_argument("--thread-counts", nargs="+", type=int, default=[1, 4])
    parser.add_argument("--passes", nargs="+", default=["1x8+1", "4x8+1", "16x8+1", "1x0+128"], help="COUNTxCACHED+NEW")
    parser.add_argument("--duration-s", type=float, default=0.7)
    arguments = parser.parse_args()
    for case in itertools.product(arguments.shapes, arguments.formats, arguments.thread_counts):
        block, size_bytes = create_block(*case)
        flop_count = 2 * block.manifest.architecture.count_parameters(range(SHAPES[case[0]][2]))
        cells = []
        for name in arguments.passes:
            stream_count, cached_count, row_count = map(int, name.replace("x", "+").split("+"))
            duration_ms = measure_pass(block, stream_count, cached_count, row_count, arguments.duration_s)
            total_count = stream_count * row_count
            amount, unit = (size_bytes, "GB/s") if total_count == 1 else (flop_count * total_count, "GFLOP/s")
            cells.append(f"{name}: {duration_ms:.4g} ms, {amount / duration_ms / 1e6:.0f} {unit}")
        print(*case, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
