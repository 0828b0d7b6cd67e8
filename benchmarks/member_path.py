"""A member's CPU time outside its kernels, per prompt and per frame of tokens: TLS, checks, commitments and the spool.

Example: python -m benchmarks.member_path --streams 20

A child process runs a `tiny` model's second block behind a real endpoint. Both of its edges lead to this process, which
sends a frame once the previous one has returned. The prompts have 1,155 rows.
"""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

import numpy as np
import uvloop

from shardex.chain.frames import Frame, FrameOutbox
from shardex.chain.hop_times import HopTimes
from shardex.chain.layout import ChainLayout
from shardex.chain.messages import ReleaseJobs, Step
from shardex.chain.spool import Spool
from shardex.chain.ticket import Ticket, TicketVerifier, seal_ticket
from shardex.member.behavior import Behavior
from shardex.member.job import LoadedBlock
from shardex.member.runner import GatewaySession, JobRunner
from shardex.model.checkpoints.packing import pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.job import Sampling
from shardex.model.kernels.launch import Program
from shardex.model.standin import write_standin
from shardex.model.wire import encode_states
from shardex.node.config import NodeConfig
from shardex.node.memory import raise_heap_thresholds
from shardex.transport.messages import NodeAddress, Request
from shardex.trust.identity import Identity, Role
from shardex.trust.state import TrustState
from tests.api.harness import open_endpoint

PROMPT_TOKEN_COUNT = 1155
FRAME_COUNT = 100
ROUND_COUNT = 7
BLOCK_INDEX = 1
SESSION_KEY = bytes(32)


class GetOverhead(Request[float]):
    """The member's CPU seconds outside its kernels."""


async def run_member(directory, manifest, identity, pipe):
    kernel_s, run_kernels = 0.0, Program._run_thread

    def time_kernels(*arguments):
        nonlocal kernel_s
        started_at_s = time.process_time()
        run_kernels(*arguments)
        kernel_s += time.process_time() - started_at_s

    async def get_overhead_s(*_):
        return time.process_time() - kernel_s

    Program._run_thread, content, sessions = time_kernels, manifest.content, {}
    block = Block(content, BLOCK_INDEX, read_tensors(read_block_file(directory, content, BLOCK_INDEX)))
    blocks = {(manifest.manifest_id, BLOCK_INDEX): LoadedBlock(manifest, BLOCK_INDEX, block, ChainLayout(content))}
    (trust := TrustState()).extend_lease(trust.get_time_s() + 3600)
    raise_heap_thresholds()
    with open_endpoint(identity) as endpoint:
        config = NodeConfig(role=Role.MEMBER, coordinators=["host:1"])
        node = mock.Mock(config=config, identity=identity, endpoint=endpoint, trust=trust)
        runner = JobRunner(node, Behavior(), blocks, sessions, None, Spool(directory / "spool", 1 << 30))

        def add_session(connection):
            runner.scheduler_id = connection.peer_id
            sessions[connection.peer_id] = GatewaySession(connection, TicketVerifier(SESSION_KEY), set())

        endpoint.on_connect(add_session)
        endpoint.on_request(GetOverhead, get_overhead_s, Role.GATEWAY)
        pipe.send(await endpoint.listen("127.0.0.1", 0))
        await asyncio.Event().wait()


async def measure_overheads_us(manifest, address, stream_count):
    """Return the medians per prompt and per frame."""
    rows = encode_states(np.random.default_rng(0).normal(size=(PROMPT_TOKEN_COUNT, 128)), "int16")
    row, frames, outbox, sequences = (
        rows[: len(rows) // PROMPT_TOKEN_COUNT],
        asyncio.Queue(),
        FrameOutbox(),
        itertools.count(1),
    )
    prompts_s, frames_s, gateway = [], [], Identity.generate()

    async def run_steps(steps, is_prefill):
        for step in steps:
            outbox.add_step(connection, BLOCK_INDEX, step, is_prefill)
        missing_bytes = sum(len(step.payload) for step in steps)
        while missing_bytes:
            missing_bytes -= len((await frames.get()).rows)
        await asyncio.sleep(0.002)  # A member leaves a frame that directly follows another to its next turn.

    with open_endpoint(gateway) as endpoint:
        endpoint.on_message(Frame, lambda _, frame: frames.put_nowait(frame), Role.GATEWAY)
        endpoint.on_message(HopTimes, lambda *_: None, Role.GATEWAY)
        connection = await endpoint.connect(address.host, address.port)
        for _ in range(ROUND_COUNT):
            ticket_ids, started_s = (
                [os.urandom(16) for _ in range(stream_count)],
                await connection.call(GetOverhead(), 5),
            )
            for ticket_id in ticket_ids:
                route = [address.node_id] * 4, [next(sequences)] * 4, [True] * 5
                counts = PROMPT_TOKEN_COUNT, PROMPT_TOKEN_COUNT + FRAME_COUNT
                ticket = Ticket(ticket_id, manifest.manifest_id, *counts, Sampling(), *route, 0.1, max_decode_wait_s=1)
                sealed, _ = seal_ticket(ticket, gateway.node_id, [SESSION_KEY] * 4)
                await run_steps([Step(ticket_id, 0, rows, bytes(32), bytes(16), sealed)], True)
            prompted_s = await connection.call(GetOverhead(), 5)
            for position in range(PROMPT_TOKEN_COUNT, PROMPT_TOKEN_COUNT + FRAME_COUNT):
                await run_steps([Step(each, position, row, bytes(32), bytes(16)) for each in ticket_ids], False)
            frames_s.append((await connection.call(GetOverhead(), 5) - prompted_s) / FRAME_COUNT)
            prompts_s.append((prompted_s - started_s) / stream_count)
            connection.send(ReleaseJobs(ticket_ids))
    return 1e6 * statistics.median(prompts_s), 1e6 * statistics.median(frames_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--streams", type=int, default=20, help="The steps of each frame.")
    stream_count = parser.parse_args().streams
    with tempfile.TemporaryDirectory() as path:
        write_standin(directory := Path(path), "tiny", 0)
        manifest, identity = pack_model(directory, "standin", Identity.generate()).manifest, Identity.generate()
        receiver, sender = multiprocessing.Pipe(duplex=False)
        member = multiprocessing.get_context("fork").Process(
            target=lambda: uvloop.run(run_member(directory, manifest, identity, sender)), daemon=True
        )
        member.start()
        sender.close()
        address = NodeAddress(identity.node_id, "127.0.0.1", receiver.recv())
        prompt_us, frame_us = uvloop.run(measure_overheads_us(manifest, address, stream_count))
        member.kill()
    print(f"outside the kernels: {prompt_us:.0f} us per prompt, {frame_us:.0f} us per frame of {stream_count} tokens")


if __name__ == "__main__":
    main()
