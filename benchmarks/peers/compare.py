"""Measure a co-op, llama.cpp RPC and Petals in turn, on the cores that this process may use.

    python -m benchmarks.peers.compare MODEL_DIRECTORY CONVERTED_DIRECTORY --member-count 4 \\
        --llama-cpp-prefix PREFIX --petals-python PYTHON

convert.py writes CONVERTED_DIRECTORY. README.md in this directory says how to install the other systems.
"""

import argparse
import functools
import json
import statistics
import subprocess
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import uvloop

from benchmarks.peers.coop import measure_coop
from benchmarks.peers.llama_cpp import measure_llama_cpp


def measure_petals(python: Path, directory: Path, server_count: int) -> dict[str, float]:
    command = [python, "-m", "benchmarks.peers.petals_swarm", directory, str(server_count)]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()[-1])


def list_systems(arguments: argparse.Namespace) -> dict[str, Callable[[], dict[str, float]]]:
    def run_coop(**settings: object) -> dict[str, float]:
        directory, has_petals = arguments.model_directory, bool(arguments.petals_python)
        return uvloop.run(measure_coop(directory, arguments.member_count, settings, arguments.quantize, has_petals))

    systems = {}
    for count in arguments.thread_counts:
        systems[f"shardex, {count} threads"] = functools.partial(run_coop, max_cores=count)
        if arguments.pipelined:
            systems[f"pipelined, {count} threads"] = functools.partial(
                run_coop, max_cores=count, lockstep_batches=False
            )
    for count in arguments.llama_cpp_thread_counts or arguments.thread_counts:
        if arguments.llama_cpp_prefix:
            gguf_path = arguments.converted_directory / f"{arguments.quantize or 'bf16'}.gguf"
            systems[f"llama.cpp, {count} threads"] = functools.partial(
                measure_llama_cpp, arguments.llama_cpp_prefix, gguf_path, arguments.member_count, count
            )
    if arguments.petals_python:
        systems["Petals"] = functools.partial(
            measure_petals, arguments.petals_python, arguments.converted_directory, arguments.member_count
        )
    return systems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("converted_directory", type=Path)
    parser.add_argument("--member-count", type=int, required=True, help="the model's block count")
    parser.add_argument("--thread-counts", type=int, nargs="+", default=[1], help="per member and per RPC server")
    parser.add_argument("--quantize", choices=("q8", "q4"), help="without it, MODEL_DIRECTORY must be in bfloat16")
    parser.add_argument("--pipelined", action="store_true", help="also measure the co-op without lockstep_batches")
    parser.add_argument("--llama-cpp-thread-counts", type=int, nargs="+", help="default: --thread-counts")
    parser.add_argument("--round-count", type=int, default=3)
    parser.add_argument("--llama-cpp-prefix", type=Path)
    parser.add_argument("--petals-python", type=Path)
    arguments = parser.parse_args()
    series = defaultdict(list)
    for _ in range(arguments.round_count):
        for system, measure in list_systems(arguments).items():
            figures = measure()
            print(
                json.dumps({"system": system} | {name: round(value, 1) for name, value in figures.items()}), flush=True
            )
            for name, value in figures.items():
                series[name, system].append(value)
    for (name, system), values in sorted(series.items()):
        print(
            f"{name:26}{system:22}median {statistics.median(values):8.1f}, range {min(values):.1f} to {max(values):.1f}"
        )


if __name__ == "__main__":
    main()
