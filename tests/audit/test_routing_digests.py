"""Evidence and open checks of format version 1 get verdicts, although their rows have digests in place of choices."""

from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from shardex.audit.judge import judge_jobs, judge_tokens, replay_job
from shardex.audit.routing_digests import DigestEdge, _hash_choices, _solve_xor, judge_any_format
from shardex.chain.checks import JudgeTokens
from shardex.chain.layout import ChainLayout
from shardex.errors import NotFoundError, UnavailableError
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.gateway.scheduler.auditing.screens import _fetch_screen
from shardex.ledger.receipt import Receipt, SignedReceipt, compute_digest
from shardex.model.execution.block import Block
from shardex.model.expert_routing import Router
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import open_model
from tests.audit.test_expert_routing import (
    POSITION_COUNT,
    PROMPT_LENGTH,
    FlippingRouter,
    create_job,
    model,  # noqa: F401
    run_routed_job,
)
from tests.model.checkpoints import create_config, write_checkpoint

PASSED, MISMATCH, UNDECIDED = (False, False), (True, False), (False, True)


def create_receipt(block_index, job, edge=b"", token_count=POSITION_COUNT):
    digests = compute_digest(job.payload), compute_digest(edge)
    return Receipt(b"", "", block_index, "", token_count, job.prompt_token_count, job.sampling, *digests)


def create_chain_model(manifest):
    return SimpleNamespace(manifest=mock.Mock(content=manifest), layout=ChainLayout(manifest))


def judge_edge(block, job, edge, token_count=POSITION_COUNT, **options):
    receipt = create_receipt(block.block_index, job, edge, token_count)
    verdict = judge_any_format(block, receipt, (job, edge), judge_jobs, **options)
    return verdict.is_mismatch, verdict.has_unverified_token


def encode_with_digests(block, job, router, error_factor=1.0):
    """Return a job and its output edge in format version 1. The earlier blocks' digests are zeros."""
    layout, states = block.layout, block.compute_routed_states(job, router)
    states[-1] *= error_factor
    position_count = layout.count_positions(job.payload)
    hashes = np.bitwise_xor.reduce(_hash_choices(np.arange(position_count)[:, None], np.stack(router.choices)), -1).T
    digests = np.hstack([np.bitwise_xor.accumulate(hashes[:, :-1]), hashes[:, -1:]])
    zeros = np.zeros((position_count, 8 * layout.start_layer), np.uint8)
    rows = np.frombuffer(block.encode_output(job, states), np.uint8).reshape(len(states), -1)
    digest_bytes = np.hstack([zeros, np.ascontiguousarray(digests).view(np.uint8)])[-len(rows) :]
    rows = np.hstack([rows[:, : 4 * layout.hidden_size], digest_bytes, rows[:, 4 * layout.hidden_size :]])
    trace = digests[7 : job.prompt_token_count - 1 : 8, :-1].tobytes() if layout.is_last else b""
    if not layout.is_first:
        job = replace(job, payload=np.hstack([block.embed_input(job.payload).view(np.uint8), zeros]).tobytes())
    return job, trace + rows.tobytes()


def test_hash_is_that_of_format_version_1():
    assert _hash_choices(np.array([0]), np.array([0])).tolist() == [0xE220A8397B1DCDAF]  # SplitMix64's first value.


@pytest.mark.parametrize(("block_index", "is_resumed"), [(0, False), (1, False), (1, True), (3, False)])
@pytest.mark.parametrize("error_factor", [1.0, 1.1])
def test_verdict_follows_the_digests(model, block_index, is_resumed, error_factor):  # noqa: F811
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    job, edge = encode_with_digests(block, job, FlippingRouter(), error_factor)
    if is_resumed:
        inherited_rows = job.payload[: (PROMPT_LENGTH - 1) * len(job.payload) // POSITION_COUNT]
        job = replace(job, prefix_commitment=compute_digest(inherited_rows, b"salt") + b"salt")
    assert judge_edge(block, job, edge) == (error_factor != 1, False)


def test_only_stored_evidence_convicts_if_the_search_is_incomplete(model, monkeypatch):  # noqa: F811
    block = Block(model[0], 1, model[1])
    job, edge = encode_with_digests(block, create_job(model, 1), FlippingRouter())
    monkeypatch.setattr("shardex.audit.routing_digests._MAX_SWAP_COUNT", 0)
    assert judge_edge(block, job, edge) == UNDECIDED
    assert judge_edge(block, job, edge, is_conviction_final=True) == MISMATCH


def test_colliding_swaps_are_no_unique_solution():
    assert _solve_xor([0b001, 0b110], 0b111) == ([0, 1], True)
    assert _solve_xor([0b001, 0b110], 0b010) == ([], False)
    assert _solve_xor([0b001, 0b110, 0b111], 0) == ([], False)


@pytest.mark.parametrize("block_index", [0, 1, 3])
def test_evidence_with_choices_is_unchanged(model, block_index):  # noqa: F811
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    claim, judge_claims = (job, run_routed_job(block, job, FlippingRouter())), mock.Mock(return_value=["verdict"])
    assert judge_any_format(block, create_receipt(block_index, job), claim, judge_claims) == "verdict"
    judge_claims.assert_called_once_with(block, [claim])


def test_edge_with_the_sizes_of_both_formats_convicts_no_honest_member(tmp_path):
    write_checkpoint(tmp_path, create_config("mixtral", num_hidden_layers=2, num_experts_per_tok=2))
    manifest, tensors = open_model(tmp_path, 1)
    block, job = Block(manifest, 0, tensors), JobInput(np.arange(4, dtype="<u4").tobytes(), 4, Sampling())
    edge, digest_edge = run_routed_job(block, job, Router()), encode_with_digests(block, job, Router())[1]
    assert len(edge) == len(digest_edge)
    assert judge_edge(block, job, edge, 4) == judge_edge(block, job, edge, 4, is_conviction_final=True) == PASSED
    assert judge_edge(block, job, digest_edge, 4) == UNDECIDED
    assert judge_edge(block, job, encode_with_digests(block, job, Router(), 1.1)[1], 4) == MISMATCH


@pytest.mark.parametrize("block_index", [0, 3])
@pytest.mark.parametrize("has_digests", [False, True])
async def test_open_check_gets_an_edge_of_the_earlier_release(model, tmp_path, block_index, has_digests):  # noqa: F811
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    job, edge = (
        encode_with_digests(block, job, Router()) if has_digests else (job, run_routed_job(block, job, Router()))
    )
    edges, receipt = {block_index: job.payload, block_index + 1: edge}, create_receipt(block_index, job, edge)

    async def call_member(_, request, *__):
        if request.offset_bytes + request.size_bytes > len(edges.get(request.edge_index, b"")):
            raise NotFoundError("the spool has fewer bytes")
        return edges[request.edge_index][request.offset_bytes :][: request.size_bytes]

    async def fetch_saved_edge(_, edge_index, size_bytes):
        return edges[edge_index][:size_bytes] if size_bytes <= len(edges.get(edge_index, b"")) else None

    relays = (
        mock.Mock(call_member=call_member, fetch_saved_edge=mock.AsyncMock(return_value=None)),
        mock.Mock(call_member=mock.AsyncMock(side_effect=NotFoundError("lost")), fetch_saved_edge=fetch_saved_edge),
    )
    for relay in relays:
        route = RouteEvidence(mock.Mock(), relay, create_chain_model(model[0]), [receipt])
        assert {index: await route.load_edge(index, block_index, tmp_path) for index in edges} == edges
    screen = await _fetch_screen(relays[1], create_chain_model(model[0]), SignedReceipt(receipt, b""))
    assert (screen.input, screen.output) == (job.payload, edge)


@pytest.mark.parametrize("last_format", ["digests", "choices", "missing"])
async def test_new_job_gets_no_edge_of_the_earlier_release(model, tmp_path, last_format):  # noqa: F811
    first_block, last_block = (Block(model[0], index, model[1]) for index in (0, 3))
    first_job, last_job = create_job(model, 0), create_job(model, 3)
    edges = {1: encode_with_digests(first_block, first_job, Router())[1]}
    edges[4] = run_routed_job(last_block, last_job, Router())
    if last_format == "digests":
        edges[4] = encode_with_digests(last_block, last_job, Router())[1]
    receipts = [create_receipt(0, first_job, edges[1]), create_receipt(3, last_job, edges[4])]
    if last_format == "missing":
        edges[4] = b""

    async def call_member(_, request, *__):
        return edges[request.edge_index][request.offset_bytes :][: request.size_bytes]

    relay = mock.Mock(call_member=call_member, fetch_saved_edge=mock.AsyncMock(return_value=None))
    route = RouteEvidence(mock.Mock(), relay, create_chain_model(model[0]), receipts)
    assert await route.load_edge(1, 0, tmp_path) == (None if last_format == "choices" else edges[1])


async def test_silent_member_is_awaited_for_one_size(model, tmp_path):  # noqa: F811
    call_member = mock.AsyncMock(side_effect=UnavailableError("no reply"))
    relay = mock.Mock(call_member=call_member, fetch_saved_edge=mock.AsyncMock(return_value=None))
    route = RouteEvidence(mock.Mock(), relay, create_chain_model(model[0]), [create_receipt(0, create_job(model, 0))])
    assert await route.load_edge(1, 0, tmp_path) is None
    assert call_member.call_count == 1


@pytest.mark.parametrize("block_indices", [range(2), range(2, 4)])
@pytest.mark.parametrize(("error_factor", "expected"), [(1.0, PASSED), (1.1, UNDECIDED)])
async def test_span_of_the_earlier_release_suspends_nobody(model, block_indices, error_factor, expected):  # noqa: F811
    blocks = {index: Block(model[0], index, model[1]) for index in block_indices}

    async def call_holders(_, block_index, token_count, request, size_bytes):
        if isinstance(request, JudgeTokens):
            return judge_tokens(blocks[block_index], [(request.job, request.output)])[0]
        return replay_job(blocks[block_index], request.job, request.noisy_run_index, request.routing)

    with mock.patch("shardex.gateway.scheduler.auditing.judges.ConnectionPool"):
        judges = Judges(None, mock.MagicMock(), None)
    judges._call_holders = call_holders
    (first_block, last_block), job = blocks.values(), create_job(model, block_indices[0])
    first_job = encode_with_digests(first_block, job, Router())[0]
    last_job = replace(job, payload=first_block.replay([job])[0])
    edge = encode_with_digests(last_block, last_job, Router(), error_factor)[1]
    receipts = [create_receipt(index, job) for index in block_indices]
    assert DigestEdge(model[0], receipts[0], block_indices.stop).size_bytes == len(edge)
    verdict = await judges.judge_span(create_chain_model(model[0]), receipts, first_job.payload, edge)
    assert (verdict.is_mismatch, verdict.has_unverified_token) == expected
