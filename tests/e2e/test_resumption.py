"""After a failure only the replacement computes the earlier positions, and a leaving member hands over first."""

import contextlib
import os
import random
import signal

import psutil
import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.trust.identity import Role
from tests.support import fetch_metric, wait_until

SETTINGS = {"min_prefix_multiplication_count": 1}
PROMPT = random.Random(0).choices(range(3, 1000), k=700)
BODY = {"model": "standin-0", "prompt": PROMPT, "ignore_eos": True, "return_token_ids": True, "seed": 1}
BODY |= {"max_tokens": 1500, "temperature": 0.1}
# The holders of block 2 supply their input wrongly, or not at all.
NEIGHBOUR_SOURCE = """
from shardex.member.behavior import Behavior


class FaultyNeighbour(Behavior):
    block_index = None

    def start_job(self, job):
        self.block_index = job.loaded.block_index
        return job.block

    def alter_evidence(self, request, tensor):
        if not request.edge_index == self.block_index == 2:
            return tensor
        return tensor[::-1] if self.argument == "forges" else None
"""
# The holder of block 2 forces a failover, and computes only the resumed job without its cached positions.
SKIPPER_SOURCE = """
import asyncio

from shardex.chain.messages import FailureCause
from shardex.member.behavior import Behavior
from shardex.model.execution.block import BlockStep


class RebuildSkipper(Behavior):
    def alter_output(self, job, step_input, step_output):
        if job.loaded.block_index == 2 and job.ticket.is_resumed:
            return job.block.run_steps([BlockStep(job.block.create_cache(1), step_input)])[0]
        if job.loaded.block_index == 2 and job.computed_count == job.prompt_token_count + 3:
            asyncio.get_running_loop().call_soon(job.fail, FailureCause.BUSY, "a pretended failure")
        return step_output
"""


async def fetch_failover_counts(cluster):
    return [await fetch_metric(cluster, name) for name in ("failovers_total", "resumptions_total")]


async def stream_with_signals(cluster, client, signals):
    """Return the stream's tokens, its jobs, and the co-op's numbers of failovers and of resumptions.

    `signals` maps a token count to a block index and the signal for its member.
    """
    # The stream reuses this request's prefix, and therefore has its route.
    jobs = (await client.post_json("/v1/completions", {**BODY, "max_tokens": 1}))["shardex"]["jobs"]
    pids, token_ids = {node.id: node.pid for node in cluster.description.nodes}, []
    async for event in client.stream_events("/v1/completions", BODY):
        token_ids += [token_id for choice in event["choices"] for token_id in choice.get("token_ids") or []]
        for token_count in [count for count in signals if count <= len(token_ids)]:
            block_index, signal_number = signals.pop(token_count)
            os.kill(pids[jobs[block_index]["member_id"]], signal_number)
    return token_ids, event["shardex"]["jobs"], *await fetch_failover_counts(cluster)


@pytest.mark.parametrize(
    ("drafting", "signals"),
    [
        ("off", {50: (0, signal.SIGKILL), 500: (2, signal.SIGKILL)}),
        ("lookup", {50: (3, signal.SIGKILL), 500: (1, signal.SIGTERM)}),
    ],
)
async def test_stream_resumes_with_the_same_tokens_and_price(start_cluster, drafting, signals):
    cluster = await start_cluster(member_count=8, drift=0.0, node_settings={**SETTINGS, "drafting": drafting})
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        token_ids, jobs, failover_count, resumption_count = await stream_with_signals(cluster, client, dict(signals))
        assert failover_count == resumption_count >= 2
        assert len(jobs) == 12
        expected = await client.post_json("/v1/completions", BODY)
        assert token_ids == expected["choices"][0]["token_ids"]
        assert sum(job["credit"] for job in jobs) == 4 * (700 + 1499 - 688 + 688 // 10)
        await wait_until(lambda: are_checks_resolved(client))
        assert not {"suspended", "convicted"} & set((await list_states(client)).values())


@pytest.mark.parametrize("fault", ["", "forges", "withholds"])
async def test_small_model_resumes_or_else_recomputes_and_no_member_is_blamed(
    start_cluster, tmp_path, monkeypatch, fault
):
    (tmp_path / "neighbour.py").write_text(NEIGHBOUR_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    behaviors = ((8, f"neighbour:FaultyNeighbour={fault}"),) if fault else ()
    cluster = await start_cluster(member_count=8, drift=0.0, behaviors=behaviors, node_settings={"drafting": "off"})
    await cluster.registry.refresh()
    records, token_ids = cluster.registry.members.rows, []
    nodes = [node for node in cluster.list_nodes(Role.MEMBER) if records[node.id].block.block_index == 1]
    switch_counts = {(process := psutil.Process(node.pid)): process.num_ctx_switches().voluntary for node in nodes}
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        async for event in client.stream_events("/v1/completions", BODY):
            token_ids += [token_id for choice in event["choices"] for token_id in choice.get("token_ids") or []]
            if switch_counts and len(token_ids) >= 500:  # The holder on the route has woken up for each token.
                max(switch_counts, key=lambda each: each.num_ctx_switches().voluntary - switch_counts[each]).kill()
                switch_counts.clear()
        failover_count, resumption_count = await fetch_failover_counts(cluster)
        assert resumption_count and (failover_count == resumption_count) == (not fault)
        assert sum(job["credit"] for job in event["shardex"]["jobs"]) == 4 * (700 + 1499)
        assert token_ids == (await client.post_json("/v1/completions", BODY))["choices"][0]["token_ids"]
        await wait_until(lambda: are_checks_resolved(client))
        assert not {"suspended", "convicted"} & set((await list_states(client)).values())


async def test_replacement_refuses_a_forged_input(start_cluster):
    behaviors = ((8, "shardex.testing.behaviors.prefixes:PrefixForger=1"),)
    cluster = await start_cluster(member_count=8, behaviors=behaviors, node_settings=SETTINGS)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        token_ids, _, failover_count, resumption_count = await stream_with_signals(
            cluster, client, {50: (1, signal.SIGKILL)}
        )
        assert len(token_ids) == BODY["max_tokens"]
        # The last failover recomputed every block.
        assert failover_count > resumption_count > 0
        await wait_until(lambda: are_checks_resolved(client))
        assert "convicted" not in (await list_states(client)).values()


async def test_colluders_that_forge_a_prefix_are_convicted(start_cluster):
    behaviors = ((4, "shardex.testing.behaviors.prefixes:PrefixColluder=2"),)
    cluster = await start_cluster(member_count=4, behaviors=behaviors, node_settings=SETTINGS)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        jobs = (await client.post_json("/v1/completions", {**BODY, "max_tokens": 1}))["shardex"]["jobs"]
        assert await wait_until(lambda: send_request_and_find_convictions(client)) == [jobs[2]["member_id"]]


async def test_member_that_skips_only_the_cached_positions_of_resumed_jobs_is_convicted(
    start_cluster, tmp_path, monkeypatch
):
    (tmp_path / "skipper.py").write_text(SKIPPER_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    behaviors = ((4, "skipper:RebuildSkipper"),)
    cluster = await start_cluster(member_count=4, behaviors=behaviors, node_settings={"drafting": "off"})
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        jobs = (await client.post_json("/v1/completions", {**BODY, "max_tokens": 1}))["shardex"]["jobs"]
        assert await wait_until(lambda: send_request_and_find_convictions(client)) == [jobs[2]["member_id"]]


async def send_request_and_find_convictions(client):
    with contextlib.suppress(ApiError):
        await client.post_json("/v1/completions", {**BODY, "max_tokens": 50})
    return [member_id for member_id, state in (await list_states(client)).items() if state == "convicted"]


async def are_checks_resolved(client):
    return not (await client.get_json("/v1/audits"))["oldest_unresolved_s"]


async def list_states(client):
    return {member["id"]: member["state"] for member in (await client.get_json("/v1/members"))["data"]}
