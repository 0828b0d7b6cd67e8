"""A model whose int16 cache would leave its checks undecided, on a running co-op."""

import contextlib

import torch

from shardex.cluster import local
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.node import publishing
from tests.audit.outliers import write_biased_checkpoint
from tests.support import fetch_metric, wait_until

PROMPT_IDS = list(range(20, 44))


async def request_tokens(client, name):
    body = {"model": name, "prompt": PROMPT_IDS, "max_tokens": 4, "temperature": 0, "ignore_eos": True}
    return await client.post_json("/v1/completions", body | {"return_token_ids": True})


async def test_published_model_serves_right_tokens_and_convicts_the_cheater(start_cluster, tmp_path):
    name, oracle = str(tmp_path / "model"), write_biased_checkpoint(tmp_path / "model", 150, [0])
    cluster = await start_cluster(models=(name,), standin_count=0, member_count=4, behaviors=((4, "after-first=0"),))
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        token_ids = (await request_tokens(client, name))["choices"][0]["token_ids"]
        logits = oracle(torch.tensor([PROMPT_IDS + token_ids[:-1]])).logits[0, len(PROMPT_IDS) - 1 :]
        assert logits.argmax(1).tolist() == token_ids
        cheater_ids = {(await cluster.add_member("after-first=1")).id for _ in range(4)}

        async def send_request_until_convicted():
            with contextlib.suppress(ApiError):
                await request_tokens(client, name)
            await cluster.registry.refresh()
            return cluster.registry.convictions.rows

        assert (await wait_until(send_request_until_convicted, timeout_s=180)).keys() <= cheater_ids
    assert not cluster.registry.undecided_jobs.rows


async def test_int16_model_of_an_earlier_release_pays_no_cheater_and_is_named(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(local, "DEFAULT_KV_DTYPE", "int16")
    monkeypatch.setattr(publishing, "select_auditable_contract", lambda _, manifest, __: manifest)
    name = str(tmp_path / "model")
    write_biased_checkpoint(tmp_path / "model", 300, [0])
    cluster = await start_cluster(models=(name,), standin_count=0, member_count=4, behaviors=((4, "after-first=1"),))
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        responses = []

        async def are_all_jobs_undecided():
            return await fetch_metric(cluster, "checks_undecided_total") == len(responses)

        for _ in range(30):  # More than would end a probation.
            responses.append(await request_tokens(client, name))
            await wait_until(are_all_jobs_undecided)
        for response in responses:
            assert (await client.get_json(f"/v1/requests/{response['id']}"))["tainted"]

        async def get_problems():
            problems = (await client.get_json("/v1/status"))["health"]["problems"]
            return [each for each in problems if each["cause"] == "checks_undecided"]

        (problem,) = await wait_until(get_problems)
    assert (problem["node_ids"], problem["models"]) == ([responses[0]["shardex"]["jobs"][0]["member_id"]], [name])
    assert f"Publish {name} again" in problem["description"]
    assert not cluster.registry.convictions.rows
