"""llama.cpp split over RPC servers on loopback, timed by its own llama-batched-bench."""

import contextlib
import json
import os
import socket
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from benchmarks.peers.workload import DECODE_TOKEN_COUNT, PROMPT_TOKEN_COUNT, STREAM_COUNT

START_TIMEOUT_S = 20


@contextlib.contextmanager
def start_server(prefix: Path, thread_count: int, environment: dict[str, str]) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    command = [prefix / "bin/ggml-rpc-server", "-H", "127.0.0.1", "-p", str(port), "-t", str(thread_count)]
    with psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env=environment) as server:
        try:
            deadline_s = time.monotonic() + START_TIMEOUT_S
            while not server.net_connections():
                if time.monotonic() > deadline_s:
                    raise TimeoutError(f"ggml-rpc-server is not listening on port={port}")
                time.sleep(0.05)
            yield f"127.0.0.1:{port}"
        finally:
            server.kill()


def measure_llama_cpp(prefix: Path, gguf_path: Path, server_count: int, thread_count: int) -> dict[str, float]:
    """`prefix` holds llama.cpp's bin/ and lib/."""
    # By default an idle server's threads spin long enough to starve the next server, which costs a factor of 6.
    environment = os.environ | {"LD_LIBRARY_PATH": str(prefix / "lib"), "GOMP_SPINCOUNT": "10000"}
    stream_counts = (1, STREAM_COUNT)
    with contextlib.ExitStack() as stack:
        addresses = [stack.enter_context(start_server(prefix, thread_count, environment)) for _ in range(server_count)]
        command = [prefix / "bin/llama-batched-bench", "--offline", "--output-format", "jsonl", "-m", gguf_path]
        command += ["--rpc", ",".join(addresses), "-ngl", "999", "-t", "1", "-c", "2048"]
        command += ["-ts", ",".join("1" * server_count), "-ntg", str(DECODE_TOKEN_COUNT)]
        command += ["-npp", ",".join([str(PROMPT_TOKEN_COUNT)] * 4), "-npl", ",".join(map(str, stream_counts))]
        output = subprocess.run(command, env=environment, capture_output=True, text=True, check=True, timeout=180)
    rows = [json.loads(line) for line in output.stdout.splitlines() if line.startswith("{")]
    rows = rows[len(stream_counts) :]  # Skips the warm-up.

    def get_median(key: str, stream_count: int) -> float:
        return statistics.median(row[key] for row in rows if row["pl"] == stream_count)

    return {
        "latency_ms": 1000 * get_median("t_pp", 1),
        "one_stream_tokens_per_s": get_median("speed_tg", 1),
        "many_streams_tokens_per_s": STREAM_COUNT * DECODE_TOKEN_COUNT / get_median("t", STREAM_COUNT),
    }
