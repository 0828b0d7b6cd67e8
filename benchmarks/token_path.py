"""The CPU time of front ends and schedulers per streamed request, without members, checks or a ledger.

Example: python -m benchmarks.token_path --streams 500 --interval-s 0.23 --gateways 14

The gateways share this process, and together stand for one: 14 of them have 182 links in each direction, as one of 183
has, and use the tick of their total load. HTTPS clients run in another process. Each request has 1,155 prompt tokens,
and gets 211. A scheduler's engine is a timer that gives a group of streams their next tokens, as a frame would.
The CPU time that the gateways take while idle is subtracted.
"""

import argparse
import asyncio
import contextlib
import gc
import json
import math
import multiprocessing
import random
import ssl
import tempfile
import time
from pathlib import Path

import aiohttp
import uvloop

from shardex.cli.node_main import SERVER_GC_THRESHOLD
from shardex.gateway.frontend import dispatch
from shardex.gateway.streams import ticks
from shardex.ledger.records import RequestRecord
from tests.api import harness

PROMPT_TOKEN_COUNT = 1155
OUTPUT_TOKEN_COUNT = 211
GROUP_COUNT = 14  # Of all schedulers together.
IDLE_DURATION_S = 5
EDGE_DIGESTS = bytes(7 * 32)


class TimedEngine(harness.ScriptedEngine):
    def __init__(self, group_count):
        super().__init__()
        self.has_chain = False  # So no front end prefers its own scheduler.
        self.groups = [{} for _ in range(group_count)]  # By sink: its remaining count and its future.

    async def generate(self, request, sink):
        request.on_started()
        random.choice(self.groups)[sink] = [request.max_tokens, ended := asyncio.get_running_loop().create_future()]
        await ended
        await sink.end_output(lambda: False)
        if is_counted := sink.watch_sent_count():
            await is_counted
        return RequestRecord(request.request_id, request.account_id, time.time(), [])

    async def emit_tokens(self, interval_s):
        await asyncio.sleep(random.uniform(0, interval_s))
        while True:
            for group in self.groups:
                await asyncio.sleep(interval_s / len(self.groups))
                for sink, entry in list(group.items()):
                    entry[0] -= 1
                    if not sink.add_token(random.randrange(300, 1000), EDGE_DIGESTS) or not entry[0]:
                        group.pop(sink)[1].set_result(None)


async def read_streams(urls, certificate_path, stream_count, round_count):
    headers = {"Authorization": f"Bearer {harness.API_KEYS['alice']}"}
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=certificate_path))

    async def read_stream(session):
        await asyncio.sleep(random.random())
        url = random.choice(urls) + "/v1/completions"
        for _ in range(round_count):
            prompt = random.choices(range(300, 1000), k=PROMPT_TOKEN_COUNT)
            body = {"model": harness.MODEL_NAME, "prompt": prompt, "max_tokens": OUTPUT_TOKEN_COUNT, "stream": True}
            async with session.post(url, data=json.dumps(body), headers=headers) as response:
                content = await response.read()
            assert content.count(b"data: ") == OUTPUT_TOKEN_COUNT + 2 and content.endswith(b"[DONE]\n\n"), content[
                -300:
            ]

    async with aiohttp.ClientSession(connector=connector) as session:
        await asyncio.gather(*(read_stream(session) for _ in range(stream_count)))


def run_clients(*arguments):
    uvloop.run(read_streams(*arguments))


async def measure_cpu_ms(directory, options):
    (certificate_path := directory / "api.pem").write_bytes(harness.create_certificate_pem())
    model, settings = harness.pack_standin(directory / "model"), {"api_certificate_file": str(certificate_path)}
    dispatch.draw_first_scheduler = lambda weights, *_: random.choice(list(weights))  # So all links are in use.
    ticks.TICK_PER_STREAM_S *= options.gateways
    ticks.BUSY_CPU_SHARE = 0 if options.busy else math.inf
    ticks.MAX_UNPACED_STREAM_COUNT /= options.gateways
    async with harness.open_registry(directory, model) as registry, contextlib.AsyncExitStack() as resources:
        urls, group_count = [], max(1, GROUP_COUNT // options.gateways)
        for _ in range(options.gateways):
            starting = harness.start_gateway(registry, model, lambda _: TimedEngine(group_count), **settings)
            gateway = await resources.enter_async_context(starting)
            await harness.register_scheduler(gateway, model.manifest)
            resources.callback(asyncio.create_task(gateway.engine.emit_tokens(options.interval_s)).cancel)
            gateway.api.key_age._confirmed_at_s = math.inf  # Nothing here confirms the keys again.
            urls.append(gateway.url)
        await asyncio.sleep(2 + options.gateways / 2)  # For the tokenizers and the connections.
        started_cpu_s = time.process_time()
        await asyncio.sleep(IDLE_DURATION_S)
        idle_share = (time.process_time() - started_cpu_s) / IDLE_DURATION_S
        arguments = urls, str(certificate_path), options.streams, options.rounds
        (clients := multiprocessing.get_context("spawn").Process(target=run_clients, args=arguments)).start()
        started_cpu_s, started_at_s = time.process_time(), time.monotonic()
        await asyncio.to_thread(clients.join)
        cpu_s = time.process_time() - started_cpu_s - idle_share * (time.monotonic() - started_at_s)
        assert clients.exitcode == 0
    return 1000 * cpu_s / (options.streams * options.rounds)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--streams", type=int, default=500)
    parser.add_argument("--gateways", type=int, default=14)
    parser.add_argument("--interval-s", type=float, default=0.23, help="Between a stream's tokens.")
    parser.add_argument("--rounds", type=int, default=1, help="The requests of each client.")
    parser.add_argument("--busy", action="store_true", help="Use the tick of a gateway with a busy event loop.")
    arguments = parser.parse_args()
    gc.freeze()
    gc.set_threshold(SERVER_GC_THRESHOLD)
    with tempfile.TemporaryDirectory() as directory:
        cpu_ms = uvloop.run(measure_cpu_ms(Path(directory), arguments))
    print(f"{arguments.streams} streams, a token every {arguments.interval_s:g} s: {cpu_ms:.1f} CPU ms per request")


if __name__ == "__main__":
    main()
