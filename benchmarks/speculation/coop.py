"""Times one stream through four members over emulated home links, with each setting of `drafting` in turn."""

import argparse
import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from benchmarks.speculation import workload
from benchmarks.speculation.links import REMOTE_HOST, Links, start_links
from benchmarks.speculation.workload import BLOCK_COUNT, Case, Result
from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.node.config import update_config
from shardex.trust.identity import Role

DRAFTING_MODES = ("off", "lookup", "all")


async def run_case(client: ApiClient, model_name: str, case: Case, token_count: int) -> tuple[Result, list[int]]:
    body = {"model": model_name, "messages": [{"role": "user", "content": case.prompt}], "return_token_ids": True}
    body |= {"temperature": case.temperature, "seed": case.seed, "max_tokens": token_count}
    token_ids, arrivals = [], []
    async for event in client.stream_events("/v1/chat/completions", body):
        if new_ids := [token_id for choice in event["choices"] for token_id in choice.get("token_ids") or []]:
            token_ids += new_ids
            arrivals.append((len(token_ids), time.perf_counter()))
    return Result(case, arrivals[-1][0] - arrivals[0][0], arrivals[-1][1] - arrivals[0][1]), token_ids


async def measure_streams(client: ApiClient, model_name: str, stream_count: int) -> float:
    """Return the tokens/s of concurrent requests, their prompts included."""
    started_at_s, cases = time.perf_counter(), workload.list_concurrent_cases(stream_count)
    answers = await asyncio.gather(
        *(run_case(client, model_name, each, workload.CONCURRENT_TOKEN_COUNT) for each in cases)
    )
    return sum(len(token_ids) for _, token_ids in answers) / (time.perf_counter() - started_at_s)


async def time_long_prompt(client: ApiClient, model_name: str) -> None:
    started_at_s, body = time.perf_counter(), {"model": model_name, "prompt": workload.create_long_prompt()}
    async for event in client.stream_events("/v1/completions", body | {"max_tokens": 1}):
        if event["choices"]:
            print(f"first token of a long prompt: {time.perf_counter() - started_at_s:.1f} s")
            break


async def restart_gateway(cluster: LocalCluster, mode: str, core_count: int) -> None:
    """The members have one scheduler, so the modes cannot run side by side."""
    (gateway,) = cluster.list_nodes(Role.GATEWAY)
    update_config(Path(gateway.data_dir), Role.GATEWAY, {"drafting": mode})
    await cluster.restart_node(gateway)
    await cluster.wait_until_ready()
    members = cluster.list_nodes(Role.MEMBER)
    for node in cluster.description.nodes:
        index = members.index(node) if node in members else BLOCK_COUNT + (node.role != Role.GATEWAY)
        workload.pin_process(node.pid, workload.list_machine_cores(index, core_count))


async def measure_modes(arguments: argparse.Namespace, cluster: LocalCluster, links: Links) -> None:
    description, cases = cluster.description, workload.list_cases(arguments.prompt_index)
    name = description.models[0].name
    results: dict[str, list[Result]] = {mode: [] for mode in arguments.modes}
    differing_counts, answers = dict.fromkeys(arguments.modes, 0), []
    async with ApiClient(description.api_urls, description.api_key) as client:
        for mode in DRAFTING_MODES:
            await restart_gateway(cluster, mode, arguments.core_count)
            for _ in range(2):  # Members link, the gateway times them, and the draft model loads.
                await run_case(client, name, cases[0], 20)
            if mode == "off":  # The plain answers come from one batch.
                answers = await asyncio.gather(*(run_case(client, name, each, arguments.token_count) for each in cases))
            while (await client.get_json("/v1/audits"))["oldest_unresolved_s"]:
                await asyncio.sleep(0.2)
            links.set_conditions(arguments.round_trip_ms, arguments.mbit_per_s)
            token_count = arguments.plain_token_count if mode == "off" else arguments.token_count
            for case, (_, expected_ids) in zip(cases, answers, strict=True) if mode in results else ():
                result, token_ids = await run_case(client, name, case, token_count)
                results[mode].append(result)
                differing_counts[mode] += token_ids != expected_ids[:token_count]
            for stream_count in arguments.stream_counts if mode != "lookup" else ():
                rate = await measure_streams(client, name, stream_count)
                print(f"drafting={mode}: {stream_count} streams, {rate:.1f} tokens/s")
            if mode == "all":
                await time_long_prompt(client, name)
            links.set_conditions()
        for mode in arguments.modes:
            workload.print_rates(f"drafting={mode}", results[mode], f"differing answers: {differing_counts[mode]}")
        for mode in [mode for mode in results if mode != "off" and "off" in results]:
            gains = [each.rate / plain.rate for each, plain in zip(results[mode], results["off"], strict=True)]
            print(f"drafting={mode}: gain median {statistics.median(gains):.2f}, minimum {min(gains):.2f}")
        print("audits:", await client.get_json("/v1/audits"))
        print("members:", *[member["state"] for member in (await client.get_json("/v1/members"))["data"]])


async def measure_coop(arguments: argparse.Namespace, links: Links) -> None:
    settings = {"listen_host": "0.0.0.0", "advertised_host": REMOTE_HOST, "max_cores": arguments.core_count}
    settings |= {"first_token_deadline_s": 600, "token_interval_s": 5}  # Admits the batch of plain answers.
    settings |= {"min_prefix_multiplication_count": 1 << 60}  # A mode must not reuse another's prefix.
    settings |= {"lockstep_batches": False}  # As on separate machines.
    with tempfile.TemporaryDirectory() as directory:
        options = LocalClusterOptions(
            Path(directory),
            (str(arguments.model),),
            str(arguments.draft_model),
            member_count=BLOCK_COUNT,
            node_settings=settings,
        )
        async with start_local_cluster(options) as cluster:
            await measure_modes(arguments, cluster, links)


def main() -> None:
    parser = workload.create_parser(__doc__)
    parser.add_argument("--modes", nargs="+", choices=DRAFTING_MODES, default=DRAFTING_MODES)
    parser.add_argument("--plain-token-count", type=int, default=9, help="Without drafts, every token takes as long.")
    arguments = parser.parse_args()
    with start_links() as links:
        asyncio.run(measure_coop(arguments, links))


if __name__ == "__main__":
    main()
