"""Fails the members of long streams so often that most are resumed, and many of them several times.

Each fault hits a route that has just started a job, according to the members' own logs.
"""

import asyncio
import collections
import dataclasses
import functools
import json
import random
import signal
import time
from pathlib import Path
from typing import NamedTuple

import aiohttp

from promise_check.attempts import Attempts
from promise_check.client import Client, Exchange, create_body
from promise_check.control import create_account, has_recovered, restore_node
from promise_check.coop import Coop, Json, create_load_condition, is_running, send_signal, wait_until
from promise_check.faults import run_load_until_convicted
from promise_check.history import check_convictions, check_history, fetch_records, wait_for_checks
from promise_check.oracle import list_wrong_answers
from promise_check.report import Report

GATEWAY_COUNT = 2
MEMBER_COUNT = 20
BLOCK_COUNT = 4
SKIPPERS = ("force-failover=0.3", "skip=0.1")  # They skip short jobs too, so P4 can be checked.
RESUMED_JOB_SKIPPERS = ("stale-prefix=1", "forge-prefix=1")
# They compute correctly, and supply wrong edges to replacements.
LIARS = ("poison-resume=0.5", "poison-resume=1")
REQUEST_RATE_PER_S = 2
PROMPT_LENGTH_RANGE = (300, 1500)
OUTPUT_LENGTH_WEIGHTS = {60: 3, 250: 6, 600: 1}  # The last needs a second reservation.
# A resumed attempt is plain or has a selector, and its source may also have used drafts.
BODY_OPTIONS = ({}, {}, {"logprobs": 1}, {"temperature": 0.8, "top_p": 0.3})
DISCONNECT_SHARE = 0.1
REQUEST_TIMEOUT_S = 240
RECOVERY_TIMEOUT_S = 90
LOAD_TIMEOUT_S = 20  # A convicted member loads no block.
REFUSAL_TIMEOUT_S = 10  # How long a front end retries its schedulers.
FAULT_ROUND_COUNT = 6
FAULT_INTERVAL_S = 2.5
MAX_FAILED_MEMBER_COUNT = 5
MIN_RESUMED_COUNT = 150
MIN_REPEATEDLY_RESUMED_COUNT = 30
MIN_RESUMED_BESIDE_CHEATER_COUNT = 10
KILL, STOP, TERM = signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM


class Fault(NamedTuple):
    signal_number: signal.Signals
    duration_s: float  # Until the members resume or start again.
    block_offsets: tuple[int, ...] = (0,)  # From a random block of the route.
    successor_delay_s: float | None = None  # A member of the newest resumed route gets the signal this much later.


FAULTS = (
    Fault(KILL, 0),
    Fault(KILL, 0, (0, 1)),
    Fault(KILL, 0, (0, 2)),
    Fault(KILL, 0, successor_delay_s=0.05),
    Fault(KILL, 0, successor_delay_s=1),
    Fault(TERM, 0),
    Fault(STOP, 2),
    Fault(STOP, 5),
    Fault(STOP, 5, (0, 2)),
    Fault(STOP, 5, successor_delay_s=1.5),
)


async def run_resumptions(report: Report, directory: Path, seed: int, has_cheaters: bool) -> None:
    cheaters = (*SKIPPERS, *RESUMED_JOB_SKIPPERS, *LIARS) if has_cheaters else ()
    logger = f"{MEMBER_COUNT}:promise_check.plugins:AttemptLogger={directory}"
    coop = Coop(
        directory / "coop",
        *("--gateways", GATEWAY_COUNT, "--members", MEMBER_COUNT + len(cheaters)),
        *(f"--behavior={each}" for each in (*(f"1:{each}" for each in cheaters), logger)),
    )
    async with coop, Client(coop, aiohttp.HttpVersion10, REQUEST_TIMEOUT_S) as client:
        api_keys = [await create_account(coop, account_id, 10**9) for account_id in ("alice", "bob")]
        scenario = _Scenario(report, client, random.Random(seed), api_keys, directory)
        try:
            await scenario.inject_faults()
            await scenario.check_history()
        finally:
            client.write_history(directory)
            (directory / "faults.json").write_text(json.dumps(scenario.gaps))


@dataclasses.dataclass
class _Scenario:
    report: Report
    client: Client
    generator: random.Random
    api_keys: list[str]
    directory: Path
    failed_ids: set[str] = dataclasses.field(default_factory=set)  # Until they resume or load a block again.
    log_offset_bytes: int = 0
    # The times at which a block of a scheduler had no holder, and that scheduler's ID.
    gaps: list[tuple[float, str]] = dataclasses.field(default_factory=list)

    async def inject_faults(self) -> None:
        async with asyncio.TaskGroup() as self._tasks:
            load = self._tasks.create_task(self._send_load())
            watcher = asyncio.create_task(self._watch_holders())
            for fault in self.generator.sample(FAULTS * FAULT_ROUND_COUNT, len(FAULTS) * FAULT_ROUND_COUNT):
                await self._inject_fault(fault)
            load.cancel()
        watcher.cancel()

    async def _send_load(self) -> None:
        generator = self.generator
        while True:
            (max_tokens,) = generator.choices(list(OUTPUT_LENGTH_WEIGHTS), OUTPUT_LENGTH_WEIGHTS.values())
            options = {"stream": generator.random() < 0.8, **generator.choice(BODY_OPTIONS)}
            prompt_length = generator.randrange(*PROMPT_LENGTH_RANGE)
            body = create_body(generator, "standin-0", prompt_length, max_tokens, **options)
            disconnect_after = generator.randrange(1, max_tokens) if generator.random() < DISCONNECT_SHARE else 0
            index, api_key = generator.randrange(GATEWAY_COUNT), generator.choice(self.api_keys)
            self._tasks.create_task(self.client.send_completion(body, index, disconnect_after, api_key))
            await asyncio.sleep(generator.expovariate(REQUEST_RATE_PER_S))

    async def _list_holders(self) -> list[Json]:
        members = (await self.client.get_members()).values()
        return [each for each in members if each["state"] == "active" and each["id"] not in self.failed_ids]

    async def _watch_holders(self) -> None:
        while True:
            holders = await self._list_holders()
            for node in self.client.coop.list_nodes("gateway"):
                if len({each["block_index"] for each in holders if each["scheduler_id"] == node["id"]}) < BLOCK_COUNT:
                    self.gaps.append((time.monotonic(), node["id"]))
            await asyncio.sleep(0.5)

    async def _has_spare_holders(self) -> bool:
        """Return whether every block keeps a holder if two more members fail."""
        counts = collections.Counter(each["block_index"] for each in await self._list_holders())
        return min(counts.values()) > 2 and len(self.failed_ids) < MAX_FAILED_MEMBER_COUNT

    async def _inject_fault(self, fault: Fault) -> None:
        self._read_tickets()
        await asyncio.sleep(FAULT_INTERVAL_S)
        await wait_until(self._has_spare_holders, RECOVERY_TIMEOUT_S)
        if not (tickets := self._read_tickets()):
            return
        member_ids = self.generator.choice(tickets)["member_ids"]
        first_index = self.generator.randrange(len(member_ids))
        for offset in fault.block_offsets:
            self._fail_member(member_ids[(first_index + offset) % len(member_ids)], fault)
        if fault.successor_delay_s is not None:
            await asyncio.sleep(fault.successor_delay_s)
            if resumed := [each for each in self._read_tickets() if each["source_id"]]:
                self._fail_member(self.generator.choice(resumed[-1]["member_ids"]), fault)

    def _read_tickets(self) -> list[Json]:
        """Return the tickets that members have logged since the last call."""
        with (self.directory / "attempts.jsonl").open("a+b") as log:
            log.seek(self.log_offset_bytes)
            *lines, partial_line = log.read().split(b"\n")
            self.log_offset_bytes = log.tell() - len(partial_line)
        return [event["ticket"] for event in map(json.loads, lines) if "ticket" in event]

    def _fail_member(self, member_id: str, fault: Fault) -> None:
        async def restore_member() -> None:
            await asyncio.sleep(fault.duration_s)
            has_loaded = create_load_condition(node)
            await restore_node(self.client.coop, node, fault.signal_number, REQUEST_TIMEOUT_S)
            if fault.signal_number != STOP:
                await wait_until(has_loaded, LOAD_TIMEOUT_S)
            self.failed_ids.remove(member_id)

        [node] = [each for each in self.client.coop.list_nodes("member") if each["id"] == member_id]
        if member_id not in self.failed_ids and is_running(node["process"]):
            self.failed_ids.add(member_id)
            send_signal(node["process"], fault.signal_number)
            self._tasks.create_task(restore_member())

    def _list_member_ids(self, *behaviors: str) -> list[str]:
        return [node["id"] for node in self.client.coop.list_nodes("member") if node["behavior"] in behaviors]

    async def check_history(self) -> None:
        report, client, exchanges = self.report, self.client, list(self.client.exchanges)
        skipper_ids = self._list_member_ids(*SKIPPERS, *RESUMED_JOB_SKIPPERS)
        cheater_ids = skipper_ids + self._list_member_ids(*LIARS)
        failed = [each for each in exchanges if not (each.is_complete or each.client_fault or each.status == 429)]
        report.check_violations(
            f"of {len(exchanges)} requests, {len(failed)} failed: each without a token, and with no complete scheduler",
            [(each.request_id, each.status, each.error[:120]) for each in failed if not self._is_excused(each)],
        )
        if cheater_ids:
            await run_load_until_convicted(client, self.generator, self._list_member_ids(*SKIPPERS))
        else:
            is_recovered = await wait_until(functools.partial(has_recovered, client), RECOVERY_TIMEOUT_S)
            report.check_condition("every member is active again", is_recovered)
        await wait_for_checks(report, client)
        records = await fetch_records(client)
        (self.directory / "records.json").write_text(json.dumps(records))
        await self._check_load(cheater_ids)
        await check_history(report, client, cheater_ids, records=records)
        status, output, errors = await client.coop.run_command("check-ledger")
        report.check_condition("`check-ledger` succeeds", status == 0, output + errors)
        if cheater_ids:
            check_convictions(report, await client.get_members(), self._list_member_ids(*SKIPPERS))
            await self._check_liars(records, skipper_ids)

    def _is_excused(self, exchange: Exchange) -> bool:
        """A request without a token may be refused for a missing holder, if each scheduler lacked one just before."""
        start_s = max(exchange.started_at_s, exchange.ended_at_s - REFUSAL_TIMEOUT_S)
        gap_ids = {key for time_s, key in self.gaps if start_s - 1 <= time_s <= exchange.ended_at_s + 1}
        return exchange.status == 503 and "no reachable member" in exchange.error and len(gap_ids) == GATEWAY_COUNT

    async def _check_liars(self, records: dict[str, Json], skipper_ids: list[str]) -> None:
        liar_ids = self._list_member_ids(*LIARS)
        exchanges = [
            each
            for each in self.client.exchanges
            if (member_ids := {job["member_id"] for job in records.get(each.request_id, {}).get("jobs", [])})
            if member_ids.isdisjoint(skipper_ids) and not member_ids.isdisjoint(liar_ids)
        ]
        self.report.check_violations(
            f"{len(exchanges)} answers of members that supply wrong edges match transformers",
            [each.request_id for each in await list_wrong_answers(self.client.coop, exchanges)],
        )

    async def _check_load(self, cheater_ids: list[str]) -> None:
        """Only a resumed attempt that has computed a step counts."""
        resumed = [each for each in Attempts(self.directory, {}).list_all() if each.source_id and each.last_step_at_s]
        ticket_ids = {each.ticket_id for each in resumed}
        repeated_count = sum(each.source_id in ticket_ids for each in resumed)
        cheater_count = sum(not set(each.member_ids).isdisjoint(cheater_ids) for each in resumed)
        self.report.check_condition(
            f"the load is sufficient: {len(resumed)} resumptions, {repeated_count} of a resumed attempt, "
            f"{cheater_count} beside a cheater",
            len(resumed) >= MIN_RESUMED_COUNT
            and repeated_count >= MIN_REPEATEDLY_RESUMED_COUNT
            and cheater_count >= MIN_RESUMED_BESIDE_CHEATER_COUNT * bool(cheater_ids),
        )
        for index in range(GATEWAY_COUNT):
            async with self.client.send_request("GET", "/metrics", index) as response:
                lines = (await response.text()).splitlines()
            prefixes = "shardex_resumptions", "shardex_failovers", "shardex_departures"
            counts = [line.removeprefix("shardex_") for line in lines if line.startswith(prefixes)]
            self.report.print_line(f"      gateway_index={index}: {', '.join(counts)}")
