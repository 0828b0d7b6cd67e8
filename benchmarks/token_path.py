"""The CPU time of a front end and a remote scheduler per streamed request, without members, checks or a ledger.

Example: python -m benchmarks.token_path --streams 400 --interval-s 0.2

Two gateways share this process, and HTTPS clients run in another. Each request has 1,155 prompt tokens and gets 211.
The scheduler's engine is a timer that gives a tenth of the streams their next token at a time, as frames would.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import ssl
import tempfile
import time
from pathlib import Path

import aiohttp
import uvloop

from shardex.ledger.records import RequestRecord
from tests.api import harness

PROMPT_TOKEN_COUNT = 1155
OUTPUT_TOKEN_COUNT = 211
GROUP_COUNT = 10


class TimedEngine(harness.ScriptedEngine):
    def __init__(self):
        super().__init__()
        self.groups = [{} for _ in range(GROUP_COUNT)]  # By sink: its remaining count and its future.

    async def generate(self, request, sink):
        request.on_started()
        random.choice(self.groups)[sink] = [request.max_tokens, ended := asyncio.get_running_loop().create_future()]
        await ended
        await sink.end_output(lambda: False)
        if is_counted := sink.watch_sent_count():
            await is_counted
        return RequestRecord(request.request_id, request.account_id, time.time(), [])

    async def emit_tokens(self, interval_s):
        while True:
            for group in self.groups:
                await asyncio.sleep(interval_s / GROUP_COUNT)
                for sink, entry in list(group.items()):
                    entry[0] -= 1
                    if not sink.add_token(random.randrange(300, 1000)) or not entry[0]:
                        group.pop(sink)[1].set_result(None)


async def read_streams(url, certificate_path, stream_count, round_count):
    headers = {"Authorization": f"Bearer {harness.API_KEYS['alice']}"}
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=certificate_path))

    async def read_stream(session):
        await asyncio.sleep(random.random())
        for _ in range(round_count):
            prompt = random.choices(range(300, 1000), k=PROMPT_TOKEN_COUNT)
            body = {"model": harness.MODEL_NAME, "prompt": prompt, "max_tokens": OUTPUT_TOKEN_COUNT, "stream": True}
            async with session.post(url + "/v1/completions", data=json.dumps(body), headers=headers) as response:
                content = await response.read()
            assert content.count(b"data: ") == OUTPUT_TOKEN_COUNT + 2 and content.endswith(b"[DONE]\n\n"), content[
                -300:
            ]

    async with aiohttp.ClientSession(connector=connector) as session:
        await asyncio.gather(*(read_stream(session) for _ in range(stream_count)))


def run_clients(*arguments):
    uvloop.run(read_streams(*arguments))


async def measure_cpu_ms(directory, stream_count, interval_s, round_count):
    (certificate_path := directory / "api.pem").write_bytes(harness.create_certificate_pem())
    model, settings = harness.pack_standin(directory / "model"), {"api_certificate_file": str(certificate_path)}
    async with (
        harness.open_registry(directory, model) as registry,
        harness.start_gateway(registry, model, **settings) as frontend,
        harness.start_gateway(registry, model, lambda _: TimedEngine(), **settings) as scheduler,
    ):
        await harness.register_scheduler(scheduler, model.manifest)
        frontend.engine.has_chain = False
        emitting = asyncio.create_task(scheduler.engine.emit_tokens(interval_s))
        await asyncio.sleep(2)  # For the tokenizers and the connection.
        arguments = frontend.url, str(certificate_path), stream_count, round_count
        (clients := multiprocessing.get_context("spawn").Process(target=run_clients, args=arguments)).start()
        started_at_s = time.process_time()
        await asyncio.to_thread(clients.join)
        cpu_s = time.process_time() - started_at_s
        emitting.cancel()
        assert clients.exitcode == 0
    return 1000 * cpu_s / (stream_count * round_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--streams", type=int, default=400)
    parser.add_argument("--interval-s", type=float, default=0.2, help="Between a stream's tokens.")
    parser.add_argument("--rounds", type=int, default=1, help="The requests of each client.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cpu_ms = uvloop.run(measure_cpu_ms(Path(directory), arguments.streams, arguments.interval_s, arguments.rounds))
    print(f"{arguments.streams} streams, a token every {arguments.interval_s:g} s: {cpu_ms:.1f} CPU ms per request")


if __name__ == "__main__":
    main()
