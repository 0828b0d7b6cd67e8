"""A copied trace replaces only an upload: the last member commits to the same edge, and only that releases a token."""

import asyncio
import random
import types
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.chain.layout import ChainLayout
from shardex.chain.messages import Step
from shardex.chain.ticket import Ticket, TicketVerifier
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.prefixes import Prefix
from shardex.gateway.scheduler.running import traces
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.ledger.receipt import compute_digest
from shardex.manifest.schema import Experts
from shardex.member.job import Job, LoadedBlock
from shardex.model.job import TRACE_PART_SIZE_BYTES, Sampling, get_trace_size_bytes
from shardex.transport.file_buffer import FileBuffer
from tests.support import wait_until

TICKET_ID, PREFIX_TICKET_ID = b"t" * 16, b"p" * 16
CACHED_TOKEN_COUNT = 3000


@pytest.fixture
def expert_model(model):
    """One block, with 2 to 3 parts of trace for CACHED_TOKEN_COUNT positions."""
    content = model.manifest.content
    experts = Experts(256, 200 // content.blocks[0].stop_layer, True)
    content = replace(content, architecture=replace(content.architecture, experts=experts), blocks=content.blocks[:1])
    assert get_trace_size_bytes(content, CACHED_TOKEN_COUNT) // TRACE_PART_SIZE_BYTES == 2
    return Model(mock.Mock(content=content), ChainLayout(content))


def create_choices(model, seed=0):
    return random.Random(seed).randbytes(get_trace_size_bytes(model.manifest.content, CACHED_TOKEN_COUNT + 2))


def create_edge(model, choices, prompt_token_count, token_count):
    size_bytes = get_trace_size_bytes(model.manifest.content, 2)
    state = bytes(model.layout.row_sizes_bytes[-1] - size_bytes - 4)
    offsets = range((prompt_token_count - 1) * size_bytes, token_count * size_bytes, size_bytes)
    return choices[: offsets.start] + b"".join(state + choices[each : each + size_bytes] + bytes(4) for each in offsets)


def create_ticket(ticket_id, prompt_token_count, **fields):
    return Ticket(ticket_id, "", prompt_token_count, 4000, Sampling(), ["member"], [1], [True, True], **fields)


def retain_edge(retained, model, directory, prompt_token_count=2000, ticket_id=PREFIX_TICKET_ID):
    (edge := FileBuffer(directory)).append_bytes(
        create_edge(model, create_choices(model), prompt_token_count, CACHED_TOKEN_COUNT)
    )
    retained.add_edge(model, create_ticket(ticket_id, prompt_token_count), edge, CACHED_TOKEN_COUNT)
    return edge


def find_copy(retained, model, token_count=CACHED_TOKEN_COUNT, member_id="member", ticket_id=PREFIX_TICKET_ID):
    return retained.find_copy(model, Prefix(ticket_id, token_count, [MemberState(member_id)]))


def start_attempt(model, directory):
    """Return an attempt that extends the prefix by one position, its member's job, and the steps for that member."""
    retain_edge(retained := traces.RetainedTraces(), model, directory)
    trace, member, steps = find_copy(retained, model), MemberState("member"), []
    member.session_key, member.connection = bytes(32), mock.Mock()
    fields = {"cached_token_count": CACHED_TOKEN_COUNT, "copied_trace_size_bytes": trace.size_bytes}
    ticket = create_ticket(TICKET_ID, CACHED_TOKEN_COUNT + 1, **fields)
    outbox = types.SimpleNamespace(add_step=lambda _connection, _index, step, _is_prefill: steps.append(step))
    attempt = Attempt(model, ticket, [member], outbox, lambda *_: True)
    attempt.start("gateway", [0] * ticket.prompt_token_count, mock.Mock(directory=directory), trace)
    _, job_key = TicketVerifier(member.session_key).verify_ticket(attempt._sealed_ticket, 0)
    loaded = LoadedBlock(model.manifest, 0, mock.Mock(manifest=model.manifest.content), model.layout)
    return attempt, Job(ticket, job_key, loaded, mock.Mock(), None), steps


@pytest.mark.parametrize("prompt_token_count", [1, 900, 2000, CACHED_TOKEN_COUNT])
@pytest.mark.parametrize("token_count", [1400, CACHED_TOKEN_COUNT, 2 * CACHED_TOKEN_COUNT])
def test_copy_joins_the_trace_and_the_choices_of_rows(expert_model, tmp_path, prompt_token_count, token_count):
    retain_edge(retained := traces.RetainedTraces(), expert_model, tmp_path, prompt_token_count)
    size_bytes = TRACE_PART_SIZE_BYTES * (1 if token_count < CACHED_TOKEN_COUNT else 2)
    parts = find_copy(retained, expert_model, token_count).iterate_parts(expert_model)
    assert b"".join(parts) == create_choices(expert_model)[:size_bytes]


def test_short_prefix_and_replaced_member_get_no_copy(expert_model, tmp_path):
    retain_edge(retained := traces.RetainedTraces(), expert_model, tmp_path)
    assert find_copy(retained, expert_model, token_count=100) is None
    assert find_copy(retained, expert_model, member_id="replacement") is None


@pytest.mark.parametrize("limit_name", ["MAX_RETAINED_EDGE_COUNT", "MAX_RETAINED_SIZE_BYTES"])
def test_least_recently_used_edge_is_evicted(expert_model, tmp_path, monkeypatch, limit_name):
    edge = retain_edge(retained := traces.RetainedTraces(), expert_model, tmp_path, ticket_id=b"a")
    monkeypatch.setattr(traces, limit_name, 2 if limit_name.endswith("COUNT") else 2 * len(edge))
    retain_edge(retained, expert_model, tmp_path, ticket_id=b"b")
    find_copy(retained, expert_model, ticket_id=b"a")
    retain_edge(retained, expert_model, tmp_path, ticket_id=b"c")
    assert [key for key in (b"a", b"b", b"c") if find_copy(retained, expert_model, ticket_id=key)] == [b"a", b"c"]


@pytest.mark.parametrize(
    ("shared_count", "seed", "uploaded_part_count"),
    [
        (CACHED_TOKEN_COUNT, 0, 0),
        (CACHED_TOKEN_COUNT - 1, 0, 0),
        (2000, 1, 2),
        (0, 1, 2),
        (CACHED_TOKEN_COUNT, 1, None),
    ],
)
async def test_member_commits_to_its_own_trace(expert_model, tmp_path, shared_count, seed, uploaded_part_count):
    """It rebuilds the positions from `shared_count` on. With `seed` 1, its choices differ from the gateway's copy."""
    attempt, job, steps = start_attempt(expert_model, tmp_path)
    await wait_until(lambda: steps)
    choices, token_count = create_choices(expert_model, seed), CACHED_TOKEN_COUNT + 1
    job.cache, job.computed_count = mock.Mock(expert_choices=choices, token_count=token_count), shared_count
    job.commit_prefix(0, *[bytes(4 * CACHED_TOKEN_COUNT)] * 2)
    if shared_count < CACHED_TOKEN_COUNT:
        job.running_step = Step(TICKET_ID, shared_count, bytes(4 * (CACHED_TOKEN_COUNT - shared_count)))
        job.complete_cached_step()
    job.running_step, edge = steps[0], create_edge(expert_model, choices, token_count, token_count)
    (trace, committed_trace), row = job.take_trace(job.cache), edge[-expert_model.layout.row_sizes_bytes[-1] :]
    outputs = job.complete_step(trace + row, steps[0].payload, committed_trace + row)
    for step in outputs:
        attempt.handle_step("member", 1, step)
    if uploaded_part_count is None:
        assert not attempt.committed_count
        assert "is not that of the bytes received" in str(attempt.ended.result())
    else:
        committed = attempt.get_committed()
        assert (len(outputs) - 1, committed.token_count) == (uploaded_part_count, token_count)
        assert committed.edge_digests[1] == compute_digest(edge, TICKET_ID)
        assert (await committed.read_edge(1))[:] == edge


async def test_step_during_the_copy_ends_the_attempt(expert_model, tmp_path):
    attempt, _, steps = start_attempt(expert_model, tmp_path)
    attempt.handle_step("member", 1, Step(TICKET_ID, 0, bytes(TRACE_PART_SIZE_BYTES)))
    for _ in range(20):
        await asyncio.sleep(0)
    assert "was not issued" in str(attempt.ended.result())
    assert not steps
