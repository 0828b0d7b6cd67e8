"""The memory and the spool space that a member reserves for its jobs."""

import asyncio
import contextlib
from unittest import mock

import pytest

from shardex.chain.checks import RunScreen
from shardex.chain.frames import create_frame
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import ExtendJob, FailureCause, JobFailed, Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket, TicketVerifier, seal_ticket
from shardex.errors import InvalidInputError, OverloadedError, TooLargeError, UnavailableError
from shardex.member import forwarding, runner
from shardex.member.behavior import Behavior
from shardex.member.job import LoadedBlock
from shardex.member.recomputation import Recomputer
from shardex.member.worker import Worker
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import open_model
from shardex.model.standin import write_standin
from shardex.node.config import NodeConfig
from shardex.trust.identity import Identity, Role

SESSION_KEY = bytes(32)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    content, tensors = open_model(directory, 4)
    return content, [Block(content, index, tensors) for index in range(2)]


class SecondMember:
    """Runs block 1 for one gateway."""

    def __init__(self, model, spool):
        content, blocks = model
        self.layout, self.spool = ChainLayout(content), spool
        self.gateway = mock.Mock(peer_id="gateway", received_at_s=0.0, read_min_round_trip_s=float)
        node = mock.Mock(config=NodeConfig(role=Role.MEMBER, coordinators=["host:1"]))
        node.identity.node_id = "member"
        loaded = LoadedBlock(mock.Mock(content=content), 1, blocks[1], self.layout)
        sessions = {"gateway": runner.GatewaySession(self.gateway, TicketVerifier(SESSION_KEY), set())}
        self.runner = runner.JobRunner(node, Behavior(), {("model", 1): loaded}, sessions, mock.Mock(), spool)
        self.runner.scheduler_id = "gateway"
        self.row = blocks[0].replay([JobInput(bytes(4), 1, Sampling())])[0]
        self.sequence = 0

    def start_job(self, prompt_token_count, max_token_count, **options):
        """Send the whole prompt at once. Return the job, or None if it was refused."""
        self.sequence += 1
        ticket_id, counts = bytes([self.sequence]), (prompt_token_count, max_token_count)
        route = ["first", "member"], [self.sequence] * 2, [True] * 3
        ticket = Ticket(ticket_id, "model", *counts, Sampling(), *route, **options)
        sealed, _ = seal_ticket(ticket, "gateway", [SESSION_KEY] * 2)
        step_count = self.layout.prefill_step_token_count
        steps = [
            Step(ticket_id, start, self.row * min(step_count, prompt_token_count - start), ticket=sealed)
            for start in range(0, prompt_token_count, step_count)
        ]
        self.runner._handle_frame(self.gateway, create_frame(1, steps))
        return self.runner.jobs.get(ticket_id)

    async def run_position(self, job):
        step = Step(job.ticket.ticket_id, job.received_count, self.row)
        self.runner._handle_frame(self.gateway, create_frame(1, [step]))
        await compute_prompt(job)

    def extend_job(self, job, token_count, gateway=None):
        return self.runner._extend_job(gateway or self.gateway, ExtendJob(job.ticket.ticket_id, token_count))

    def list_failure_causes(self):
        messages = [call.args[0] for call in self.gateway.send.call_args_list]
        return [message.cause for message in messages if isinstance(message, JobFailed)]


@pytest.fixture
def create_member(model, tmp_path):
    with contextlib.ExitStack() as stack:

        def create(spool_bytes=1 << 30):
            stack.callback((spool := Spool(tmp_path / "spool", spool_bytes)).close_segment)
            return SecondMember(model, spool)

        yield create


async def compute_prompt(job):
    async with asyncio.timeout(60):
        while job.pending_steps:
            await asyncio.sleep(0)


@pytest.mark.parametrize("token_count", [1, 129, 1000])
async def test_waiting_rows_and_cache_stay_within_the_reservation(create_member, token_count):
    member, sizes_bytes = create_member(), []
    member.runner._batcher.run_frame = lambda *_: False  # Otherwise a short prompt never waits.
    job = member.start_job(token_count, token_count + 1)
    complete_step = job.complete_step

    def measure_step(*arguments):
        cache_bytes = len(job.cache._pages) * job.cache.pool.page_size_bytes
        sizes_bytes.append(cache_bytes + sum(len(step.payload) for step in [job.running_step, *job.pending_steps]))
        return complete_step(*arguments)

    job.complete_step = measure_step
    await compute_prompt(job)
    assert job.computed_count == token_count
    assert max(sizes_bytes) <= member.layout.compute_job_memory_bytes(1, token_count, token_count)
    assert member.runner.reserved_bytes == member.layout.compute_job_size(1, token_count + 1, 1).memory_bytes


@pytest.mark.parametrize("is_regular", [False, True])
async def test_job_runs_only_the_positions_that_its_gateway_has_reserved(create_member, is_regular):
    member = create_member()
    if not is_regular:
        member.runner._batcher.run_frame = lambda *_: False
    await compute_prompt(job := member.start_job(3, 8000, unreserved_token_count=7997))
    assert member.runner.reserved_bytes == member.layout.compute_job_size(1, 3, 3).memory_bytes
    with pytest.raises(UnavailableError, match="no job"):
        await member.extend_job(job, 200, gateway=mock.Mock())
    with pytest.raises(InvalidInputError, match="token_count=8001"):
        await member.extend_job(job, 8001)
    await member.extend_job(job, 200)
    assert member.runner.reserved_bytes == member.layout.compute_job_size(1, 200, 3).memory_bytes
    while job.is_running:
        member.runner._batcher._frame_ended_at_s = 0.0
        await member.run_position(job)
    assert (job.computed_count, member.list_failure_causes()) == (200, [FailureCause.INPUT])
    member.spool.release_ticket(job.ticket.ticket_id)
    member.spool.close_segment()
    assert (member.runner.reserved_bytes, member.spool.used_bytes) == (0, 0)


@pytest.mark.parametrize("resource", ["memory", "spool"])
async def test_extension_beyond_a_limit_ends_the_job(create_member, resource):
    member = create_member(1 << (20 if resource == "spool" else 30))
    member.runner.get_memory_limit_bytes = lambda: 1 << (20 if resource == "memory" else 30)
    job = member.start_job(3, 8000, unreserved_token_count=7900)
    with pytest.raises(OverloadedError, match=resource):
        await member.extend_job(job, 8000)
    assert (member.list_failure_causes(), member.runner.reserved_bytes) == ([FailureCause.FULL], 0)


async def test_computed_rows_of_a_queued_prompt_leave_the_heap(create_member, monkeypatch):
    member = create_member()
    monkeypatch.setattr(forwarding, "_MAX_UNTRIMMED_BYTES", 256 * len(member.row))
    monkeypatch.setattr(forwarding, "trim_heap", trim_heap := mock.Mock())
    await compute_prompt(member.start_job(1000, 1000))
    assert trim_heap.call_count == 3


@pytest.mark.parametrize("has_output", [False, True])
async def test_drafts_leave_room_for_every_job_that_fits(create_member, model, has_output):
    job_bytes = ChainLayout(model[0]).compute_job_size(1, 1000, 1).spool_bytes
    member = create_member(int(4.2 * job_bytes))
    for _ in range(4):
        job = member.start_job(1, 1000, max_rejected_count=1500)
        assert job
        if has_output:
            await compute_prompt(job)
    assert member.start_job(1, 1000, max_rejected_count=1500) is None
    assert member.list_failure_causes() == [FailureCause.FULL]
    for job in list(member.runner.jobs.values()):
        job.end()
        member.spool.release_ticket(job.ticket.ticket_id)
    member.spool.close_segment()
    assert member.spool.used_bytes == 0


@pytest.mark.parametrize("is_paused", [False, True])
async def test_paused_gateway_loses_its_reservation_but_not_its_edges(create_member, is_paused):
    async def answer_ping(*_):
        if is_paused:
            raise UnavailableError("no reply")
        member.gateway.received_at_s += 1

    member = create_member()
    member.gateway.received_at_s, member.gateway.call = -1000.0, answer_ping
    await compute_prompt(job := member.start_job(3, 1000))
    await member.runner.fail_abandoned_jobs()
    assert (job.is_running, member.runner.reserved_bytes > 0) == (not is_paused, not is_paused)
    assert member.spool.get_edge_size_bytes(job.ticket.ticket_id, 1) == 3 * len(member.row)


async def test_former_scheduler_starts_no_job_and_its_running_ones_continue(create_member):
    member = create_member()
    running_job = member.start_job(1, 8)
    member.runner.scheduler_id = "successor"
    assert member.start_job(1, 8) is None
    assert "another scheduler" in repr(member.gateway.send.call_args.args[0])
    assert running_job.is_running


async def test_block_above_the_members_own_limit_is_not_loaded(model):
    content, _ = model
    worker = mock.Mock(_loading_bytes=0, release_spare_memory=mock.AsyncMock())
    worker._node.config.get_usable_memory_bytes.return_value = 1000
    with pytest.raises(UnavailableError, match="max_memory_bytes"):
        async with Worker.reserve_block_memory(worker, mock.Mock(content=content), 0):
            pass


async def test_screen_needs_memory_like_a_job(create_member):
    member = create_member()
    job_runner, identity = member.runner, Identity.generate()
    recomputer = Recomputer(
        mock.Mock(identity=identity), Behavior(), job_runner._blocks, job_runner.reserve_screen_memory
    )
    request = RunScreen(bytes(16), "model", 1, JobInput(member.row * 64, 64, Sampling()))
    size_bytes = member.layout.compute_job_size(1, 64, 64).memory_bytes
    job_runner.get_memory_limit_bytes = lambda: size_bytes
    assert await recomputer._run_screen(None, request) and job_runner.reserved_bytes == 0
    assert member.start_job(1, 2)
    with pytest.raises(TooLargeError):
        await recomputer._run_screen(None, request)
