"""Three of four replicas are slow, so the fourth must judge blocks that it does not hold."""

import asyncio
import random
from pathlib import Path

from promise_check.client import Client, create_body
from promise_check.coop import Coop, Json
from promise_check.faults import hash_shards, run_load_until_convicted
from promise_check.history import check_convictions, check_history
from promise_check.report import Report

MODEL_NAMES = ("standin-0", "standin-1", "standin-2")
PAUSE_DURATION_S = 0.1
RUN_DURATION_S = 0.003
LOAD_DURATION_S = 40
MIN_COMPLETE_COUNT = 40
REQUEST_RATE_PER_S = 3


async def run_spare_replicas(report: Report, directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    options = "--store", "etcd", "--gateways", 2, "--replicas", 4, "--members", 45, "--standin-count", len(MODEL_NAMES)
    async with Coop(directory / "coop", *options, "--behavior", "4:sleeper=0.3,40") as coop, Client(coop) as client:
        cheater_ids = [node["id"] for node in coop.list_nodes("member") if node["behavior"]]
        spare, *slow_nodes = coop.list_nodes("replica")
        published_digests, held_digests = hash_shards(coop.list_nodes("replica")), hash_shards([spare])

        def create_next_body() -> Json:
            """Replicas replay every job of such a request."""
            return create_body(generator, generator.choice(MODEL_NAMES), 800, 4, verification="full")

        throttle = asyncio.create_task(_throttle_nodes(slow_nodes))
        try:
            async with client.run_background_load(create_next_body, REQUEST_RATE_PER_S):
                await asyncio.sleep(LOAD_DURATION_S)
            complete_count = sum(each.is_complete for each in client.exchanges)
            report.check_condition(
                f"the load is sufficient: {complete_count} complete", complete_count >= MIN_COMPLETE_COUNT
            )
            await run_load_until_convicted(client, generator, cheater_ids)
        finally:
            throttle.cancel()
        fetched_digests = hash_shards([spare]) - held_digests
        report.check_condition(f"the spare fetches {len(fetched_digests)} shards that it did not hold", fetched_digests)
        report.check_violations("P1: they are the published ones", sorted(fetched_digests - published_digests))
        check_convictions(report, await client.get_members(), cheater_ids)
        await check_history(report, client, cheater_ids)


async def _throttle_nodes(nodes: list[Json]) -> None:
    while True:
        try:
            for node in nodes:
                node["process"].suspend()
            await asyncio.sleep(PAUSE_DURATION_S)
        finally:
            for node in nodes:
                node["process"].resume()
        await asyncio.sleep(RUN_DURATION_S)
