"""A conversation returns to the members that hold its prefix, and is checked as if they had computed it again."""

import contextlib
import random

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from tests.support import wait_until

SETTINGS = {"min_prefix_multiplication_count": 1}
OUTPUT_TOKEN_COUNT = 20


def create_tokens(generator, count):
    return [generator.randrange(3, 1000) for _ in range(count)]


async def send_turn(client, prompt, **parameters):
    """Return the output, the number of cached tokens, and the jobs."""
    body = {"model": "standin-0", "max_tokens": OUTPUT_TOKEN_COUNT, "ignore_eos": True, "return_token_ids": True}
    response = await client.post_json("/v1/completions", {**body, "prompt": prompt, "temperature": 0, **parameters})
    cached_count = response["usage"]["prompt_tokens_details"]["cached_tokens"]
    return response["choices"][0]["token_ids"], cached_count, response["shardex"]["jobs"]


async def list_states(client):
    return {member["id"]: member["state"] for member in (await client.get_json("/v1/members"))["data"]}


@pytest.mark.parametrize(("drafting", "relay_all_edges"), [("off", False), ("lookup", True)])
async def test_turns_reuse_their_prefix_through_any_gateway(start_cluster, drafting, relay_all_edges):
    settings = {**SETTINGS, "drafting": drafting, "relay_all_edges": relay_all_edges}
    cluster = await start_cluster(member_count=8, gateway_count=2, drift=0.0, node_settings=settings)
    description, generator = cluster.description, random.Random(0)
    history, expected_cached_count, turns = create_tokens(generator, 150), 0, []
    async with (
        ApiClient(description.api_urls[:1], description.admin_key) as first,
        ApiClient(description.api_urls[1:], description.admin_key) as second,
        ApiClient(description.api_urls, description.api_key) as other_account,
    ):
        for client in (first, second) * 4:
            history += create_tokens(generator, generator.randint(1, 200))
            output, cached_count, jobs = await send_turn(client, history)
            position_count = len(history) + OUTPUT_TOKEN_COUNT - 1
            assert cached_count == expected_cached_count
            assert [job["credit"] for job in jobs] == [position_count - cached_count + cached_count // 10] * 4
            turns.append((history.copy(), output))
            history += output
            expected_cached_count = position_count // 16 * 16

        for prompt, expected_output in turns[::3]:
            assert (await send_turn(first, prompt, verification="full"))[:2] == (expected_output, 0)
        assert (await send_turn(other_account, history))[1] == 0

        async def are_checks_resolved():
            return not (await first.get_json("/v1/audits"))["oldest_unresolved_s"]

        await wait_until(are_checks_resolved)
        assert set((await list_states(first)).values()) == {"active"}


async def test_evicted_prefix_is_computed_again(start_cluster):
    settings = {**SETTINGS, "max_job_memory_bytes": 1088 << 10}
    cluster = await start_cluster(member_count=4, drift=0.0, node_settings=settings)
    generator = random.Random(0)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        prompts = [create_tokens(generator, 500) for _ in range(5)]
        outputs = [(await send_turn(client, prompt))[0] for prompt in prompts]
        assert (await send_turn(client, prompts[-1]))[:2] == (outputs[-1], 496)
        assert (await send_turn(client, prompts[0]))[:2] == (outputs[0], 0)


async def test_member_that_extends_a_stale_prefix_is_convicted(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((1, "stale-prefix=1"),), node_settings=SETTINGS)
    (cheater_id,) = (node.id for node in cluster.description.nodes if node.behavior)
    generator = random.Random(0)
    system_prompt = create_tokens(generator, 64)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def send_turn_and_find_convictions():
            with contextlib.suppress(ApiError):
                await send_turn(client, system_prompt + create_tokens(generator, 8), max_tokens=2)
            return [member_id for member_id, state in (await list_states(client)).items() if state == "convicted"]

        assert await wait_until(send_turn_and_find_convictions, timeout_s=120) == [cheater_id]
