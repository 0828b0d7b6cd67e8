"""Loses one of three sites, and partitions the services, under stock clients, resuming clients and `shardex proxy`."""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import json
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import aiohttp

from promise_check.attempts import Attempts, Epoch, Outage, watch_epochs
from promise_check.charges import check_stream_charges, excuse_missing_jobs, excuse_tokens
from promise_check.client import PROXY_INDEX, Client, Exchange, create_body
from promise_check.control import create_account, has_recovered, map_schedulers, open_proxy, restore_node
from promise_check.coop import Coop, Json, send_signal, wait_until
from promise_check.faults import run_load_until_convicted
from promise_check.history import check_convictions, check_history, fetch_block_counts, fetch_records, wait_for_checks
from promise_check.network import OUTSIDE, assign_sites, partition_nodes
from promise_check.report import Report
from promise_check.resuming import ResumingRequest
from promise_check.revocation import REVOCATION_TIMEOUT_S, check_revoked_model

SITE_COUNT = 3
GATEWAY_COUNT = 6
MEMBER_COUNT = 36
MODEL_NAMES = ("standin-0", "standin-1")
CLIENT_KINDS = ("stock", "resuming", "proxy")
REQUEST_RATE_PER_S = 2
OUTPUT_LENGTH_WEIGHTS = {4: 80, 100: 20}
STREAM_TOKEN_COUNT = 200
LONG_STREAM_TOKEN_COUNT = 1500  # Such a stream crosses several faults, so only its tokens and credit are checked.
REQUEST_TIMEOUT_S = 400
RECOVERY_TIMEOUT_S = 90
CLOSE_TIMEOUT_S = 60  # Holds expire, and closes follow.
MIN_RUNNING_COUNT = 4  # Streams of each client kind, at each fault.

Nodes = list[Json]


def select_role(nodes: Nodes, role: str) -> Nodes:
    return [node for node in nodes if node["role"] == role]


class Fault(NamedTuple):
    name: str
    duration_s: float
    # From the services of one site and those of the others, the two sides of a partition. None kills the site.
    select_sides: Callable[[Nodes, Nodes], tuple[Nodes, Nodes]] | None
    is_site_lost: bool = False  # Its clients cannot reach it either.


FAULTS = (
    Fault("a site is killed", 15, None, is_site_lost=True),
    Fault("a site is cut off", 25, lambda site, rest: (site, [*rest, OUTSIDE]), is_site_lost=True),
    Fault("a site is cut off from the other sites only", 30, lambda site, rest: (site, rest)),
    Fault(
        "a site's gateways are cut off from the other gateways",
        15,
        lambda site, rest: (select_role(site, "gateway"), select_role(rest, "gateway")),
    ),
    Fault(
        "a site's gateways are cut off from the store",
        30,
        lambda site, rest: (select_role(site, "gateway"), select_role(site + rest, "store")),
    ),
    Fault(
        "a site's gateways are cut off from the coordinators",
        30,
        lambda site, rest: (select_role(site, "gateway"), select_role(site + rest, "coordinator")),
    ),
    Fault(
        "a site's gateways are cut off from the replicas",
        20,
        lambda site, rest: (select_role(site, "gateway"), select_role(site + rest, "replica")),
    ),
)
REVOCATION_FAULT = Fault("a revocation that one site cannot learn", 40, lambda site, rest: (site, rest))


async def run_sites(report: Report, directory: Path, seed: int) -> None:
    logger = f"{MEMBER_COUNT - 1}:promise_check.plugins:AttemptLogger={directory}"
    coop = Coop(
        directory / "coop",
        *("--store", "etcd", "--gateways", GATEWAY_COUNT, "--coordinators", SITE_COUNT, "--replicas", SITE_COUNT),
        *("--members", MEMBER_COUNT, "--standin-count", len(MODEL_NAMES), "--set", "drafting=off"),
        *("--behavior", logger, "--behavior", "1:skip=0.05"),
    )
    async with coop, Client(coop, aiohttp.HttpVersion10, REQUEST_TIMEOUT_S) as client, open_proxy(client):
        api_keys = {kind: await create_account(coop, kind, 10**8) for kind in CLIENT_KINDS}
        scenario = _Scenario(report, client, random.Random(seed), api_keys, await assign_sites(client, SITE_COUNT))
        watcher = asyncio.create_task(watch_epochs(client, scenario.epochs))
        try:
            await scenario.inject_faults()
            await scenario.check_history(directory)
        finally:
            watcher.cancel()
            client.write_history(directory)
            (directory / "faults.json").write_text(
                json.dumps([scenario.outages, scenario.periods], default=lambda _: 0)
            )


class Period(NamedTuple):
    fault: Fault
    gateway_indices: list[int]  # Of the site.
    started_at_s: float
    ended_at_s: float


@dataclasses.dataclass
class _Scenario:
    report: Report
    client: Client
    generator: random.Random
    api_keys: dict[str, str]  # By client kind.
    sites: list[Nodes]
    epochs: dict[str, Epoch] = dataclasses.field(default_factory=dict)
    outages: list[Outage] = dataclasses.field(default_factory=list)
    periods: list[Period] = dataclasses.field(default_factory=list)

    @property
    def cheater_ids(self) -> list[str]:
        return [node["id"] for node in self.client.coop.list_nodes("member") if "Logger" not in node["behavior"]]

    async def inject_faults(self) -> None:
        await fetch_block_counts(self.client)
        async with asyncio.TaskGroup() as self._requests:
            load = self._requests.create_task(self._send_load())
            for fault in self.generator.sample(FAULTS, len(FAULTS)):
                await self._inject_fault(fault, self.generator.choice(MODEL_NAMES))
            cheater_model = (await self.client.get_members())[self.cheater_ids[0]]["model"]
            await self._inject_fault(REVOCATION_FAULT, next(each for each in MODEL_NAMES if each != cheater_model))
            load.cancel()

    async def _send_load(self) -> None:
        generator = self.generator
        while True:
            (max_tokens,) = generator.choices(list(OUTPUT_LENGTH_WEIGHTS), OUTPUT_LENGTH_WEIGHTS.values())
            kind, index = generator.choice(CLIENT_KINDS), generator.randrange(GATEWAY_COUNT)
            self._start_request(generator.choice(MODEL_NAMES), max_tokens, kind, index)
            await asyncio.sleep(generator.expovariate(REQUEST_RATE_PER_S))

    def _start_request(self, model_name: str, max_tokens: int, kind: str, index: int) -> None:
        client, api_key = self.client, self.api_keys[kind]
        body = create_body(self.generator, model_name, self.generator.randrange(8, 64), max_tokens, stream=True)
        if kind == "resuming":
            exchange = Exchange(body, index, time.monotonic(), api_key=api_key)
            self._requests.create_task(ResumingRequest(client, exchange, self.generator).run())
        else:
            self._requests.create_task(
                client.send_completion(body, PROXY_INDEX if kind == "proxy" else index, 0, api_key)
            )

    async def _inject_fault(self, fault: Fault, model_name: str) -> None:
        client, coop = self.client, self.client.coop
        model = await client.get_json(f"/v1/models/{model_name}")
        site_index = self.generator.choice(sorted((await map_schedulers(client))[model_name])) % SITE_COUNT
        site = self.sites[site_index]
        rest = [node for other in self.sites if other is not site for node in other]
        for index in range(GATEWAY_COUNT):
            for kind in CLIENT_KINDS:
                max_tokens = LONG_STREAM_TOKEN_COUNT if fault is REVOCATION_FAULT else STREAM_TOKEN_COUNT
                self._start_request(model_name, max_tokens, kind, index)
                await asyncio.sleep(0.1)
        for index in self.generator.sample(range(GATEWAY_COUNT), 3):
            self._start_request(model_name, LONG_STREAM_TOKEN_COUNT, "resuming", index)
        await asyncio.sleep(self.generator.uniform(2, 4))
        started_at_s = time.monotonic()
        async with contextlib.AsyncExitStack() as partitions:
            if fault.select_sides:
                await partitions.enter_async_context(partition_nodes(client, *fault.select_sides(site, rest)))
            else:
                for node in site:
                    send_signal(node["process"], signal.SIGKILL)
            if fault is REVOCATION_FAULT:
                await self._revoke_model(model)
            await asyncio.sleep(fault.duration_s)
        if not fault.select_sides:
            await asyncio.gather(*(restore_node(coop, node, signal.SIGKILL) for node in site))
        is_recovered = await wait_until(functools.partial(has_recovered, client), RECOVERY_TIMEOUT_S)
        self.report.check_condition(f"{fault.name}: recovery ({time.monotonic() - started_at_s:.1f} s)", is_recovered)
        indices = list(range(site_index, GATEWAY_COUNT, SITE_COUNT))
        self.periods.append(Period(fault, indices, started_at_s, time.monotonic()))
        self.outages += [Outage(index, not fault.select_sides, started_at_s, time.monotonic()) for index in indices]

        async def have_streams_ended() -> bool:
            return all(each.ended_at_s for each in client.exchanges if each.body["max_tokens"] == STREAM_TOKEN_COUNT)

        await wait_until(have_streams_ended, REQUEST_TIMEOUT_S)

    async def _revoke_model(self, model: Json) -> None:
        self._revoked_model, self._revoking_at_s = model, time.monotonic()
        status, _, errors = await self.client.coop.run_command("revoke", "--manifest", model["manifest_id"])
        self._revoked_at_s = time.monotonic()
        self.report.check_condition("`revoke --manifest` succeeds", status == 0, errors)

    async def check_history(self, directory: Path) -> None:
        report, client, cheater_ids = self.report, self.client, self.cheater_ids
        streams, finished_at_s = list(client.exchanges), time.monotonic()
        for period in self.periods:
            self._check_availability(period, streams)
        name, times_s = self._revoked_model["id"], (self._revoking_at_s, self._revoked_at_s)
        await check_revoked_model(report, client, name, *times_s)
        await run_load_until_convicted(client, self.generator, cheater_ids)
        await asyncio.sleep(finished_at_s + CLOSE_TIMEOUT_S - time.monotonic())
        await wait_for_checks(report, client)
        attempts, records = Attempts(directory, self.epochs), await fetch_records(client)
        (directory / "records.json").write_text(json.dumps(records))
        excuse_tokens(streams, attempts, self.outages)
        excuse_missing_jobs(streams, attempts, self.outages)
        periods = [(each.started_at_s, each.ended_at_s) for each in self.outages]
        await check_history(report, client, cheater_ids, gateway_outages=periods, records=records)
        check_stream_charges(report, streams, records, self.outages)
        check_convictions(report, await client.get_members(), cheater_ids)
        status, output, errors = await client.coop.run_command("check-ledger")
        report.check_condition("`check-ledger` succeeds", status == 0, output + errors)
        attempts.check_seeds(report)
        attempts.check_revocation(report, self._revoked_model["manifest_id"], self._revoked_at_s, REVOCATION_TIMEOUT_S)

    def _check_availability(self, period: Period, streams: list[Exchange]) -> None:
        """Only a lost site's stock clients may fail. During a partition, a new request may also be refused."""
        fault, violations = period.fault, collections.Counter[tuple[str, bool, int, str]]()
        concurrent = [
            each
            for each in streams
            if each.started_at_s <= period.ended_at_s and period.started_at_s <= each.ended_at_s
            if each.body["max_tokens"] != LONG_STREAM_TOKEN_COUNT
            if not (each.body["model"] == self._revoked_model["id"] and each.ended_at_s > self._revoking_at_s)
        ]
        for kind, api_key in self.api_keys.items():
            exchanges = [each for each in concurrent if each.api_key == api_key]
            failed = [each for each in exchanges if not each.is_complete]
            for each in failed:
                is_at_site = each.gateway_index in period.gateway_indices
                is_refused = not each.token_ids and each.status in (429, 503)
                if not (kind == "stock" and is_at_site if fault.is_site_lost else is_refused):
                    violations[kind, is_at_site, len(each.token_ids), each.error[:100]] += 1
            started_count = sum(bool(each.token_ids) for each in failed)
            text = f"{len(failed)} of {len(exchanges)} {kind} requests failed, {started_count} after a token"
            self.report.print_line(f"      {fault.name}: {text}")
            running_count = sum(each.token_times_s[:1] < [period.started_at_s] for each in exchanges if each.token_ids)
            if running_count < MIN_RUNNING_COUNT and fault is not REVOCATION_FAULT:
                violations[kind, False, running_count, "too few streams were running"] += 1
        promise = "only its stock clients fail" if fault.is_site_lost else "no admitted stream fails"
        self.report.check_violations(f"{fault.name}: {promise}", violations.most_common())
