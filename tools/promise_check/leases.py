"""P3 on signed leases: any TLS record resets its connection to a coordinator, so only the plain call gets through."""

import asyncio
import functools
import random
import signal
import time
from pathlib import Path

import aiohttp

from promise_check.attempts import Attempts
from promise_check.client import Client, Exchange, create_body
from promise_check.control import has_recovered
from promise_check.coop import Coop, Json, send_signal, wait_until
from promise_check.history import check_history, fetch_block_counts
from promise_check.network import filter_packets, format_set, list_ports
from promise_check.report import Report
from promise_check.revocation import REVOCATION_TIMEOUT_S, check_revoked_model

MEMBER_COUNT = 18
KEPT_NAME, REVOKED_NAME = "standin-0", "standin-1"
LEASE_DURATION_S = 20
MAX_SIGNED_DURATION_S = 90  # Since the last renewal over a connection.
DELIVERY_DELAY_S = 2
RECOVERY_TIMEOUT_S = 90
RESET_VERDICT = "reject with tcp reset"
TLS_RECORD_TYPES = (0x14, 0x16, 0x17)


async def run_signed_leases(report: Report, directory: Path, seed: int) -> None:
    generator, logger = random.Random(seed), f"{MEMBER_COUNT}:promise_check.plugins:AttemptLogger={directory}"
    options = "--store", "etcd", "--gateways", 2, "--members", MEMBER_COUNT, "--standin-count", 2, "--behavior", logger
    async with Coop(directory / "coop", *options) as coop, Client(coop, aiohttp.HttpVersion10, 200) as client:
        await fetch_block_counts(client)
        ports = format_set(list_ports(coop.list_nodes("coordinator")))
        conditions = [f"ct original proto-dst {ports} @ih,0,8 {each}" for each in TLS_RECORD_TYPES]
        model = await client.get_json(f"/v1/models/{REVOKED_NAME}")

        def create_next_body() -> Json:
            name, (max_tokens,) = generator.choice((KEPT_NAME, REVOKED_NAME)), generator.choices((4, 150), (1, 2))
            return create_body(generator, name, 16, max_tokens, stream=True)

        try:
            async with client.run_background_load(create_next_body, 2):
                await asyncio.sleep(5)
                async with filter_packets(conditions, RESET_VERDICT):
                    times_s = await _revoke_on_signed_leases(report, client, model)
                await _check_recovery(report, client)
                async with filter_packets(conditions, RESET_VERDICT):
                    await asyncio.sleep(LEASE_DURATION_S + 10)
                    await _pause_nodes(report, client, "the store", coop.list_nodes("store")[:2])
                await _check_recovery(report, client)
                await _pause_nodes(report, client, "the coordinators", coop.list_nodes("coordinator"))
                await _check_recovery(report, client)
        finally:
            client.write_history(directory)
        await check_revoked_model(report, client, REVOKED_NAME, *times_s)
        Attempts(directory, {}).check_revocation(report, model["manifest_id"], times_s[1], REVOCATION_TIMEOUT_S)
        await check_history(report, client, cheater_ids=())


async def _revoke_on_signed_leases(report: Report, client: Client, model: Json) -> tuple[float, float]:
    """Return when the revocation's command started, and when it returned."""
    cut_at_s = time.monotonic()
    await asyncio.sleep(LEASE_DURATION_S + 15)
    revoking_at_s = time.monotonic()
    status, _, errors = await client.coop.run_command("revoke", "--manifest", model["manifest_id"])
    revoked_at_s = time.monotonic()
    report.check_condition("`revoke --manifest` succeeds", status == 0, errors)
    await asyncio.sleep(REVOCATION_TIMEOUT_S)
    encodings = model["manifest_id"].encode(), bytes.fromhex(model["manifest_id"])
    paths = [Path(node["data_dir"], "trust.msgpack") for node in client.coop.list_nodes("member")]
    report.check_violations(
        "P3: every member has saved the revocation within 30 s",
        [path.parent.name for path in paths if not any(each in path.read_bytes() for each in encodings)],
    )
    served_until_s = time.monotonic()
    await asyncio.sleep(cut_at_s + MAX_SIGNED_DURATION_S + LEASE_DURATION_S + 15 - time.monotonic())
    exchanges = [each for each in client.exchanges if each.body["model"] == KEPT_NAME]
    exchanges = [each for each in exchanges if cut_at_s <= each.started_at_s <= served_until_s]
    report.check_violations(
        f"signed leases keep {len(exchanges)} requests of the other model served",
        [
            (round(each.started_at_s - cut_at_s), each.error[:80])
            for each in exchanges
            if not (each.is_complete or (each.token_ids and not each.ended_at_s))
        ],
    )
    delay_s = _find_last_token_s(client.exchanges) - cut_at_s
    report.check_condition(
        f"signed leases end without a connection (last token after {delay_s:.1f} s)",
        2 * LEASE_DURATION_S < delay_s <= MAX_SIGNED_DURATION_S + LEASE_DURATION_S + DELIVERY_DELAY_S,
    )
    return revoking_at_s, revoked_at_s


async def _pause_nodes(report: Report, client: Client, name: str, nodes: list[Json]) -> None:
    """Every lease must end, and the running streams must only pause."""
    body = create_body(random.Random(0), KEPT_NAME, 16, 1000, stream=True)
    streams = [asyncio.create_task(client.send_completion(body, index % 2)) for index in range(4)]
    await asyncio.sleep(2)
    paused_at_s = time.monotonic()
    for node in nodes:
        send_signal(node["process"], signal.SIGSTOP)
    await asyncio.sleep(LEASE_DURATION_S + DELIVERY_DELAY_S)
    states = [(await client.get_json("/health", index))["has_lease"] for index in range(2)]
    await asyncio.sleep(10)
    delay_s = _find_last_token_s(client.exchanges) - paused_at_s
    for node in nodes:
        send_signal(node["process"], signal.SIGCONT)
    report.check_condition(
        f"P3: without {name}, every lease ends (last token after {delay_s:.1f} s)",
        not any(states) and 0 < delay_s <= LEASE_DURATION_S + DELIVERY_DELAY_S,
        states,
    )
    errors = [each.error for each in await asyncio.gather(*streams) if each.error]
    report.check_violations(f"without {name}, streams pause and continue", errors)


async def _check_recovery(report: Report, client: Client) -> None:
    started_at_s = time.monotonic()
    is_recovered = await wait_until(functools.partial(has_recovered, client), RECOVERY_TIMEOUT_S)
    report.check_condition(f"recovery ({time.monotonic() - started_at_s:.1f} s)", is_recovered)
    await asyncio.sleep(10)


def _find_last_token_s(exchanges: list[Exchange]) -> float:
    return max(time_s for exchange in exchanges for time_s in exchange.token_times_s[-1:])
