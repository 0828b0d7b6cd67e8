"""What holds cost gateways and the load generator, and how soon many streams are resumed.

Example: python -m benchmarks.holds --streams 1000 --resume --disconnect

Four gateways share this process, with the timed engines of `benchmarks.token_path`, and the load generator has another.
Each request has 1,155 prompt tokens, and gets 211. `--disconnect` breaks all connections after half the tokens.
"""

import argparse
import asyncio
import contextlib
import gc
import tempfile
import time
from collections import Counter
from pathlib import Path

import uvloop

from benchmarks.token_path import OUTPUT_TOKEN_COUNT, PROMPT_TOKEN_COUNT, TimedEngine
from shardex.cli.node_main import SERVER_GC_THRESHOLD
from shardex.testing.load_client import LoadTarget, TargetModel
from shardex.testing.load_processes import run_load
from shardex.testing.workloads import Arrival
from tests.api import harness

GATEWAY_COUNT = 4
TOKEN_INTERVAL_S = 0.13
ARRIVAL_DURATION_S = 5.0


async def disconnect_clients(gateways, stream_count):
    while sum(gateway.api._scheduler.open_count for gateway in gateways) < stream_count:
        await asyncio.sleep(0.1)
    await asyncio.sleep(TOKEN_INTERVAL_S * OUTPUT_TOKEN_COUNT / 2 - ARRIVAL_DURATION_S / 2)
    started_at_s = time.monotonic()
    for gateway in gateways:
        for request in gateway.api.drain._requests.values():
            request.transport.abort()
    while sum(gateway.api._scheduler._holds.attached_count for gateway in gateways) < stream_count:
        await asyncio.sleep(0.01)
    print(f"the last stream was attached again after {time.monotonic() - started_at_s:.2f} s")


async def measure_costs(directory, options):
    model = harness.pack_standin(directory / "model")
    async with harness.open_registry(directory, model) as registry, contextlib.AsyncExitStack() as resources:
        gateways = []
        for _ in range(GATEWAY_COUNT):
            starting = harness.start_gateway(registry, model, lambda _: TimedEngine(3))
            gateways.append(gateway := await resources.enter_async_context(starting))
            await harness.register_scheduler(gateway, model.manifest)
            resources.callback(asyncio.create_task(gateway.engine.emit_tokens(TOKEN_INTERVAL_S)).cancel)
        await asyncio.sleep(4)  # For the tokenizers and the connections.
        models, keys = [TargetModel(harness.MODEL_NAME, 1024, 8192)], list(harness.API_KEYS.values())
        target = LoadTarget([each.url for each in gateways], "", models, account_keys=keys, is_resuming=options.resume)
        arrivals = [
            Arrival(ARRIVAL_DURATION_S * index / options.streams, 0, PROMPT_TOKEN_COUNT, OUTPUT_TOKEN_COUNT, index)
            for index in range(options.streams)
        ]
        if options.disconnect:
            resources.callback(asyncio.create_task(disconnect_clients(gateways, options.streams)).cancel)
        started_cpu_s = time.process_time()
        run = await asyncio.to_thread(run_load, target, arrivals, 1, [])
        gateway_ms, client_ms = (
            1000 * s / options.streams for s in (time.process_time() - started_cpu_s, run.client_cpu_s)
        )
    outcomes = Counter((each.error or each.outcome, len(each.token_ids), "late" * each.is_late) for each in run.results)
    print(f"CPU ms per request: gateways {gateway_ms:.2f}, client {client_ms:.2f}; {dict(outcomes)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--streams", type=int, default=1000)
    parser.add_argument("--resume", action="store_true")
    parser.add_argument("--disconnect", action="store_true")
    arguments = parser.parse_args()
    gc.freeze()
    gc.set_threshold(SERVER_GC_THRESHOLD)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_costs(Path(directory), arguments))


if __name__ == "__main__":
    main()
