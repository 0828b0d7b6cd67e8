"""Load on an etcd co-op with cheaters, while one node at a time fails; then resumption and revocation."""

import asyncio
import collections
import contextlib
import functools
import hashlib
import itertools
import random
import shutil
import signal
import time
from pathlib import Path
from typing import NamedTuple

import aiohttp

from promise_check.client import Client, Exchange, create_body
from promise_check.coop import Coop, Json, create_load_condition, is_running, run_shardex, send_signal, wait_until
from promise_check.credit import check_tamperer_refund, fetch_credit, list_credit_changes
from promise_check.history import REFUND_DELAY_S, check_convictions, check_history
from promise_check.report import Report
from promise_check.revocation import check_revocation

ROLES = ("member", "gateway", "store", "coordinator", "replica")
KINDS = ("kill", "pause", "wipe", "rollback")
REQUEST_RATE_PER_S = 25
MIN_COMPLETE_COUNT = 1000
MIN_FAILOVER_COUNT = 5
PAUSE_DURATION_S = 6  # Longer than the 4 s after which a gateway is fenced.
DOWN_DURATION_S = 1
RECOVERY_DURATION_S = 2
RECOVERY_TIMEOUT_S = 40
CONVICTION_TIMEOUT_S = 60


class Fault(NamedTuple):
    kind: str
    role: str
    index: int
    started_at_s: float
    ended_at_s: float

    def overlaps(self, exchange: Exchange) -> bool:
        return exchange.started_at_s <= self.ended_at_s and exchange.ended_at_s >= self.started_at_s


async def run_faults(report: Report, directory: Path, seed: int, replica_budget: float) -> None:
    generator = random.Random(seed)
    coop = Coop(
        directory / "coop",
        *("--store", "etcd", "--gateways", 2, "--members", 20, "--outbound-only", 3),
        *("--replica-budget", replica_budget, "--behavior", "2:skip=0.05", "--behavior", "1:tamper=0.5"),
    )
    async with Client(coop) as client:
        async with coop:
            shard_digests = hash_shards(coop.list_nodes("replica"))
            behaviors = {node["id"]: node["behavior"] for node in coop.list_nodes("member") if node["behavior"]}
            skipper_ids = [member_id for member_id, behavior in behaviors.items() if behavior.startswith("skip")]
            faults = await _run_load_with_faults(report, client, generator, directory / "backups")
            _check_availability(report, client.exchanges, faults)
            await run_load_until_convicted(client, generator, skipper_ids)
            client.write_history(directory / "history.jsonl")
            await check_history(report, client, behaviors, has_screens=replica_budget < 0.08)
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


async def _run_load_with_faults(
    report: Report, client: Client, generator: random.Random, backup_directory: Path
) -> list[Fault]:
    coop = client.coop
    # Long seeded generations recur, so that the same one is seen with and without a failover.
    seeded_bodies = [
        create_body(generator, "standin-0", 200, 100, temperature=0.9, top_p=0.8, seed=seed, stream=True)
        for seed in range(8)
    ]

    def create_next_body() -> Json:
        if generator.random() < 0.1:
            return generator.choice(seeded_bodies)
        lengths = generator.randint(1, 40), generator.choice([1, 2, 4, 8, 30])
        return create_body(generator, "standin-0", *lengths, stream=generator.random() < 0.8)

    schedule = [*itertools.product(KINDS, ROLES), *itertools.product(["kill", "pause"], ["member"])]
    generator.shuffle(schedule)
    nodes = {role: itertools.cycle(enumerate(coop.list_nodes(role))) for role in ROLES}
    for node in coop.description["nodes"]:
        await asyncio.to_thread(_copy_directory, Path(node["data_dir"]), backup_directory / node["id"])
    faults: list[Fault] = []
    streams: list[asyncio.Task[Exchange]] = []
    load = asyncio.create_task(
        client.send_load(create_next_body, REQUEST_RATE_PER_S, lambda: len(faults) == len(schedule))
    )
    for kind, role in schedule:
        await asyncio.sleep(RECOVERY_DURATION_S)
        index, node = next(nodes[role])
        if role == "member":
            streams += [asyncio.create_task(client.send_completion(body)) for body in seeded_bodies]
            node = await _select_busy_member(client, generator)
        started_at_s = time.monotonic()
        await _inject_fault(coop, node, kind, backup_directory / node["id"])
        has_recovered = await wait_until(functools.partial(_has_recovered, client, node, index), RECOVERY_TIMEOUT_S)
        report.check_condition(f"a {role} recovers from {kind}", has_recovered, node["data_dir"])
        faults.append(Fault(kind, role, index, started_at_s, time.monotonic()))
    await asyncio.gather(load, *streams)
    return faults


async def _select_busy_member(client: Client, generator: random.Random) -> Json:
    """Return an honest member that is likely to be in the middle of a generation."""
    probe = await client.send_completion(create_body(generator, "standin-0", 4, 4, stream=True))
    honest = [node for node in client.coop.list_nodes("member") if not node["behavior"]]
    busy_ids = {job["member_id"] for job in probe.jobs or []}
    return generator.choice([node for node in honest if node["id"] in busy_ids] or honest)


def _copy_directory(source: Path, destination: Path) -> None:
    with contextlib.suppress(shutil.Error):  # A running node may delete a file during the copy.
        shutil.copytree(source, destination, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.log"))


async def _inject_fault(coop: Coop, node: Json, kind: str, backup_directory: Path) -> None:
    if kind == "pause":
        send_signal(node["process"], signal.SIGSTOP)
        await asyncio.sleep(PAUSE_DURATION_S)
        send_signal(node["process"], signal.SIGCONT)
        return
    await coop.kill_node(node)
    await asyncio.sleep(DOWN_DURATION_S)
    data_directory = Path(node["data_dir"])
    if kind != "kill":
        with coop.log_path.open("ab") as log:  # Keeps the node's tracebacks.
            log.write((data_directory / "node.log").read_bytes())
        shutil.rmtree(data_directory)
    if kind == "rollback":
        await asyncio.to_thread(_copy_directory, backup_directory, data_directory)
    await coop.restart_node(node)


async def _has_recovered(client: Client, node: Json, index: int) -> bool:
    if node["role"] == "gateway":
        try:
            return (await client.get_json("/healthz", index))["has_lease"]
        except aiohttp.ClientError:
            return False
    # No public route reports these roles' health. A store node that is still rejoining must survive a later fault.
    await asyncio.sleep(4 if node["role"] == "store" else 1)
    if node["role"] == "member" and (await client.get_members())[node["id"]]["state"] != "active":
        return False
    return is_running(node["process"])


def _check_availability(report: Report, exchanges: list[Exchange], faults: list[Fault]) -> None:
    gateway_faults = [fault for fault in faults if fault.role == "gateway"]
    failures: collections.Counter[tuple[object, ...]] = collections.Counter()
    for exchange in exchanges:
        is_excused = any(fault.index == exchange.gateway_index and fault.overlaps(exchange) for fault in gateway_faults)
        if not exchange.is_complete and not is_excused:
            last_fault = max(
                (fault for fault in faults if fault.started_at_s <= exchange.ended_at_s),
                default=(),
                key=lambda fault: fault.started_at_s,
            )
            failures[*last_fault[:2], exchange.status, exchange.error[:120]] += 1
    report.check_violations("a fault fails only the requests open on a lost gateway", failures.most_common())
    complete = [exchange for exchange in exchanges if exchange.is_complete]
    failover_count = sum(len(exchange.jobs or []) > 4 for exchange in complete)
    report.check_condition(
        f"the load is sufficient: {len(complete)} of {len(exchanges)} complete, {failover_count} across a failover",
        len(complete) >= MIN_COMPLETE_COUNT and failover_count >= MIN_FAILOVER_COUNT,
    )
    for role in ROLES:
        short = [
            exchange
            for exchange in complete
            if exchange.body["max_tokens"] <= 8
            and any(fault.role == role and fault.overlaps(exchange) for fault in faults)
        ]
        duration_s = max((exchange.ended_at_s - exchange.started_at_s for exchange in short), default=0)
        report.print_line(f"      slowest short request during a {role} fault: {duration_s:.2f} s")


async def run_load_until_convicted(client: Client, generator: random.Random, cheater_ids: list[str]) -> None:
    async def are_convicted() -> bool:
        members = await client.get_members()
        return all(members[member_id]["state"] == "convicted" for member_id in cheater_ids)

    bodies = [create_body(generator, "standin-0", 4, 2) for _ in range(100)]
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
