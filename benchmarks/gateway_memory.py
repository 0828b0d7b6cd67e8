"""Print a gateway's peak memory for requests whose edges have the size of a 70B model's. Each case has a new co-op.

The model has hidden size 8,192, but four narrow layers with random weights.
"""

import argparse
import asyncio
import json
import random
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import aiohttp

from benchmarks.real_size.generate_model import HEAD_SIZE, list_file_shapes, write_file
from benchmarks.real_size.time_streams import read_metrics
from shardex.cluster.local import start_local_cluster
from shardex.cluster.options import LocalClusterOptions
from shardex.gateway.request import MAX_FULLY_VERIFIED_TOKEN_COUNT

CONFIG = {
    "model_type": "llama",
    "hidden_size": 8192,
    "intermediate_size": 512,
    "num_hidden_layers": 4,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "head_dim": HEAD_SIZE,
    "vocab_size": 1024,
    "max_position_embeddings": 8192,
    "rms_norm_eps": 1e-5,
    "tie_word_embeddings": False,
}
SETTINGS = {"first_token_deadline_s": 60, "token_interval_s": 2}
CASE_TIMEOUT_S = 1200


class Case(NamedTuple):
    request_count: int = 1
    prompt_token_count: int = 8000
    output_token_count: int = 4
    verification: str = "sampled"
    behaviors: tuple[tuple[int, str], ...] = ()


CASES = {
    "prompt": Case(),
    "outputs": Case(16, 24, 1500),
    "verified": Case(prompt_token_count=MAX_FULLY_VERIFIED_TOKEN_COUNT - 4, verification="full"),
    "span": Case(behaviors=((4, "forge-evidence=0"),)),  # No inner edge is available.
}


async def measure_case(name: str, model_directory: Path, data_directory: Path) -> None:
    async def send_request() -> None:
        prompt = random.choices(range(CONFIG["vocab_size"]), k=case.prompt_token_count)
        body = {"model": description.models[0].name, "prompt": prompt, "max_tokens": case.output_token_count}
        body |= {"ignore_eos": True, "verification": case.verification}
        async with session.post("/v1/completions", json=body, raise_for_status=True) as response:
            await response.read()

    case = CASES[name]
    options = LocalClusterOptions(
        data_directory, (str(model_directory),), member_count=4, behaviors=case.behaviors, node_settings=SETTINGS
    )
    async with asyncio.timeout(CASE_TIMEOUT_S), start_local_cluster(options) as cluster:
        description, started_at_s = cluster.description, time.monotonic()
        url, headers = description.api_urls[0], {"Authorization": f"Bearer {description.api_key}"}
        async with aiohttp.ClientSession(url, headers=headers, timeout=aiohttp.ClientTimeout()) as session:
            await asyncio.gather(*(send_request() for _ in range(case.request_count)))
        while (metrics := await read_metrics(url))["open_checks"]:
            await asyncio.sleep(0.2)
        outcomes = {key: value for key, value in metrics.items() if key.startswith("checks_") and value}
        peak_mib, duration_s = metrics["peak_memory_bytes"] / 2**20, time.monotonic() - started_at_s
        print(f"{name}: gateway peak {peak_mib:.0f} MiB, checked after {duration_s:.0f} s, {outcomes}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    names = parser.parse_args().cases
    with tempfile.TemporaryDirectory() as model_directory:
        shapes = {name: shape for file_shapes in list_file_shapes(CONFIG) for name, shape in file_shapes.items()}
        write_file(Path(model_directory, "model.safetensors"), shapes, 0)
        Path(model_directory, "config.json").write_text(json.dumps(CONFIG))
        for name in names:
            with tempfile.TemporaryDirectory() as data_directory:
                asyncio.run(measure_case(name, Path(model_directory), Path(data_directory)))


if __name__ == "__main__":
    main()
