"""Times llama-server on four RPC servers over the same links, without and with its draft model. Both files are GGUF."""

import argparse
import contextlib
import json
import os
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.speculation import workload
from benchmarks.speculation.links import LOCAL_HOST, REMOTE_HOST, Links, start_links
from benchmarks.speculation.workload import BLOCK_COUNT, Case, Result

API_PORT, FIRST_RPC_PORT = 8080, 8081  # The network namespace is empty, so they are free.
START_TIMEOUT_S = 300


@contextlib.contextmanager
def start_program(arguments: argparse.Namespace, machine_index: int, name: str, *options: object) -> Iterator[None]:
    cores = ",".join(map(str, workload.list_machine_cores(machine_index, arguments.core_count)))
    command = ["taskset", "-c", cores, arguments.prefix / "bin" / name, "-t", arguments.core_count, *options]
    environment = os.environ | {"LD_LIBRARY_PATH": str(arguments.prefix / "lib")}
    with (
        open(arguments.log, "ab") as log,
        subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=environment) as process,
    ):
        try:
            yield
        finally:
            process.kill()


def request_json(path: str, body: dict[str, Any] | None = None) -> Any:
    request = urllib.request.Request(f"http://127.0.0.1:{API_PORT}{path}", body and json.dumps(body).encode())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return json.load(response)


def wait_until_healthy() -> None:
    deadline_s = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline_s:
        with contextlib.suppress(urllib.error.URLError):
            request_json("/health")
            return
        time.sleep(0.2)
    raise TimeoutError(f"llama-server did not start in {START_TIMEOUT_S} s; see --log")


def create_body(case: Case) -> dict[str, Any]:
    body = {"messages": [{"role": "user", "content": case.prompt}], "temperature": case.temperature, "seed": case.seed}
    return body | {"top_k": 0, "top_p": 1, "min_p": 0}


def run_case(arguments: argparse.Namespace, links: Links, case: Case, token_count: int) -> Result:
    body = create_body(case)
    request_json("/v1/chat/completions", body | {"max_tokens": 1})  # Caches the prompt, which is not timed.
    links.set_conditions(arguments.round_trip_ms, arguments.mbit_per_s)
    timings = request_json("/v1/chat/completions", body | {"max_tokens": token_count})["timings"]
    links.set_conditions()
    return Result(case, timings["predicted_n"] - 1, timings["predicted_ms"] / 1000)


def measure_batches(arguments: argparse.Namespace, links: Links) -> None:
    """Time concurrent requests, their prompts included, and one long prompt."""

    def count_tokens(case: Case) -> int:
        body = create_body(case) | {"max_tokens": workload.CONCURRENT_TOKEN_COUNT, "cache_prompt": False}
        return request_json("/v1/chat/completions", body)["timings"]["predicted_n"]

    links.set_conditions(arguments.round_trip_ms, arguments.mbit_per_s)
    for stream_count in arguments.stream_counts:
        started_at_s = time.perf_counter()
        with ThreadPoolExecutor(stream_count) as executor:
            token_count = sum(executor.map(count_tokens, workload.list_concurrent_cases(stream_count)))
        print(f"llama.cpp: {stream_count} streams, {token_count / (time.perf_counter() - started_at_s):.1f} tokens/s")
    timings = request_json("/completion", {"prompt": workload.create_long_prompt(), "n_predict": 1})["timings"]
    print(f"llama.cpp: first token of a long prompt: {timings['prompt_ms'] / 1000:.1f} s")
    links.set_conditions()


def measure_server(arguments: argparse.Namespace, links: Links, draft_count: int) -> None:
    addresses = ",".join(f"{REMOTE_HOST}:{FIRST_RPC_PORT + index}" for index in range(BLOCK_COUNT))
    options = ["--offline", "--port", API_PORT, "--rpc", addresses, "-m", arguments.model, "-ngl", 999]
    options += ["-ts", ",".join("1" * BLOCK_COUNT), "--fit", "off", "--cache-ram", 0]
    slot_count = 1 if draft_count else max(arguments.stream_counts, default=1)
    options += ["-np", slot_count, "-c", 2048, "--kv-unified"]
    if not arguments.remote_head:
        options += ["-ot", r"^(token_embd|output)\.weight=CPU"]
    if draft_count:
        options += ["-md", arguments.draft_model, "--spec-type", "draft-simple", "-devd", "none", "-ngld", 0]
        options += ["--spec-draft-n-max", draft_count, "--spec-draft-p-min", arguments.min_draft_probability]
    cases = workload.list_cases(arguments.prompt_index)
    with start_program(arguments, BLOCK_COUNT, "llama-server", *options):
        wait_until_healthy()
        if draft_count:
            results = [run_case(arguments, links, case, arguments.token_count) for case in cases]
        else:  # Every token takes as long.
            results = [run_case(arguments, links, case, 12) for case in cases[:2]]
            measure_batches(arguments, links)
    workload.print_rates(f"llama.cpp draft_count={draft_count}", results)


def main() -> None:
    parser = workload.create_parser(__doc__)
    parser.add_argument("prefix", type=Path, help="Holds llama.cpp's bin/ and lib/.")
    parser.add_argument("--draft-counts", type=int, nargs="+", default=[0, 4])
    parser.add_argument("--min-draft-probability", type=float, default=0.0)
    parser.add_argument("--remote-head", action="store_true", help="As by default; logits then cross a link.")
    parser.add_argument("--log", default=os.devnull)
    arguments = parser.parse_args()
    with start_links() as links, contextlib.ExitStack() as stack:
        for index in range(BLOCK_COUNT):
            options = "-H", LOCAL_HOST, "-p", FIRST_RPC_PORT + index
            stack.enter_context(start_program(arguments, index, "ggml-rpc-server", *options))
        for draft_count in arguments.draft_counts:
            measure_server(arguments, links, draft_count)


if __name__ == "__main__":
    main()
