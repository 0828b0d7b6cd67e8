"""A scheduler's CPU time per token, from a last member's frame to the next frame for the first, without sockets.

Example: python -m benchmarks.frame_path --streams 500 --chains 14

The attempts, generations, admission and sinks are real. The members commit to constant rows, which is not timed.
Other memory is read between frames, because a gateway's other work evicts its streams from the core's caches.
"""

import argparse
import asyncio
import itertools
import os
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
import uvloop
from blake3 import blake3

from shardex.chain.commitments import compute_tag
from shardex.chain.frames import create_frame, list_steps
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import Step
from shardex.chain.ticket import TicketVerifier
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import Route
from shardex.gateway.scheduler.running.chains import Chains
from shardex.gateway.scheduler.running.generation import Generation
from shardex.gateway.scheduler.serving.outbox import TickOutbox
from shardex.gateway.scheduler.serving.sink import MessageSink
from shardex.gateway.streams.messages import OpenStream
from shardex.gateway.streams.ticks import Ticker
from shardex.model.checkpoints.packing import pack_model
from shardex.model.job import Sampling
from shardex.model.standin import write_standin
from shardex.node.config import NodeConfig
from shardex.trust.identity import Identity, Role
from shardex.trust.state import TrustState

BLOCK_COUNT = 6
STANDIN_INDEX = 2  # It has BLOCK_COUNT blocks.
TOKEN_COUNT = 100
FRONTEND_COUNT = 60


class ScriptedChain:
    """It is the connection of all its members."""

    def __init__(self, row_size_bytes):
        self.members = [MemberState(os.urandom(32).hex()) for _ in range(BLOCK_COUNT)]
        for member in self.members:
            member.session_key, member.connection = os.urandom(32), self
        self.peer_id, self.frames = self.members[-1].member_id, []
        self._jobs, self._row = {}, bytes(row_size_bytes)

    def queue_message(self, frame, _priority):
        self.frames.append(frame)

    def send(self, _message):
        """The ends of jobs change nothing here."""

    def flush(self):
        """The frames wait for `run_frames`."""

    def run_frames(self):
        frames, self.frames = self.frames, []
        return create_frame(BLOCK_COUNT, [self._run_step(step) for frame in frames for step in list_steps(frame)])

    def _run_step(self, step):
        if step.ticket:
            verifiers = [TicketVerifier(member.session_key) for member in self.members]
            job_keys = [verifier.verify_ticket(step.ticket, index)[1] for index, verifier in enumerate(verifiers)]
            self._jobs[step.ticket_id] = job_keys, blake3(step.ticket_id), blake3(step.ticket_id)
        job_keys, first_hasher, last_hasher = self._jobs[step.ticket_id]
        digests = [first_hasher.update(step.payload).digest(), *[bytes(32)] * (BLOCK_COUNT - 1)]
        digests.append(last_hasher.update(self._row).digest())
        tags = [
            compute_tag(job_key, step.position + 1, b"".join(digests[index : index + 2]))
            for index, job_key in enumerate(job_keys)
        ]
        return Step(step.ticket_id, step.position, self._row, b"".join(digests[1:]), b"".join(tags))


async def start_stream(chains, model, outbox, stream_id):
    request = GenerationRequest(str(stream_id), "account", model.manifest, [1], 2 * TOKEN_COUNT, Sampling())
    opening = OpenStream(stream_id, "", "", [1], request.max_tokens, Sampling(), False, False, False, [], None, [])
    chains.admission.admit_request(request, model)
    sink = MessageSink(opening, "", b"", outbox)
    sink.watch_sent_count = lambda: None  # No front end closes the stream when the benchmark cancels it.
    generation = Generation(request, model, chains, sink)
    task = asyncio.create_task(generation.run(mock.AsyncMock(update_attempt=mock.Mock()), mock.AsyncMock()))
    await asyncio.sleep(0)
    assert not task.done(), task.exception()
    return generation, task


async def measure_token_us(directory, stream_count, chain_count):
    write_standin(directory, "tiny", STANDIN_INDEX)
    manifest = pack_model(directory, "standin", Identity.generate()).manifest
    model, trust = Model(manifest, ChainLayout(manifest.content)), TrustState()
    assert model.layout.block_count == BLOCK_COUNT
    trust.extend_lease(trust.get_time_s() + 3600)
    scripted_chains = [ScriptedChain(model.layout.row_sizes_bytes[-1]) for _ in range(chain_count)]
    routes = itertools.cycle(each.members for each in scripted_chains)
    router = mock.Mock(select_members=lambda *_: next(routes))
    router.create_route = lambda _, members, *__: Route(members, [True, *[False] * (BLOCK_COUNT - 1), True], 0.0)
    config = NodeConfig(role=Role.GATEWAY, drafting="off")
    node = mock.Mock(data_directory=directory, config=config, trust=trust, node_id="gateway")
    admission = AdmissionControl(Deadlines())
    planner = admission.planner  # It admits every request, and its frames wait for the loop below.
    planner.require_room = planner.is_paced = planner.get_pacing_interval_s = lambda *_: 100.0
    admission.limit.max_level = 1e6
    chains = Chains(node, mock.Mock(), router, mock.Mock(open_attempt=lambda _: os.urandom(16)), admission)
    channel, ticker = SimpleNamespace(send=lambda _: None, is_closed=False), Ticker(lambda: stream_count)
    outboxes = [TickOutbox(channel, ticker) for _ in range(FRONTEND_COUNT)]
    streams = [await start_stream(chains, model, outboxes[each % FRONTEND_COUNT], each) for each in range(stream_count)]
    other_memory, durations_s = np.ones(1 << 19), []
    for _ in range(TOKEN_COUNT):
        started_at_s = time.thread_time()
        for route in planner.routes.values():
            while route.queue.steps:
                admission._send_frame(route)
        chains._outbox.flush()
        duration_s = time.thread_time() - started_at_s
        for chain in scripted_chains:
            frame = chain.run_frames()
            other_memory.sum()
            started_at_s = time.thread_time()
            chains._handle_frame(chain, frame)
            duration_s += time.thread_time() - started_at_s
        durations_s.append(duration_s)
        ticker._end_tick()
    assert all(len(generation.token_ids) == TOKEN_COUNT for generation, _ in streams)
    token_us = 1e6 * np.median(durations_s) / stream_count
    print(f"{stream_count} streams on {chain_count} chains: {token_us:.1f} us per token")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--streams", type=int, default=500)
    parser.add_argument("--chains", type=int, default=14)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure_token_us(Path(directory), arguments.streams, arguments.chains))


if __name__ == "__main__":
    main()
