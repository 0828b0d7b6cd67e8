"""Checks that wait for their batch, long turns, digest disputes, sleepers and withheld answers."""

import asyncio
import collections
import json
import random
import signal
import time
from pathlib import Path

import aiohttp

from promise_check.attempts import is_drawn
from promise_check.client import Client, create_body
from promise_check.coop import Coop, Json, is_running, send_signal, wait_until
from promise_check.history import check_convictions, check_history, fetch_records
from promise_check.oracle import list_wrong_answers
from promise_check.report import Report

MAX_LAG_JOB_COUNT = 400
MIN_WINDOW_JOB_COUNT = 64
MIN_ADOPTED_CHECK_COUNT = 10
TURN_DURATION_S = 300
# The signal, and the time until the gateway restarts or resumes. Adoption takes 4 s.
GATEWAY_FAULTS = [(signal.SIGKILL, 0), (signal.SIGKILL, 7), (signal.SIGSTOP, 7), (signal.SIGTERM, 0)] * 2


async def run_lost_gateway(report: Report, directory: Path, seed: int) -> None:
    """Stop the members' scheduler just after a burst of responses, while their checks wait for a batch."""
    generator = random.Random(seed)
    behavior = f"8:promise_check.plugins:EvidenceLogger={directory}"
    coop = Coop(directory / "coop", "--store", "etcd", "--gateways", 2, "--members", 8, "--behavior", behavior)
    async with coop, Client(coop) as client:
        fault_times_s, crashes, last_signals = [], [], {}
        for signal_number, duration_s in [*GATEWAY_FAULTS, (signal.SIGKILL, 0)]:
            (scheduler_id,) = {member["scheduler_id"] for member in (await client.get_members()).values()}
            index = [node["id"] for node in coop.list_nodes("gateway")].index(scheduler_id)
            for _ in range(3):
                bodies = [create_body(generator, "standin-0", 4, 2) for _ in range(30)]
                await asyncio.gather(*(client.send_completion(body, index) for body in bodies))
            fault_times_s.append(time.monotonic())
            if signal_number == signal.SIGKILL:  # After a short pause or SIGTERM, the gateway confirms its charges.
                crashes.append((fault_times_s[-1], fault_times_s[-1]))
            await _interrupt_gateway(client, index, signal_number, duration_s)
            last_signals[index] = signal_number
        report.check_violations("no request fails", client.list_errors())
        await check_history(report, client, cheater_ids=(), gateway_outages=crashes)
        # A later fetch does not count, and only SIGKILL may reveal the seed of a gateway that was last paused.
        events = [json.loads(line) for line in (directory / "evidence.jsonl").read_text().splitlines()]
        epochs = []
        for index in range(2):
            if last_signals.get(index) == signal.SIGSTOP:
                await _interrupt_gateway(client, index, signal.SIGKILL, 0)
            epochs += (await client.get_json("/v1/audits/epochs", index))["data"]
    _check_drawn_jobs(report, events, epochs, fault_times_s)


async def _interrupt_gateway(client: Client, index: int, signal_number: int, duration_s: float) -> None:
    node = client.coop.list_nodes("gateway")[index]

    async def has_exited() -> bool:
        return not is_running(node["process"])

    async def is_serving() -> bool:
        try:
            return (await client.get_json("/v1/models", index))["data"][0]["holder_counts"] == [2] * 4
        except (aiohttp.ClientError, KeyError):
            return False

    send_signal(node["process"], signal_number)
    await asyncio.sleep(duration_s)
    if signal_number == signal.SIGSTOP:
        send_signal(node["process"], signal.SIGCONT)
    else:
        await wait_until(has_exited, 45)
        await client.coop.restart_node(node)
    await wait_until(is_serving, 45)
    await asyncio.sleep(3)


def _check_drawn_jobs(report: Report, events: list[Json], epochs: list[Json], fault_times_s: list[float]) -> None:
    """Recompute each draw from the revealed seeds. A gateway has its own copy of a job whose edges it relayed."""
    seeds = {epoch["seed_digest"][:16]: epoch["seed"] for epoch in epochs if epoch.get("seed")}
    started = [each for each in events if each["kind"] == "started"]
    report.check_violations(
        "P4: every job's seed is revealed", [each for each in started if each["job"][0][:16] not in seeds]
    )
    supplied_at_s = {tuple(event["job"]): event["time_s"] for event in events if event["kind"] == "supplied"}
    drawn = [each for each in started if not each["is_relayed"] and is_drawn(seeds[each["job"][0][:16]], *each["job"])]
    report.check_violations(
        f"P4: the tensors of all {len(drawn)} drawn jobs are fetched",
        [event for event in drawn if tuple(event["job"]) not in supplied_at_s],
    )
    adopted_count = sum(
        any(event["time_s"] < time_s < supplied_at_s.get(tuple(event["job"]), 0) for time_s in fault_times_s)
        for event in drawn
    )
    report.check_condition(
        f"the load is sufficient: {adopted_count} checks span a fault", adopted_count >= MIN_ADOPTED_CHECK_COUNT
    )


async def run_many_models(report: Report, directory: Path, seed: int) -> None:
    """Keep five models active, so that turns last 300 s. Pause the replica, and then wait for the convictions."""
    generator = random.Random(seed)
    coop = Coop(directory / "coop", "--standin-count", 5, "--members", 40, "--behavior", "1:skip=0.05")
    async with coop, Client(coop) as client:
        [cheater_id] = [node["id"] for node in coop.list_nodes("member") if node["behavior"]]
        names = [model["name"] for model in coop.description["models"]]
        cheater_model = (await client.get_members())[cheater_id]["model"]
        busy_model = next(name for name in names if name != cheater_model)
        bodies = {name: create_body(generator, name, 4, 200, stream=True) for name in names}

        async def keep_model_active(name: str) -> None:
            while not is_finished:
                await client.send_completion(bodies[name])

        async def is_convicted() -> bool:
            return (await client.get_members())[cheater_id]["state"] == "convicted"

        is_finished = False
        streams = asyncio.gather(*map(keep_model_active, names * 2))
        await _check_lag_bound(report, client, create_body(generator, busy_model, 4, 1))
        short_bodies = [create_body(generator, cheater_model, 4, 2) for _ in range(100)]
        async with client.run_background_load(lambda: generator.choice(short_bodies), 80):
            await wait_until(is_convicted, 3 * TURN_DURATION_S)
        is_finished = True
        await streams
        check_convictions(report, await client.get_members(), [cheater_id])
        await check_history(report, client, [cheater_id])


async def _send_after_delay(client: Client, body: Json, delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    await client.send_completion(body)


async def _check_lag_bound(report: Report, client: Client, body: Json) -> None:
    """The block's two holders cannot serve 1,400 requests within their windows, so most must be refused."""
    [replica] = client.coop.list_nodes("replica")
    send_signal(replica["process"], signal.SIGSTOP)
    start_index = len(client.exchanges)
    async with asyncio.TaskGroup() as group:
        # Arrival times are absolute, so a late event loop does not lower the request count.
        for index in range(1400):
            group.create_task(_send_after_delay(client, body, index / 100))
        await asyncio.sleep(14)
        exchanges = client.exchanges[start_index:]
        counts = collections.Counter(job["member_id"] for each in exchanges for job in each.jobs or [])
        send_signal(replica["process"], signal.SIGCONT)
    report.check_condition(
        f"P4: a member gets at most 400 jobs without a verdict ({max(counts.values())}, of {len(exchanges)} requests)",
        MIN_WINDOW_JOB_COUNT // 2 < max(counts.values()) <= MAX_LAG_JOB_COUNT
        and len(exchanges) > 2 * MAX_LAG_JOB_COUNT,
    )
    await asyncio.sleep(6)
    exchange = await client.send_completion(body)
    report.check_condition("requests are served once the checks resume", exchange.is_complete, exchange.error)


async def run_disputes(report: Report, directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    specifications = ("2:misquote-direct=1", "2:equivocate-direct=1", "1:misquote=0.5")
    behaviors = [part for specification in specifications for part in ("--behavior", specification)]
    async with Coop(directory / "coop", "--gateways", 2, "--members", 20, *behaviors) as coop, Client(coop) as client:
        cheater_ids = [node["id"] for node in coop.list_nodes("member") if node["behavior"]]
        async with client.run_background_load(lambda: create_body(generator, "standin-0", 8, 4), 50):
            await asyncio.sleep(30)
        report.check_violations("no request fails", client.list_errors())
        await check_history(report, client, cheater_ids)
        records = await fetch_records(client)
    wrong = await list_wrong_answers(coop, client.exchanges)
    report.check_violations("no answer is wrong", wrong)
    retried_count = sum(len(record["jobs"]) > 4 for record in records.values())
    logs = [Path(node["data_dir"], "behavior.jsonl") for node in coop.list_nodes("member") if node["behavior"]]
    lie_count = sum(log.read_text().count('"is_skipped":true') for log in logs if log.exists())
    report.check_condition(f"the load causes {lie_count} false commitments", lie_count)
    report.check_condition("no attempt with a false commitment is recorded", not retried_count, retried_count)


async def run_sleepers(report: Report, directory: Path, seed: int) -> None:
    """Every block has a cheater that starts to skip once it has a stake."""
    generator = random.Random(seed)
    coop = Coop(directory / "coop", "--members", 16, "--behavior", "4:sleeper=0.1,600")
    async with coop, Client(coop) as client:
        cheater_ids = [node["id"] for node in coop.list_nodes("member") if node["behavior"]]
        members = await client.get_members()
        block_indices = sorted(members[member_id]["block_index"] for member_id in cheater_ids)
        report.check_condition("honest members follow a cheater", block_indices[0] < 3, block_indices)

        async def are_convicted() -> bool:
            members = await client.get_members()
            return all(members[member_id]["state"] == "convicted" for member_id in cheater_ids)

        async with client.run_background_load(lambda: create_body(generator, "standin-0", 4, 1), 100):
            await wait_until(are_convicted, 180)
        check_convictions(report, await client.get_members(), cheater_ids)
        await check_history(report, client, cheater_ids)


async def run_withheld_answers(report: Report, directory: Path, seed: int) -> None:
    """Most members always skip, so that the attempts of a fully verified request fail."""
    generator = random.Random(seed)
    coop = Coop(directory / "coop", "--members", 20, "--behavior", "16:skip=1")
    async with coop, Client(coop) as client:
        cheater_ids = [node["id"] for node in coop.list_nodes("member") if node["behavior"]]
        await client.send_completion(create_body(generator, "standin-0", 16, 8, verification="full"))
        await check_history(report, client, cheater_ids)
        states = [member["state"] for member in (await client.get_members()).values()]
        report.check_condition("the request convicts a cheater", "convicted" in states, states)
