"""/v1/status, `shardex status` and the metrics name the cause of delayed checks."""

import asyncio
import contextlib
import os
import signal
from pathlib import Path

import aiohttp
import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.registry.replicas import list_holders
from shardex.trust.identity import Role
from tests.support import run_shardex, wait_until


@contextlib.contextmanager
def pause_nodes(nodes):
    for node in nodes:
        os.kill(node.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node.pid, signal.SIGCONT)


async def wait_for_causes(client, *causes):
    async def get_matching_status():
        status = await client.get_json("/v1/status")
        return {problem["cause"] for problem in status["health"]["problems"]} == set(causes) and status

    return await wait_until(get_matching_status)


async def send_requests(client, model, count):
    body = {"model": model, "prompt": [5] * 4, "max_tokens": 1}
    for _ in range(count // 8):
        results = await asyncio.gather(
            *(client.post_json("/v1/completions", body) for _ in range(8)), return_exceptions=True
        )
        for error in (result for result in results if isinstance(result, Exception)):
            raise error


async def test_absent_replicas_are_named_and_delay_checks_only_without_a_substitute(start_cluster):
    cluster = await start_cluster(standin_count=2, member_count=9, replica_count=6)
    await cluster.registry.refresh()
    manifests = cluster.registry.list_current_manifests()
    model_names, replica_ids = (
        [each.content.name for each in manifests],
        list_holders(cluster.registry, manifests[0].manifest_id, 0),
    )
    killed, paused = (node for node in cluster.list_nodes(Role.REPLICA) if node.id in replica_ids)
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        assert (await wait_for_causes(client))["guarantee"]["is_unconditional"]
        os.kill(killed.pid, signal.SIGKILL)
        status = await wait_for_causes(client, "replica_unresponsive")
        assert (status["health"]["state"], status["guarantee"]["is_delayed"]) == ("degraded", False)
        with pause_nodes([paused]):

            async def find_both_replicas():
                problems = (await client.get_json("/v1/status"))["health"]["problems"]
                return [each for each in problems if each["node_ids"] == sorted(replica_ids)]

            assert (await wait_until(find_both_replicas))[0]["models"] == []
            await send_requests(client, model_names[0], 640)  # A substitute fetches the block from its member.
            await send_requests(client, model_names[1], 320)
        with pause_nodes([node for node in cluster.list_nodes(Role.REPLICA) if node is not killed]):

            async def get_delayed_status():
                status = await client.get_json("/v1/status")
                return (
                    status["guarantee"]["is_delayed"]
                    and len(status["health"]["problems"][0]["node_ids"]) == 6
                    and status
                )

            (problem,) = (await wait_until(get_delayed_status))["health"]["problems"]
            assert problem["models"] == sorted(model_names)
            with pytest.raises(ApiError, match="429"):
                await send_requests(client, model_names[0], 2000)  # The window bounds the open checks.
            text = await asyncio.to_thread(run_shardex, "status", "--cluster", cluster.cluster_path)
            assert "unconditional" not in text
            assert f"checks of {', '.join(sorted(model_names))} wait" in text
            async with aiohttp.request("GET", cluster.description.api_urls[0] + "/metrics") as response:
                assert "shardex_health_replica_unresponsive 1" in await response.text()
        await cluster.restart_node(killed)
        assert (await wait_for_causes(client))["health"]["state"] == "ok"
        with pause_nodes(cluster.list_nodes(Role.COORDINATOR)):
            status = await wait_for_causes(client, "coordinator_unresponsive")
            assert "No other coordinator" in status["health"]["description"]


async def test_cooperative_without_a_model_does_not_claim_to_serve_requests(start_cluster):
    cluster = await start_cluster(standin_count=0, member_count=0)
    output = await asyncio.to_thread(run_shardex, "status", "--cluster", cluster.cluster_path)
    assert "The services are running, but no model is published." in output


async def test_model_that_fails_for_an_unknown_cause_is_shown_at_every_gateway_and_moves(break_build, start_cluster):
    break_build("fail_attempts_while_marked")
    cluster = await start_cluster(member_count=4, gateway_count=2)
    description, registry = cluster.description, cluster.registry
    body = {"model": description.models[0].name, "prompt": [5] * 4, "max_tokens": 1}

    async def get_scheduler_id():
        await registry.refresh()
        (partition,) = registry.partitions.rows.values()
        return partition.scheduler_id

    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(ApiClient([url], description.api_key)) for url in description.api_urls
        ]

        async def is_answered():
            with contextlib.suppress(ApiError):
                return await clients[0].post_json("/v1/completions", body)

        async def do_gateways_show(is_servable):
            await is_answered()
            for client in clients:
                (model,), status = (await client.get_json("/v1/models"))["data"], await client.get_json("/v1/status")
                causes = {problem["cause"] for problem in status["health"]["problems"]}
                if (model["is_servable"], "model_unavailable" not in causes) != (is_servable, is_servable):
                    return False
            return True

        await wait_until(lambda: do_gateways_show(True))
        scheduler_id = await get_scheduler_id()
        (scheduler,) = (node for node in cluster.list_nodes(Role.GATEWAY) if node.id == scheduler_id)
        Path(scheduler.data_dir, "broken").touch()
        await wait_until(lambda: do_gateways_show(False))
        assert await get_scheduler_id() == scheduler_id
        for client in clients:
            assert await client.get_json("/readyz") == {"status": "ok"}
        await wait_until(is_answered, 60)
        assert await get_scheduler_id() != scheduler_id
        await wait_until(lambda: do_gateways_show(True))
