"""Model families on a running co-op with drifting members and a cheater, against transformers."""

import asyncio
import contextlib
import itertools
import os
import signal
from pathlib import Path

import pytest
import torch
from gguf import GGMLQuantizationType
from transformers import AutoTokenizer

from shardex.audit.routing import MAX_TIE_GAP
from shardex.cluster.api_client import ApiClient, ApiError
from tests.e2e.choice_recorder import ChoiceRecorder, read_recorded_choices
from tests.model.checkpoints import (
    FAMILY_SETTINGS,
    VOCABULARY_SIZE,
    create_config,
    load_mxfp4_checkpoint,
    write_checkpoint,
    write_fp8_checkpoint,
    write_mistral3_checkpoint,
)
from tests.model.gguf_files import convert_tensors, create_metadata, write_gguf, write_source
from tests.model.routed_oracle import compute_routed_logits
from tests.support import fetch_metric, run_shardex, wait_until

PROMPT_LENGTH = 80
# Each family needs five member processes.
HAS_ALL_FAMILIES = bool(os.environ.get("SHARDEX_TEST_ALL_FAMILIES"))
FAMILY_NAMES = tuple(FAMILY_SETTINGS) if HAS_ALL_FAMILIES else ("qwen3_moe", "gemma3_text")
RECURRENT_NAMES = ("qwen3_5_moe_text", "qwen3_5_text", "qwen3_next")
OPTIONAL_NAMES = (*RECURRENT_NAMES[1:], "mistral3") if HAS_ALL_FAMILIES else ()


async def test_families_match_transformers_and_only_cheaters_are_convicted(start_cluster, tmp_path):
    oracles = {
        str(tmp_path / name): write_checkpoint(tmp_path / name, create_config(name, num_hidden_layers=8))
        for name in FAMILY_NAMES
    }
    cluster = await start_cluster(models=tuple(oracles), standin_count=0, member_count=4 * len(oracles), drift=1e-6)
    generator = torch.Generator().manual_seed(0)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def generate_tokens(name, verification="sampled"):
            prompt = torch.randint(VOCABULARY_SIZE, [PROMPT_LENGTH], generator=generator).tolist()
            body = {"model": name, "prompt": prompt, "max_tokens": 10, "temperature": 0, "verification": verification}
            response = await client.post_json("/v1/completions", body | {"ignore_eos": True, "return_token_ids": True})
            return prompt + response["choices"][0]["token_ids"]

        for name, oracle in oracles.items():
            for verification in ("sampled", "full"):
                token_ids = await generate_tokens(name, verification)
                logits = oracle(torch.tensor([token_ids[:-1]])).logits[0, PROMPT_LENGTH - 1 :]
                assert logits.argmax(1).tolist() == token_ids[PROMPT_LENGTH:], name

        cheater_ids = {(await cluster.add_member("fewer-experts=1")).id for _ in range(len(oracles))}

        async def send_requests_until_convicted():
            for result in await asyncio.gather(*map(generate_tokens, [*oracles] * 2), return_exceptions=True):
                assert isinstance(result, list | ApiError)
            await cluster.registry.refresh()
            return cheater_ids <= cluster.registry.convictions.rows.keys()

        await wait_until(send_requests_until_convicted, timeout_s=180)
    assert cluster.registry.convictions.rows.keys() == cheater_ids
    assert not cluster.registry.suspensions.rows


@pytest.mark.parametrize("model_type", ["gpt_oss", "glm4_moe", RECURRENT_NAMES[0], *OPTIONAL_NAMES])
async def test_family_matches_transformers_with_drafts_a_prefix_and_a_failover(
    start_cluster, tmp_path, monkeypatch, model_type
):
    monkeypatch.chdir(Path(__file__).parents[2])  # The members import ChoiceRecorder.
    sizes, name = (
        {"num_hidden_layers": 8, "max_position_embeddings": 1024, "initializer_range": 0.1},
        str(tmp_path / "model"),
    )
    if model_type == "mistral3":
        oracle = write_mistral3_checkpoint(tmp_path / "model", **sizes)
    else:
        oracle = write_checkpoint(tmp_path / "model", create_config(model_type, **sizes))
    settings = {"min_prefix_multiplication_count": 1}
    (choices_directory := tmp_path / "choices").mkdir()
    has_experts = any(hasattr(module, "experts") for module in oracle.modules())
    behaviors = ((8, f"{ChoiceRecorder.__module__}:ChoiceRecorder={choices_directory}"),) if has_experts else ()
    options = {"member_count": 8, "behaviors": behaviors, "drift": 1e-6, "node_settings": settings}
    cluster = await start_cluster(models=(name,), draft_model=name, standin_count=0, **options)
    body = {"model": name, "temperature": 0, "ignore_eos": True, "return_token_ids": True, "seed": 0}
    pids, generator = {node.id: node.pid for node in cluster.description.nodes}, torch.Generator().manual_seed(0)
    prompt_length = 600 if model_type in RECURRENT_NAMES else 200  # Their first snapshot is at 512.
    prompt = torch.randint(VOCABULARY_SIZE, [prompt_length], generator=generator).tolist()

    def assert_tokens_match(token_ids):
        """An int16 KV cache may decide a near tie otherwise, and any rounding one between experts."""
        all_ids = prompt + token_ids
        if has_experts:
            attempts, parts = read_recorded_choices(choices_directory, body["seed"]), []
            for start, stop in itertools.pairwise([*attempts, len(all_ids)]):
                logits, gap = compute_routed_logits(oracle, all_ids[: stop - 1], start, attempts[start])
                assert gap < MAX_TIE_GAP
                parts.append(logits)
            logits = torch.cat(parts)
        else:
            logits = oracle(torch.tensor([all_ids[:-1]])).logits[0, len(prompt) - 1 :]
        assert (logits.amax(1) - logits[range(len(token_ids)), token_ids]).max() < 2e-3
        body["seed"] += 1

    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def send_request():
            response = await client.post_json("/v1/completions", body | {"prompt": prompt, "max_tokens": 40})
            assert_tokens_match(response["choices"][0]["token_ids"])
            return response

        async def send_request_and_count_drafts():
            """Each request has another answer, so that some draft is rejected."""
            prompt[-1] = (prompt[-1] + 1) % VOCABULARY_SIZE
            await send_request()
            accepted_count = await fetch_metric(cluster, "drafts_accepted_total")
            return 10 < accepted_count < await fetch_metric(cluster, "drafts_sent_total")

        await wait_until(send_request_and_count_drafts)
        response, token_ids = await send_request(), []
        assert response["usage"]["prompt_tokens_details"]["cached_tokens"] > 100
        async for event in client.stream_events("/v1/completions", body | {"prompt": prompt, "max_tokens": 400}):
            if not token_ids:
                os.kill(pids[response["shardex"]["jobs"][1]["member_id"]], signal.SIGKILL)
            token_ids += event["choices"][0]["token_ids"]
        assert len(token_ids) == 400
        assert_tokens_match(token_ids)
        assert await fetch_metric(cluster, "failovers_total") > 0
        assert await fetch_metric(cluster, "resumptions_total") > 0

        cheater_ids = {(await cluster.add_member(behavior)).id for behavior in ("fewer-experts=1", "one-layer=1")}

        async def send_requests_until_convicted():
            prompts = torch.randint(VOCABULARY_SIZE, [4, 20], generator=generator).tolist()
            requests = (client.post_json("/v1/completions", body | {"prompt": ids, "max_tokens": 4}) for ids in prompts)
            for result in await asyncio.gather(*requests, return_exceptions=True):
                assert isinstance(result, dict | ApiError)
            await cluster.registry.refresh()
            return cheater_ids <= cluster.registry.convictions.rows.keys()

        await wait_until(send_requests_until_convicted, timeout_s=120)
    assert cluster.registry.convictions.rows.keys() == cheater_ids


async def test_mixture_of_experts_reuses_a_prefix_and_resumes_after_a_failure(start_cluster, tmp_path):
    write_checkpoint(tmp_path / "model", create_config("mixtral", num_hidden_layers=8, max_position_embeddings=2048))
    name, settings = str(tmp_path / "model"), {"min_prefix_multiplication_count": 1}
    cluster = await start_cluster(models=(name,), standin_count=0, member_count=8, drift=0.0, node_settings=settings)
    body = {"model": name, "prompt": list(range(200)), "ignore_eos": True, "return_token_ids": True, "seed": 1}
    pids, token_ids = {node.id: node.pid for node in cluster.description.nodes}, []
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        expected = await client.post_json("/v1/completions", body | {"max_tokens": 600})
        async for event in client.stream_events("/v1/completions", body | {"max_tokens": 600}):
            if not token_ids:
                os.kill(pids[expected["shardex"]["jobs"][1]["member_id"]], signal.SIGKILL)
            token_ids += event["choices"][0]["token_ids"]
        assert token_ids == expected["choices"][0]["token_ids"]
        assert await fetch_metric(cluster, "failovers_total") == await fetch_metric(cluster, "resumptions_total") > 0

        async def are_checks_resolved():
            audits = await client.get_json("/v1/audits")
            return audits["replica_check_count"] + audits["escalation_count"] and not audits["oldest_unresolved_s"]

        await wait_until(are_checks_resolved)
    await cluster.registry.refresh()
    assert not (cluster.registry.convictions.rows or cluster.registry.suspensions.rows)


@pytest.mark.parametrize("write_model", [write_mistral3_checkpoint, write_fp8_checkpoint])
async def test_converted_checkpoint_matches_transformers(start_cluster, tmp_path, write_model):
    oracle, name = write_model(tmp_path / "model"), str(tmp_path / "model")
    cluster = await start_cluster(models=(name,), standin_count=0, member_count=4, drift=1e-6)
    generator = torch.Generator().manual_seed(0)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        for verification in ("sampled", "full"):
            prompt = torch.randint(VOCABULARY_SIZE, [PROMPT_LENGTH], generator=generator).tolist()
            body = {"model": name, "prompt": prompt, "max_tokens": 10, "temperature": 0, "verification": verification}
            response = await client.post_json("/v1/completions", body | {"ignore_eos": True, "return_token_ids": True})
            token_ids = response["choices"][0]["token_ids"]
            logits = oracle(torch.tensor([prompt + token_ids[:-1]])).logits[0, PROMPT_LENGTH - 1 :]
            assert logits.argmax(1).tolist() == token_ids


async def test_gguf_file_answers_a_chat_as_transformers_does_with_its_fetched_copy(
    start_cluster, tmp_path, monkeypatch
):
    monkeypatch.setenv("HF_ASSETS_CACHE", str(tmp_path / "assets"))
    source, path, copy = write_source(tmp_path / "source", "gpt_oss"), tmp_path / "model.gguf", tmp_path / "copy"
    metadata = create_metadata(tmp_path / "source", source.config)
    write_gguf(path, metadata, convert_tensors(source), GGMLQuantizationType.Q8_0)
    cluster, messages = await start_cluster(member_count=8), [{"role": "user", "content": "Hello!"}]
    cluster_option = ("--cluster", cluster.cluster_path)
    await asyncio.to_thread(run_shardex, "publish", path, "--name", "gguf", *cluster_option)
    await asyncio.to_thread(run_shardex, "fetch", "gguf", "--output-dir", copy, *cluster_option)
    body = {"model": "gguf", "messages": messages, "max_tokens": 10, "temperature": 0}
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def send_request():
            with contextlib.suppress(ApiError):
                return await client.post_json(
                    "/v1/chat/completions", body | {"ignore_eos": True, "return_token_ids": True}
                )

        token_ids = (await wait_until(send_request))["choices"][0]["token_ids"]
    prompt = AutoTokenizer.from_pretrained(copy).apply_chat_template(messages, add_generation_prompt=True)["input_ids"]
    logits = load_mxfp4_checkpoint(copy)(torch.tensor([prompt + token_ids[:-1]])).logits[0, len(prompt) - 1 :]
    assert logits.argmax(1).tolist() == token_ids
