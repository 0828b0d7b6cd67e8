"""The gateway's span checks and token replays, against the replicas' handlers."""

import contextlib
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from shardex.chain.checks import JudgeTokens, ReplayBlock
from shardex.chain.layout import ChainLayout
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.ledger.receipt import Receipt
from shardex.model.checkpoints.packing import pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.standin import write_standin
from shardex.registry.records import ServiceRecord
from shardex.replica.judge_queue import JudgeQueue
from shardex.replica.judging import Judge
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Identity, Role

TOKEN_IDS = [5, 900, 17, 33, 2, 64]
PROMPT_TOKEN_COUNT = 3
SAMPLING = Sampling(temperature=1.0, top_p=0.9, seed=7)


def compute_edges(blocks):
    edges = [np.array(TOKEN_IDS, "<u4").tobytes()]
    for block in blocks:
        edges += block.replay([JobInput(edges[-1], PROMPT_TOKEN_COUNT, SAMPLING)])
    return edges


@pytest.fixture(params=[1 << 20, 3 * 128], ids=["one tile", "tiles of 3 rows"])
async def chain(tmp_path, monkeypatch, request):
    monkeypatch.setattr("shardex.model.row_tiles.MAX_TILE_VALUE_COUNT", request.param)
    write_standin(tmp_path, "tiny", 0)
    manifest = pack_model(tmp_path, "model", Identity.generate()).manifest
    content = manifest.content
    model = SimpleNamespace(manifest=manifest, layout=ChainLayout(content))

    def load_block(index, drift=0.0):
        return Block(content, index, read_tensors(read_block_file(tmp_path, content, index)), drift)

    async def judge_span(edges, start, stop):
        receipts = [
            Receipt(b"", manifest.manifest_id, index, "", len(TOKEN_IDS), PROMPT_TOKEN_COUNT, SAMPLING, b"", b"")
            for index in range(start, stop)
        ]
        return await judges.judge_span(model, receipts, edges[start], edges[stop])

    services = [ServiceRecord(Role.REPLICA, NodeAddress(name, "127.0.0.1", 1)) for name in "abcd"]
    registry = mock.Mock(list_services=lambda _: services, get_manifest=lambda _: manifest)
    registry.declined_blocks.rows = registry.holdings.rows = {}
    with contextlib.closing(
        JudgeQueue(lambda _, index, *sizes: contextlib.nullcontext(load_block(index)), 1, 1 << 20)
    ) as queue:
        judge = Judge(mock.Mock(registry=registry), queue, mock.Mock())
        handlers = {ReplayBlock: judge.answer_replay, JudgeTokens: judge.answer_tokens}
        connection = SimpleNamespace(call=lambda request, *_, **__: handlers[type(request)](None, request))
        pool = mock.Mock(connections=dict.fromkeys("abcd", connection))
        with mock.patch("shardex.gateway.scheduler.auditing.judges.ConnectionPool", return_value=pool):
            judges = Judges(None, registry, SimpleNamespace(is_revoked=lambda _: False))
        blocks = [load_block(index, content.contract.drift_bound) for index in range(4)]
        yield SimpleNamespace(model=model, judges=judges, blocks=blocks, load_block=load_block, judge_span=judge_span)
    registry.convict.assert_not_called()


@pytest.mark.parametrize("floor_factor", [10, 1e-6])  # With the second, only the noisy runs can acquit.
@pytest.mark.parametrize(("start", "stop"), [(0, 1), (0, 2), (1, 3), (2, 4), (0, 4)])
async def test_honest_span_passes(chain, monkeypatch, start, stop, floor_factor):
    monkeypatch.setattr("shardex.audit.span.SPAN_FLOOR_FACTOR", floor_factor)
    verdict = await chain.judge_span(compute_edges(chain.blocks), start, stop)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)


@pytest.mark.parametrize("block_index", range(4))
async def test_imprecise_block_is_a_mismatch(chain, block_index):
    chain.blocks[block_index] = chain.load_block(block_index, drift=0.01)
    assert (await chain.judge_span(compute_edges(chain.blocks), 0, 4)).is_mismatch


async def test_wrong_token_or_malformed_output_is_a_mismatch(chain):
    *edges, output = compute_edges(chain.blocks)
    wrong_token = bytes([output[-4] ^ 1]) + output[-3:]
    for claimed in (output[:-4] + wrong_token, output[:-1], b"\xff" * len(output)):
        assert (await chain.judge_span([*edges, claimed], 2, 4)).is_mismatch


async def test_inadmissible_input_is_a_mismatch_and_implicates_its_producer(chain):
    edges = compute_edges(chain.blocks)
    edges[1] = b"\xff" * len(edges[1])
    verdict = await chain.judge_span(edges, 1, 3)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == (True, True)


async def test_replayed_tokens_are_teacher_forced(chain):
    expected = chain.blocks[-1].layout.view_output_tokens(compute_edges(chain.blocks)[-1])[:, 0].tolist()
    prompt, forced = TOKEN_IDS[:PROMPT_TOKEN_COUNT], [*TOKEN_IDS[PROMPT_TOKEN_COUNT:], 0]
    assert await chain.judges.replay_tokens(chain.model, prompt, forced, SAMPLING) == expected != forced
