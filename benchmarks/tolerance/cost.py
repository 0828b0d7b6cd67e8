"""The judge's CPU time for a pass and for two convictions, in replays, on an inner block with random weights.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.cost --shape 14b --format bf16 --layer-count 7

The cheater returns its input for the first position, or for the last.
"""

import argparse
import json
import time
import tracemalloc
from collections.abc import Callable

import numpy as np

from benchmarks.blocks import FORMATS, SHAPES, create_block
from shardex.audit.judge import estimate_working_memory_bytes, judge_jobs
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.wire import encode_states
from shardex.node.memory import raise_heap_thresholds


def measure_cpu_s(function: Callable[[], object], repeat_count: int) -> float:
    durations_s = []
    for _ in range(repeat_count):
        started_at_s = time.process_time()
        function()
        durations_s.append(time.process_time() - started_at_s)
    return float(np.median(durations_s))


def measure_job(block: Block, position_count: int, repeat_count: int, has_memory: bool) -> dict[str, float]:
    states = np.random.default_rng(0).standard_normal((position_count, block.layout.hidden_size))
    job = JobInput(encode_states(states, "int16"), position_count, Sampling())
    (output,), size_bytes = block.replay([job]), block.layout.output_row_size_bytes
    outputs = {
        "pass": output,
        "first_position": job.payload[:size_bytes] + output[size_bytes:],
        "last_position": output[:-size_bytes] + job.payload[-size_bytes:],
    }

    def judge_output(name: str) -> None:
        assert judge_jobs(block, [(job, outputs[name])])[0].is_mismatch == (name != "pass")

    replay_s = measure_cpu_s(lambda: block.replay([job]), repeat_count)
    results = {"position_count": position_count, "replay_ms": 1000 * replay_s}
    results |= {name: measure_cpu_s(lambda name=name: judge_output(name), repeat_count) / replay_s for name in outputs}
    if has_memory:
        tracemalloc.start()
        judge_output("last_position")
        results["peak_mib"] = tracemalloc.get_traced_memory()[1] / 2**20
        results["reserved_mib"] = estimate_working_memory_bytes(block.manifest, 1, position_count) / 2**20
        tracemalloc.stop()
    return {name: round(value, 2) for name, value in results.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shape", choices=SHAPES, default="tiny")
    parser.add_argument("--format", choices=FORMATS, default="f32")
    parser.add_argument("--layer-count", type=int, default=1)
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    parser.add_argument("--position-counts", nargs="+", type=int, default=[1155])
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--memory", action="store_true", help="also compare the peak memory with its estimate")
    arguments = parser.parse_args()
    raise_heap_thresholds()
    block, _ = create_block(arguments.shape, arguments.format, 1, arguments.kv_dtype, arguments.layer_count)
    for position_count in arguments.position_counts:
        print(json.dumps(measure_job(block, position_count, arguments.repeat_count, arguments.memory)), flush=True)


if __name__ == "__main__":
    main()
