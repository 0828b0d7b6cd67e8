"""One attempt against four real `Job`s whose outputs are scripted. No token may pass without every commitment."""

import asyncio
import math
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from shardex.chain.frames import create_frame
from shardex.chain.messages import FailureCause, JobFailed, Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket, TicketVerifier
from shardex.errors import OverloadedError
from shardex.gateway.scheduler.routing.failures import FAILURE_MEMORY_S, FailureHistory
from shardex.gateway.scheduler.routing.member_state import WITNESSED_JOB_COUNT, MemberState
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.selecting_attempt import SelectingAttempt
from shardex.ledger.receipt import compute_digest
from shardex.member.job import Job, LoadedBlock
from shardex.model.job import Sampling
from shardex.model.wire import encode_states

TICKET_ID = b"t" * 16
PROMPT = [1, 2, 3]
TOKEN_ID = 7
BLOCK_COUNT = 4


class Chain:
    def __init__(self, model, spool, is_relayed, witnessed_index=None, select_token=None):
        self.members = [MemberState(f"member-{index}") for index in range(BLOCK_COUNT)]
        for index, member in enumerate(self.members):
            member.session_key, member.connection = bytes([index]) * 32, mock.Mock()
            member.witnessed_until_s = math.inf if index == witnessed_index else 0
            member.witnessed_job_count = WITNESSED_JOB_COUNT * (index == witnessed_index)
        member_ids = [member.member_id for member in self.members]
        relayed_edges = [True, *[is_relayed] * 3, True]
        ticket = Ticket(TICKET_ID, model.manifest.manifest_id, 3, 5, Sampling(), member_ids, [1] * 4, relayed_edges)
        self.token_ids, self.sent_steps = [], []
        self.edges = [b""] * (BLOCK_COUNT + 1)
        arguments = model, ticket, self.members, self, self.handle_token
        self.attempt = SelectingAttempt(*arguments, select_token) if select_token else Attempt(*arguments)
        self.attempt.start("gateway", PROMPT, spool)
        self.jobs = []
        for index, member in enumerate(self.members):
            _, job_key = TicketVerifier(member.session_key).verify_ticket(self.sent_steps[0].ticket, index)
            loaded = LoadedBlock(model.manifest, index, mock.Mock(spec=["is_admissible"]), model.layout)
            self.jobs.append(Job(ticket, job_key, loaded, mock.Mock(), None))

    def add_step(self, _connection, _edge_index, step, is_prefill):
        self.sent_steps.append(step)
        self.is_prefill = is_prefill

    def handle_token(self, _attempt, token_id):
        self.token_ids.append(token_id)
        return True

    def run_step(self, faulty_index=None, alter_tensors=None, alter_step=None):
        """Pass the gateway's last step down the chain, with a fault at one block."""
        step = self.sent_steps.pop()
        for index, job in enumerate(self.jobs):
            job.accept_step(step)
            job.cache = mock.Mock()
            states = np.full((len(job.take_step().payload) // job.row_size_bytes, 128), index + 1)
            output = encode_states(states, "float32" if job.loaded.is_last else "int16")
            if job.loaded.is_last:
                output = output[:512] + TOKEN_ID.to_bytes(4, "little")
            tensors = step.payload, output
            self.edges[index] += step.payload
            (step,) = job.complete_step(
                output, *(alter_tensors(*tensors) if alter_tensors and index == faulty_index else tensors)
            )
            if alter_step and index == faulty_index:
                alter_step(step)
            if self.attempt.ticket.relayed_edges[index + 1]:
                self.attempt.handle_step(self.members[index].member_id, index + 1, step)
                if self.attempt.ended.done() or job.loaded.is_last:
                    self.edges[index + 1] += output
                    return
                step = self.sent_steps.pop()


@pytest.fixture
def create_chain(model, tmp_path):
    spool = Spool(tmp_path, 1 << 20)
    yield lambda is_relayed=False, **options: Chain(model, spool, is_relayed, **options)
    spool.close_segment()


@pytest.mark.parametrize("is_relayed", [False, True])
async def test_honest_chain_commits_to_the_bytes_of_each_edge(create_chain, is_relayed):
    chain = create_chain(is_relayed)
    for _ in range(3):
        chain.run_step()
    committed = chain.attempt.get_committed()
    assert (chain.token_ids, chain.attempt.ended.result(), committed.token_count) == ([TOKEN_ID] * 3, None, 5)
    assert committed.edge_digests == [compute_digest(edge, TICKET_ID) for edge in chain.edges]
    assert [await committed.read_edge(index) for index in (0, 2, 4)] == [chain.edges[0], None, chain.edges[4]]


async def test_gateway_keeps_both_edges_of_a_witnessed_member(create_chain):
    chain = create_chain(is_relayed=True, witnessed_index=1)
    chain.run_step()
    copies = [await chain.attempt.get_committed().read_edge(index) for index in (1, 2, 3)]
    assert copies == [chain.edges[1], chain.edges[2], None]


async def test_only_a_job_with_a_token_counts_as_witnessed(create_chain):
    member = (chain := create_chain(is_relayed=True, witnessed_index=1)).members[1]
    member.start_job()
    assert member.witnessed_job_count == WITNESSED_JOB_COUNT
    for _ in range(2):
        chain.run_step()
        assert member.witnessed_job_count == WITNESSED_JOB_COUNT - 1


async def test_delayed_step_is_sent_once_and_not_after_the_end(create_chain):
    chain, ready_attempts = create_chain(), []
    chain.attempt.on_ready = ready_attempts.append
    chain.run_step()
    assert (ready_attempts, chain.sent_steps, chain.attempt.issued_at_s) == ([chain.attempt], [], math.inf)
    chain.attempt.send_steps()
    chain.attempt.send_steps()
    assert [step.position for step in chain.sent_steps] == [len(PROMPT)]
    chain.run_step()
    chain.attempt.end(None)
    chain.attempt.send_steps()
    assert (chain.token_ids, chain.sent_steps) == ([TOKEN_ID] * 2, [])


async def test_matrix_is_admissible_only_if_each_of_its_steps_is(create_chain):
    attempt, row = create_chain(is_relayed=True).attempt, encode_states(np.ones((1, 128)), "int16")

    def is_admissible(edge_index, *payloads):
        return attempt.is_matrix_admissible(create_frame(edge_index, [Step(TICKET_ID, 0, each) for each in payloads]))

    assert is_admissible(1, row, row * 2)
    assert not is_admissible(1, row, b"\xff" * len(row))
    assert not is_admissible(1, row[:2], row[2:] + row[:2], row[2:])
    assert not any(is_admissible(edge_index, row) for edge_index in (0, BLOCK_COUNT, 1000))


@pytest.mark.parametrize(("hop_cost", "expected"), [(0, True), (10**9, False)])
async def test_only_a_prompt_that_costs_more_than_a_hop_has_its_own_frame(
    create_chain, monkeypatch, hop_cost, expected
):
    monkeypatch.setattr("shardex.chain.frames.HOP_COST", hop_cost)
    chain = create_chain()
    assert chain.is_prefill == expected
    chain.run_step()
    assert not chain.is_prefill


def flip_last_tag(step):
    step.tags = step.tags[:-1] + bytes([step.tags[-1] ^ 1])


def drop_commitments(step):
    step.digests = step.tags = b""


FAULTS = {
    "commits to another input": {"alter_tensors": lambda step_input, output: (step_input + b"x", output)},
    "commits to another output": {"alter_tensors": lambda step_input, output: (step_input, output + b"x")},
    "sends an invalid tag": {"alter_step": flip_last_tag},
    "drops the commitments": {"alter_step": drop_commitments},
}


@pytest.mark.parametrize("is_relayed", [False, True])
@pytest.mark.parametrize("faulty_index", range(BLOCK_COUNT))
@pytest.mark.parametrize("fault", FAULTS)
async def test_bad_commitment_releases_no_token_and_keeps_the_earlier_ones(
    create_chain, is_relayed, faulty_index, fault
):
    chain = create_chain(is_relayed)
    chain.run_step()
    expected_digests = chain.attempt.get_committed().edge_digests
    chain.run_step(faulty_index, **FAULTS[fault])
    committed = chain.attempt.get_committed()
    assert (chain.token_ids, committed.token_count, committed.edge_digests) == ([TOKEN_ID], 3, expected_digests)
    assert chain.attempt.ended.result()
    assert chain.members[faulty_index].relayed_job_count
    avoided_indices = [index for index, member in enumerate(chain.members) if member.backoff_until_s]
    assert avoided_indices == ([faulty_index] if is_relayed else [])


async def test_output_outside_the_range_avoids_every_member_that_could_cause_it(create_chain):
    chain = create_chain(is_relayed=True)
    payload = encode_states(np.full((len(PROMPT), 128), 1e6), "int16")
    chain.run_step(2, alter_step=lambda step: setattr(step, "payload", payload))
    assert "outside the manifest's range" in str(chain.attempt.ended.result())
    assert "member" not in str(chain.attempt.ended.result())
    assert [bool(member.backoff_until_s) for member in chain.members] == [True, True, True, False]


@pytest.mark.parametrize(
    ("field", "value"),
    [("payload", b"short"), ("payload", bytes(512) + b"\xff" * 4), ("payload", bytes(1032)), ("position", 3)],
    ids=["truncated", "outside the vocabulary", "two rows", "wrong position"],
)
async def test_malformed_token_fails_the_attempt(create_chain, field, value):
    chain = create_chain()
    chain.run_step(3, alter_step=lambda step: setattr(step, field, value))
    assert chain.token_ids == []
    assert "block_index=3" in str(chain.attempt.ended.result())


async def test_nan_on_a_relayed_edge_is_not_forwarded(create_chain):
    chain = create_chain(is_relayed=True)
    payload = encode_states(np.full((3, 128), np.nan), "int16")
    chain.run_step(1, lambda step_input, _: (step_input, payload), lambda step: setattr(step, "payload", payload))
    assert "outside the manifest's range" in str(chain.attempt.ended.result())
    assert chain.sent_steps == []


async def test_colluders_cannot_bypass_their_relayed_edge(create_chain):
    chain = create_chain(is_relayed=True)
    chain.attempt.ticket.relayed_edges[2] = False  # What the members act on; the attempt has read its own copy.
    chain.run_step()
    assert chain.token_ids == []
    assert "edge_index=2" in str(chain.attempt.ended.result())


@pytest.mark.parametrize(("is_relayed", "expected_indices"), [(False, []), (True, [1])])
async def test_refusal_of_an_input_avoids_the_member_only_if_the_edge_was_relayed(
    create_chain, is_relayed, expected_indices
):
    chain = create_chain(is_relayed)
    chain.attempt.handle_failure("member-1", JobFailed(TICKET_ID, FailureCause.INPUT, "invalid input"))
    assert [index for index, member in enumerate(chain.members) if member.backoff_until_s] == expected_indices
    assert str(chain.attempt.ended.result()) == "the input of block_index=1 was refused: invalid input"


@pytest.mark.parametrize(
    ("cause", "is_relayed", "interval_s", "expected_indices"),
    [
        (FailureCause.INPUT, True, 6, [1]),
        (FailureCause.INPUT, False, 6, []),
        (FailureCause.BUSY, False, 6, [1]),
        (FailureCause.BUSY, False, 1, []),
        (FailureCause.BUSY, False, 400, []),
        (FailureCause.FULL, False, 200, []),
        (FailureCause.FULL, False, 290, [1]),
    ],
)
async def test_member_is_failing_from_lasting_failures_until_a_complete_job(
    create_chain, monkeypatch, cause, is_relayed, interval_s, expected_indices
):
    histories = [FailureHistory() for _ in range(BLOCK_COUNT)]

    def create_next_chain():
        chain = create_chain(is_relayed)
        for member, history in zip(chain.members, histories, strict=True):
            member.failures = history
        return chain

    for now_s in range(0, (4 if interval_s == 290 else 3) * interval_s, interval_s):
        monkeypatch.setattr("shardex.gateway.scheduler.running.attempt.get_monotonic_s", lambda now_s=now_s: now_s)
        create_next_chain().attempt.handle_failure("member-1", JobFailed(TICKET_ID, cause, ""))
    assert [index for index, history in enumerate(histories) if history.is_failing(now_s)] == expected_indices
    assert not histories[1].is_failing(now_s + FAILURE_MEMORY_S)
    chain = create_next_chain()
    for _ in range(3):
        assert histories[1].is_failing(now_s) == bool(expected_indices)
        chain.run_step()
    assert not histories[1].is_failing(now_s)


async def test_full_member_is_an_overload(create_chain):
    chain = create_chain()
    chain.attempt.handle_failure("member-2", JobFailed(TICKET_ID, FailureCause.FULL, "no memory"))
    assert isinstance(chain.attempt.ended.result(), OverloadedError)


async def test_member_outside_the_route_is_ignored(create_chain):
    chain = create_chain()
    assert not chain.attempt.handle_failure("stranger", JobFailed(TICKET_ID, FailureCause.BUSY, ""))
    assert not chain.attempt.handle_step("stranger", 4, chain.sent_steps[0])
    assert not chain.attempt.ended.done()


async def test_position_that_was_not_issued_is_not_committed(create_chain):
    """Its receipt would match no copy of the first edge, so the check of the whole job would be excused."""
    chain = create_chain(select_token=mock.AsyncMock(return_value=TOKEN_ID))
    chain.run_step()
    chain.sent_steps.append(Step(TICKET_ID, len(PROMPT), TOKEN_ID.to_bytes(4, "little")))  # Invented by block 0.
    chain.run_step(0, alter_tensors=lambda _, output: (b"", output))
    await asyncio.sleep(0)  # The pending selections end.
    committed = chain.attempt.get_committed()
    assert compute_digest(await committed.read_edge(0), TICKET_ID) == committed.edge_digests[0]
    assert committed.token_count == len(PROMPT)
    assert chain.attempt.ended.result()


@pytest.mark.parametrize("has_committed", [False, True])
async def test_missing_prefix_avoids_the_member_only_after_a_commitment(create_chain, has_committed):
    chain = create_chain()
    if has_committed:
        chain.run_step()
    chain.attempt.ticket = replace(chain.attempt.ticket, cached_token_count=2)
    chain.attempt.handle_failure("member-1", JobFailed(TICKET_ID, FailureCause.NO_PREFIX, "evicted"))
    assert bool(chain.members[1].backoff_until_s) == has_committed


async def test_inadmissible_output_makes_its_member_witnessed_and_the_next_one_is_evidence(create_chain):
    def send_nan(step):
        step.payload = b"\xff" * len(step.payload)

    async def read_rejected_edges(chain):
        chain.run_step()
        chain.run_step(faulty_index=1, alter_step=send_nan)
        block_index, rejected = chain.attempt.rejected_job
        assert (block_index, rejected.token_count, chain.attempt.committed_count) == (1, 4, 3)
        return [await rejected.read_edge(index) for index in (1, 2)]

    chain = create_chain(is_relayed=True)
    assert await read_rejected_edges(chain) == [None, None]
    assert [member.is_witnessed for member in chain.members] == [False, True, False, False]
    chain = create_chain(is_relayed=True, witnessed_index=1)
    assert await read_rejected_edges(chain) == [
        chain.edges[1],
        chain.edges[2][: len(chain.edges[1]) * 3 // 4] + b"\xff" * (len(chain.edges[1]) // 4),
    ]
