"""P3, as clients see it."""

import asyncio
import json
import random
import signal
import time

from promise_check.client import Client, create_body
from promise_check.coop import send_signal, wait_until
from promise_check.report import Report

REVOCATION_TIMEOUT_S = 30


async def check_revocation(report: Report, client: Client, generator: random.Random) -> None:
    """The co-op has two gateways and one model."""
    coop = client.coop
    model = coop.description["models"][0]
    status, output, errors = await coop.run_command("publish", model["directory"], "--name", "other", "--json")
    is_distinct = status == 0 and json.loads(output)["manifest_id"] != model["manifest_id"]
    report.check_condition("`publish` adds a model that shares the first one's shards", is_distinct, errors)

    async def get_status(name: str, gateway_index: int) -> int:
        return (await client.send_completion(create_body(generator, name, 4, 2), gateway_index)).status

    async def is_other_served() -> bool:
        return await get_status("other", 0) == 200

    report.check_condition("the new model becomes servable", await wait_until(is_other_served, 45))
    stream = asyncio.create_task(client.send_completion(create_body(generator, model["name"], 8, 8000, stream=True)))
    paused_process = coop.list_nodes("gateway")[1]["process"]
    send_signal(paused_process, signal.SIGSTOP)
    status, _, errors = await coop.run_command("revoke", "--manifest", model["manifest_id"])
    revoked_at_s = time.monotonic()
    send_signal(paused_process, signal.SIGCONT)
    report.check_condition("`revoke --manifest` succeeds", status == 0, errors)
    exchange = await stream
    is_stopped = "revoked" in exchange.error and exchange.ended_at_s < revoked_at_s + REVOCATION_TIMEOUT_S
    report.check_condition("P3: revocation stops a running generation", is_stopped, exchange.error)

    async def is_refused(name: str) -> bool:
        return [await get_status(name, 0), await get_status(name, 1)] == [410, 410]

    is_model_refused = await wait_until(lambda: is_refused(model["name"]), REVOCATION_TIMEOUT_S)
    report.check_condition("P3: both gateways answer 410, also the one that was paused", is_model_refused)
    report.check_condition("P3: the other model is still served", await is_other_served(), client.exchanges[-1].error)
    status, _, errors = await coop.run_command("fetch", model["name"], "--output-dir", coop.directory / "revoked")
    report.check_condition("P3: `fetch` refuses a revoked model", status != 0 and "revoked" in errors, errors)
    await coop.run_command("revoke", "--signer", model["signer_id"])
    is_signer_refused = await wait_until(lambda: is_refused("other"), REVOCATION_TIMEOUT_S)
    report.check_condition("P3: `revoke --signer` covers the signer's other models", is_signer_refused)


async def check_revoked_model(
    report: Report, client: Client, name: str, revoking_at_s: float, revoked_at_s: float
) -> None:
    """The two times are those at which `shardex revoke` started and returned."""
    exchanges = [each for each in client.exchanges if each.body["model"] == name]
    running = [each for each in exchanges if each.token_ids and each.started_at_s < revoking_at_s < each.ended_at_s]
    report.check_condition(f"the load is sufficient: {len(running)} streams are revoked", len(running) >= 5)
    report.check_violations(
        "P3: no token of the revoked model arrives after 30 s",
        [
            each.request_id
            for each in exchanges
            if max(each.token_times_s, default=0) > revoked_at_s + REVOCATION_TIMEOUT_S
        ],
    )
    body, indices = create_body(random.Random(0), name, 8, 2), range(len(client.coop.list_nodes("gateway")))
    statuses = [(await client.send_completion(body, index)).status for index in indices]
    report.check_condition("P3: every gateway answers 410", set(statuses) == {410}, statuses)
