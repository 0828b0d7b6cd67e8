"""Loses the scheduler of running streams, alone and with other nodes, under load from several accounts.

Before each fault, every gateway opens a stream of every model. The lost gateway is therefore the front end of some
streams, the scheduler of others, and both halves of a few. A second such set is old enough to have interim records.
"""

import asyncio
import collections
import dataclasses
import functools
import itertools
import random
import signal
import time
from pathlib import Path
from typing import NamedTuple

import aiohttp

from promise_check.client import Client, Exchange, create_body
from promise_check.control import create_account, has_recovered, map_schedulers, restore_node
from promise_check.coop import Coop, Json, send_signal, wait_until
from promise_check.faults import run_load_until_convicted
from promise_check.history import check_convictions, check_history
from promise_check.report import Report
from promise_check.revocation import REVOCATION_TIMEOUT_S

GATEWAY_COUNT = 3
MODEL_NAMES = ("standin-0", "standin-1", "standin-2")
ACCOUNT_IDS = ("alice", "bob", "carol")
TAKEOVER_TIMEOUT_S = 10
RECOVERY_TIMEOUT_S = 60
REQUEST_RATE_PER_S = 4
CHAT_LENGTH_SHARE = 0.05
STREAM_TOKEN_COUNT = 300
OLD_STREAM_TOKEN_COUNT = 900  # At `AttemptLogger`'s pace, that takes over 35 s.
OLD_STREAM_TIMEOUT_S = 240
RECORD_INTERVAL_S = 25
MIN_COMPLETE_COUNT = 300
MIN_INTERRUPTED_COUNT = 10


class Fault(NamedTuple):
    signal_number: signal.Signals
    duration_s: float  # Until the nodes resume or start again.
    roles: tuple[str, ...] = ("gateway",)  # One node of each gets the signal.


FAULTS = (
    Fault(signal.SIGKILL, 0),
    Fault(signal.SIGKILL, 12),
    Fault(signal.SIGSTOP, 3),
    Fault(signal.SIGSTOP, 12),
    Fault(signal.SIGSTOP, 25),
    Fault(signal.SIGTERM, 0),
    Fault(signal.SIGKILL, 5, ("gateway", "member", "replica")),
    Fault(signal.SIGKILL, 8, ("gateway", "coordinator", "store")),
    Fault(signal.SIGSTOP, 8, ("member", "coordinator", "replica", "store")),
)


class Outage(NamedTuple):
    gateway_index: int
    started_at_s: float
    ended_at_s: float


async def run_takeovers(report: Report, directory: Path, seed: int) -> None:
    options = ("--store", "etcd", "--gateways", GATEWAY_COUNT, "--standin-count", len(MODEL_NAMES), "--members", 36)
    behaviors = "1:skip=0.05", "1:sleeper=0.3,40", f"34:promise_check.plugins:AttemptLogger={directory}"
    coop = Coop(directory / "coop", *options, *(f"--behavior={each}" for each in behaviors))
    async with coop, Client(coop, aiohttp.HttpVersion10) as client:
        api_keys = [await create_account(coop, account_id, 10**8) for account_id in ACCOUNT_IDS]
        scenario = _Scenario(report, client, random.Random(seed), api_keys)
        try:
            await scenario.inject_faults()
        finally:
            client.write_history(directory)
        scenario.check_availability()
        cheater_ids = [node["id"] for node in coop.list_nodes("member") if "Logger" not in node["behavior"]]
        await run_load_until_convicted(client, scenario.generator, cheater_ids)
        outages = [(outage.started_at_s, outage.ended_at_s) for outage in scenario.outages]
        await check_history(report, client, cheater_ids, gateway_outages=outages)
        await scenario.check_interim_credit()
        check_convictions(report, await client.get_members(), cheater_ids)
        status, output, errors = await coop.run_command("check-ledger")
        report.check_condition("`check-ledger` succeeds", status == 0, output + errors)
        await scenario.check_revocation()


@dataclasses.dataclass
class _Scenario:
    report: Report
    client: Client
    generator: random.Random
    api_keys: list[str]
    outages: list[Outage] = dataclasses.field(default_factory=list)
    interrupted_count: int = 0  # Streams that were running at one gateway when their scheduler, another, was lost.
    recorded_interrupted_count: int = 0  # Those that had an interim record by then, among the old streams.
    interim_credits: dict[str, int] = dataclasses.field(default_factory=dict)  # By request ID, before a fault.

    async def inject_faults(self) -> None:
        async with asyncio.TaskGroup() as self._requests:
            load = self._requests.create_task(self._send_load())
            for fault in self.generator.sample(FAULTS, len(FAULTS)):
                await self._inject_fault(fault)
            load.cancel()

    def check_availability(self) -> None:
        def is_excused(exchange: Exchange, outage: Outage) -> bool:
            is_concurrent = exchange.started_at_s <= outage.ended_at_s and outage.started_at_s <= exchange.ended_at_s
            return is_concurrent and exchange.gateway_index == outage.gateway_index

        failed = [exchange for exchange in self.client.exchanges if not exchange.is_complete]
        self.report.check_violations(
            f"of {len(failed)} failed requests, each was sent to a lost gateway",
            collections.Counter(
                (exchange.status, exchange.error[:120])
                for exchange in failed
                if not any(is_excused(exchange, outage) for outage in self.outages)
            ).most_common(),
        )
        complete_count = len(self.client.exchanges) - len(failed)
        self.report.check_condition(
            f"the load is sufficient: {complete_count} complete, {self.interrupted_count} lost only their scheduler",
            complete_count >= MIN_COMPLETE_COUNT and self.interrupted_count >= MIN_INTERRUPTED_COUNT,
        )

    async def check_interim_credit(self) -> None:
        self.report.check_condition(
            f"the load is sufficient: {self.recorded_interrupted_count} lost only their scheduler after a record",
            self.recorded_interrupted_count >= MIN_INTERRUPTED_COUNT,
        )
        self.report.check_violations(
            f"P5: none of {len(self.interim_credits)} interim records loses credit",
            [key for key, credit in self.interim_credits.items() if await self._fetch_credit(key) < credit],
        )

    async def _fetch_credit(self, request_id: str) -> int:
        record = await self.client.get_json(f"/v1/requests/{request_id}", key=self.client.coop.description["admin_key"])
        return sum(job["credit"] for job in record.get("jobs", []))

    async def check_revocation(self) -> None:
        """Revoke a model while its scheduler is paused, and resume that after the takeover."""
        client, name = self.client, MODEL_NAMES[0]
        manifest_id = (await client.get_json(f"/v1/models/{name}"))["manifest_id"]
        node = client.coop.list_nodes("gateway")[min((await map_schedulers(self.client))[name])]
        async with asyncio.TaskGroup() as self._requests:
            streams = await self._open_streams([name], 8000)
            send_signal(node["process"], signal.SIGSTOP)
            status, _, errors = await client.coop.run_command("revoke", "--manifest", manifest_id)
            deadline_s = time.monotonic() + REVOCATION_TIMEOUT_S
            self.report.check_condition("`revoke --manifest` succeeds", status == 0, errors)
            await asyncio.sleep(TAKEOVER_TIMEOUT_S)
            send_signal(node["process"], signal.SIGCONT)
        self.report.check_violations(
            "P3: revocation ends the streams of a paused scheduler",
            [each.request_id for each in streams if not each.error or each.ended_at_s > deadline_s],
        )

        async def is_refused() -> bool:
            exchanges = [await self._send_request(name, 4, 2, index) for index in range(GATEWAY_COUNT)]
            return all(exchange.status == 410 for exchange in exchanges)

        is_on_time = await wait_until(is_refused, deadline_s - time.monotonic())
        self.report.check_condition("P3: every gateway answers 410", is_on_time, client.exchanges[-GATEWAY_COUNT:])

    async def _send_request(
        self, name: str, prompt_length: int, max_tokens: int, gateway_index: int, is_streamed: bool = False
    ) -> Exchange:
        body = create_body(self.generator, name, prompt_length, max_tokens, stream=is_streamed)
        timeout_s = OLD_STREAM_TIMEOUT_S if max_tokens == OLD_STREAM_TOKEN_COUNT else 0
        return await self.client.send_completion(
            body, gateway_index, 0, self.generator.choice(self.api_keys), timeout_s
        )

    async def _send_load(self) -> None:
        generator = self.generator
        while True:
            (name,) = generator.choices(MODEL_NAMES, (6, 3, 2))
            lengths = (1155, 211) if generator.random() < CHAT_LENGTH_SHARE else (24, 4)
            options = generator.randrange(GATEWAY_COUNT), generator.random() < 0.5
            self._requests.create_task(self._send_request(name, *lengths, *options))
            await asyncio.sleep(generator.expovariate(REQUEST_RATE_PER_S))

    async def _open_streams(self, names: list[str], max_tokens: int) -> list[Exchange]:
        """Return one stream per model and gateway, once each has a token or has ended."""
        first_index = len(self.client.exchanges)
        for name, index in itertools.product(names, range(GATEWAY_COUNT)):
            self._requests.create_task(self._send_request(name, 16, max_tokens, index, is_streamed=True))
        await asyncio.sleep(0)
        streams = [each for each in self.client.exchanges[first_index:] if each.body["max_tokens"] == max_tokens]

        async def have_started() -> bool:
            return all(stream.token_ids or stream.ended_at_s for stream in streams)

        await wait_until(have_started, RECOVERY_TIMEOUT_S)
        return streams

    async def _inject_fault(self, fault: Fault) -> None:
        old_streams = await self._open_streams(list(MODEL_NAMES), OLD_STREAM_TOKEN_COUNT)
        await asyncio.sleep(RECORD_INTERVAL_S + 1)
        for stream in old_streams:
            if stream.request_id and (credit := await self._fetch_credit(stream.request_id)):
                self.interim_credits[stream.request_id] = credit
        coop, schedulers = self.client.coop, await map_schedulers(self.client)
        model_name = self.generator.choice(MODEL_NAMES)
        index = self.generator.choice(sorted(schedulers[model_name]))
        members = await self.client.get_members()
        candidates = {role: coop.list_nodes(role) for role in fault.roles} | {
            "gateway": [coop.list_nodes("gateway")[index]],
            "member": [node for node in coop.list_nodes("member") if _has_spare(members, node["id"], model_name)],
        }
        nodes = [self.generator.choice(candidates[role]) for role in fault.roles]
        streams = await self._open_streams(list(MODEL_NAMES), STREAM_TOKEN_COUNT)
        await asyncio.sleep(self.generator.uniform(0, 1.5))
        started_at_s = time.monotonic()
        for node in nodes:
            send_signal(node["process"], fault.signal_number)
        name = f"{fault.signal_number.name} for {fault.duration_s} s to {', '.join(fault.roles)}"
        if "gateway" in fault.roles:

            def is_interrupted(stream: Exchange) -> bool:
                is_running_elsewhere = stream.gateway_index != index and not stream.ended_at_s
                return is_running_elsewhere and schedulers[stream.body["model"]] == {index}

            self.interrupted_count += sum(map(is_interrupted, streams))
            recorded = [each for each in old_streams if each.request_id in self.interim_credits]
            self.recorded_interrupted_count += sum(map(is_interrupted, recorded))
        if "gateway" in fault.roles and "coordinator" not in fault.roles:
            self._requests.create_task(self._check_takeover(name, model_name, (index + 1) % GATEWAY_COUNT))
        await asyncio.sleep(fault.duration_s)
        if fault.signal_number == signal.SIGTERM:  # The gateway must finish its streams before it exits.

            async def have_ended() -> bool:
                return all(stream.ended_at_s for stream in (*old_streams, *streams))

            await wait_until(have_ended, OLD_STREAM_TIMEOUT_S)
        await asyncio.gather(*(restore_node(coop, node, fault.signal_number) for node in nodes))
        is_recovered = await wait_until(functools.partial(has_recovered, self.client), RECOVERY_TIMEOUT_S)
        self.report.check_condition(f"{name}: recovery ({time.monotonic() - started_at_s:.1f} s)", is_recovered)
        if "gateway" in fault.roles:
            self.outages.append(Outage(index, started_at_s, time.monotonic()))
        await asyncio.sleep(3)

    async def _check_takeover(self, fault_name: str, model_name: str, gateway_index: int) -> None:
        exchange = await self._send_request(model_name, 4, 2, gateway_index)
        duration_s = exchange.ended_at_s - exchange.started_at_s
        self.report.check_condition(
            f"{fault_name}: a new request is answered within {TAKEOVER_TIMEOUT_S} s ({duration_s:.1f} s)",
            exchange.is_complete and duration_s <= TAKEOVER_TIMEOUT_S,
            exchange.error,
        )


def _has_spare(members: dict[str, Json], member_id: str, model_name: str) -> bool:
    """Return whether the member serves the model, and its scheduler has another holder of its block."""
    holders = {
        key: (member["block_index"], member["scheduler_id"])
        for key, member in members.items()
        if member["model"] == model_name and member["state"] == "active"
    }
    return member_id in holders and list(holders.values()).count(holders[member_id]) > 1
