"""CPU time per request of the HTTP layer and of the load generator, around an engine that computes nothing.

Usage, from the repository's root: python -m benchmarks.http_layer [--workload NAME] [--rate N] [--duration-s N]
"""

import argparse
import asyncio
import gc
import os
import tempfile
from collections import deque
from pathlib import Path

import uvloop

from shardex.cli.node_main import SERVER_GC_THRESHOLD
from shardex.cluster.description import ClusterDescription, NodeDescription
from shardex.testing.load import fetch_target_models
from shardex.testing.load_client import LoadTarget
from shardex.testing.load_processes import run_load
from shardex.testing.load_report import summarize_run
from shardex.testing.workloads import generate_arrivals
from shardex.trust.identity import Role
from tests.api.harness import API_KEYS, open_registry, pack_standin, start_gateway


async def measure_cpu(directory: Path, arguments: argparse.Namespace) -> None:
    model = pack_standin(directory / "model")
    async with open_registry(directory, model) as registry, start_gateway(registry, model) as gateway:
        gateway.engine.requests = deque(maxlen=1)
        gateway.engine.step_duration_s = arguments.step_ms / 1000
        description = ClusterDescription([gateway.url], API_KEYS["alice"])
        target = LoadTarget(description.api_urls, description.api_key, await fetch_target_models(description))
        context_length = target.models[0].context_length
        arrivals = generate_arrivals(arguments.workload, arguments.rate, arguments.duration_s, 1, context_length, 0)
        nodes = [NodeDescription("", Role.GATEWAY, os.getpid(), "", [])]
        run = await asyncio.to_thread(run_load, target, arrivals, arguments.clients, nodes)
    report = summarize_run(run, arguments.duration_s, 0, [], nodes)
    print(
        f"{report.on_time_share:.2%} on time; CPU ms per request: server {report.cpu_ms_per_request['gateway']:.3f},"
        f" client {report.client_cpu_ms_per_request:.3f}; p99 ms: first token {report.first_token_ms['p99']},"
        f" send delay {report.send_delay_ms['p99']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="short")
    parser.add_argument("--rate", type=float, default=1500)
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--step-ms", type=float, default=5, help="Between tokens; with 0, some share a write.")
    parser.add_argument("--clients", type=int, default=1)
    parser.add_argument("--gc-threshold", type=int, default=SERVER_GC_THRESHOLD)
    arguments = parser.parse_args()
    gc.freeze()
    gc.set_threshold(arguments.gc_threshold)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_cpu(Path(directory), arguments))


if __name__ == "__main__":
    main()
