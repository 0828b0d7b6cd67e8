"""Measures the longest gap in a stream with a long prompt when the member of one block is killed or leaves."""

import argparse
import asyncio
import itertools
import os
import signal
import tempfile
import time
from pathlib import Path
from pydoc_data.topics import topics

import psutil
from tokenizers import Tokenizer

from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.model.checkpoints.packing import read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens
from shardex.trust.identity import Role

BLOCK_INDEX = 1
SIGNAL_TOKEN_COUNT = 20
MODES = {"kill": signal.SIGKILL, "leave": signal.SIGTERM}


def time_block_prefill(cluster: LocalCluster, arguments: argparse.Namespace, prompt_ids: list[int]) -> float:
    (manifest,) = (each.content for each in cluster.registry.list_current_manifests())
    payload = encode_tokens(prompt_ids)
    for index in range(BLOCK_INDEX + 1):
        tensors = read_tensors(read_block_file(arguments.model, manifest, index))
        block, started_at_s = Block(manifest, index, tensors, 0, arguments.core_count), time.perf_counter()
        (payload,) = block.replay([JobInput(payload, len(prompt_ids), Sampling())])
    return time.perf_counter() - started_at_s


async def measure_mode(arguments: argparse.Namespace, cluster: LocalCluster, mode: str, prompt_ids: list[int]) -> None:
    await cluster.registry.refresh()
    records, description = cluster.registry.members.rows, cluster.description
    holders = [
        psutil.Process(node.pid)
        for node in cluster.list_nodes(Role.MEMBER)
        if any(block.block_index == BLOCK_INDEX for block in records[node.id].assigned_blocks)
    ]
    prefill_s = await asyncio.to_thread(time_block_prefill, cluster, arguments, prompt_ids)
    body = {"model": description.models[0].name, "prompt": prompt_ids, "max_tokens": arguments.token_count}
    body |= {"temperature": 0.7, "seed": 1, "ignore_eos": True, "return_token_ids": True}
    token_ids, times_s = [], []
    async with ApiClient(description.api_urls, description.api_key) as client:
        async for event in client.stream_events("/v1/completions", body):
            if new_ids := [token_id for choice in event["choices"] for token_id in choice.get("token_ids") or []]:
                token_ids += new_ids
                times_s.append(time.perf_counter())
            if holders and len(token_ids) >= SIGNAL_TOKEN_COUNT:  # The busier holder is the one on the route.
                os.kill(max(holders, key=lambda holder: holder.cpu_times().user).pid, MODES[mode])
                holders = []
    gap_s = max(stop - start for start, stop in itertools.pairwise(times_s))
    print(
        f"{mode}: gap {gap_s:.2f} s, one block's prefill {prefill_s:.2f} s, jobs {len(event['shardex']['jobs'])}, "
        f"answer {hash(tuple(token_ids)) % 65536:04x}",
        flush=True,
    )


async def measure_modes(arguments: argparse.Namespace) -> None:
    tokenizer = Tokenizer.from_file(str(arguments.model / "tokenizer.json"))
    prompt_ids = tokenizer.encode(topics["specialnames"]).ids[: arguments.prompt_token_count]
    for mode in arguments.modes:
        settings = {"max_cores": arguments.core_count, "min_prefix_multiplication_count": 1}
        with tempfile.TemporaryDirectory() as directory:
            options = LocalClusterOptions(Path(directory), (str(arguments.model),), node_settings=settings)
            async with start_local_cluster(options) as cluster:
                await measure_mode(arguments, cluster, mode, prompt_ids)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--modes", nargs="+", choices=MODES, default=MODES)
    parser.add_argument("--core-count", type=int, default=1, help="Of each member.")
    parser.add_argument("--prompt-token-count", type=int, default=6000)
    parser.add_argument("--token-count", type=int, default=400)
    asyncio.run(measure_modes(parser.parse_args()))


if __name__ == "__main__":
    main()
