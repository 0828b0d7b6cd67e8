"""Stock clients' streams while gateways restart or are lost, and while a partition loses a block."""

import asyncio
import contextlib
import itertools
import os
import signal
import time
from pathlib import Path
from urllib.parse import urlsplit

import openai
import psutil
import pytest

from shardex.cluster.api_client import ApiClient
from shardex.cluster.processes import GATEWAY_ABORT_DELAY_S
from shardex.ledger.request_id import compute_writer_id
from shardex.testing.load import fetch_target_models
from shardex.testing.load_client import LoadTarget, send_arrivals
from shardex.testing.workloads import Arrival
from shardex.trust.identity import Role
from tests.support import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

BLOCK_COUNT = 4
PROMPT = [1, 2]


@pytest.fixture
def start_slow_cluster(start_cluster, monkeypatch):
    """A token takes at least 20 ms."""
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)

    async def start(member_count, gateway_count, **options):
        behaviors, settings = ((member_count, "slow_steps:SlowSteps=0.005"),), {"drafting": "off"}
        return await start_cluster(
            member_count=member_count,
            gateway_count=gateway_count,
            behaviors=behaviors,
            node_settings=settings,
            **options,
        )

    return start


def create_client(cluster, url):
    return openai.AsyncOpenAI(base_url=f"{url}/v1", api_key=cluster.description.admin_key, max_retries=0)


async def start_stream(client, max_tokens):
    """Wait for the first token. The task is named by the request ID, and returns the jobs after all tokens."""
    body = {"ignore_eos": True, "return_token_ids": True}
    events = await client.completions.create(
        model="standin-0", prompt=PROMPT, max_tokens=max_tokens, stream=True, extra_body=body
    )
    received = [await anext(events)]

    async def read_jobs():
        received.extend([event async for event in events])
        assert sum(len(choice.token_ids) for event in received for choice in event.choices) == max_tokens
        return received[-1].shardex["jobs"]

    return asyncio.create_task(read_jobs(), name=received[0].id)


@contextlib.asynccontextmanager
async def balance_connections(urls):
    """Like a load balancer, give connections to the gateways in turn, and skip one that refuses."""
    ports = itertools.cycle(urlsplit(url).port for url in urls)

    async def relay_bytes(reader, writer):
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def relay_connection(client_reader, client_writer):
        for port in itertools.islice(ports, 2 * len(urls)):
            with contextlib.suppress(ConnectionRefusedError):
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(relay_bytes(client_reader, writer), relay_bytes(reader, client_writer))
                return

    async with await asyncio.start_server(relay_connection, "127.0.0.1", 0) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


def has_exited(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


async def get_spent_credit(cluster):
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        return (await client.get_json("/v1/balance"))["spent_credit"]


async def test_rolling_restart_behind_a_load_balancer_fails_no_request(start_slow_cluster):
    cluster = await start_slow_cluster(2 * BLOCK_COUNT, 2)
    urls, job_lists, is_restarting = cluster.description.api_urls, [], True
    initial_credit = await get_spent_credit(cluster)

    async def send_requests(url):
        while is_restarting:
            async with create_client(cluster, url) as client:
                job_lists.append(await (await start_stream(client, 20)))

    async with balance_connections(urls) as shared_url, asyncio.TaskGroup() as group:
        for _ in range(2):
            group.create_task(send_requests(shared_url))
        for gateway, url in zip(cluster.list_nodes(Role.GATEWAY), urls, strict=True):
            async with create_client(cluster, url) as client:
                stream, stopped_at_s = await start_stream(client, 500), time.monotonic()
                os.kill(gateway.pid, signal.SIGTERM)
                job_lists.append(await stream)
            assert time.monotonic() - stopped_at_s > GATEWAY_ABORT_DELAY_S
            await wait_until(lambda pid=gateway.pid: has_exited(pid))
            await cluster.restart_node(gateway)
            await cluster.wait_until_ready()
        is_restarting = False
    credits = sorted(sum(job["credit"] for job in jobs) for jobs in job_lists)
    short_price, long_price = (BLOCK_COUNT * (len(PROMPT) + count - 1) for count in (20, 500))
    assert credits == [short_price] * max(10, len(credits) - 2) + [long_price] * 2
    assert await get_spent_credit(cluster) - initial_credit == sum(credits)


async def test_interrupt_ends_the_streams_of_a_stopping_gateway(start_slow_cluster):
    cluster = await start_slow_cluster(BLOCK_COUNT, 1)
    (gateway,) = cluster.list_nodes(Role.GATEWAY)
    async with create_client(cluster, cluster.description.api_urls[0]) as client:
        stream = await start_stream(client, 8000)
        os.kill(gateway.pid, signal.SIGTERM)
        assert not (await asyncio.wait([stream], timeout=1))[0]
        os.kill(gateway.pid, signal.SIGINT)
        with pytest.raises(openai.APIError, match="stopping"):
            await stream
    await wait_until(lambda: has_exited(gateway.pid))
    await cluster.restart_node(gateway)
    await cluster.wait_until_ready()
    assert await get_spent_credit(cluster) > BLOCK_COUNT * len(PROMPT)


async def test_interrupt_fails_the_requests_of_a_stopping_front_end_that_is_not_their_scheduler(start_slow_cluster):
    cluster = await start_slow_cluster(BLOCK_COUNT, 2)
    scheduler_ids = {row.scheduler_id for row in cluster.registry.partitions.rows.values()}
    gateways = dict(zip(cluster.description.api_urls, cluster.list_nodes(Role.GATEWAY), strict=True))
    (url,) = [url for url, node in gateways.items() if node.id not in scheduler_ids]
    async with create_client(cluster, url) as client:
        body = {"model": "standin-0", "prompt": PROMPT, "max_tokens": 8000, "extra_body": {"ignore_eos": True}}
        response = asyncio.create_task(client.completions.create(**body))
        stream = await start_stream(client, 8000)
        os.kill(gateways[url].pid, signal.SIGTERM)
        assert not (await asyncio.wait([stream, response], timeout=1))[0]
        os.kill(gateways[url].pid, signal.SIGINT)
        with pytest.raises(openai.APIError, match="stopping"):
            await stream
        with pytest.raises(openai.APIStatusError, match=r"503.*stopping"):
            await response


async def test_streams_continue_when_all_gateways_of_their_model_are_killed(start_slow_cluster):
    cluster = await start_slow_cluster(6 * BLOCK_COUNT, 3)
    scheduler_ids = {row.scheduler_id for row in cluster.registry.partitions.rows.values()}
    gateways = dict(zip(cluster.description.api_urls, cluster.list_nodes(Role.GATEWAY), strict=True))
    (url,) = [url for url, node in gateways.items() if node.id not in scheduler_ids]
    async with create_client(cluster, url) as client:
        streams = [await start_stream(client, 200) for _ in range(4)]
        for node in gateways.values():
            if node.id in scheduler_ids:
                os.kill(node.pid, signal.SIGKILL)
        streams.append(await start_stream(client, 200))  # It fails after waiting for 10 s.
        for jobs in await asyncio.gather(*streams):
            assert sum(job["credit"] for job in jobs) == BLOCK_COUNT * (len(PROMPT) + 199)


async def test_streams_continue_when_their_partition_loses_every_holder_of_a_block(start_slow_cluster):
    cluster = await start_slow_cluster(6 * BLOCK_COUNT, 2)
    registry = cluster.registry
    async with create_client(cluster, cluster.description.api_urls[0]) as client:
        streams = [await start_stream(client, 200) for _ in range(4)]
        # The first gateway schedules all four, unless its members seem slower than the other's.
        streams_by_scheduler = {
            node.id: [each for each in streams if each.get_name().startswith(compute_writer_id(node.id))]
            for node in cluster.list_nodes(Role.GATEWAY)
        }
        scheduler_id, affected_streams = max(streams_by_scheduler.items(), key=lambda item: len(item[1]))
        lost_members = [
            node
            for node in cluster.list_nodes(Role.MEMBER)
            if registry.ownership.get_scheduler_id(node.id) == scheduler_id
            and registry.members.rows[node.id].block.block_index == 2
        ]
        assert len(lost_members) == 3 and len(affected_streams) >= 2
        for node in lost_members:
            os.kill(node.pid, signal.SIGKILL)
        for jobs in await asyncio.gather(*streams):
            assert sum(job["credit"] for job in jobs) == BLOCK_COUNT * (len(PROMPT) + 199)
        for stream in affected_streams:
            assert {job["member_id"] for job in stream.result()} & {node.id for node in lost_members}


async def test_resuming_clients_lose_no_stream_with_a_silent_site(start_slow_cluster):
    """The site has the model's only scheduler, so each stream survives only if its front end is elsewhere."""
    cluster = await start_slow_cluster(
        2 * BLOCK_COUNT, 6, store="etcd", site_count=3, coordinator_count=3, replica_count=3
    )
    description, (partition,) = cluster.description, cluster.registry.partitions.rows.values()
    index = [node.id for node in cluster.list_nodes(Role.GATEWAY)].index(partition.scheduler_id) % 3
    roles = Role.GATEWAY, Role.REPLICA, Role.COORDINATOR, Role.STORE
    processes = [psutil.Process(node.pid) for role in roles for node in cluster.list_nodes(role)[index::3]]
    processes += [child for process in processes for child in process.children()]
    target = LoadTarget(
        description.api_urls, description.api_key, await fetch_target_models(description), is_resuming=True
    )
    load = asyncio.create_task(send_arrivals(target, [Arrival(0.3 * seed, 0, 2, 60, seed) for seed in range(9)]))
    await asyncio.sleep(2)
    try:
        for process in processes:
            process.suspend()
        results = await load
    finally:
        for process in processes:
            process.resume()
    assert {(each.outcome, len(each.token_ids), each.credit) for each in results} == {
        ("completed", 60, BLOCK_COUNT * 61)
    }
    assert any(len(each.member_ids) > BLOCK_COUNT for each in results)
