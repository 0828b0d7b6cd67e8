"""Faults of settlers and store nodes, and revocation of services, under load."""

import asyncio
import functools
import random
import signal
import time
from pathlib import Path

import psutil

from promise_check.client import Client, create_body
from promise_check.coop import Coop, Json, is_running, send_signal, wait_until
from promise_check.faults import run_load_until_convicted
from promise_check.history import check_convictions, check_history
from promise_check.report import Report
from promise_check.revocation import REVOCATION_TIMEOUT_S

ETCD_OPTIONS = ("--store", "etcd", "--gateways", 2)
REQUEST_RATE_PER_S = 25
REFUND_TIMEOUT_S = 15  # A takeover after 3 s, and a refund within "a few seconds".
RESTART_TIMEOUT_S = 10
# The signal, and the processes of a coordinator that receive it.
SETTLER_FAULTS = [
    (signal_number, targets)
    for signal_number in (signal.SIGKILL, signal.SIGSTOP)
    for targets in (("settler",), ("coordinator",), ("settler", "coordinator"))
]


async def run_settler_faults(report: Report, directory: Path, seed: int) -> None:
    """Each fault hits both coordinators in turn, so it hits the leading settler at least once."""
    generator = random.Random(seed)
    async with Coop(directory / "coop", *ETCD_OPTIONS, "--members", 28) as coop, Client(coop) as client:
        revoked_ids: list[str] = []
        async with client.run_background_load(
            lambda: create_body(generator, "standin-0", 8, 4, stream=True), REQUEST_RATE_PER_S
        ):
            await asyncio.sleep(3)
            for signal_number, targets in SETTLER_FAULTS:
                for node in coop.list_nodes("coordinator"):
                    revoked_ids.append(await _inject_settler_fault(report, client, node, signal_number, targets))
        report.check_violations("no request fails", client.list_errors())
        await check_history(report, client, revoked_ids)
        settlers = [settler for node in coop.list_nodes("coordinator") for settler in _list_settlers(node)]
        report.check_condition("each coordinator has a settler", len(settlers) == len(coop.list_nodes("coordinator")))
    report.check_violations("SIGTERM to `up` stops every settler", list(filter(is_running, settlers)))


def _list_settlers(node: Json) -> list[psutil.Process]:
    return list(filter(is_running, node["process"].children()))


async def _inject_settler_fault(
    report: Report, client: Client, node: Json, signal_number: signal.Signals, targets: tuple[str, ...]
) -> str:
    """Revoke a member during the fault, because only a settler computes its refunds. Return the member's ID."""
    name = f"{signal_number.name} to {' and '.join(targets)}"
    [settler] = _list_settlers(node)
    processes = [settler if target == "settler" else node["process"] for target in targets]
    for process in processes:
        process.send_signal(signal_number)
    member_id = await _revoke_member(report, client)
    await _check_refund(report, client, member_id, name)
    if signal_number == signal.SIGSTOP:
        for process in processes:
            process.resume()
    else:
        report.check_condition(f"{name}: the settler exits", not is_running(settler))
        if "coordinator" in targets:
            await client.coop.restart_node(node)

    async def has_one_settler() -> bool:
        return len(_list_settlers(node)) == 1

    report.check_condition(f"{name}: one settler runs again", await wait_until(has_one_settler, RESTART_TIMEOUT_S))
    await asyncio.sleep(3)
    return member_id


async def _revoke_member(report: Report, client: Client) -> str:
    """Revoke the member with the most pending credit, of the block that has the most holders."""
    members = [each for each in (await client.get_members()).values() if each["state"] == "active"]
    blocks = [(member["model"], member["block_index"]) for member in members]
    member = max(members, key=lambda each: (blocks.count((each["model"], each["block_index"])), each["pending_credit"]))
    status, _, errors = await client.coop.run_command("revoke", "--member", member["id"])
    report.check_condition("`revoke --member` succeeds", status == 0 and member["pending_credit"], (errors, member))
    return member["id"]


async def _check_refund(report: Report, client: Client, member_id: str, fault_name: str) -> None:
    started_at_s = time.monotonic()

    async def is_refunded() -> bool:
        member = (await client.get_members())[member_id]
        ledger = await client.get_json("/v1/ledger", key=client.coop.description["admin_key"])
        return member["voided_credit"] > 0 and ledger["is_conserved"] and ledger["totals"]["unrefunded"] == 0

    holds = await wait_until(is_refunded, REFUND_TIMEOUT_S)
    report.check_condition(f"{fault_name}: a conviction is refunded ({time.monotonic() - started_at_s:.1f} s)", holds)


async def run_store_leader_loss(report: Report, directory: Path, seed: int) -> None:
    """Pause each store node in turn, and so the leader at least once. A paused node's watches stay open and silent."""
    generator = random.Random(seed)
    coop = Coop(directory / "coop", *ETCD_OPTIONS, "--members", 20)
    async with coop, Client(coop) as client, Client(coop) as probe_client:
        async with client.run_background_load(lambda: create_body(generator, "standin-0", 8, 4), REQUEST_RATE_PER_S):
            for node in coop.list_nodes("store"):
                name = f"copy-{node['id']}"
                await coop.run_command("publish", coop.description["models"][0]["directory"], "--name", name)
                is_served = functools.partial(_has_status, probe_client, create_body(generator, name, 4, 2), 200)
                report.check_condition(f"{name} becomes servable", await wait_until(is_served, 60))
                send_signal(node["process"], signal.SIGSTOP)
                await _check_propagation(report, client, probe_client, create_body(generator, name, 4, 2))
                send_signal(node["process"], signal.SIGCONT)
                await asyncio.sleep(4)
        report.check_violations("no request to the other model fails", client.list_errors())
        report.check_violations("no node logs an unhandled exception", coop.list_tracebacks())


async def _has_status(client: Client, body: Json, expected_status: int) -> bool:
    return [(await client.send_completion(body, index)).status for index in range(2)] == [expected_status] * 2


async def _check_propagation(report: Report, client: Client, probe_client: Client, body: Json) -> None:
    manifest_id = (await client.get_json(f"/v1/models/{body['model']}"))["manifest_id"]
    status, _, errors = await client.coop.run_command("revoke", "--manifest", manifest_id)
    revoked_at_s = time.monotonic()
    is_refused = await wait_until(lambda: _has_status(probe_client, body, 410), REVOCATION_TIMEOUT_S)
    report.check_condition(
        f"P3: both gateways answer 410 ({time.monotonic() - revoked_at_s:.1f} s)", status == 0 and is_refused, errors
    )
    member_id = await _revoke_member(report, client)
    revoked_at_s = time.monotonic()
    await asyncio.sleep(14)  # Every holder has had its turn.
    delays_s = [
        each.started_at_s - revoked_at_s
        for each in client.exchanges
        if any(job["member_id"] == member_id for job in each.jobs or [])
    ]
    # A mirror polls every 2 s, and the first read may go to the paused node.
    report.check_condition(f"a revoked member gets no job ({max(delays_s):.1f} s)", max(delays_s) < 4)


async def run_service_revocation(
    report: Report, directory: Path, seed: int, role: str, options: tuple[str, ...] = ()
) -> None:
    """Revoke a service that keeps running, and keeps its store credentials."""
    generator = random.Random(seed)
    async with Coop(directory / "coop", *ETCD_OPTIONS, "--members", 12, *options) as coop, Client(coop) as client:
        async with client.run_background_load(
            lambda: create_body(generator, "standin-0", 8, 4, stream=True), 2 * REQUEST_RATE_PER_S
        ):
            await asyncio.sleep(5)
            status, _, errors = await coop.run_command("revoke", "--service", coop.list_nodes(role)[1]["id"])
            revoked_at_s = time.monotonic()
            report.check_condition("`revoke --service` succeeds", status == 0, errors)
            await asyncio.sleep(REVOCATION_TIMEOUT_S + 2)
        revoked = [each for each in client.exchanges if role == "gateway" and each.gateway_index == 1]
        if revoked:
            report.check_violations(
                "a revoked gateway serves no request after 30 s",
                [each for each in revoked if each.token_ids and each.ended_at_s > revoked_at_s + REVOCATION_TIMEOUT_S],
            )
        report.check_violations(
            "no other request fails", [each.error for each in client.exchanges if each.error and each not in revoked]
        )
        cheater_ids = [node["id"] for node in coop.list_nodes("member") if node["behavior"]]
        if cheater_ids:
            await run_load_until_convicted(client, generator, cheater_ids)
            check_convictions(report, await client.get_members(), cheater_ids)
        await check_history(report, client, cheater_ids)
