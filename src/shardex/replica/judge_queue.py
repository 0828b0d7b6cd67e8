"""A bounded queue of jobs to judge. Jobs of one block are replayed together, in a thread if they are large."""

import asyncio
import collections
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager
from typing import Any, NamedTuple

import msgspec
from blake3 import blake3

from shardex.audit.judge import judge_jobs
from shardex.audit.verdict import Verdict
from shardex.chain.layout import ChainLayout
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.block import Block
from shardex.model.job import JobInput
from shardex.tasks import start_task

MAX_QUEUED_JOB_COUNT = 8192
MAX_QUEUED_SIZE_BYTES = 512 << 20  # An empty queue accepts any one call.
# Gateways start a model's checks at one instant, and their calls then arrive within about this time.
MAX_BATCH_DELAY_S = 0.03
# They start batches more often near the lag bound, where a delay holds up requests. See journal/peer-comparison.md.
MIN_BATCH_DELAY_S = 0.003
BATCH_DELAY_SHARE = 0.1  # Of the time for which the block's queue was empty.
MAX_BATCH_JOB_COUNT = 64
MAX_BATCH_SIZE_BYTES = 2 << 20  # A larger job is a batch by itself.
MAX_CACHED_VERDICT_COUNT = 4096
# A smaller batch runs on the event loop, for about 4 ms, or 35 times that to convict. See journal/audit-cost.md.
MAX_INLINE_MULTIPLICATION_COUNT = 100_000_000

HoldBlock = Callable[[VerifiedManifest, int], AbstractAsyncContextManager[Block]]


class Claim(NamedTuple):
    """A job and its claimed output. Claims that are equal in all other fields may share a `key`; no others may."""

    key: bytes  # From `compute_claim_key`.
    manifest: VerifiedManifest
    block_index: int
    job: JobInput
    output: bytes
    compute_results: Callable[[Block, Sequence[tuple[JobInput, bytes]]], Sequence[Any]] = judge_jobs

    @property
    def size_bytes(self) -> int:
        return len(self.job.payload) + len(self.output)


def compute_claim_key(*fields: object) -> bytes:
    """Return a digest of `fields`, so that a cached verdict does not keep its receipt in memory."""
    return blake3(msgspec.msgpack.encode(fields)).digest()


class JudgeQueue:
    """Verdicts are cached by key, so a caller that times out and retries does not repeat the work."""

    def __init__(self, hold_block: HoldBlock, thread_count: int) -> None:
        self.queued_size_bytes = 0
        self.judged_count = 0
        self._hold_block = hold_block
        # Each block submits one batch at a time, so the executor's FIFO order is round robin over the blocks.
        self._executor = ThreadPoolExecutor(thread_count, "judge")
        self._queues: dict[tuple[str, int], collections.deque[Claim]] = {}
        self._emptied_at_s: dict[tuple[str, int], float] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._pending: dict[bytes, asyncio.Future[Verdict]] = {}
        self._finished: collections.OrderedDict[bytes, Verdict] = collections.OrderedDict()

    @property
    def queued_count(self) -> int:
        return len(self._pending)

    async def judge_claims(self, claims: Sequence[Claim]) -> list[Any]:
        """Return one verdict per claim. Raise OverloadedError, having queued none of them, if they do not fit."""
        new_claims = {claim.key: claim for claim in claims if not self._get_future(claim)}
        self._check_capacity(list(new_claims.values()))
        futures = [self._get_future(claim) or self._add_claim(claim) for claim in claims]
        return await asyncio.gather(*map(asyncio.shield, futures))

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for future in self._pending.values():
            future.cancel()
        self._executor.shutdown(wait=False, cancel_futures=True)

    def _get_future(self, claim: Claim) -> asyncio.Future[Verdict] | None:
        if claim.key not in self._finished:
            return self._pending.get(claim.key)
        future: asyncio.Future[Verdict] = asyncio.get_running_loop().create_future()
        future.set_result(self._finished[claim.key])
        return future

    def _check_capacity(self, claims: Sequence[Claim]) -> None:
        job_count = self.queued_count + len(claims)
        size_bytes = self.queued_size_bytes + sum(claim.size_bytes for claim in claims)
        if claims and self._pending and (job_count > MAX_QUEUED_JOB_COUNT or size_bytes > MAX_QUEUED_SIZE_BYTES):
            raise OverloadedError(
                f"the judge queue is full: job_count={job_count} (limit {MAX_QUEUED_JOB_COUNT}), "
                f"size_bytes={size_bytes} (limit {MAX_QUEUED_SIZE_BYTES})"
            )

    def _add_claim(self, claim: Claim) -> asyncio.Future[Verdict]:
        block_key = (claim.manifest.manifest_id, claim.block_index)
        if block_key not in self._queues:
            self._queues[block_key] = collections.deque()
            task = start_task(self._drain_queue(block_key))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        self._queues[block_key].append(claim)
        self.queued_size_bytes += claim.size_bytes
        self._pending[claim.key] = future = asyncio.get_running_loop().create_future()
        return future

    async def _drain_queue(self, block_key: tuple[str, int]) -> None:
        queue = self._queues[block_key]
        await asyncio.sleep(compute_batch_delay_s(get_monotonic_s() - self._emptied_at_s.get(block_key, 0.0)))
        while queue:
            batch = _take_batch(queue)
            try:
                verdicts = await self._judge_batch(batch)
            except Exception as error:  # The callers receive it; it is not cached.
                for claim in batch:
                    self._remove_claim(claim).set_exception(error)
            else:
                for claim, verdict in zip(batch, verdicts, strict=True):
                    self._finish_claim(claim, verdict)
        del self._queues[block_key]
        self._emptied_at_s[block_key] = get_monotonic_s()

    async def _judge_batch(self, batch: list[Claim]) -> Sequence[Any]:
        jobs = [(claim.job, claim.output) for claim in batch]
        async with self._hold_block(batch[0].manifest, batch[0].block_index) as block:
            if _count_multiplications(block, batch) <= MAX_INLINE_MULTIPLICATION_COUNT:
                await asyncio.sleep(0)  # Other blocks and the sockets get their turn.
                return batch[0].compute_results(block, jobs)
            return await asyncio.get_running_loop().run_in_executor(
                self._executor, batch[0].compute_results, block, jobs
            )

    def _remove_claim(self, claim: Claim) -> asyncio.Future[Verdict]:
        self.queued_size_bytes -= claim.size_bytes
        return self._pending.pop(claim.key)

    def _finish_claim(self, claim: Claim, verdict: Verdict) -> None:
        self.judged_count += 1
        if isinstance(verdict, Verdict):
            self._finished[claim.key] = verdict
        self._remove_claim(claim).set_result(verdict)
        if len(self._finished) > MAX_CACHED_VERDICT_COUNT:
            self._finished.popitem(last=False)


def compute_batch_delay_s(idle_s: float) -> float:
    return min(MAX_BATCH_DELAY_S, max(MIN_BATCH_DELAY_S, BATCH_DELAY_SHARE * idle_s))


def _count_multiplications(block: Block, batch: list[Claim]) -> int:
    position_count = sum(block.layout.count_positions(claim.job.payload) for claim in batch)
    return position_count * ChainLayout(block.manifest).parameter_counts[block.block_index]


def _take_batch(queue: collections.deque[Claim]) -> list[Claim]:
    batch = [queue.popleft()]
    size_bytes = batch[0].size_bytes
    while queue and len(batch) < MAX_BATCH_JOB_COUNT and size_bytes + queue[0].size_bytes <= MAX_BATCH_SIZE_BYTES:
        if queue[0].compute_results != batch[0].compute_results:
            break
        size_bytes += queue[0].size_bytes
        batch.append(queue.popleft())
    return batch
