"""Whole jobs that a member computes from a given input: screens and probes."""

import asyncio
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext

from shardex.audit.probe import create_probe_input
from shardex.chain.checks import SCREEN_SALT, RunProbe, RunScreen
from shardex.chain.layout import BlockKey
from shardex.errors import InvalidInputError, NotFoundError, UnavailableError
from shardex.ledger.receipt import compute_digest, sign_receipt
from shardex.member.batcher import MAX_INLINE_COST
from shardex.member.behavior import Behavior
from shardex.member.job import LoadedBlock
from shardex.model.admissibility import is_job_admissible
from shardex.model.job import JobInput
from shardex.node.runtime import Node
from shardex.tasks import ConcurrencyLimiter
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

MAX_QUEUED_REPLAY_COUNT = 16  # Screens arrive in batches, and a refused one may go to a colluder instead.

MemoryReserver = Callable[[int], AbstractContextManager[object]]  # It takes a size in bytes.


class Recomputer:
    def __init__(
        self, node: Node, behavior: Behavior, blocks: dict[BlockKey, LoadedBlock], reserve_memory: MemoryReserver
    ) -> None:
        self._reserve_memory = reserve_memory
        self._node = node
        self._behavior = behavior
        self._blocks = blocks
        self._thread_limiter = ConcurrencyLimiter(1, MAX_QUEUED_REPLAY_COUNT, "long screens")
        node.endpoint.on_request(RunScreen, self._run_screen, Role.GATEWAY)
        node.endpoint.on_request(RunProbe, self._run_probe, Role.COORDINATOR)

    async def _run_screen(self, _: Connection, request: RunScreen) -> bytes:
        loaded = self._get_block(request.manifest_id, request.block_index)
        if not is_job_admissible(loaded.manifest.content, loaded.block_index, request.job):  # Signing it would convict.
            raise InvalidInputError(f"the screen's input is inadmissible for block_index={loaded.block_index}")
        trace, correct_rows = await self._replay_job(loaded, request.job, self._reserve_memory)
        rows = self._behavior.alter_screen(loaded, request, correct_rows)
        if rows is None:
            raise UnavailableError("the screen was withheld")
        output = trace + rows
        digests = [compute_digest(tensor, SCREEN_SALT) for tensor in (request.job.payload, output)]
        receipt = request.create_receipt(self._node.identity.node_id, loaded.layout, *digests)
        return output + sign_receipt(receipt, self._node.identity).signature

    async def _run_probe(self, _: Connection, request: RunProbe) -> bytes:
        loaded = self._get_block(request.manifest_id, request.block_index)
        job = create_probe_input(loaded.manifest.content, loaded.block_index, request.seed)
        return b"".join(await self._replay_job(loaded, job, nullcontext))

    def _get_block(self, manifest_id: str, block_index: int) -> LoadedBlock:
        loaded = self._blocks.get((manifest_id, block_index))
        if loaded is None:
            raise NotFoundError(f"block_index={block_index} of manifest_id={manifest_id} is not loaded")
        self._node.trust.require(loaded.manifest)
        return loaded

    async def _replay_job(
        self, loaded: LoadedBlock, job: JobInput, reserve_memory: MemoryReserver
    ) -> tuple[bytes, bytes]:
        manifest, block_index, block, layout = loaded
        token_count = len(job.payload) // layout.row_sizes_bytes[block_index]
        size_bytes = layout.compute_job_size(block_index, token_count, token_count).memory_bytes
        if token_count * layout.parameter_counts[block_index] <= MAX_INLINE_COST:
            with reserve_memory(size_bytes):
                return block.replay_with_trace(job)
        async with self._thread_limiter.hold_slot():
            self._node.trust.require(manifest)
            with reserve_memory(size_bytes):
                return await asyncio.to_thread(block.replay_with_trace, job)
