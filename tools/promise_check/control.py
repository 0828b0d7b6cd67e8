"""What the scenarios with gateway faults share: accounts, the proxy, the owners of partitions, and recovery."""

import asyncio
import collections
import contextlib
import signal
from collections.abc import AsyncIterator

import aiohttp

from promise_check.client import Client
from promise_check.coop import SHARDEX_COMMAND, STOP_TIMEOUT_S, Coop, Json, is_running, send_signal, wait_until


async def create_account(coop: Coop, account_id: str, credit: int) -> str:
    """Return its API key."""
    api_key = (await coop.run_command("api-key", "create", account_id))[1].strip()
    await coop.run_command("grant", account_id, credit)
    return api_key


@contextlib.asynccontextmanager
async def open_proxy(client: Client) -> AsyncIterator[None]:
    """Run `shardex proxy`, which `client` then reaches at PROXY_INDEX."""
    arguments = "proxy", "--cluster", client.coop.cluster_path, "--port", "0"
    with client.coop.log_path.open("ab") as log:
        process = await asyncio.create_subprocess_exec(
            *SHARDEX_COMMAND, *arguments, stdout=asyncio.subprocess.PIPE, stderr=log
        )
    try:
        assert process.stdout
        client.proxy_url = (await process.stdout.readline()).decode().split()[-1]
        yield
    finally:
        process.kill()
        await process.wait()


async def map_schedulers(client: Client, gateway_index: int = 0) -> dict[str, set[int]]:
    """Return the indices of each model's schedulers."""
    gateway_ids = [node["id"] for node in client.coop.list_nodes("gateway")]
    schedulers = collections.defaultdict(set)
    for member in (await client.get_members(gateway_index)).values():
        if member["state"] == "active" and member["scheduler_id"]:
            schedulers[member["model"]].add(gateway_ids.index(member["scheduler_id"]))
    return schedulers


async def restore_node(coop: Coop, node: Json, signal_number: int, timeout_s: float = STOP_TIMEOUT_S) -> None:
    """Resume or restart a node that got `signal_number`."""

    async def has_exited() -> bool:
        return not is_running(node["process"])

    if signal_number == signal.SIGSTOP:
        send_signal(node["process"], signal.SIGCONT)
    else:
        if not await wait_until(has_exited, timeout_s):
            raise TimeoutError(f"{node['data_dir']} has not exited within timeout_s={timeout_s}")
        await coop.restart_node(node)


async def has_recovered(client: Client) -> bool:
    try:
        for index in range(len(client.coop.description["api_urls"])):
            models = (await client.get_json("/v1/models", index))["data"]
            health = (await client.get_json("/v1/status", index))["health"]
            if health["problems"] or not all(model["is_servable"] for model in models):
                return False
        return all(each["state"] in ("active", "convicted") for each in (await client.get_members()).values())
    except (aiohttp.ClientError, KeyError):
        return False
