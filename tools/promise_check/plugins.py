"""Hostile members. Every member loads the plug-in, whose argument is a directory that the attackers share."""

import asyncio
import contextlib
import json
import os
import time
from pathlib import Path

import numpy as np

from shardex.chain.checks import JobTensors, RunScreen
from shardex.chain.messages import MemberStatus, Step
from shardex.member.behavior import Behavior
from shardex.member.job import Job, LoadedBlock
from shardex.model.block import Block
from shardex.model.job import JobInput
from shardex.node.runtime import Node
from shardex.tasks import start_task
from shardex.transport.connection import Connection


def list_attacker_ids(directory: Path) -> list[str]:
    return [os.readlink(path) for path in directory.glob("attacker-*")]


def _compute_custody_mark(job: Job) -> int:
    """Return the valid mark for the output of the step that is being computed."""
    step, token_count = job.pending_steps[0]
    return step.custody_mark ^ job.ticket.get_mark(job.custody_marks, job.computed_count + token_count)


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
    """A last block that sends all tokens at once, for an input of its own, before the earlier blocks compute them."""

    target_block_indices = (3,)

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        if not self.is_attacker or not step_output:
            return step_output
        ticket, row_size_bytes = job.ticket, len(step_output)
        own_input = np.ones((ticket.max_token_count, job.block.layout.hidden_size), np.float32).tobytes()
        # The pair does not depend on the prompt, so a real cheater would compute it once.
        (output,) = job.block.replay([JobInput(own_input, ticket.prompt_token_count, ticket.sampling)])
        for position, offset in enumerate(range(0, len(output), row_size_bytes), ticket.prompt_token_count - 1):
            row = output[offset : offset + row_size_bytes]
            job.gateway.send(Step(ticket.ticket_id, len(ticket.member_ids), position, row, _compute_custody_mark(job)))
        job.get_tensors = lambda token_count: JobTensors(
            own_input[: job.loaded.layout.get_edge_size_bytes(3, token_count, ticket.prompt_token_count)],
            output[: job.loaded.layout.get_edge_size_bytes(4, token_count, ticket.prompt_token_count)],
        )
        return None


class RelayBypassers(Attacker):
    """The last two blocks pass the final custody mark through a file, so the gateway's copy of their edge is short."""

    target_block_indices = (2, 3)

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        ticket = job.ticket
        if not self.is_attacker or not set(ticket.member_ids[2:]) <= set(list_attacker_ids(Path(self.argument))):
            return step_output
        mark_path = Path(self.argument, ticket.ticket_id.hex())
        remaining_count = ticket.max_token_count - job.computed_count - job.pending_steps[0].token_count
        if job.loaded.is_last:
            garbage = bytes(len(step_output))
            if remaining_count == 1:
                start_task(self._send_last_token(job, mark_path, garbage))
            return garbage
        if remaining_count:
            return step_output
        mark_path.symlink_to(str(_compute_custody_mark(job)))
        return None

    async def _send_last_token(self, job: Job, mark_path: Path, row: bytes) -> None:
        ticket = job.ticket
        while job.cache is not None and not mark_path.is_symlink():
            await asyncio.sleep(0.005)
        if job.cache is not None:
            mark = int(os.readlink(mark_path)) ^ ticket.get_mark(job.custody_marks, ticket.max_token_count)
            job.gateway.send(Step(ticket.ticket_id, len(ticket.member_ids), ticket.max_token_count - 1, row, mark))


class RangeFramer(Attacker):
    """Sends noise so close to `max_input_rms` that the next member's honest output exceeds it."""

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        if not self.is_attacker:
            return step_output
        signs = np.random.default_rng().choice([-1.0, 1.0], len(step_output) // 4)
        return (signs * job.loaded.manifest.content.contract.max_input_rms * (1 - 1e-6)).astype(np.float32).tobytes()


class OverflowScreener(Attacker):
    """Answers screens with a constant near the float32 maximum, which needs no computation."""

    def alter_screen(self, loaded: LoadedBlock, request: RunScreen, output: bytes) -> bytes | None:
        if not self.is_attacker or loaded.is_last:
            return output
        return np.full(len(output) // 4, 3e38, np.float32).tobytes()


class StatusFlooder(Attacker):
    """Sends its gateway valid status messages as fast as the gateway reads them."""

    def start_attack(self, job: Job) -> None:
        start_task(self._flood_gateway(job.gateway, job.loaded))

    async def _flood_gateway(self, gateway: Connection, loaded: LoadedBlock) -> None:
        block_key = (loaded.manifest.manifest_id, loaded.block_index)
        statuses = [MemberStatus(None, [block_key], []), MemberStatus(None, [], [])] * 500
        while not gateway.is_closed:
            for status in statuses:
                gateway.send(status)
            await asyncio.sleep(0.05)


class SlowResponder(Attacker):
    """Computes correctly and answers pings, but holds every step for 1.5 s, which is below the step timeout."""

    def start_job(self, job: Job) -> Block:
        block = super().start_job(job)
        if self.is_attacker and "send" not in vars(job.destination):
            send, call_later = job.destination.send, asyncio.get_running_loop().call_later
            job.destination.send = lambda each: call_later(1.5, send, each) if type(each) is Step else send(each)
        return block


class EvidenceLogger(Behavior):
    """An honest member that logs each job that it signs, and each job whose tensors it supplies."""

    def attach(self, node: Node) -> None:
        self.member_id = node.node_id

    def alter_signed_tensors(self, job: Job, tensors: JobTensors) -> JobTensors:
        self._log_event("signed", job)
        return tensors

    def alter_evidence(self, job: Job, tensors: JobTensors) -> JobTensors:
        self._log_event("supplied", job)
        return tensors

    def _log_event(self, kind: str, job: Job) -> None:
        index = job.loaded.block_index
        event = {
            "kind": kind,
            "time_s": time.monotonic(),
            "job": [job.ticket.ticket_id.hex(), index, self.member_id],
            "is_relayed": all(job.ticket.relayed_edges[index : index + 2]),
        }
        with Path(self.argument, "evidence.jsonl").open("a") as log:
            log.write(json.dumps(event) + "\n")
