"""Strategies against rollbacks, int16 encodings, reused prefixes and resumption."""

import contextlib
import random
from pathlib import Path

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.testing.behaviors import BUILT_IN_BEHAVIORS
from shardex.testing.behaviors.job_log import read_entries
from shardex.trust.identity import Role
from tests.support import fetch_metric, wait_until

# Placement decides which member gets a block, so all members load the behavior and one block's holder uses it.
SOURCE_TEMPLATE = """
import os

from shardex.testing.behaviors.{module_name} import {class_name}


class SingleBlockCheater({class_name}):
    def alter_refusal(self, job, reason):
        is_due = job.computed_count > job.ticket.prompt_token_count + 4
        path = self.data_directory.parent / "failed"
        if is_due and job.loaded.block_index == {failing_block_index} and not path.exists():
            path.touch()
            os._exit(1)
        return super().alter_refusal(job, reason)

    def should_skip(self, job):
        return job.loaded.block_index == {block_index} and super().should_skip(job)
"""
BODY = {"model": "standin-0", "temperature": 0, "ignore_eos": True, "return_token_ids": True}
TIMEOUT_S = 200


@pytest.fixture
def start_cheating_cluster(start_cluster, tmp_path, monkeypatch):
    async def start_with_cheater(name, block_index, member_count, drafting="off", failing_block_index=None):
        """The first holder of `failing_block_index` to decode a fifth token crashes."""
        module_name, class_name = BUILT_IN_BEHAVIORS[name].split(":")
        source = SOURCE_TEMPLATE.format(
            module_name=module_name,
            class_name=class_name,
            block_index=block_index,
            failing_block_index=failing_block_index,
        )
        (tmp_path / "single_block.py").write_text(source)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
        settings = {"min_prefix_multiplication_count": 1, "drafting": drafting}
        behaviors = ((member_count, "single_block:SingleBlockCheater=1"),)
        return await start_cluster(member_count=member_count, behaviors=behaviors, node_settings=settings)

    return start_with_cheater


async def list_states(client):
    return {member["id"]: member["state"] for member in (await client.get_json("/v1/members"))["data"]}


async def are_checks_resolved(client):
    return not (await client.get_json("/v1/audits"))["oldest_unresolved_s"]


def create_slow_case(*values):
    return pytest.param(*values, marks=pytest.mark.slow)


@pytest.mark.parametrize(
    ("name", "block_index", "drafting", "expected_states"),
    [
        # A member's first job is always drawn.
        ("coarse-scale", 1, "off", {"convicted"}),
        create_slow_case("negative-scale", 1, "off", {"active"}),
        create_slow_case("force-failover", 1, "off", {"convicted"}),
        create_slow_case("forge-prefix", 3, "off", {"convicted"}),
        create_slow_case("poison-drafts", 1, "lookup", {"active"}),
        # The failover relays their edges, so they deviate on one job, which may not be drawn.
        create_slow_case("replay-rollback", 1, "lookup", {"active", "convicted"}),
        create_slow_case("rollback-abort", 1, "lookup", {"active", "convicted"}),
    ],
)
async def test_strategy_harms_no_honest_member(start_cheating_cluster, name, block_index, drafting, expected_states):
    cluster = await start_cheating_cluster(name, block_index, member_count=4, drafting=drafting)
    reference, generator = ReferenceModel(Path(cluster.description.models[0].directory)), random.Random(0)
    system_prompt = generator.choices(range(3, 1000), k=32 if drafting == "off" else 0)

    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def send_request_and_find_cheater():
            prompt = system_prompt + generator.choices(range(3, 1000), k=4) * 6  # Repetition triggers prompt lookup.
            body = BODY | {"prompt": prompt, "max_tokens": 12 if drafting == "off" else 100}
            if expected_states == {"active"}:
                response = await client.post_json("/v1/completions", body)
                assert reference.check_tokens(prompt, response["choices"][0]["token_ids"], Sampling(), 1e-2)
            else:
                with contextlib.suppress(ApiError):  # A conviction removes the block's only holder.
                    await client.post_json("/v1/completions", body)
            await wait_until(lambda: are_checks_resolved(client), timeout_s=TIMEOUT_S)
            states = await list_states(client)
            for node in cluster.list_nodes(Role.MEMBER):
                has_deviated = any(entry.is_skipped for entry in read_entries(Path(node.data_dir)))
                if has_deviated and states[node.id] in expected_states:
                    return node.id
            return None

        cheater_id = await wait_until(send_request_and_find_cheater, timeout_s=TIMEOUT_S)
        states = await list_states(client)
    assert states.pop(cheater_id) in expected_states
    assert list(states.values()) == ["active"] * 3


@pytest.mark.parametrize("block_index", [2, create_slow_case(0)])
async def test_poisoned_resumption_is_retried(start_cheating_cluster, block_index):
    cluster = await start_cheating_cluster("poison-resume", block_index, member_count=8, failing_block_index=1)
    reference = ReferenceModel(Path(cluster.description.models[0].directory))
    prompt = random.Random(0).choices(range(3, 1000), k=56)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        response = await client.post_json("/v1/completions", BODY | {"prompt": prompt, "max_tokens": 12})
        assert reference.check_tokens(prompt, response["choices"][0]["token_ids"], Sampling(), 1e-2)
        await wait_until(lambda: are_checks_resolved(client), timeout_s=TIMEOUT_S)
        assert await fetch_metric(cluster, "failovers_total") > await fetch_metric(cluster, "resumptions_total") > 0
        assert not {"suspended", "convicted"} & set((await list_states(client)).values())
