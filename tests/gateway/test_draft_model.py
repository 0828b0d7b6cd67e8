import asyncio
import json
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import msgspec
import pytest

from shardex.errors import InvalidInputError, UnavailableError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.drafting import model_pool
from shardex.gateway.scheduler.drafting.draft_model import DraftModel, DraftStream
from shardex.gateway.scheduler.drafting.lookup import encode_sequence
from shardex.model.checkpoints.packing import DRAFT_FILE_NAME, PackingOptions, pack_model
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import Sampling
from shardex.model.layout import compute_loaded_size_bytes
from shardex.trust.identity import Identity
from tests.support import wait_until


@pytest.fixture(scope="module")
def packed(model_directory):
    return pack_model(model_directory, "a", Identity.generate(), PackingOptions(draft_directory=model_directory))


@pytest.fixture(scope="module")
def draft_block(packed):
    file = packed.files[DRAFT_FILE_NAME]
    tensors = read_tensors(memoryview(file.read(0, file.size_bytes)))
    return Block(packed.manifest.content.create_draft_manifest(), 0, tensors)


def test_manifest_without_a_draft_model_keeps_the_fields_of_earlier_releases(model):
    assert b"draft" not in model.manifest.signed.payload


def test_draft_model_with_another_vocabulary_is_refused(model_directory, tmp_path):
    path = shutil.copytree(model_directory, tmp_path / "draft") / "tokenizer.json"
    tokenizer = json.loads(path.read_text())
    tokenizer["model"]["vocab"].popitem()
    path.write_text(json.dumps(tokenizer))
    with pytest.raises(InvalidInputError, match="another vocabulary"):
        pack_model(model_directory, "a", Identity.generate(), PackingOptions(draft_directory=path.parent))


def test_draft_model_may_list_its_added_tokens_separately(model_directory, tmp_path):
    """A vocabulary translated from GGUF has them in `model.vocab` too."""
    path = shutil.copytree(model_directory, tmp_path / "draft") / "tokenizer.json"
    tokenizer = json.loads(path.read_text())
    del tokenizer["model"]["vocab"][tokenizer["added_tokens"][0]["content"]]
    path.write_text(json.dumps(tokenizer))
    packed = pack_model(model_directory, "a", Identity.generate(), PackingOptions(draft_directory=path.parent))
    assert b"draft" in packed.manifest.signed.payload


@pytest.mark.parametrize("sampling", [Sampling(), Sampling(0.7, 1, 1), Sampling(0.7, top_k=3)])
async def test_prediction_is_that_of_a_fresh_cache_after_any_rollbacks(draft_block, sampling):
    async def run_stream(generator):
        stream, token_ids = DraftStream(model, 400, sampling, mock.Mock()), generator.choices(range(1024), k=150)
        for _ in range(40):
            token_ids[len(token_ids) - generator.randrange(4) :] = generator.choices(range(3), k=generator.randrange(4))
            sequence, is_ready = encode_sequence(token_ids), asyncio.Event()
            prediction = stream.request_prediction(sequence, is_ready.set)
            if generator.random() < 0.3:  # The next request arrives during this one's pass.
                await asyncio.sleep(0)
                continue
            if prediction is None:
                await is_ready.wait()
            payload = b"".join(token_id.to_bytes(4, "little") for token_id in token_ids)
            (row,) = draft_block.run_steps([BlockStep(draft_block.create_cache(400), payload, sampling)])
            assert stream.request_prediction(sequence).token_id == int.from_bytes(row[-4:], "little")
        stream.close()

    with ThreadPoolExecutor(1) as executor:
        model = DraftModel(draft_block, 1024, executor)
        await asyncio.wait_for(asyncio.gather(*(run_stream(random.Random(seed)) for seed in range(3))), 60)


def create_request(packed, manifest_id, max_tokens=10):
    manifest = msgspec.structs.replace(packed.manifest, manifest_id=manifest_id)
    return GenerationRequest("request", "account", manifest, [1, 2], max_tokens, Sampling())


@pytest.fixture
def pool(packed, draft_block, monkeypatch):
    """Its memory holds one draft model, and less than 1 MiB of KV caches."""
    node = mock.Mock()
    draft = packed.manifest.content.create_draft_manifest()
    size_bytes = compute_loaded_size_bytes(draft.architecture, draft.blocks[0]) + 800_000
    node.config.get_memory_limit_bytes.return_value = size_bytes / model_pool.MEMORY_SHARE
    node.config.get_core_count.return_value = 1
    monkeypatch.setattr(model_pool, "load_draft_block", mock.AsyncMock(return_value=draft_block))
    return model_pool.DraftModelPool(node)


async def test_pool_stays_within_its_memory_and_unloads_only_idle_models(pool, packed, monkeypatch):
    first, second = create_request(packed, "first"), create_request(packed, "second")
    assert pool.open_stream(first) is None
    stream = await wait_until(lambda: pool.open_stream(first))
    assert pool.open_stream(create_request(packed, "first", max_tokens=4000)) is None
    monkeypatch.setattr(model_pool, "MIN_IDLE_S", 0)
    assert pool.open_stream(second) is None
    await asyncio.sleep(0)
    assert model_pool.load_draft_block.await_count == 1
    stream.close()
    await wait_until(lambda: pool.open_stream(second))
    assert pool.open_stream(first) is None


async def test_failed_load_is_repeated_after_a_pause(pool, packed, draft_block, monkeypatch):
    model_pool.load_draft_block.side_effect = [UnavailableError("no peer"), draft_block]
    for _ in range(3):
        assert pool.open_stream(create_request(packed, "first")) is None
        await asyncio.sleep(0)
    monkeypatch.setattr(model_pool, "MIN_IDLE_S", 0)
    await wait_until(lambda: pool.open_stream(create_request(packed, "first")))
