"""Co-ops with one attack each, and full verification among cheaters."""

import asyncio
import random
import statistics
import time
from pathlib import Path

from promise_check.client import Client, create_body
from promise_check.coop import Coop, run_shardex
from promise_check.history import check_history, wait_for_checks
from promise_check.oracle import list_wrong_answers
from promise_check.plugins import list_attacker_ids
from promise_check.report import Report

ATTACK_NAMES = (
    "EarlyResponder",
    "RangeFramer",
    "OverflowScreener",
    "StatusFlooder",
    "SlowResponder",
)
MEMBER_COUNT = 14
DURATION_S = 16
REQUEST_RATE_PER_S = 40
# An attacker gets about 200 jobs. At a check rate of 8%, 100 wrong ones all escape once in 4,000 runs.
MAX_UNDETECTED_WRONG_COUNT = 100
ON_TIME_S = 2.8  # 2 s for the first token, and 0.2 s for each of four.


async def run_attack(report: Report, directory: Path, seed: int, name: str) -> None:
    generator = random.Random(seed)
    behavior = f"{MEMBER_COUNT}:promise_check.plugins:{name}={directory}"
    replica_budget = 0.005 if name == "OverflowScreener" else 0.08
    coop = Coop(
        directory / "coop", "--members", MEMBER_COUNT, "--behavior", behavior, "--replica-budget", replica_budget
    )
    async with coop, Client(coop) as client:
        bodies = [create_body(generator, "standin-0", 24, 4) for _ in range(50)]
        deadline_s = time.monotonic() + DURATION_S
        await client.send_load(
            lambda: generator.choice(bodies), REQUEST_RATE_PER_S, lambda: time.monotonic() > deadline_s
        )
        await wait_for_checks(report, client)
        members = await client.get_members()
        states = [members.pop(member_id)["state"] for member_id in list_attacker_ids(directory)]
        wrong_count = len(await list_wrong_answers(coop, client.exchanges))
        must_be_convicted = wrong_count > MAX_UNDETECTED_WRONG_COUNT or name == "OverflowScreener"
        report.check_condition(
            f"P4: the attacker is convicted or stopped ({states}, {wrong_count} wrong answers)",
            states and ("convicted" in states or not must_be_convicted),
        )
        report.check_violations(
            "honest members stay active", [member for member in members.values() if member["state"] != "active"]
        )
        log = Path(coop.list_nodes("gateway")[0]["data_dir"], "node.log").read_text()
        report.check_violations(
            "no honest member is throttled",
            [member_id for member_id in members if f"throttling peer_id={member_id}" in log],
        )
        if name == "StatusFlooder":
            is_throttled = any(f"throttling peer_id={member_id}" in log for member_id in list_attacker_ids(directory))
            report.check_condition("the flooder is throttled", is_throttled)
        report.check_violations("no request fails", [each.error for each in client.exchanges if each.error])
        durations_s = [each.ended_at_s - each.started_at_s for each in client.exchanges[len(client.exchanges) // 2 :]]
        slow_s = statistics.quantiles(durations_s, n=10)[-1]
        report.check_condition(f"90% of the later requests are on time ({slow_s:.2f} s)", slow_s < ON_TIME_S)
        report.check_violations("no node logs an unhandled exception", coop.list_tracebacks())


async def run_full_verification(report: Report, directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    specifications = ("skip=0.5", "one-token=0.5", "forge-receipt=0.5", "withhold-evidence=0.5")
    behaviors = [part for specification in specifications for part in ("--behavior", f"1:{specification}")]
    async with Coop(directory / "coop", "--members", 16, *behaviors) as coop, Client(coop) as client:
        cheater_ids = [node["id"] for node in coop.list_nodes("member") if node["behavior"]]
        for index in range(120):
            body = create_body(generator, "standin-0", 16, 8, verification="full", stream=index % 2 == 0)
            await client.send_completion(body)
        report.check_violations("no request fails", client.list_errors())
        await check_history(report, client, cheater_ids)
        members = await client.get_members()
        report.check_violations(
            "every cheater is convicted",
            [member_id for member_id in cheater_ids if members[member_id]["state"] != "convicted"],
        )
        evidence_path = directory / "evidence"
        path, key = f"/v1/members/{cheater_ids[0]}/evidence", coop.description["admin_key"]
        async with client.send_request("GET", path, key=key) as response:
            await asyncio.to_thread(evidence_path.write_bytes, await response.read())
        status, output, errors = await run_shardex("audit", "verify", evidence_path)
        report.check_condition("`audit verify` confirms a conviction", status == 0, output + errors)
