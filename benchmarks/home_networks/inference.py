"""Streams through members at their own sites, with `join`'s defaults, and prints a report as JSON.

python -m benchmarks.home_networks.inference preserving=8
python -m benchmarks.home_networks.inference preserving=8 --restart same --restart changed
python -m benchmarks.home_networks.inference public=12 --regions 3
"""

import argparse
import collections
import itertools
import json
import operator
import random
import re
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.home_networks.cooperative import MODEL_NAME, Cooperative, wait_until
from benchmarks.home_networks.topology import (
    Internet,
    Site,
    enter_isolation,
    get_public_address,
    parse_site_counts,
    restart_router,
)

BLOCK_COUNT = 4
CONCURRENCY = 4
MAX_EXTENSION_FACTOR = 3
ROUTER_OUTAGE_S = 3.0


class Stream(NamedTuple):
    token_ids: list[int]
    intervals_s: list[float]
    member_ids: list[str]


def read_stream(cooperative: Cooperative, prompt: list[int], token_count: int) -> Stream:
    body = {"model": MODEL_NAME, "prompt": prompt, "max_tokens": token_count, "temperature": 0}
    token_ids, times_s = [], []
    options = dict.fromkeys(("stream", "ignore_eos", "return_token_ids"), True)
    with cooperative.open_url("/v1/completions", body | options) as response:
        for line in filter(lambda line: line.startswith(b"data: {"), response):
            event = json.loads(line.removeprefix(b"data: "))
            if "error" in event:
                raise RuntimeError(f"the stream failed: {event}")
            token_ids += (new_ids := event["choices"][0].get("token_ids") or [])
            times_s += [time.monotonic()] * len(new_ids)
    intervals_s = [later - earlier for earlier, later in itertools.pairwise(times_s)]
    return Stream(token_ids, intervals_s, [job["member_id"] for job in event["shardex"]["jobs"]])


def read_edge_counts(cooperative: Cooperative) -> tuple[float, float]:
    return cooperative.read_metric("direct_edges_total"), cooperative.read_metric("relayed_edges_total")


def measure_streams(cooperative: Cooperative, request_count: int, member_count: int) -> dict[str, Any]:
    """An idle scheduler starts at a random chain, so streams come in bursts, until every member has had a job."""
    # By first member. Chains have equal turns over minutes, so they count equally, however often each was drawn.
    intervals_s, direct_shares = collections.defaultdict(list), collections.defaultdict(list)
    stream_count, earning_ids = 0, set()
    with ThreadPoolExecutor(CONCURRENCY) as executor:
        while stream_count < request_count * (1 if len(earning_ids) == member_count else MAX_EXTENSION_FACTOR):
            prompts = [random.choices(range(3, 1000), k=24) for _ in range(CONCURRENCY)]
            before = read_edge_counts(cooperative)
            streams = list(executor.map(lambda prompt: read_stream(cooperative, prompt, 16), prompts))
            direct_count, relayed_count = map(operator.sub, read_edge_counts(cooperative), before)
            for stream in streams:
                intervals_s[stream.member_ids[0]] += stream.intervals_s
                direct_shares[stream.member_ids[0]].append(direct_count / (direct_count + relayed_count))
                earning_ids.update(stream.member_ids)
            stream_count += CONCURRENCY
    return {
        "token_ms": round(1000 * statistics.mean(map(statistics.mean, intervals_s.values())), 1),
        "direct_share": round(statistics.mean(map(statistics.mean, direct_shares.values())), 3),
        "earning_member_count": len(earning_ids),
    }


def measure_restart(cooperative: Cooperative, sites: list[Site], address_suffix: int) -> dict[str, Any]:
    """Restart the router of that one of an inner block's `sites` whose links carry the streams."""
    prompts = [[index, 7, 9] for index in range(8)]
    with ThreadPoolExecutor(len(prompts)) as executor:

        def start_streams(interval_s: float) -> list[Future[Stream]]:
            futures = []
            for prompt in prompts:
                futures.append(executor.submit(read_stream, cooperative, prompt, 80))
                time.sleep(interval_s)
            return futures

        expected = [future.result() for future in start_streams(0)]
        futures = start_streams(0.75)
        (site,) = wait_until(
            lambda: [each for each in sites if count_live_links(each, time.monotonic() - 0.3) >= 2][:1]
        )
        restart_router(site, address_suffix, ROUTER_OUTAGE_S)
        restarted_at_s = time.monotonic()
        wait_until(lambda: count_live_links(site, restarted_at_s) >= 2)
        linked_after_s = time.monotonic() - restarted_at_s
        streams = [future.result() for future in futures]
    return {
        "are_answers_equal": [each.token_ids for each in streams] == [each.token_ids for each in expected],
        "max_token_interval_s": round(max(max(stream.intervals_s) for stream in streams), 1),
        "linked_after_s": round(linked_after_s, 1),
    }


def count_live_links(site: Site, since_s: float) -> int:
    """Count the member's connections to other members on which an acknowledgement has arrived since `since_s`."""
    command = [*site.host, "ss", "-HOtin", "state", "established", "not", "dst", get_public_address(0)]
    lines = subprocess.check_output(command, text=True).splitlines()
    ages_ms = [int(match[1]) if (match := re.search(r"lastack:(\d+)", line)) else 0 for line in lines]
    return sum(age_ms / 1000 < time.monotonic() - since_s - 0.05 for age_ms in ages_ms)


def compute_best_token_ms(regions_by_block: list[list[int]], get_delay_s: Any) -> float:
    """Return the mean time per token of the best chains that use every holder once. The gateway is in region 0."""
    total_s = sum(get_delay_s(0, region) for column in (regions_by_block[0], regions_by_block[-1]) for region in column)
    for senders, receivers in itertools.pairwise(regions_by_block):
        total_s += min(sum(map(get_delay_s, senders, order)) for order in itertools.permutations(receivers))
    return round(1000 * total_s / len(regions_by_block[0]), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("sites", nargs="+", metavar="KIND=COUNT")
    parser.add_argument("--requests", type=int, default=60)
    parser.add_argument("--ipv6", action="store_true", help="Every site also has IPv6, behind its router's firewall.")
    parser.add_argument("--regions", type=int, help="Round trips are 100 ms between regions, and 10 ms within one.")
    parser.add_argument("--restart", action="append", default=[], choices=["same", "changed"], help="The address.")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="Passed to `join`.")
    parser.add_argument("--data-dir", type=Path, help="Keeps the nodes' directories and logs.")
    arguments = parser.parse_args()
    enter_isolation()

    def get_delay_s(first: int, second: int) -> float:
        return 0.02 if not arguments.regions else 0.05 if (first - second) % arguments.regions else 0.005

    internet, kinds = Internet(get_delay_s), parse_site_counts(arguments.sites)
    sites = [internet.add_site(kind, arguments.ipv6) for kind in random.sample(kinds, len(kinds))]
    internet.start()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        cooperative = Cooperative(arguments.data_dir or Path(directory))
        cooperative.start_members(sites, *(f"--set={each}" for each in arguments.set))
        wait_until(lambda: all(cooperative.read_member_status(site)["state"] == "active" for site in sites))
        time.sleep(3)  # A status is saved every 2 s, and links take less.
        report = measure_streams(cooperative, arguments.requests, len(sites))
        sites_by_block = [[] for _ in range(BLOCK_COUNT)]
        for site in sites:
            sites_by_block[int(cooperative.read_member_status(site)["block"].split()[0])].append(site)
        report["kinds_by_block"] = [" ".join(sorted(site.kind for site in column)) for column in sites_by_block]
        if arguments.regions:
            indexes = [[site.index for site in column] for column in sites_by_block]
            report["best_token_ms"] = compute_best_token_ms(indexes, get_delay_s)
        for name, column in zip(arguments.restart, sites_by_block[1:], strict=False):
            report[f"restart_{name}"] = measure_restart(cooperative, column, 1 + (name == "changed"))
        print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
