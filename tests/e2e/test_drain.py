"""Stopping a member during a request that outlasts a timeout."""

import asyncio
import re
from pathlib import Path

from shardex.cluster import processes
from shardex.cluster.api_client import ApiClient
from shardex.member import service
from shardex.member.status import describe_member
from shardex.node.config import GATEWAY_DRAIN_TIMEOUT_S, MEMBER_DRAIN_TIMEOUT_S, load_config
from shardex.node.runtime import open_node
from shardex.trust.identity import Role

BODY = {"model": "standin-0", "prompt": [1, 2], "max_tokens": 2000, "temperature": 0, "ignore_eos": True}
BLOCK_COUNT = 4


async def start_long_request(client):
    """Wait for the first token, and return a task whose result is the request's jobs."""
    events = client.stream_events("/v1/completions", BODY)
    await anext(events)

    async def read_jobs():
        return [event async for event in events][-1]["shardex"]["jobs"]

    return asyncio.create_task(read_jobs())


async def test_job_that_outlasts_the_drain_fails_over_and_is_paid(start_cluster, monkeypatch):
    monkeypatch.setattr(service, "DRAIN_JOB_TIMEOUT_S", 0.0)
    cluster = await start_cluster(member_count=2 * BLOCK_COUNT)
    records = cluster.registry.members.rows
    leaving, replacement = (node for node in cluster.list_nodes(Role.MEMBER) if records[node.id].block.block_index == 1)
    await cluster.stop_node(leaving)  # It runs in this process instead, with the patched timeout.
    states = []

    async def record_stopping_state(member):
        await member.is_stopping.wait()
        states.append(describe_member(member).list_lines()["State"])
        await asyncio.Event().wait()

    data_directory = Path(leaving.data_dir)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        async with open_node(load_config(data_directory), data_directory) as node:
            serving = asyncio.create_task(service.run_member(node, observer=record_stopping_state))
            await cluster.wait_until_ready()
            await cluster.stop_node(replacement)
            request = await start_long_request(client)
            serving.cancel()
            await cluster.restart_node(replacement)
            await asyncio.wait([serving])
        jobs = await request
    assert "1 running, 0 awaiting checks" in states[0]
    assert [job["member_id"] for job in jobs if job["block_index"] == 1] == [leaving.id, replacement.id]
    assert all(job["credit"] > 0 for job in jobs)


async def test_launcher_does_not_kill_a_draining_member(start_cluster, monkeypatch):
    cluster = await start_cluster(member_count=BLOCK_COUNT)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        request = await start_long_request(client)
        with monkeypatch.context() as patch:
            patch.setattr(processes, "STOP_TIMEOUT_S", 0.1)
            await cluster.stop_node(cluster.list_nodes(Role.MEMBER)[0])
        assert len(await request) == BLOCK_COUNT


def test_systemd_unit_waits_longer_than_the_drain():
    unit_text = (Path(__file__).parents[2] / "deploy" / "shardex@.service").read_text()
    timeout_s = int(re.search(r"^TimeoutStopSec=(\d+)$", unit_text, re.MULTILINE)[1])
    assert timeout_s > max(MEMBER_DRAIN_TIMEOUT_S, GATEWAY_DRAIN_TIMEOUT_S)
