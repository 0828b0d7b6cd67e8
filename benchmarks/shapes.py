"""Time request shapes other than the standard workloads, in closed loop, and print each role's CPU time per request.

Example: python -m benchmarks.shapes -- --standin-count 4 --members 30

Arguments after `--` go to `shardex up`.
"""

import argparse
import asyncio
import collections
import random
import secrets
import string
import tempfile
import time
from pathlib import Path

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.testing.load_processes import list_node_processes
from shardex.testing.workloads import Arrival, create_request_body
from tests.support import run_up_command

VOCABULARY_SIZE = 1000  # Every model has these token IDs.
RETRY_DELAY_S = 0.2
# The token counts of the prompt and the output, the number of requests, and further parameters.
SHAPES = {
    "1+1": (1, 1, 4000, {}),
    "24+4": (24, 4, 3000, {}),
    "4000+15": (4000, 15, 64, {}),
    "200+1000": (200, 1000, 64, {}),
    "1155+211": (1155, 211, 128, {}),
    "temperature": (1155, 211, 128, {"temperature": 0.7}),
    "top_p": (1155, 211, 128, {"temperature": 0.7, "top_p": 0.9}),
    "top_k": (1155, 211, 128, {"temperature": 0.7, "top_p": 0.8, "top_k": 20}),
    "stop": (1155, 211, 128, {"stop": ["\n\nUser:", "</answer>"]}),
    "penalty": (1155, 211, 128, {"repetition_penalty": 1.1}),
    "chat": (1155, 211, 128, {"messages": True}),
    "unstreamed": (1155, 211, 128, {"stream": False}),
    "24+4-chat": (24, 4, 3000, {"messages": True}),
    "24+4-unstreamed": (24, 4, 3000, {"stream": False}),
}


def create_body(model, prompt_token_count, output_token_count, parameters):
    arrival = Arrival(0, 0, prompt_token_count, output_token_count, secrets.randbits(63))
    body = create_request_body(arrival, model, VOCABULARY_SIZE, 0) | parameters
    if "messages" in body:  # A stand-in's tokenizer has about one token per character.
        text = "".join(random.choices(string.ascii_lowercase + " " * 5, k=len(body.pop("prompt"))))
        body["messages"] = [{"role": "user", "content": text}]
    return body


def measure_cpu_s(nodes):
    totals_s = collections.Counter()
    for node in nodes:
        totals_s[node.role] += sum(sum(process.cpu_times()[:2]) for process in list_node_processes(node))
    return totals_s


async def send_requests(client, bodies):
    """Send bodies until none is left, and return the number of refusals."""
    refusal_count = 0
    while bodies:
        body = bodies.pop()
        path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
        try:
            if body["stream"]:
                async for _ in client.stream_events(path, body):
                    pass
            else:
                await client.post_json(path, body)
        except ApiError as error:
            if error.status != 429:
                raise
            bodies.append(body)
            refusal_count += 1
            await asyncio.sleep(RETRY_DELAY_S)
    return refusal_count


async def time_shape(description, name, stream_count):
    *token_counts, request_count, parameters = SHAPES[name]
    models = [model.name for model in description.models]
    bodies = [create_body(models[index % len(models)], *token_counts, parameters) for index in range(request_count)]
    async with ApiClient(description.api_urls, description.api_key) as client:
        started_at_s, initial_cpu_s = time.monotonic(), measure_cpu_s(description.nodes)
        refusal_counts = await asyncio.gather(*(send_requests(client, bodies) for _ in range(stream_count)))
    rate, cpu_s = request_count / (time.monotonic() - started_at_s), measure_cpu_s(description.nodes) - initial_cpu_s
    costs = ", ".join(f"{role} {1000 * cpu_s[role] / request_count:.1f}" for role in ("member", "gateway", "replica"))
    print(f"{name}: {rate:.1f}/s, {sum(refusal_counts)} refusals; CPU ms {costs}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--shape", action="append", choices=SHAPES)
    parser.add_argument("--stream-count", type=int, default=64)
    parser.add_argument("up_arguments", nargs="*")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_up_command(Path(directory), *arguments.up_arguments) as cluster,
    ):
        for name in arguments.shape or SHAPES:
            asyncio.run(time_shape(cluster.description, name, arguments.stream_count))


if __name__ == "__main__":
    main()
