"""A frame that stays in columns has the same effect as its steps, which a member with a behavior runs one by one."""

import asyncio
import random
from unittest import mock

import msgspec
import pytest

from shardex.chain.frames import Frame, create_frame, list_steps
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket, TicketVerifier, seal_ticket
from shardex.member.behavior import Behavior
from shardex.member.job import LoadedBlock
from shardex.member.runner import GatewaySession, JobRunner
from shardex.model.execution.block import Block
from shardex.model.job import Sampling
from shardex.model.reference import open_model
from shardex.model.standin import write_standin
from shardex.node.config import NodeConfig
from shardex.trust.identity import Role

BLOCK_COUNT = 4
SESSION_KEY = bytes(32)
MEMBER_IDS = [f"member-{index}" for index in range(BLOCK_COUNT)]


class HonestBehavior(Behavior):
    pass


@pytest.fixture(scope="module")
def blocks(tmp_path_factory):
    write_standin(directory := tmp_path_factory.mktemp("standin"), "tiny", 0)
    content, tensors = open_model(directory, BLOCK_COUNT)
    return [Block(content, index, tensors) for index in range(BLOCK_COUNT)]


def create_connection(peer_id):
    return mock.Mock(peer_id=peer_id, received_at_s=0.0, read_min_round_trip_s=float)


class Member:
    def __init__(self, block, behavior, directory):
        index, self.spool = block.block_index, Spool(directory, 1 << 30)
        connections = {peer_id: create_connection(peer_id) for peer_id in ["gateway", *MEMBER_IDS]}
        self.source, _, self.destination = map(connections.get, ["gateway", *MEMBER_IDS, "gateway"][index : index + 3])
        node = mock.Mock(config=NodeConfig(role=Role.MEMBER, coordinators=["host:1"]))
        node.identity.node_id = MEMBER_IDS[index]
        loaded = {("model", index): LoadedBlock(mock.Mock(), index, block, ChainLayout(block.manifest))}
        sessions = {"gateway": GatewaySession(connections["gateway"], TicketVerifier(SESSION_KEY), set())}
        self.runner = JobRunner(node, behavior, loaded, sessions, mock.Mock(connections=connections), self.spool)
        self.runner.scheduler_id = "gateway"
        self.runner.forwarder.forward_frame = mock.Mock(wraps=self.runner.forwarder.forward_frame)

    async def run_steps(self, edge_index, steps):
        self.destination.reset_mock()
        content = msgspec.msgpack.encode(create_frame(edge_index, steps))
        self.runner._handle_frame(self.source, msgspec.msgpack.decode(content, type=Frame))
        async with asyncio.timeout(60):
            while any(job.computed_count < job.received_count for job in self.runner.jobs.values()):
                await asyncio.sleep(0)
        return [step for call in self.destination.queue_message.call_args_list for step in list_steps(call.args[0])]


async def run_requests(members, seed):
    """Return the steps on every edge, and then the bytes in every spool."""
    generator, history, steps, tickets = random.Random(seed), [], [], {}
    for round_index in range(12):
        for _ in range(generator.choice([0, 1, 12]) if round_index < 6 else 0):
            sequence, prompt_count = len(tickets) + 1, generator.choice([1, 2, 30, 60])
            sampling = Sampling(generator.choice([0.0, 0.8]), 1.0, sequence)
            route = MEMBER_IDS, [sequence] * BLOCK_COUNT, [True, False, False, False, True]
            counts = prompt_count, prompt_count + generator.randrange(6)
            ticket = tickets[bytes([sequence])] = Ticket(bytes([sequence]), "model", *counts, sampling, *route, 10.0)
            payload = b"".join(generator.randrange(1024).to_bytes(4, "little") for _ in range(prompt_count))
            sealed, _ = seal_ticket(ticket, "gateway", [SESSION_KEY] * BLOCK_COUNT)
            steps.append(Step(ticket.ticket_id, 0, payload, ticket=sealed))
        for edge_index, member in enumerate(members if steps else ()):
            history.append(steps := await member.run_steps(edge_index, steps))
        steps = [Step(step.ticket_id, step.position + 1, step.payload[-4:]) for step in steps]
        steps = [step for step in steps if step.position < tickets[step.ticket_id].max_token_count]
    for index, member in enumerate(members):
        assert not member.runner.jobs
        for key in [(ticket_id, edge_index) for ticket_id in tickets for edge_index in (index, index + 1)]:
            history.append(await member.spool.read_edge(*key, member.spool.get_edge_size_bytes(*key)))
        member.spool.close_segment()
    return history


@pytest.mark.parametrize("seed", range(5))
async def test_outputs_commitments_and_evidence_are_those_of_single_steps(blocks, tmp_path, monkeypatch, seed):
    monkeypatch.setattr("shardex.member.batcher.Batcher._wait_for_turn", lambda _: None, raising=False)
    histories = []
    for name, behavior in [("columns", Behavior()), ("steps", HonestBehavior())]:
        members = [Member(block, behavior, tmp_path / f"{name}-{block.block_index}") for block in blocks]
        histories.append(await run_requests(members, seed))
        assert all(member.runner.forwarder.forward_frame.called == (name == "columns") for member in members[1:])
    assert histories[0] == histories[1]
