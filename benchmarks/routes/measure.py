"""Streams on unequal members at three sites, routed with and without their measured times, alternately.

    unshare --net python -m benchmarks.routes.measure [--extra-kind faker|evader]

Each site has a fast and a slow holder of each of 4 blocks. Site 0 has the gateway, and with `--extra-kind` a coalition
with one member in each block.
"""

import argparse
import asyncio
import collections
import itertools
import os
import random
import statistics
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks.routes.behavior import KIND_FILE_NAME
from benchmarks.speculation.links import REMOTE_HOST, Links, start_links
from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.model.standin import STANDIN_SIZES, write_standin
from shardex.trust.identity import Role

SITE_COUNT, BLOCK_COUNT = 3, 4
LOCAL_ROUND_TRIP_MS, REMOTE_ROUND_TRIP_MS, MBIT_PER_S = 10, 60, 20
MODEL_SIZES = (3, 512, 1408)  # 9.6 million parameters per block, so gateways time it.
PROMPT_TOKEN_COUNT, OUTPUT_TOKEN_COUNT = 8, 9


class Holder(NamedTuple):
    kind: str
    site: int


class Stream(NamedTuple):
    site: int
    member_ids: list[str]
    token_interval_s: float
    prompt_ids: list[int]
    output_ids: list[int]


async def assign_holders(cluster: LocalCluster, block_holders: list[Holder]) -> dict[str, Holder]:
    await cluster.registry.refresh()
    iterators, holders = collections.defaultdict(lambda: itertools.cycle(block_holders)), {}
    for node in cluster.list_nodes(Role.MEMBER):
        holders[node.id] = next(iterators[cluster.registry.members.rows[node.id].block])
        (Path(node.data_dir) / KIND_FILE_NAME).write_text(holders[node.id].kind)
    return holders


async def assign_ports(cluster: LocalCluster, holders: dict[str, Holder], links: Links) -> None:
    """Keep each socket's port at the site of its process."""
    sites = {node.pid: site for site, node in enumerate(cluster.list_nodes(Role.GATEWAY))}
    sites |= {node.pid: holders[node.id].site for node in cluster.list_nodes(Role.MEMBER)}
    for pid, site in itertools.cycle(sites.items()):
        for connection in psutil.Process(pid).net_connections("tcp4"):
            links.sites_by_port[connection.laddr.port] = site
        await asyncio.sleep(0.1)


async def run_streams(cluster: LocalCluster, site: int, stream_count: int) -> list[Stream]:
    description, streams = cluster.description, []
    body = {"model": description.models[0].name, "max_tokens": OUTPUT_TOKEN_COUNT, "temperature": 0}
    body |= {"ignore_eos": True, "return_token_ids": True}
    async with ApiClient([description.api_urls[site]], description.api_key) as client:
        for _ in range(stream_count):
            prompt_ids, output_ids, times_s = random.choices(range(3, 1000), k=PROMPT_TOKEN_COUNT), [], []
            async for event in client.stream_events("/v1/completions", body | {"prompt": prompt_ids}):
                output_ids += [token_id for choice in event["choices"] for token_id in choice.get("token_ids") or []]
                times_s += [time.perf_counter()] * (len(output_ids) - len(times_s))
            member_ids = [job["member_id"] for job in event["shardex"]["jobs"][-BLOCK_COUNT:]]
            interval_s = (times_s[-2] - times_s[0]) / (len(times_s) - 2)  # The last token may wait for the ledger.
            streams.append(Stream(site, member_ids, interval_s, prompt_ids, output_ids))
    return streams


def print_shares(streams: list[Stream], holders: dict[str, Holder], extra_kind: str | None) -> None:
    job_counts = collections.Counter(member_id for stream in streams for member_id in stream.member_ids)
    local_share = statistics.mean(holders[each].site == stream.site for stream in streams for each in stream.member_ids)
    print(f"  {len(streams)} streams, {local_share:.0%} of jobs at the gateway's site")
    for kind in sorted({holder.kind for holder in holders.values()}):
        counts = [job_counts[member_id] for member_id, holder in holders.items() if holder.kind == kind]
        print(f"  {len(counts)} {kind}: {sum(counts) / job_counts.total():.0%} of jobs, at least {min(counts)} each")
    pairs = [pair for stream in streams for pair in itertools.pairwise(stream.member_ids)]
    flags = [[holders[member_id].kind == extra_kind for member_id in pair] for pair in pairs]
    for name, is_extra in ((extra_kind, True), ("honest member", False)):
        if extra_kind and (samples := [second for first, second in flags if first == is_extra]):
            print(f"  the next member is in the coalition for {sum(samples)} of {len(samples)} jobs of a {name}")


async def compare_routing(
    cluster: LocalCluster, holders: dict[str, Holder], untimed_path: Path, arguments: argparse.Namespace
) -> None:
    async def run_phase() -> list[Stream]:
        sites = [0] * SITE_COUNT * arguments.client_count
        runs = await asyncio.gather(*(run_streams(cluster, site, arguments.stream_count) for site in sites))
        return list(itertools.chain(*runs))

    for _ in range(2):  # Gateways time the members, which open their links.
        await run_phase()
    results: dict[str, list[Stream]] = {"untimed": [], "timed": []}
    for mode in [*results] * 3:
        untimed_path.touch() if mode == "untimed" else untimed_path.unlink()
        results[mode] += (streams := await run_phase())
        deciles_ms = statistics.quantiles([1000 * stream.token_interval_s for stream in streams], n=10)
        print(f"{mode}: median {deciles_ms[4]:.0f} ms per token, 90th percentile {deciles_ms[8]:.0f}", flush=True)
    reference = ReferenceModel(Path(cluster.description.models[0].directory))
    for mode, streams in results.items():
        wrong_count = sum(not reference.check_tokens(each.prompt_ids, each.output_ids, Sampling()) for each in streams)
        print(f"{mode}: {wrong_count} wrong answers")
        print_shares(streams, holders, arguments.extra_kind)


async def measure_coop(arguments: argparse.Namespace, directory: Path, links: Links) -> None:
    STANDIN_SIZES["timed"] = MODEL_SIZES
    write_standin(directory / "model", "timed", 0)
    paths = [Path(__file__).parent / "hooks", Path(__file__).parents[2], os.environ.get("PYTHONPATH", "")]
    os.environ.update(PYTHONPATH=os.pathsep.join(map(str, paths)), SHARDEX_UNTIMED_PATH=str(directory / "untimed"))
    block_holders = [Holder(kind, site) for kind in ("fast", "slow") for site in range(SITE_COUNT)]
    if arguments.extra_kind:
        block_holders.insert(0, Holder(arguments.extra_kind, 0))
    settings = {"listen_host": "0.0.0.0", "advertised_host": REMOTE_HOST, "max_cores": 1, "drafting": "off"}
    options = LocalClusterOptions(
        directory / "co-op",
        (str(directory / "model"),),
        member_count=BLOCK_COUNT * len(block_holders),
        behaviors=((BLOCK_COUNT * len(block_holders), "benchmarks.routes.behavior:UnequalMember"),),
        node_settings=settings | {"first_token_deadline_s": 60, "token_interval_s": 5},
    )
    async with start_local_cluster(options) as cluster:
        holders = await assign_holders(cluster, block_holders)
        task = asyncio.create_task(assign_ports(cluster, holders, links))
        await asyncio.sleep(5)
        links.set_conditions(LOCAL_ROUND_TRIP_MS, MBIT_PER_S, REMOTE_ROUND_TRIP_MS)
        await compare_routing(cluster, holders, directory / "untimed", arguments)
        links.set_conditions()
        task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--extra-kind", choices=("faker", "evader"))
    parser.add_argument("--client-count", type=int, default=1, help="Per site.")
    parser.add_argument("--stream-count", type=int, default=15, help="Per client and phase.")
    arguments = parser.parse_args()
    with start_links() as links, tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_coop(arguments, Path(directory), links))


if __name__ == "__main__":
    main()
