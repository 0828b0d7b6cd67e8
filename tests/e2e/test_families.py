"""Model families on a running co-op with drifting members and a cheater, against transformers."""

import asyncio
import os

import torch

from shardex.cluster.api_client import ApiClient, ApiError
from tests.model.checkpoints import FAMILY_SETTINGS, VOCABULARY_SIZE, create_config, write_checkpoint
from tests.support import wait_until

PROMPT_LENGTH = 80
# Each family needs five member processes.
FAMILY_NAMES = tuple(FAMILY_SETTINGS) if os.environ.get("SHARDEX_TEST_ALL_FAMILIES") else ("qwen3_moe", "gemma3_text")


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
