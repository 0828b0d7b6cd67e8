"""Delivered tokens are paid and nothing else is, when nodes are slow, stop or lose their connections."""

import asyncio
import bisect
import contextlib
import os
import signal
import time

import aiohttp
import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.errors import ShardexError
from shardex.testing.faults.history import FaultKind
from shardex.testing.faults.injector import Injector
from shardex.testing.faults.schedule import PlannedFault
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
from tests.store.etcd_cluster import require_etcd
from tests.support import run_up_command, wait_until

BLOCK_COUNT = 4
PROMPT_TOKEN_COUNT = 24
BODY = {"model": "standin-0", "prompt": [5] * PROMPT_TOKEN_COUNT, "ignore_eos": True, "return_token_ids": True}
ENDLESS_BODY = BODY | {"max_tokens": 6000}


def compute_price(output_token_count):
    return BLOCK_COUNT * (PROMPT_TOKEN_COUNT + output_token_count - 1)


def create_client(description):
    return ApiClient(description.api_urls, description.api_key)


async def get_spent_credit(description):
    async with create_client(description) as client:
        return (await client.get_json("/v1/balance"))["spent_credit"]


async def post_completion(description, body):
    """Return the HTTP status and the request ID, from the first gateway."""
    headers = {"Authorization": f"Bearer {description.api_key}"}
    async with aiohttp.request(
        "POST", f"{description.api_urls[0]}/v1/completions", json=body, headers=headers
    ) as response:
        await response.read()
        return response.status, response.headers["X-Request-Id"]


async def test_stopping_the_launcher_pays_for_every_streamed_token(tmp_path):
    token_counts = [0] * 24

    async def read_stream(client, index):
        with contextlib.suppress(ShardexError):
            async for event in client.stream_events("/v1/completions", ENDLESS_BODY):
                token_counts[index] += sum(len(choice["token_ids"]) for choice in event["choices"])

    with run_up_command(tmp_path, "--members", BLOCK_COUNT) as cluster:
        async with create_client(cluster.description) as client:
            streams = asyncio.gather(*(read_stream(client, index) for index in range(len(token_counts))))
            await wait_until(lambda: all(token_counts))
            cluster.process.terminate()
            await streams
        await asyncio.to_thread(cluster.process.wait)
    with run_up_command(tmp_path) as cluster:
        assert await get_spent_credit(cluster.description) == sum(map(compute_price, token_counts))


@pytest.mark.slow
async def test_gateway_crash_leaves_at_most_30_s_of_a_stream_unpaid_and_unchecked(start_cluster):
    behaviors = ((1, "decode-only=1"),)
    cluster = await start_cluster(member_count=BLOCK_COUNT, behaviors=behaviors, node_settings={"drafting": "off"})
    description, members = cluster.description, cluster.list_nodes(Role.MEMBER)
    (gateway,), token_times_s = cluster.list_nodes(Role.GATEWAY), []
    slowdown = PlannedFault(FaultKind.SLOW_CPU, Role.MEMBER, 36.0, 0)  # The stream must outlast an interim record.

    async def read_stream(client):
        with contextlib.suppress(ShardexError):
            async for event in client.stream_events("/v1/completions", ENDLESS_BODY):
                token_times_s.extend(time.monotonic() for _ in event["choices"][0]["token_ids"])

    async def list_states():
        with contextlib.suppress(ShardexError):
            states = [each["state"] for each in (await client.get_json("/v1/members"))["data"]]
            return "convicted" in states and not (await client.get_json("/v1/audits"))["oldest_unresolved_s"] and states

    async with create_client(description) as client:
        stream = asyncio.create_task(read_stream(client))
        await asyncio.gather(*(Injector(cluster, lambda _: None).apply_fault(slowdown, node) for node in members))
        assert not stream.done()
        os.kill(gateway.pid, signal.SIGKILL)
        paid_count = bisect.bisect(token_times_s, time.monotonic() - 30)
        await stream
        await cluster.restart_node(gateway)
        assert sorted(await wait_until(list_states)) == ["active"] * 3 + ["convicted"]
    assert compute_price(paid_count) <= await get_spent_credit(description) <= compute_price(len(token_times_s))


@pytest.mark.parametrize("kind", [FaultKind.SLOW_CPU, FaultKind.SLOW_UPLINK])
async def test_slow_member_serves_without_a_failover_and_is_paid(start_cluster, kind):
    cluster = await start_cluster(member_count=BLOCK_COUNT)
    records = cluster.registry.members.rows
    (member,) = (node for node in cluster.list_nodes(Role.MEMBER) if records[node.id].block.block_index == 1)
    injector = Injector(cluster, lambda _: None)
    fault = asyncio.create_task(injector.apply_fault(PlannedFault(kind, Role.MEMBER, 6.0, 0), member))

    async def send_requests(client, prompt_token_count):
        body, credit_lists = BODY | {"prompt": [5] * prompt_token_count, "max_tokens": 8}, set()
        while not fault.done():
            try:
                jobs = (await client.post_json("/v1/completions", body))["shardex"]["jobs"]
                credit_lists.add(tuple(job["credit"] for job in jobs))
            except ApiError as error:
                if error.status != 429:  # Admission may limit the load on a slow chain.
                    raise
                await asyncio.sleep(0.1)
        assert credit_lists == {(prompt_token_count + 7,) * BLOCK_COUNT}

    async with create_client(cluster.description) as client:
        try:
            await asyncio.gather(*(send_requests(client, count) for count in (24, 24, 24, 2000)))
        finally:
            await fault
        members = (await client.get_json("/v1/members"))["data"]
    assert {(each["state"], each["pending_credit"]) for each in members} == {("active", members[0]["pending_credit"])}


async def test_fenced_gateway_charges_only_for_its_answers(start_cluster):
    require_etcd()
    cluster = await start_cluster(member_count=BLOCK_COUNT, gateway_count=2, store="etcd")
    description, injector = cluster.description, Injector(cluster, lambda _: None)
    expected_credits = []

    async def send_requests(verification, price_factor):
        while not fault.done():
            status, _ = await post_completion(description, BODY | {"max_tokens": 2, "verification": verification})
            expected_credits.append((status == 200) * price_factor * compute_price(2))
            await asyncio.sleep(0.2 * (status != 200))

    async def partition_gateway():
        await wait_until(lambda: len(expected_credits) > 20)
        planned = PlannedFault(FaultKind.PARTITION, Role.GATEWAY, 7.0, 0)
        await injector.apply_fault(planned, cluster.list_nodes(Role.GATEWAY)[0])

    fault = asyncio.create_task(partition_gateway())
    await asyncio.gather(fault, *(send_requests(*pair) for pair in [("sampled", 1), ("full", 4)] * 4))
    async with ApiClient(description.api_urls[1:], description.api_key) as client:
        assert (await client.get_json("/v1/balance"))["spent_credit"] == sum(expected_credits)


async def test_buffered_request_that_fails_midway_has_an_id_and_costs_nothing(start_cluster):
    cluster = await start_cluster(member_count=BLOCK_COUNT)
    description = cluster.description
    request = asyncio.create_task(post_completion(description, ENDLESS_BODY))
    async with create_client(description) as client:
        await client.post_json("/v1/completions", BODY | {"max_tokens": 20})  # The other request advances as far.
        await cluster.registry.revoke(Revocation(RevocationKind.MANIFEST, description.models[0].manifest_id))
        status, request_id = await request
        record = await client.get_json(f"/v1/requests/{request_id}")
    assert (status, [job["credit"] for job in record["jobs"]]) == (410, [0] * BLOCK_COUNT)
    assert await get_spent_credit(description) == compute_price(20)
