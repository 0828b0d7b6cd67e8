"""Hostile members. Every member loads the plug-in, whose argument is a directory that the attackers share."""

import asyncio
import collections
import contextlib
import json
import os
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from shardex.chain.checks import FetchEdge, RunScreen
from shardex.chain.frames import Frame, create_frame
from shardex.chain.layout import JobSize
from shardex.chain.messages import MemberStatus, Step
from shardex.chain.ticket import Ticket
from shardex.member.behavior import Behavior
from shardex.member.job import Job, LoadedBlock
from shardex.model.execution.block import Block
from shardex.node.runtime import Node
from shardex.tasks import start_task
from shardex.testing.behaviors.cheater import copy_output
from shardex.transport.connection import Connection

LOG_INTERVAL_S = 0.25  # Between the logged steps of one job.
PASS_DURATION_S = 0.01
PROMPT_KEY_TOKEN_COUNT = 8  # They identify the request that a job belongs to.


def list_attacker_ids(directory: Path) -> list[str]:
    return [os.readlink(path) for path in directory.glob("attacker-*")]


class Attacker(Behavior):
    """The first member that gets a job in each of `target_block_indices` attacks; all others stay honest."""

    target_block_indices: tuple[int, ...] = (1,)

    def attach(self, node: Node) -> None:
        self.node = node
        self.is_attacker = False

    def start_job(self, job: Job) -> Block:
        if not self.is_attacker and job.loaded.block_index in self.target_block_indices:
            with contextlib.suppress(FileExistsError):
                Path(self.argument, f"attacker-{job.loaded.block_index}").symlink_to(self.node.node_id)
                self.is_attacker = True
                self.start_attack(job)
        return job.block

    def start_attack(self, job: Job) -> None:
        """Receive the attacker's first job."""


class EarlyResponder(Attacker):
    """A last block that repeats its first token at every position, before the earlier blocks commit to those."""

    target_block_indices = (3,)

    def alter_steps(self, job: Job, step: Step) -> list[Step]:
        if not self.is_attacker or not step.tags:
            return [step]
        return [replace(step, position=position) for position in range(step.position, job.ticket.max_token_count)]


class RangeFramer(Attacker):
    """Sends noise so close to `max_input_rms` that the next member's honest output exceeds it."""

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        if not self.is_attacker:
            return step_output
        output, states, _ = copy_output(job.loaded, step_output)
        signs = np.random.default_rng().choice([-1.0, 1.0], states.shape)
        states[:] = signs * job.loaded.manifest.content.contract.max_input_rms * (1 - 1e-6)
        return bytes(output)


class OverflowScreener(Attacker):
    """Answers screens with a constant near the float32 maximum, which needs no computation."""

    def alter_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> bytes | None:
        if not self.is_attacker or loaded.is_last:
            return output
        altered, states, _ = copy_output(loaded, output)
        states[:] = 3e38
        return bytes(altered)


class StatusFlooder(Attacker):
    """Sends its gateway valid status messages as fast as the gateway reads them."""

    def start_attack(self, job: Job) -> None:
        start_task(self._flood_gateway(job.gateway, job.loaded))

    async def _flood_gateway(self, gateway: Connection, loaded: LoadedBlock) -> None:
        block_key = (loaded.manifest.manifest_id, loaded.block_index)
        statuses = [MemberStatus(None, keys, [], JobSize(1 << 30, 1 << 30)) for keys in ([block_key], [])] * 500
        while not gateway.is_closed:
            for status in statuses:
                gateway.send(status)
            await asyncio.sleep(0.05)


class SlowResponder(Attacker):
    """Computes correctly and answers pings, but holds every step for 1.5 s, which is below the step timeout."""

    def alter_steps(self, job: Job, step: Step) -> list[Step]:
        if not self.is_attacker:
            return [step]
        frame = create_frame(job.loaded.block_index + 1, [step])
        asyncio.get_running_loop().call_later(1.5, self._send_oldest_frame)
        self._held_frames.append((job.destination, frame))
        return []

    def attach(self, node: Node) -> None:
        super().attach(node)
        self._held_frames: collections.deque[tuple[Connection, Frame]] = collections.deque()

    def _send_oldest_frame(self) -> None:
        """Timers that expire together may run in any order."""
        destination, frame = self._held_frames.popleft()
        destination.send(frame)


class EvidenceLogger(Behavior):
    """An honest member that logs each job that it starts, and each job whose output edge it supplies."""

    def attach(self, node: Node) -> None:
        self._tickets: dict[bytes, Ticket] = {}

    def start_job(self, job: Job) -> Block:
        self._tickets[job.ticket.ticket_id] = job.ticket
        self._log_event("started", job.ticket, job.loaded.block_index)
        return job.block

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        if request.edge_index:
            self._log_event("supplied", self._tickets[request.ticket_id], request.edge_index - 1)
        return tensor

    def _log_event(self, kind: str, ticket: Ticket, block_index: int) -> None:
        event = {
            "kind": kind,
            "time_s": time.monotonic(),
            "job": [ticket.ticket_id.hex(), block_index, ticket.member_ids[block_index]],
            "is_relayed": ticket.relayed_edges[block_index + 1],
        }
        with Path(self.argument, "evidence.jsonl").open("a") as log:
            log.write(json.dumps(event) + "\n")


class AttemptLogger(Behavior):
    """An honest member that logs its tickets, its steps and the edges that it supplies.

    A pass with a long job takes PASS_DURATION_S more, so that streams last without saturating the machine.
    """

    def attach(self, node: Node) -> None:
        self._logged_at_s: dict[bytes, float] = {}  # By ticket ID.
        self._slept_at_s = 0.0

    def start_job(self, job: Job) -> Block:
        names = ("manifest_id", "prompt_token_count", "member_ids", "relayed_edges")
        ticket = {name: getattr(job.ticket, name) for name in names}
        source_id = job.ticket.prefix_ticket_id.hex() if job.ticket.is_resumed else ""
        self._log_event(job.ticket.ticket_id, ticket=ticket | {"source_id": source_id})
        return job.block

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        ticket, now_s = job.ticket, time.monotonic()
        if now_s >= self._logged_at_s.get(ticket.ticket_id, 0) + LOG_INTERVAL_S:
            self._logged_at_s[ticket.ticket_id] = now_s
            has_prompt = job.loaded.block_index == job.computed_count == 0
            self._log_event(
                ticket.ticket_id,
                prompt_key=np.frombuffer(step_input, np.uint32)[:PROMPT_KEY_TOKEN_COUNT].tolist() if has_prompt else [],
                output_size_bytes=0 if job.loaded.is_last else len(step_output),
            )
        is_long = ticket.max_token_count - ticket.prompt_token_count > 8
        if is_long and now_s >= self._slept_at_s + PASS_DURATION_S:
            time.sleep(PASS_DURATION_S)
            self._slept_at_s = time.monotonic()
        return step_output

    def alter_evidence(self, request: FetchEdge, tensor: bytes) -> bytes:
        self._log_event(request.ticket_id, edge_index=request.edge_index, end_bytes=request.offset_bytes + len(tensor))
        return tensor

    def _log_event(self, ticket_id: bytes, **fields: object) -> None:
        with Path(self.argument, "attempts.jsonl").open("a") as log:
            log.write(json.dumps({"id": ticket_id.hex(), "time_s": time.monotonic(), **fields}) + "\n")
