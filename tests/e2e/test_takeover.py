"""The partitions of a gateway that fails or joins."""

import asyncio
import collections
import contextlib
import os
import signal

import psutil
import pytest
from msgspec.structs import replace

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.trust.identity import Role
from tests.support import run_shardex, send_signal, wait_until

PATH = "/v1/completions"
BODY = {"prompt": [1, 2], "max_tokens": 4, "temperature": 0, "return_token_ids": True}
MODEL_NAMES = ("standin-0", "standin-1")


@pytest.fixture
async def cluster(start_cluster):
    """Each of its two gateways has the only partition of one model."""
    cluster = await start_cluster(standin_count=2, member_count=4 + 5, gateway_count=2)

    async def is_spread():
        return len(set((await map_schedulers(cluster)).values())) == 2

    await wait_until(is_spread)
    return cluster


async def map_schedulers(cluster):
    await (registry := cluster.registry).refresh()
    names = {row.manifest_id: name for name, row in registry.models.rows.items()}
    return {names[row.manifest_id]: row.scheduler_id for row in registry.partitions.rows.values()}


async def complete_all_models(client):
    responses = await asyncio.gather(*(client.post_json(PATH, {**BODY, "model": name}) for name in MODEL_NAMES))
    return [response["choices"] for response in responses]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda each: each.name)
async def test_requests_wait_for_a_takeover_and_the_gateway_gets_its_partition_back(cluster, signal_number):
    schedulers, (survivor, lost) = await map_schedulers(cluster), cluster.list_nodes(Role.GATEWAY)
    async with ApiClient(cluster.description.api_urls[:1], cluster.description.admin_key) as client:
        expected = await complete_all_models(client)
        send_signal(cluster, lost, signal_number)
        try:
            assert await complete_all_models(client) == expected

            async def find_outage():
                problems = (await client.get_json("/v1/status"))["health"]["problems"]
                return [each["node_ids"] for each in problems if each["cause"] == "gateway_down"]

            assert await wait_until(find_outage) == [[lost.id]]
            assert set((await map_schedulers(cluster)).values()) == {survivor.id}
            assert await complete_all_models(client) == expected
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(lost.pid, signal.SIGCONT)
        if signal_number != signal.SIGSTOP:
            await cluster.restart_node(lost)

        async def has_returned():
            assert await complete_all_models(client) == expected
            return await map_schedulers(cluster) == schedulers

        await wait_until(has_returned)
        assert await complete_all_models(client) == expected
    await cluster.wait_until_ready()
    assert not cluster.registry.convictions.rows and not cluster.registry.suspensions.rows


@pytest.fixture
def frequent_records(break_build):
    break_build("record_streams_every_second")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda each: each.name)
async def test_streams_continue_after_their_schedulers_loss_and_pay_once(frequent_records, cluster, signal_number):
    schedulers, (_, lost) = await map_schedulers(cluster), cluster.list_nodes(Role.GATEWAY)
    (name,) = [name for name, scheduler_id in schedulers.items() if scheduler_id == lost.id]
    body, block_count = {**BODY, "model": name, "max_tokens": 1500, "ignore_eos": True}, 4 + MODEL_NAMES.index(name)
    bodies = [body, body | {"temperature": 1, "seed": 7}, body | {"n": 2}, body | {"frequency_penalty": 0.01}]
    price, started_ids = block_count * (len(BODY["prompt"]) + body["max_tokens"] - 1), []

    async def read_stream(client, body):
        """Return the token IDs of each choice, and the jobs of each request."""
        token_ids = collections.defaultdict(list)
        async for event in client.stream_events(PATH, body):
            if not token_ids:
                started_ids.append(request_id := event["id"])
            assert event["id"] == request_id
            for choice in event["choices"]:
                token_ids[choice["index"]] += choice["token_ids"]
        parts = event["shardex"].get("choices") or [event["shardex"] | {"request_id": request_id}]
        return token_ids, {part["request_id"]: part["jobs"] for part in parts}

    async def has_record():
        with contextlib.suppress(ApiError):
            return started_ids and await client.get_json(f"/v1/requests/{started_ids[0]}")

    async def is_checked():
        return not (await client.get_json("/v1/audits"))["oldest_unresolved_s"]

    def list_credits(jobs):
        return sorted((job["block_index"], job["member_id"], job["credit"]) for job in jobs if job["credit"])

    async with ApiClient(cluster.description.api_urls[:1], cluster.description.admin_key) as client:
        initial_credit = (await client.get_json("/v1/balance"))["spent_credit"]
        streams = [asyncio.create_task(read_stream(client, each)) for each in bodies[:2]]
        await wait_until(has_record)
        streams += [asyncio.create_task(read_stream(client, each)) for each in bodies[2:]]  # These have no record.
        await wait_until(lambda: len(started_ids) == len(streams))
        send_signal(cluster, lost, signal_number)
        try:
            results = await asyncio.gather(*streams)
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(lost.pid, signal.SIGCONT)
        await cluster.stop_node(lost)  # A woken scheduler first tries to write its own records.
        job_lists = {request_id: jobs for _, parts in results for request_id, jobs in parts.items()}
        assert (await client.get_json("/v1/balance"))["spent_credit"] - initial_credit == price * len(job_lists)
        assert sum(len(list_credits(jobs)) > block_count for jobs in job_lists.values()) >= 3
        for request_id, jobs in job_lists.items():
            assert sum(job["credit"] for job in jobs) == price
            assert list_credits((await client.get_json(f"/v1/requests/{request_id}"))["jobs"]) == list_credits(jobs)
        for each, (token_ids, _) in zip(bodies, results, strict=True):
            expected_ids, _ = await read_stream(client, each | {"max_tokens": 600})  # A later near tie may differ.
            assert {index: (len(ids), ids[:600]) for index, ids in token_ids.items()} == {
                index: (body["max_tokens"], ids) for index, ids in expected_ids.items()
            }
        await wait_until(is_checked)
    await cluster.registry.refresh()
    assert not cluster.registry.witness_periods.rows and not cluster.registry.suspensions.rows


async def test_streams_finish_at_their_scheduler_when_their_partition_moves(cluster):
    schedulers, (_, lost) = await map_schedulers(cluster), cluster.list_nodes(Role.GATEWAY)
    (name,) = [name for name, scheduler_id in schedulers.items() if scheduler_id == lost.id]
    await cluster.stop_node(lost)
    await cluster.restart_node(lost)
    body, has_returned = {**BODY, "model": name, "max_tokens": 1000, "ignore_eos": True}, False

    async def read_streams(client):
        while not has_returned:
            *events, last_event = [event async for event in client.stream_events(PATH, body)]
            assert (
                sum(len(choice["token_ids"]) for event in [*events, last_event] for choice in event["choices"]) == 1000
            )
            assert len(last_event["shardex"]["jobs"]) == 4 + MODEL_NAMES.index(name)

    async def is_restored():
        return await map_schedulers(cluster) == schedulers

    async with ApiClient(cluster.description.api_urls[:1], cluster.description.admin_key) as client:
        async with asyncio.TaskGroup() as group:
            for _ in range(3):
                group.create_task(read_streams(client))
            await wait_until(is_restored)
            has_returned = True
        await complete_all_models(client)


async def test_stream_survives_the_loss_of_a_member_after_its_partition_has_moved(start_cluster):
    cluster = await start_cluster(member_count=8, gateway_count=2, node_settings={"drafting": "off"})
    registry, body = cluster.registry, {**BODY, "model": MODEL_NAMES[0], "max_tokens": 4000, "ignore_eos": True}
    ((key, partition),) = registry.partitions.rows.items()
    (successor,) = [node for node in cluster.list_nodes(Role.GATEWAY) if node.id != partition.scheduler_id]
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        events = client.stream_events(PATH, body)
        await anext(events)
        await registry.partitions.put(key, replace(partition, scheduler_id=successor.id))
        processes = [psutil.Process(node.pid) for node in cluster.list_nodes(Role.MEMBER)]
        cpu_times_s = {process: process.cpu_times().user for process in processes}
        for _ in range(1000):
            await anext(events)
        max(processes, key=lambda process: process.cpu_times().user - cpu_times_s[process]).kill()
        assert "shardex" in [event async for event in events][-1]


async def test_removed_gateway_leaves_no_outage(cluster):
    survivor, lost = cluster.list_nodes(Role.GATEWAY)
    await cluster.stop_node(lost)
    await asyncio.to_thread(run_shardex, "service", "remove", lost.id, "--cluster", cluster.cluster_path)

    async def is_forgotten():
        return set((await map_schedulers(cluster)).values()) == {survivor.id} and not cluster.registry.outages.rows

    await wait_until(is_forgotten)
