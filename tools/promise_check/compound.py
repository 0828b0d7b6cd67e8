"""Fails front ends, schedulers, adopters, clients and the store's quorum together, and revokes a model meanwhile.

There are 8 gateways, so accounts have pools. Half of the clients resume. Two accounts run out of credit before the
faults, and two receive just enough for a few streams before each fault.
"""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import itertools
import json
import random
import signal
import time
from pathlib import Path
from typing import NamedTuple

import aiohttp
from blake3 import blake3

from promise_check.attempts import Attempts, Epoch, Outage, watch_epochs
from promise_check.charges import check_overdrafts, check_stream_charges, excuse_missing_jobs, excuse_tokens
from promise_check.client import Client, Exchange, create_body
from promise_check.control import create_account, has_recovered, map_schedulers, restore_node
from promise_check.coop import Coop, Json, send_signal, wait_until
from promise_check.faults import run_load_until_convicted
from promise_check.history import check_convictions, check_history, fetch_block_counts, fetch_records, wait_for_checks
from promise_check.report import Report
from promise_check.resuming import RESUME_TIMEOUT_S, ClientFault, ResumingRequest
from promise_check.revocation import REVOCATION_TIMEOUT_S, check_revoked_model

GATEWAY_COUNT = 8
MEMBER_COUNT = 36
MODEL_NAMES = ("standin-0", "standin-1", "standin-2")
CHEATERS = ("1:skip=0.05", "1:sleeper=0.3,40")
# Only `dave` sends requests that are not streamed. Their IDs may be lost, which makes its balance inexact.
GRANTS = {"alice": 10**8, "bob": 10**8, "dave": 10**8, "pooled": 60_000, "poor": 3000, "erin": 1, "frank": 1}
EXHAUSTED_ACCOUNT_IDS = ("pooled", "poor")
SCARCE_GRANTS = {"erin": 3000, "frank": 9000}  # Before each fault.
REQUEST_RATE_PER_S = 3
OUTPUT_LENGTH_WEIGHTS = {4: 60, 100: 25, 300: 12, 600: 3}  # The last needs a second reservation.
CLIENT_FAULT_SHARE = 0.3
REQUEST_TIMEOUT_S = 240
RECOVERY_TIMEOUT_S = 90
HOLD_DURATION_S = 30
LEASE_RENEWAL_DELAY_S = 2  # From the store's return.
MIN_COMPLETE_COUNT = 500
MIN_RESUMED_COUNT = 30
MIN_CLIENT_FAULT_COUNT = 5  # Of each kind.
KILL, STOP, TERM = signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM


class Step(NamedTuple):
    delay_s: float  # From the start of its fault.
    target: str
    signal_number: signal.Signals
    duration_s: float  # Until the node resumes or starts again.


FAULTS = (
    (Step(0, "front end", KILL, 2),),
    (Step(0, "scheduler", KILL, 2),),
    (Step(0, "scheduler", KILL, 6), Step(0, "front end", KILL, 6)),
    (Step(0, "scheduler", KILL, 8), Step(2, "adopter", KILL, 6)),
    (Step(0, "scheduler", KILL, 8), Step(8, "successor", KILL, 2)),
    (Step(0, "scheduler", STOP, 12), Step(0, "front end", STOP, 8)),
    # The clients move while their first front end cannot learn of that, so two front ends have a checkpoint.
    (Step(0, "front end", STOP, 8), Step(7, "scheduler", KILL, 6)),
    (Step(0, "scheduler", TERM, 0), Step(0.5, "front end", KILL, 2)),
    (Step(0, "coordinator", KILL, 5), Step(0, "scheduler", KILL, 5)),
    (Step(0, "quorum", STOP, 30),),
    (Step(0, "quorum", KILL, 10), Step(2, "scheduler", KILL, 12), Step(4, "front end", KILL, 10)),
)
REVOCATION_FAULT = (Step(0, "scheduler", STOP, 20), Step(0, "front end", STOP, 12), Step(0, "coordinator", KILL, 12))


async def run_compound_faults(report: Report, directory: Path, seed: int) -> None:
    logger = f"{MEMBER_COUNT - len(CHEATERS)}:promise_check.plugins:AttemptLogger={directory}"
    coop = Coop(
        directory / "coop",
        *("--store", "etcd", "--gateways", GATEWAY_COUNT, "--standin-count", len(MODEL_NAMES)),
        *("--members", MEMBER_COUNT, "--set", "drafting=off", *(f"--behavior={each}" for each in (logger, *CHEATERS))),
    )
    async with coop, Client(coop, aiohttp.HttpVersion10, REQUEST_TIMEOUT_S) as client:
        api_keys = {account_id: await create_account(coop, account_id, credit) for account_id, credit in GRANTS.items()}
        scenario = _Scenario(report, client, random.Random(seed), api_keys)
        watcher = asyncio.create_task(watch_epochs(client, scenario.epochs))
        try:
            await scenario.exhaust_accounts()
            await scenario.inject_faults()
            await scenario.check_history(directory)
        finally:
            watcher.cancel()
            client.write_history(directory)
            (directory / "faults.json").write_text(json.dumps([scenario.outages, scenario.fault_periods]))


@dataclasses.dataclass
class _Scenario:
    report: Report
    client: Client
    generator: random.Random
    api_keys: dict[str, str]  # By account ID, like `grants`.
    grants: collections.Counter[str] = dataclasses.field(default_factory=lambda: collections.Counter(GRANTS))
    outages: list[Outage] = dataclasses.field(default_factory=list)
    fault_periods: dict[str, tuple[float, float]] = dataclasses.field(default_factory=dict)
    epochs: dict[str, Epoch] = dataclasses.field(default_factory=dict)
    revoked_model: Json = dataclasses.field(default_factory=dict)
    revoking_at_s: float = 0.0  # When the command started; the next is when it returned.
    revoked_at_s: float = 0.0

    @property
    def cheater_ids(self) -> list[str]:
        return [node["id"] for node in self.client.coop.list_nodes("member") if "Logger" not in node["behavior"]]

    async def exhaust_accounts(self) -> None:
        """Spend two accounts at all gateways at once, without a fault."""

        async def send_until_refused(account_id: str, index: int) -> None:
            while time.monotonic() < deadline_s:
                body = create_body(self.generator, self.generator.choice(MODEL_NAMES), 24, 4, stream=True)
                exchange = await self.client.send_completion(body, index, api_key=self.api_keys[account_id])
                if exchange.status == 402:
                    return
                await asyncio.sleep(0.2)

        deadline_s = time.monotonic() + RECOVERY_TIMEOUT_S
        await fetch_block_counts(self.client)
        await asyncio.gather(
            *(send_until_refused(each, index) for each in EXHAUSTED_ACCOUNT_IDS for index in range(GATEWAY_COUNT))
        )
        self.report.check_condition("every gateway refuses an exhausted account", time.monotonic() < deadline_s)
        for account_id in EXHAUSTED_ACCOUNT_IDS:
            balance = await self.client.get_json("/v1/balance", key=self.api_keys[account_id])
            credit = GRANTS[account_id] - balance["spent_credit"] + balance["refunded_credit"]
            self.report.check_condition(f"P5: account {account_id} is not overdrawn ({credit} left)", credit >= 0)

    async def inject_faults(self) -> None:
        async with asyncio.TaskGroup() as self._requests:
            load = self._requests.create_task(self._send_load())
            for steps in self.generator.sample(FAULTS, len(FAULTS)):
                await self._inject_fault(steps, self.generator.choice(MODEL_NAMES))
            members = await self.client.get_members()
            cheater_models = [members[each]["model"] for each in self.cheater_ids]
            await self._inject_fault(REVOCATION_FAULT, next(each for each in MODEL_NAMES if each not in cheater_models))
            load.cancel()

    async def _send_load(self) -> None:
        generator = self.generator
        while True:
            (max_tokens,) = generator.choices(list(OUTPUT_LENGTH_WEIGHTS), OUTPUT_LENGTH_WEIGHTS.values())
            (account_id,) = generator.choices(list(GRANTS), (8, 3, 4, 1, 1, 1, 1))
            self._start_request(
                generator.choice(MODEL_NAMES), max_tokens, generator.randrange(GATEWAY_COUNT), account_id
            )
            await asyncio.sleep(generator.expovariate(REQUEST_RATE_PER_S))

    def _start_request(self, name: str, max_tokens: int, index: int, account_id: str) -> None:
        generator, api_key = self.generator, self.api_keys[account_id]
        body = create_body(generator, name, generator.randrange(8, 64), max_tokens, stream=account_id != "dave")
        fault_token_count = generator.randrange(1, max_tokens) if generator.random() < CLIENT_FAULT_SHARE else 0
        if generator.random() < 0.5:
            self._requests.create_task(self.client.send_completion(body, index, fault_token_count, api_key))
        else:
            fault = generator.choice(list(ClientFault)) if fault_token_count else None
            exchange = Exchange(body, index, time.monotonic(), api_key=api_key)
            self._requests.create_task(
                ResumingRequest(self.client, exchange, generator, fault, fault_token_count).run()
            )

    async def _inject_fault(self, steps: tuple[Step, ...], model_name: str) -> None:
        client, generator = self.client, self.generator
        schedulers, model = await map_schedulers(client), await client.get_json(f"/v1/models/{model_name}")
        scheduler_index = generator.choice(sorted(schedulers[model_name]))
        frontend_index = generator.choice(sorted(set(range(GATEWAY_COUNT)).difference(*schedulers.values())))
        for account_id, credit in SCARCE_GRANTS.items():
            async with client.send_request(
                "POST",
                "/v1/grants",
                key=client.coop.description["admin_key"],
                json={
                    "account_id": account_id,
                    "credit": credit,
                    "grant_id": f"{account_id}-{len(self.fault_periods)}",
                },
                raise_for_status=True,
            ):
                self.grants[account_id] += credit
        for index in (*range(GATEWAY_COUNT), *[frontend_index] * 6):
            self._start_request(model_name, 300, index, generator.choice(["alice", "bob", *SCARCE_GRANTS]))
            await asyncio.sleep(0.1)
        await asyncio.sleep(generator.uniform(2, 5))
        name = "; ".join(f"{step.signal_number.name} to the {step.target}" for step in steps)
        started_at_s = time.monotonic()
        async with asyncio.TaskGroup() as group:
            for step in steps:
                group.create_task(self._run_step(step, model_name, scheduler_index, frontend_index))
            if steps is REVOCATION_FAULT:
                name = f"{name}; a revocation; SIGSTOP to the quorum"
                await self._revoke_model(model)
                await self._run_step(Step(0, "quorum", STOP, 35), model_name, scheduler_index, frontend_index)
        is_recovered = await wait_until(functools.partial(has_recovered, client), RECOVERY_TIMEOUT_S)
        self.report.check_condition(f"{name}: recovery ({time.monotonic() - started_at_s:.1f} s)", is_recovered)
        self.fault_periods[name] = started_at_s, time.monotonic()

    async def _revoke_model(self, model: Json) -> None:
        self.revoked_model, self.revoking_at_s = model, time.monotonic()
        status, _, errors = await self.client.coop.run_command("revoke", "--manifest", model["manifest_id"])
        self.revoked_at_s = time.monotonic()
        self.report.check_condition("`revoke --manifest` succeeds", status == 0, errors)

    async def _run_step(self, step: Step, model_name: str, scheduler_index: int, frontend_index: int) -> None:
        coop, gateways = self.client.coop, self.client.coop.list_nodes("gateway")
        await asyncio.sleep(step.delay_s)
        index = {"scheduler": scheduler_index, "front end": frontend_index}.get(step.target)
        if step.target == "adopter":  # The ring is in the order of the writer IDs.
            ring = sorted(range(GATEWAY_COUNT), key=lambda each: blake3(gateways[each]["id"].encode()).digest())
            index = ring[(ring.index(scheduler_index) + 1) % GATEWAY_COUNT]
        elif step.target == "successor":
            schedulers = await map_schedulers(self.client, frontend_index)
            index = min(schedulers[model_name] - {scheduler_index})
        if index is not None:
            nodes = [gateways[index]]
        elif step.target == "quorum":
            nodes = self.generator.sample(coop.list_nodes("store"), 2)
        else:
            nodes = [self.generator.choice(coop.list_nodes(step.target))]
        started_at_s = time.monotonic()
        for node in nodes:
            send_signal(node["process"], step.signal_number)
        await asyncio.sleep(step.duration_s)
        await asyncio.gather(*(restore_node(coop, node, step.signal_number, REQUEST_TIMEOUT_S) for node in nodes))

        if step.target == "quorum":  # A gateway with a lease is ready without the store, but cannot read its epochs.
            other_index = min(set(range(GATEWAY_COUNT)) - {scheduler_index, frontend_index})
            await self._wait_for_route("/v1/audits/epochs", other_index)
            self.outages.append(Outage(None, False, started_at_s, time.monotonic() + LEASE_RENEWAL_DELAY_S))
        elif index is not None:
            await self._wait_for_route("/readyz", index)
            self.outages.append(Outage(index, step.signal_number == KILL, started_at_s, time.monotonic()))

    async def _wait_for_route(self, path: str, gateway_index: int) -> None:
        async def is_answered() -> bool:
            with contextlib.suppress(aiohttp.ClientError):
                async with self.client.send_request("GET", path, gateway_index) as response:
                    return response.status == 200
            return False

        await wait_until(is_answered, RECOVERY_TIMEOUT_S)

    async def check_history(self, directory: Path) -> None:
        report, client, cheater_ids = self.report, self.client, self.cheater_ids
        exchanges, finished_at_s = list(client.exchanges), time.monotonic()
        self._check_availability(exchanges, Attempts(directory, self.epochs))
        await check_revoked_model(report, client, self.revoked_model["id"], self.revoking_at_s, self.revoked_at_s)
        await run_load_until_convicted(client, self.generator, cheater_ids)
        await asyncio.sleep(finished_at_s + 2 * HOLD_DURATION_S - time.monotonic())  # Holds expire, and closes follow.
        await wait_for_checks(report, client)
        attempts, records = Attempts(directory, self.epochs), await fetch_records(client)
        (directory / "records.json").write_text(json.dumps(records))
        streams = [each for each in exchanges if each.body["stream"]]
        excuse_tokens(streams, attempts, self.outages)
        excuse_missing_jobs(exchanges, attempts, self.outages)
        for stream in streams:
            stream.may_exhaust_credit = stream.api_key not in (self.api_keys["alice"], self.api_keys["bob"])
            stream.has_lost_scheduler = attempts.is_last_attempt_interrupted(stream, self.outages)
        periods = [(each.started_at_s, each.ended_at_s) for each in self.outages]
        await check_history(report, client, cheater_ids, gateway_outages=periods, records=records)
        check_stream_charges(report, streams, records, self.outages)
        grants = {self.api_keys[account_id]: credit for account_id, credit in self.grants.items()}
        await check_overdrafts(report, client, grants, records, self.outages)
        check_convictions(report, await client.get_members(), cheater_ids)
        status, output, errors = await client.coop.run_command("check-ledger")
        report.check_condition("`check-ledger` succeeds", status == 0, output + errors)
        attempts.check_seeds(report)
        attempts.check_revocation(report, self.revoked_model["manifest_id"], self.revoked_at_s, REVOCATION_TIMEOUT_S)
        await self._reveal_seeds()
        unrevoked = [each for each in exchanges if each.body["model"] != self.revoked_model["id"]]
        attempts.check_draws(report, unrevoked, records, self.outages, cheater_ids)

    async def _reveal_seeds(self) -> None:
        """The members' logs have been read, so this gives no check more time."""
        coop, epochs = self.client.coop, list(self.epochs.values())
        for node in coop.list_nodes("gateway"):
            await coop.kill_node(node)
            await coop.restart_node(node)

        async def are_revealed() -> bool:
            return all(epoch.seed for epoch in epochs)

        is_revealed = await wait_until(are_revealed, RECOVERY_TIMEOUT_S)
        self.report.check_condition("P4: a restart after SIGKILL reveals every seed", is_revealed)

    def _classify_result(self, exchange: Exchange, attempts: Attempts) -> str:
        """A result in capitals breaks a promise."""
        outages = [each for each in self.outages if each.overlaps(exchange.started_at_s, exchange.ended_at_s)]
        lost_indices = {each.gateway_index for each in outages if each.gateway_index is not None}
        if exchange.is_complete:
            return "complete"
        if exchange.client_fault not in ("", ClientFault.RECONNECT.name):
            return "left"
        if exchange.body["model"] == self.revoked_model["id"] and exchange.ended_at_s > self.revoking_at_s:
            return "revoked"
        is_scarce = exchange.api_key not in (self.api_keys[each] for each in ("alice", "bob", "dave"))
        if is_scarce and ("credit" in exchange.error or exchange.status in (402, 503)):
            return "no credit"
        if not exchange.token_ids and exchange.status == 503 and any(each.gateway_index is None for each in outages):
            return "no store"
        if not exchange.token_ids and exchange.status == 429:
            return "overloaded"
        frontend_indices = {exchange.gateway_index, *(each.gateway_index for each in exchange.connections)}
        if not exchange.is_resuming:
            return "lost its front end" if frontend_indices & lost_indices else "FAILED"
        was_detached = frontend_indices & lost_indices or exchange.client_fault
        has_lost_scheduler = any(attempts.may_have_scheduled(exchange, index) for index in lost_indices)
        has_two_faults = len(lost_indices) + bool(exchange.client_fault) > 1
        return "lost both halves" if was_detached and has_lost_scheduler and has_two_faults else "FAILED"

    def _measure_gap_s(self, exchange: Exchange) -> float:
        """Return the longest time from the end of a stream's connection, or of a store outage, to the next one."""
        gaps_s = [0.0]
        for previous, following in itertools.pairwise(exchange.connections):
            period_s = previous.ended_at_s, following.started_at_s
            ends_s = [
                each.ended_at_s for each in self.outages if each.gateway_index is None and each.overlaps(*period_s)
            ]
            gaps_s.append(following.started_at_s - max(ends_s, default=previous.ended_at_s))
        return max(gaps_s)

    def _check_availability(self, exchanges: list[Exchange], attempts: Attempts) -> None:
        for name, (started_at_s, ended_at_s) in self.fault_periods.items():
            running = [
                each for each in exchanges if each.started_at_s <= ended_at_s and started_at_s <= each.ended_at_s
            ]
            counts = [
                dict(
                    collections.Counter(
                        self._classify_result(each, attempts) for each in running if each.is_resuming == flag
                    )
                )
                for flag in (False, True)
            ]
            self.report.print_line(f"      {name}: stock {counts[0]}, resuming {counts[1]}")
        failed = [each for each in exchanges if self._classify_result(each, attempts) == "FAILED"]
        self.report.check_violations(
            "a stock request fails only with its front end, and a resuming one only with its scheduler too",
            collections.Counter((each.is_resuming, each.status, each.error[:120]) for each in failed).most_common(),
        )
        self.report.check_violations(
            f"a stream resumes within {RESUME_TIMEOUT_S} s, apart from outages of the store",
            [(each.request_id, gap_s) for each in exchanges if (gap_s := self._measure_gap_s(each)) > RESUME_TIMEOUT_S],
        )
        complete = [each for each in exchanges if each.is_complete]
        resumed_count = sum(len(each.connections) > 1 for each in complete)
        fault_counts = [sum(each.client_fault == fault.name for each in exchanges) for fault in ClientFault]
        self.report.check_condition(
            f"the load is sufficient: {len(complete)} complete, {resumed_count} resumed, {fault_counts} client faults",
            len(complete) >= MIN_COMPLETE_COUNT
            and resumed_count >= MIN_RESUMED_COUNT
            and min(fault_counts) >= MIN_CLIENT_FAULT_COUNT,
        )
