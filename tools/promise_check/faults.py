"""Checks the history of `shardex faults run`, with one fault at a time; then resumption and revocation."""

import asyncio
import collections
import hashlib
import json
import random
from pathlib import Path

from promise_check.client import VOCABULARY_SIZE, Client, Exchange, create_body
from promise_check.coop import Coop, Json, create_load_condition, run_shardex, wait_until
from promise_check.credit import check_tamperer_refund, fetch_credit, list_credit_changes
from promise_check.history import REFUND_DELAY_S, check_convictions, check_history, check_screen_fees
from promise_check.report import Report
from promise_check.revocation import check_revocation
from shardex.testing.workloads import Arrival, create_request_body

KINDS = ("kill", "pause", "empty-disk", "old-disk", "power-cut")
BEHAVIORS = ("skip=0.05", "skip=0.05", "tamper=0.5")
FAULT_COUNT = 21  # Each kind on each of its roles.
REQUEST_RATE_PER_S = 25
MIN_COMPLETE_COUNT = 1000
MIN_FAILOVER_COUNT = 5
DRIVER_TIMEOUT_S = 900
RECOVERY_TIMEOUT_S = 40
CONVICTION_TIMEOUT_S = 60


async def run_faults(report: Report, directory: Path, seed: int, replica_budget: float) -> None:
    generator = random.Random(seed)
    status, output, errors = await run_shardex(
        *("faults", "run", "--output-dir", directory, "--seed", seed, "--replica-budget", replica_budget),
        *("--members", 36, "--rate", REQUEST_RATE_PER_S, "--concurrency", 1, "--fault-count", FAULT_COUNT),
        *(f"--kind={kind}" for kind in KINDS),
        *(f"--behavior={behavior}" for behavior in BEHAVIORS),
        timeout_s=DRIVER_TIMEOUT_S,
    )
    report.check_condition("the driver's own checkers pass", status == 0, (errors + output)[-900:])
    events = [json.loads(line) for line in (directory / "history.jsonl").read_text().splitlines()]
    coop = Coop(directory / "co-op", *(f"--behavior=1:{behavior}" for behavior in BEHAVIORS))
    async with Client(coop) as client:
        async with coop:
            shard_digests = hash_shards(coop.list_nodes("replica"))
            behaviors = {node["id"]: node["behavior"] for node in coop.list_nodes("member") if node["behavior"]}
            skipper_ids = [member_id for member_id, behavior in behaviors.items() if behavior.startswith("skip")]
            requests = [event for event in events if event["event"] == "Request" and "api_url" in event]
            client.exchanges = [_create_exchange(request, coop.description["api_urls"]) for request in requests]
            faults = [event for event in events if event["event"] == "Fault"]
            _check_availability(report, client, faults)
            if has_screens := replica_budget < 0.08:
                names = [model["name"] for model in coop.description["models"]]
                bodies = [create_body(generator, name, length, 2) for name in names for length in range(4, 40)]
                await check_screen_fees(report, client, bodies)
            await run_load_until_convicted(client, generator, skipper_ids)
            outages = [(each["started_at_s"], each["ended_at_s"]) for each in faults if each["role"] == "gateway"]
            await check_history(report, client, behaviors, has_screens, outages)
            check_convictions(report, await client.get_members(), skipper_ids)
            earlier_credit = await fetch_credit(client)
            await _check_caches(report, coop, shard_digests)
            # That download may convict the tamperer for as long as it answers audits.
            [tamperer] = [node for node in coop.list_nodes("member") if node["id"] in behaviors.keys() - skipper_ids]
            await coop.kill_node(tamperer)
            await asyncio.sleep(REFUND_DELAY_S)
            credit = await fetch_credit(client)
            await check_tamperer_refund(report, client, earlier_credit, credit, tamperer["id"])
        report.check_violations("SIGTERM to `up` stops every node", coop.leaked_pids)
        async with coop:
            changes = list_credit_changes(credit, await fetch_credit(client))
            report.check_violations("`up` resumes with the same identities and credit", changes)
            await check_revocation(report, client, generator)
        report.check_violations("SIGTERM to a resumed `up` stops every node", coop.leaked_pids)


def _create_exchange(request: Json, api_urls: list[str]) -> Exchange:
    arrival = Arrival(**request["arrival"])
    body = create_request_body(arrival, request["model_name"], VOCABULARY_SIZE, request["temperature"])
    body["stream"] = request.get("is_streamed", True)
    exchange = Exchange(body, api_urls.index(request["api_url"]), request["sent_at_s"], request["ended_at_s"])
    for name in ("status", "error", "request_id", "token_ids", "jobs", "has_error_response"):
        setattr(exchange, name, request.get(name, getattr(exchange, name)))
    if exchange.jobs is None and not exchange.error:
        exchange.error = "the stream ended early"
    return exchange


def _check_availability(report: Report, client: Client, faults: list[Json]) -> None:
    failures: collections.Counter[tuple[object, ...]] = collections.Counter()
    for exchange in client.exchanges:
        api_url = client.coop.description["api_urls"][exchange.gateway_index]
        earlier = [fault for fault in faults if fault["started_at_s"] <= exchange.ended_at_s]
        is_excused = any(
            fault.get("api_url") == api_url and exchange.started_at_s <= fault["ended_at_s"] for fault in earlier
        )
        if not exchange.is_complete and not is_excused:
            last_faults = [(fault["kind"], fault["role"]) for fault in earlier[-1:]]
            failures[*last_faults, exchange.status, exchange.error[:120]] += 1
    report.check_violations("a fault fails only the requests open on a lost gateway", failures.most_common())
    complete = [exchange for exchange in client.exchanges if exchange.is_complete]
    failover_count = sum(sum(job["block_index"] == 0 for job in each.jobs or []) > 1 for each in complete)
    report.check_condition(
        f"the load is sufficient: {len(complete)} requests complete, {failover_count} across a failover",
        len(complete) >= MIN_COMPLETE_COUNT and failover_count >= MIN_FAILOVER_COUNT,
    )


async def run_load_until_convicted(client: Client, generator: random.Random, cheater_ids: list[str]) -> None:
    async def are_convicted() -> bool:
        members = await client.get_members()
        return all(members[member_id]["state"] == "convicted" for member_id in cheater_ids)

    members = await client.get_members()
    names = [members[member_id]["model"] for member_id in cheater_ids if members[member_id]["state"] != "convicted"]
    bodies = [create_body(generator, generator.choice(names or ["standin-0"]), 4, 2) for _ in range(100)]
    waiting = asyncio.create_task(wait_until(are_convicted, CONVICTION_TIMEOUT_S))
    await client.send_load(lambda: generator.choice(bodies), 8 * REQUEST_RATE_PER_S, waiting.done)


def hash_shards(nodes: list[Json]) -> set[str]:
    paths = [path for node in nodes for path in Path(node["data_dir"], "cache").iterdir()]
    return {hashlib.sha256(path.read_bytes()).hexdigest() for path in paths}


async def _check_caches(report: Report, coop: Coop, published_digests: set[str]) -> None:
    digests = hash_shards([*coop.list_nodes("member"), *coop.list_nodes("replica")])
    report.check_condition("P1, P2: caches hold exactly the published shards", digests == published_digests)
    node = next(node for node in coop.list_nodes("member") if not node["behavior"])
    await coop.kill_node(node)
    for path in Path(node["data_dir"], "cache").iterdir():
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 2)
            file.write(b"corrupt")

    async def is_cache_valid() -> bool:
        return (await run_shardex("cache", "verify", "--data-dir", node["data_dir"]))[0] == 0

    report.check_condition("`cache verify` fails on a corrupt shard", not await is_cache_valid())
    has_loaded = create_load_condition(node)
    await coop.restart_node(node)
    report.check_condition("P2: a restart removes a corrupt shard", await wait_until(is_cache_valid, 20))
    report.check_condition("the member loads a block again", await wait_until(has_loaded, RECOVERY_TIMEOUT_S))
