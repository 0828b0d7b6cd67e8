"""A repeated or misdirected frame fails at most its own job."""

import asyncio

import msgspec
import pytest

from shardex.chain.frames import Frame, create_frame
from shardex.chain.messages import Step
from shardex.chain.ticket import Ticket, seal_ticket
from shardex.member.behavior import Behavior
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens
from tests.member.test_regular_frames import (
    BLOCK_COUNT,
    MEMBER_IDS,
    SESSION_KEY,
    Member,
    blocks,  # noqa: F401
    create_connection,
)

PROMPT_LENGTH = 20


@pytest.fixture
async def member(blocks, tmp_path):  # noqa: F811
    member = Member(blocks[1], Behavior(), tmp_path)
    (member.edge,) = blocks[0].replay([JobInput(encode_tokens(range(PROMPT_LENGTH)), PROMPT_LENGTH, Sampling())])
    yield member
    member.spool.close_segment()


def create_first_step(member, sequence, **fields):
    route = MEMBER_IDS, [sequence] * BLOCK_COUNT, [True, False, False, False, True]
    ticket = Ticket(bytes([sequence]), "model", PROMPT_LENGTH, PROMPT_LENGTH + 5, Sampling(), *route, 10.0, **fields)
    sealed, _ = seal_ticket(ticket, "gateway", [SESSION_KEY] * BLOCK_COUNT)
    offset = ticket.cached_token_count * len(member.edge) // PROMPT_LENGTH
    return Step(ticket.ticket_id, ticket.cached_token_count, member.edge[offset:], ticket=sealed)


def send_step(member, connection, step):
    content = msgspec.msgpack.encode(create_frame(1, [step]))
    return member.runner._handle_frame(connection, msgspec.msgpack.decode(content, type=Frame))


async def test_step_on_a_second_connection_starts_no_job(member):
    step = create_first_step(member, 1)
    assert not send_step(member, create_connection(member.source.peer_id), step)
    assert not member.runner.jobs
    assert len(await member.run_steps(1, [step])) == 1


@pytest.mark.parametrize("is_rebuilding", [False, True])
async def test_repeated_step_fails_only_its_job(member, is_rebuilding):
    fields = {"cached_token_count": PROMPT_LENGTH - 1, "prefix_ticket_id": b"failed", "prefix_digests": (b"",) * 5}
    member.source.call = member.destination.call = lambda *_: asyncio.sleep(0.01, member.edge[: -len(step.payload)])
    step = create_first_step(member, 1, **fields if is_rebuilding else {})
    send_step(member, member.source, step)
    assert member.runner.jobs[step.ticket_id].is_restoring == is_rebuilding
    await asyncio.sleep(0)
    send_step(member, member.source, step)
    assert not member.runner.jobs
    assert len(await member.run_steps(1, [create_first_step(member, 2)])) == 1
