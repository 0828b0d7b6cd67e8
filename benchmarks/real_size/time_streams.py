"""Time concurrent streams on a running co-op, wait for their checks, and report failovers and peak memory.

Each CASE is STREAM_COUNT:PROMPT_TOKENS:OUTPUT_TOKENS, as in 16:24:32. Exit 1 after an error or a failover.
"""

import argparse
import asyncio
import collections
import json
import random
import statistics
import sys
import time
from pathlib import Path

import aiohttp
from prometheus_client.parser import text_string_to_metric_families

from shardex.cluster.description import read_cluster_file

POLL_INTERVAL_S = 2.0


async def time_stream(session: aiohttp.ClientSession, model: str, prompt_count: int, output_count: int) -> list[float]:
    """Return the time of each token since the request."""
    body = {
        "model": model,
        "prompt": [random.randrange(3, 1024) for _ in range(prompt_count)],
        "max_tokens": output_count,
        "temperature": 0,
        **dict.fromkeys(("stream", "ignore_eos", "return_token_ids"), True),
    }
    start_s, times_s = time.monotonic(), []
    async with session.post("/v1/completions", json=body) as response:
        if not response.ok:
            raise RuntimeError(f"HTTP {response.status}: {await response.text()}")
        async for line in response.content:
            if line.startswith(b"data: {"):
                event = json.loads(line.removeprefix(b"data: "))
                if "error" in event:
                    raise RuntimeError(event["error"]["message"])
                token_count = sum(len(choice.get("token_ids") or ()) for choice in event["choices"])
                times_s += [time.monotonic() - start_s] * token_count
    if len(times_s) != output_count:
        raise RuntimeError(f"received {len(times_s)} tokens; expected {output_count}")
    return times_s


async def run_case(session: aiohttp.ClientSession, model: str, case: str) -> bool:
    stream_count, prompt_count, output_count = map(int, case.split(":"))
    streams = (time_stream(session, model, prompt_count, output_count) for _ in range(stream_count))
    results = await asyncio.gather(*streams, return_exceptions=True)
    errors = collections.Counter(repr(result) for result in results if isinstance(result, BaseException))
    report: dict[str, object] = {"case": case, "errors": errors}
    if timings := [result for result in results if isinstance(result, list)]:
        gaps_s = [(times_s[-1] - times_s[0]) / max(1, output_count - 1) for times_s in timings]
        report["first_token_s"] = round(statistics.median(times_s[0] for times_s in timings), 2)
        report["per_token_s"] = round(statistics.median(gaps_s), 3)
        report["tokens_per_s"] = round(len(timings) * output_count / max(times_s[-1] for times_s in timings), 2)
    print(json.dumps(report), flush=True)
    return not errors


async def read_metrics(url: str) -> dict[str, float]:
    async with aiohttp.request("GET", f"{url}/metrics") as response:
        families = text_string_to_metric_families(await response.text())
    return {sample.name.removeprefix("shardex_"): sample.value for family in families for sample in family.samples}


async def wait_for_checks(session: aiohttp.ClientSession, timeout_s: float) -> bool:
    start_s, oldest_s, printed_causes = time.monotonic(), 0.0, set()
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        async with session.get("/v1/status", raise_for_status=True) as response:
            status = await response.json()
        for problem in status["health"]["problems"]:
            if problem["cause"] not in printed_causes:
                printed_causes.add(problem["cause"])
                print(problem["description"], flush=True)
        age_s = status["audits"]["oldest_unresolved_s"]
        oldest_s = max(oldest_s, age_s)
        if not age_s or time.monotonic() - start_s > timeout_s:
            print(json.dumps({**status["audits"], "oldest_check_s": round(oldest_s), **status["member_counts"]}))
            return not age_s


async def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE")
    parser.add_argument("--cluster", type=Path, required=True, help="a cluster.json with one plain HTTP gateway")
    parser.add_argument("--model", required=True)
    parser.add_argument("--metrics-url", nargs="*", default=[], help="of each node, as in http://HOST:METRICS_PORT")
    parser.add_argument("--check-timeout-s", type=float, default=1800)
    arguments = parser.parse_args()
    description = read_cluster_file(arguments.cluster)
    url, headers = description.api_urls[0], {"Authorization": f"Bearer {description.api_key}"}
    previous_failover_count = (await read_metrics(url))["failovers_total"]
    async with aiohttp.ClientSession(url, headers=headers, timeout=aiohttp.ClientTimeout()) as session:
        successes = [await run_case(session, arguments.model, case) for case in arguments.cases]
        successes.append(await wait_for_checks(session, arguments.check_timeout_s))
    metrics = await read_metrics(url)
    failover_count = metrics["failovers_total"] - previous_failover_count
    outcomes = {name: value for name, value in metrics.items() if name.startswith("checks_")}
    print(json.dumps({"failover_count": failover_count, **outcomes}))
    peaks = {each: (await read_metrics(each))["peak_memory_bytes"] for each in (url, *arguments.metrics_url)}
    print("peak MiB:", json.dumps({each: round(size_bytes / 2**20) for each, size_bytes in peaks.items()}))
    return all(successes) and not failover_count


if __name__ == "__main__":
    sys.exit(not asyncio.run(main()))
