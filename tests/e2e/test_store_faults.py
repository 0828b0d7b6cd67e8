"""Streams outlive faults of the store, and pay for each position once."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import time

import psutil
import pytest

from shardex.cluster.api_client import ApiClient
from shardex.testing.faults.history import FaultKind
from shardex.testing.faults.injector import Injector
from shardex.testing.faults.schedule import PlannedFault
from shardex.trust.identity import Role
from shardex.trust.state import LEASE_DURATION_S
from tests.store.etcd_cluster import require_etcd
from tests.support import skip_missing_dependency, wait_until

BLOCK_COUNT = 4
BODY = {"model": "standin-0", "prompt": [1, 2], "return_token_ids": True, "ignore_eos": True}


@pytest.fixture
async def cluster(start_cluster):
    require_etcd()
    settings = {"drafting": "off"}
    return await start_cluster(member_count=BLOCK_COUNT, gateway_count=2, store="etcd", node_settings=settings)


@pytest.fixture
async def clients(cluster):
    """One for each gateway, of which only one is the scheduler. Both have an allowance."""
    description = cluster.description
    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(ApiClient([url], description.api_key)) for url in description.api_urls
        ]
        for client in clients:
            await read_stream(client, 1)
        yield clients


def compute_price(token_count):
    return BLOCK_COUNT * (len(BODY["prompt"]) + token_count - 1)


async def read_stream(client, token_count, times_s=None):
    """Require a complete answer whose jobs have its price. Return the time of each token."""
    times_s = [] if times_s is None else times_s
    async for event in client.stream_events("/v1/completions", BODY | {"max_tokens": token_count}):
        times_s += [time.monotonic() for choice in event["choices"] for _ in choice["token_ids"]]
    assert len(times_s) == token_count
    assert sum(job["credit"] for job in event["shardex"]["jobs"]) == compute_price(token_count)
    return times_s


async def send_streams_until(client, is_done):
    while not is_done():
        await read_stream(client, 8)
        await asyncio.sleep(0.2)


def list_processes(node):
    process = psutil.Process(node.pid)
    return [process, *process.children(recursive=True)]


@pytest.mark.parametrize("duration_s", [30, 90])
async def test_streams_pause_without_a_quorum_and_continue(cluster, clients, duration_s):
    token_counts, injector = [1500, 1500, 100, 100], Injector(cluster, lambda _: None)
    slowdown = PlannedFault(FaultKind.SLOW_CPU, Role.MEMBER, LEASE_DURATION_S + 3, 0)  # The long ones outlast a lease.
    slowing = asyncio.gather(*(injector.apply_fault(slowdown, node) for node in cluster.list_nodes(Role.MEMBER)))
    time_lists = [[] for _ in token_counts]
    streams = asyncio.gather(*map(read_stream, clients * 2, token_counts, time_lists))
    await wait_until(lambda: all(time_lists))
    processes = [each for node in cluster.list_nodes(Role.STORE)[:2] for each in list_processes(node)]
    for process in processes:
        process.suspend()
    lost_at_s = time.monotonic()
    try:
        await asyncio.sleep(duration_s)
        assert not streams.done()
        assert [len(each) == count for each, count in zip(time_lists, token_counts, strict=True)] == [0, 0, 1, 1]
        assert max(each[-1] for each in time_lists) < lost_at_s + LEASE_DURATION_S + 1  # P3.
    finally:
        for process in processes:
            process.resume()
    await asyncio.gather(streams, slowing)
    expected_credit = sum(map(compute_price, [1, 1, *token_counts]))
    assert (await clients[0].get_json("/v1/balance"))["spent_credit"] == expected_credit
    await cluster.registry.refresh()
    assert not cluster.registry.convictions.rows and not cluster.registry.suspensions.rows


async def test_no_token_waits_for_the_store(cluster, clients):
    """An election takes 1 to 2 s, which a request's deadline has no room for."""
    processes = [each for node in cluster.list_nodes(Role.STORE) for each in list_processes(node)]
    for process in processes:
        process.suspend()
    try:
        time_lists = [[] for _ in clients]
        streams = asyncio.gather(*map(read_stream, clients, [8, 8], time_lists))
        await wait_until(lambda: all(len(each) == 8 for each in time_lists), LEASE_DURATION_S / 2)
    finally:
        for process in processes:
            process.resume()
    await streams


async def test_no_request_fails_while_every_fsync_takes_500_ms(cluster, clients):
    if not shutil.which("strace"):
        skip_missing_dependency("strace is not on PATH")
    pids = [
        each.pid for node in cluster.list_nodes(Role.STORE) for each in list_processes(node) if each.name() == "etcd"
    ]
    options = [
        "-f",
        "-qq",
        "-o",
        os.devnull,
        "-e",
        "trace=fdatasync,fsync",
        "-e",
        "inject=fdatasync,fsync:delay_exit=500000",
    ]
    tracers = [subprocess.Popen(["strace", *options, "-p", str(pid)]) for pid in pids]
    end_s = time.monotonic() + 3 * LEASE_DURATION_S
    try:
        await asyncio.gather(*(send_streams_until(each, lambda: time.monotonic() > end_s) for each in clients * 3))
        assert [tracer.poll() for tracer in tracers] == [None] * 3
    finally:
        for tracer in tracers:
            tracer.send_signal(signal.SIGINT)
            tracer.wait()
