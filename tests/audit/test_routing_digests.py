"""Evidence of format version 1 keeps its verdict, although its rows have routing digests in place of choices."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from shardex.audit.routing_digests import _hash_choices, convert_digests
from shardex.chain.layout import ChainLayout
from shardex.errors import NotFoundError
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.ledger.receipt import Receipt, compute_digest
from shardex.model.execution.block import Block
from shardex.model.expert_routing import Router
from tests.audit.test_expert_routing import (
    POSITION_COUNT,
    PROMPT_LENGTH,
    FlippingRouter,
    create_job,
    judge_edge,
    model,  # noqa: F401
    run_routed_job,
)


def encode_with_digests(block, job, router, error_factor=1.0):
    """Return a job and its output edge in format version 1. The earlier blocks' digests are zeros."""
    layout, states = block.layout, block.compute_routed_states(job, router)
    states[-1] *= error_factor
    hashes = np.bitwise_xor.reduce(_hash_choices(np.arange(POSITION_COUNT)[:, None], np.stack(router.choices)), -1).T
    digests = np.hstack([np.bitwise_xor.accumulate(hashes[:, :-1]), hashes[:, -1:]])
    zeros = np.zeros((POSITION_COUNT, 8 * layout.start_layer), np.uint8)
    rows = np.frombuffer(block.encode_output(job, states), np.uint8).reshape(len(states), -1)
    digest_bytes = np.hstack([zeros, np.ascontiguousarray(digests).view(np.uint8)])[-len(rows) :]
    rows = np.hstack([rows[:, : 4 * layout.hidden_size], digest_bytes, rows[:, 4 * layout.hidden_size :]])
    trace = digests[7 : PROMPT_LENGTH - 1 : 8, :-1].tobytes() if layout.is_last else b""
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
    job, edge = convert_digests(block, job, edge, POSITION_COUNT)
    assert judge_edge(block, job, edge) == (error_factor != 1, False)


@pytest.mark.parametrize("block_index", [0, 1, 3])
def test_evidence_with_choices_is_unchanged(model, block_index):  # noqa: F811
    block, job = Block(model[0], block_index, model[1]), create_job(model, block_index)
    edge = run_routed_job(block, job, FlippingRouter())
    assert convert_digests(block, job, edge, POSITION_COUNT) == (job, edge)


@pytest.mark.parametrize(
    "has_digests",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="open-expert-check-across-upgrade"))],
)
async def test_open_check_gets_an_edge_of_the_earlier_release(model, tmp_path, has_digests):  # noqa: F811
    block, job = Block(model[0], 0, model[1]), create_job(model, 0)
    edge = encode_with_digests(block, job, Router())[1] if has_digests else run_routed_job(block, job, Router())

    async def call_member(_, request, *__):
        if request.offset_bytes + request.size_bytes > len(edge):
            raise NotFoundError("the spool has fewer bytes")
        return edge[request.offset_bytes :][: request.size_bytes]

    relay = mock.Mock(call_member=call_member, fetch_saved_edge=mock.AsyncMock(return_value=None))
    receipt = Receipt(b"", "", 0, "", POSITION_COUNT, PROMPT_LENGTH, job.sampling, b"", compute_digest(edge))
    route = RouteEvidence(mock.Mock(), relay, mock.Mock(layout=ChainLayout(model[0])), [receipt])
    assert await route.load_edge(1, 0, tmp_path) == edge
