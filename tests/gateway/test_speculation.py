"""A speculative attempt against four real jobs, blocks and spools, under seeded schedules."""

import collections
import contextlib
import errno
import math
import random
from unittest import mock

import msgspec
import pytest

from shardex.audit.judge import judge_jobs
from shardex.chain.messages import Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket, TicketVerifier
from shardex.errors import InvalidInputError
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.speculative_attempt import SpeculativeAttempt
from shardex.ledger.receipt import compute_digest
from shardex.member.forwarding import Forwarder
from shardex.member.job import LoadedBlock
from shardex.member.speculative_job import SpeculativeJob
from shardex.model.job import JobInput, Sampling

TICKET_ID = b"t" * 16
PROMPT = [1, 2, 3]
TOKEN_COUNT = 40
SAMPLING = Sampling(0.7, 1.0, 5)


class ScriptedDrafter:
    """Drafts up to `depth` of `expected_ids` ahead, and a wrong token where `is_wrong()` says so."""

    def __init__(self, expected_ids, is_wrong, depth):
        self.expected_ids, self.is_wrong, self.depth = expected_ids, is_wrong, depth
        self.confirmed_count, self.drafts = 0, collections.deque()

    def confirm_token(self, token_id):
        self.confirmed_count += 1
        if self.drafts and self.drafts.popleft() == token_id:
            return True
        self.drafts.clear()
        return False

    def take_draft(self, _job_count, _on_ready):
        if len(self.drafts) >= self.depth:
            return None
        self.drafts.append(self.expected_ids[self.confirmed_count + len(self.drafts)] ^ self.is_wrong())
        return self.drafts[-1]

    def close(self):
        self.drafts.clear()


class Chain:
    """Each edge is two queues, to and from the gateway; a direct edge uses only the second."""

    def __init__(self, model: Model, blocks, spools, drafter, relayed_edges, max_rejected_count=1000):
        self.members = [MemberState(f"member-{index}") for index in range(4)]
        for index, member in enumerate(self.members):
            member.session_key, member.connection = bytes([index]) * 32, mock.Mock()
            member.witnessed_until_s = math.inf if all(relayed_edges) else 0
        member_ids, max_token_count = [member.member_id for member in self.members], len(PROMPT) + TOKEN_COUNT - 1
        ticket = Ticket(TICKET_ID, "", len(PROMPT), max_token_count, SAMPLING, member_ids, [1] * 4, relayed_edges)
        self.ticket = msgspec.structs.replace(ticket, max_rejected_count=max_rejected_count)
        self.to_gateway, self.to_member = ([collections.deque() for _ in range(5)] for _ in range(2))
        self.token_ids, self.jobs, self.outputs, self.spools = [], [], {}, spools
        self.attempt = SpeculativeAttempt(model, self.ticket, self.members, self, self.handle_token, drafter)
        self.attempt.start("gateway", PROMPT, spools[4])
        gateway = mock.Mock()
        for index, member in enumerate(self.members):
            _, job_key = TicketVerifier(member.session_key).verify_ticket(self.to_member[0][0].ticket, index)
            loaded = LoadedBlock(model.manifest, index, blocks[index], model.layout)
            job = SpeculativeJob(self.ticket, job_key, loaded, gateway, None, spools[index], [None])
            job.cache = job.block.create_cache(max_token_count)
            job.destination = gateway if relayed_edges[index + 1] else mock.Mock()
            spools[index].reserve(TICKET_ID, 1 << 22)
            self.jobs.append(job)

    def add_step(self, _connection, edge_index, step, _is_prefill):
        self.to_member[edge_index].append(msgspec.msgpack.decode(msgspec.msgpack.encode(step), type=Step))

    def handle_token(self, _attempt, token_id):
        self.token_ids.append(token_id)
        return True

    def receive_step(self, index):
        if self.to_member[index]:
            self.jobs[index].accept_step(self.to_member[index].popleft())

    def start_pass(self, index):
        job = self.jobs[index]
        if job.pending_steps and index not in self.outputs:
            (self.outputs[index],) = job.block.run_steps([job.take_step()])

    def finish_pass(self, index):
        if index in self.outputs:
            job, output = self.jobs[index], self.outputs.pop(index)
            step_input = job.running_step.payload
            queues = self.to_gateway if self.ticket.relayed_edges[index + 1] else self.to_member
            queues[index + 1] += job.complete_step(output, step_input, output)
            self.spools[index].append_parts([(TICKET_ID, index, step_input), (TICKET_ID, index + 1, output)])

    def deliver_output(self, index):
        if self.to_gateway[index + 1]:
            self.attempt.handle_step(self.members[index].member_id, index + 1, self.to_gateway[index + 1].popleft())

    def run_until(self, condition, generator):
        actions = [self.receive_step, self.start_pass, self.finish_pass, self.deliver_output]
        events = [(action, index) for action in actions for index in range(4)]
        weights = [generator.choice([1, 3, 20]) for _ in events]
        for _ in range(1000):
            for action, index in generator.choices(events, weights, k=1000):
                if condition() or self.attempt.ended.done():
                    return
                action(index)
        raise AssertionError(f"the chain stalled after {len(self.token_ids)} tokens")


def replay_tokens(blocks, token_ids):
    """Return the token after each position from the prompt's last on."""
    payload = b"".join(token_id.to_bytes(4, "little") for token_id in token_ids)
    for block in blocks:
        (payload,) = block.replay([JobInput(payload, len(PROMPT), SAMPLING)])
    return blocks[-1].layout.view_output_tokens(payload)[:, 0].tolist()


@pytest.fixture(scope="module")
def expected_ids(blocks):
    token_ids = []
    while len(token_ids) < TOKEN_COUNT:
        token_ids.append(replay_tokens(blocks, PROMPT + token_ids)[-1])
    return token_ids


@pytest.fixture
def create_chain(model, blocks, expected_ids, tmp_path):
    with contextlib.ExitStack() as stack:
        spools = [Spool(tmp_path / str(index), 1 << 26) for index in range(5)]
        for spool in spools:
            stack.callback(spool.close_segment)
        yield lambda is_wrong, depth, relayed_edges=(True, False, False, False, True), **options: Chain(
            model, blocks, spools, ScriptedDrafter(expected_ids, is_wrong, depth), list(relayed_edges), **options
        )


@pytest.mark.parametrize("seed", range(40))
async def test_tokens_and_evidence_are_those_of_a_plain_job(create_chain, model, blocks, expected_ids, tmp_path, seed):
    generator = random.Random(seed)
    miss_rate, stop_count = generator.choice([0.05, 0.3, 0.9]), generator.choice([TOKEN_COUNT, 7, 20])
    relayed_edges = [True, *[seed % 4 == 0 or generator.random() < 0.3 for _ in range(3)], True]
    depth, max_rejected_count = generator.choice([1, 4, 100]), generator.choice([5, 1000, 1000])
    chain = create_chain(
        lambda: generator.random() < miss_rate, depth, relayed_edges, max_rejected_count=max_rejected_count
    )
    chain.run_until(lambda: len(chain.token_ids) == stop_count, generator)
    assert chain.token_ids == expected_ids[:stop_count]
    assert chain.attempt.ended.done() == (stop_count == TOKEN_COUNT)
    committed = chain.attempt.get_committed()
    assert committed.token_count == len(PROMPT) + stop_count - 1
    for index, block in enumerate(blocks):
        sizes_bytes = {
            edge_index: model.layout.get_edge_size_bytes(edge_index, committed.token_count, len(PROMPT))
            for edge_index in (index, index + 1)
        }
        for spool in (chain.spools[index], Spool(tmp_path / str(index), 1 << 26)):  # Also after a crash.
            tensors = [await spool.read_edge(TICKET_ID, *item) for item in sizes_bytes.items()]
            assert [compute_digest(each, TICKET_ID) for each in tensors] == committed.edge_digests[index : index + 2]
        for edge_index, tensor in zip(sizes_bytes, tensors, strict=True):
            has_copy = edge_index in (0, 4) or all(relayed_edges)
            assert await committed.read_edge(edge_index) == (tensor if has_copy else None)
        (verdict,) = judge_jobs(block, [(JobInput(tensors[0], len(PROMPT), SAMPLING), tensors[1])])
        assert not verdict.is_mismatch


@pytest.mark.parametrize("seed", range(12))
async def test_member_can_stop_the_drafts_of_a_running_job(create_chain, model, expected_ids, seed):
    generator, index = random.Random(seed), seed % 4
    relayed_edges = [True, *[generator.random() < 0.3 for _ in range(3)], True]
    chain = create_chain(lambda: True, 100, relayed_edges)
    job, stop_count = chain.jobs[index], seed // 4 * 3
    chain.run_until(lambda: len(chain.token_ids) >= stop_count and generator.random() < 0.02, generator)
    kept_count = 1000 - job.stop_drafts() // sum(model.layout.row_sizes_bytes[index : index + 2])
    assert kept_count <= job._rejected_count + 64
    chain.run_until(lambda: False, generator)
    assert chain.token_ids == expected_ids
    assert job._rejected_count <= kept_count


def run_until_rollback(chain, index):
    """Return the first rollback step for member `index`, which has not received it."""
    queue = chain.to_member[index]
    chain.run_until(lambda: queue and queue[0].rollback_tags, random.Random(0))
    return queue.popleft()


@pytest.mark.parametrize("changes", [{"rollback_tags": b""}, {"branch": 3, "position": 3}, {"position": 3}])
async def test_neighbour_cannot_order_a_rollback(create_chain, changes):
    chain = create_chain(lambda: True, 3)
    step = run_until_rollback(chain, 2)
    with pytest.raises(InvalidInputError, match="invalid rollback"):
        chain.jobs[2].accept_step(msgspec.structs.replace(step, **changes))


async def test_neighbour_cannot_replay_a_rollback(create_chain):
    chain = create_chain(lambda: True, 3)
    step = run_until_rollback(chain, 2)
    chain.jobs[2].accept_step(step)
    with pytest.raises(InvalidInputError, match="expected position"):
        chain.jobs[2].accept_step(step)
    chain.run_until(lambda: chain.jobs[2].branch > step.branch, random.Random(0))
    with pytest.raises(InvalidInputError, match="invalid rollback"):
        chain.jobs[2].accept_step(step)


async def test_commitment_of_an_earlier_branch_releases_no_token(create_chain):
    """Otherwise a neighbour could deliver the rollback later, and erase the evidence of a released token."""
    chain = create_chain(lambda: True, 1)
    stale_steps = chain.to_gateway[4]
    chain.run_until(lambda: chain.attempt.branch, random.Random(0))
    token_count = len(chain.token_ids)
    # Members 0 and 1 apply the rollback. The others get the new rows as if on the old branch.
    step = run_until_rollback(chain, 2)
    for index in (2, 3):
        job = chain.jobs[index]
        chain.finish_pass(index)
        chain.to_member[index].clear()
        job.accept_step(step)
        job.branch = step.branch = 0
        chain.start_pass(index)
        stale_steps.clear()
        chain.finish_pass(index)
        step = (stale_steps if index == 3 else chain.to_member[3]).pop()
        step.branch = chain.attempt.branch
    chain.attempt.handle_step("member-3", 4, step)
    assert "lacks a valid commitment of block_index=2" in str(chain.attempt.ended.result())
    assert len(chain.token_ids) == token_count


async def test_stale_steps_beyond_the_rejected_positions_fail_the_attempt(create_chain):
    chain = create_chain(lambda: True, 2)
    chain.run_until(lambda: chain.attempt.branch, random.Random(0))
    for _ in range(3):
        assert not chain.attempt.ended.done()
        chain.attempt.handle_step("member-3", 4, Step(TICKET_ID, 4, b""))
    assert "expected branch=4" in str(chain.attempt.ended.result())


async def test_full_disk_during_a_rollback_fails_the_job_and_is_reported(create_chain):
    chain = create_chain(lambda: True, 3)
    job, spool = chain.jobs[2], chain.spools[2]
    chain.run_until(lambda: job._discarded_count, random.Random(0))
    spool._write_record = mock.Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
    forwarder = Forwarder(spool, None, mock.Mock())
    with mock.patch.object(SpeculativeJob, "fail") as fail:
        forwarder.forward_steps([job], [chain.outputs[2]], False)
    assert forwarder.write_error == "cannot write to the spool: No space left on device"
    assert [call.args[1] for call in fail.call_args_list] == [forwarder.write_error]
