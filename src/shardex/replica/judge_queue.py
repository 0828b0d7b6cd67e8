"""A bounded queue of jobs to judge. Jobs of one block are replayed together, in a thread if they are large.

A free core goes to the oldest job, so a burst delays no check by much more than the burst's own work.
One batch in ROUND_ROBIN_INTERVAL goes to the next model and block instead, so one backlog does not stop the others.
"""

import asyncio
import bisect
import collections
import contextlib
import functools
import itertools
import sys
from collections.abc import AsyncIterator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractAsyncContextManager
from typing import Any, NamedTuple

import msgspec
from blake3 import blake3

from shardex.audit.judge import estimate_working_memory_bytes, judge_jobs
from shardex.audit.verdict import Verdict
from shardex.chain.layout import ChainLayout
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.execution.block import Block
from shardex.model.job import JobInput
from shardex.tasks import start_task

MAX_QUEUED_JOB_COUNT = 8192
ROUND_ROBIN_INTERVAL = 4
URGENT_AGE_S = 15.0  # An urgent claim counts as this much older. Strict priority could starve the others.
# A batch that has had this much of a core stops excluding other models; the operating system then divides the time.
TIME_SLICE_S = 0.25
MAX_EXTRA_THREAD_COUNT = 64
# Gateways start a model's checks at one instant, and their calls then arrive within about this time.
MAX_BATCH_DELAY_S = 0.03
# They start batches more often near the lag bound, where a delay holds up requests. See journal/peer-comparison.md.
MIN_BATCH_DELAY_S = 0.003
BATCH_DELAY_SHARE = 0.1  # Of the time for which the model's queue was empty.
MAX_BATCH_JOB_COUNT = 64
MAX_BATCH_SIZE_BYTES = 2 << 20  # A larger job is a batch by itself.
# A block this large divides each pass among all cores, and may have to be loaded for each batch. So it takes larger
# batches, of which one runs while another loads. See journal/real-size.md.
LARGE_BLOCK_SIZE_BYTES = 256 << 20
LARGE_BLOCK_CONCURRENT_BATCH_COUNT = 2
LARGE_BLOCK_MAX_BATCH_SIZE_BYTES = 128 << 20
MAX_CACHED_VERDICT_COUNT = 4096
# A smaller batch runs on the event loop, for about 4 ms, or 35 times that to convict. See journal/audit-cost.md.
MAX_INLINE_MULTIPLICATION_COUNT = 100_000_000

HoldBlock = Callable[[VerifiedManifest, int, int], AbstractAsyncContextManager[Block]]


class Claim(NamedTuple):
    """A job and its claimed output. Claims that are equal in all other fields may share a `key`; no others may."""

    key: bytes  # From `compute_claim_key`.
    manifest: VerifiedManifest
    block_index: int
    job: JobInput
    output: bytes
    compute_results: Callable[[Block, Sequence[tuple[JobInput, bytes]]], Sequence[Any]] = judge_jobs
    age_s: float = 0.0  # Of its check, on arrival.
    is_urgent: bool = False

    @property
    def size_bytes(self) -> int:
        return len(self.job.payload) + len(self.output)


def compute_claim_key(*fields: object) -> bytes:
    """Return a digest of `fields`, so that a cached verdict does not keep its receipt in memory."""
    return blake3(msgspec.msgpack.encode(fields)).digest()


class _ModelQueue:
    def __init__(self, manifest: VerifiedManifest, thread_count: int) -> None:
        self.is_large = is_large = (
            max(block.file.size_bytes for block in manifest.content.blocks) >= LARGE_BLOCK_SIZE_BYTES
        )
        self.layout = ChainLayout(manifest.content)
        self.max_batch_size_bytes = LARGE_BLOCK_MAX_BATCH_SIZE_BYTES if is_large else MAX_BATCH_SIZE_BYTES
        self.claims: dict[int, collections.deque[Claim]] = {}  # By block index in round-robin order; oldest first.
        self.free_batch_count = LARGE_BLOCK_CONCURRENT_BATCH_COUNT if is_large else thread_count
        self.emptied_at_s = 0.0
        self.delay_timer: asyncio.TimerHandle | None = None  # While its first batch waits for more claims.
        self.queued_at_s: dict[bytes, float] = {}  # Of unanswered claims, by key, in order of arrival.
        # Of unanswered calls. A retry counts again, because it holds its own copy of the tensors.
        self.job_count = 0
        self.size_bytes = 0

    def rank_claim(self, claim: Claim) -> float:
        return self.queued_at_s[claim.key] - claim.age_s - URGENT_AGE_S * claim.is_urgent


class JudgeQueue:
    """Verdicts are cached by key, so a retry does not repeat the work.

    A large check lowers the capacity to `get_spare_bytes()`. An empty queue takes any call, which evicts idle blocks.
    """

    def __init__(
        self,
        hold_block: HoldBlock,
        thread_count: int,
        max_size_bytes: int,
        get_spare_bytes: Callable[[], int] = lambda: sys.maxsize,
    ) -> None:
        self._get_spare_bytes = get_spare_bytes
        self.queued_count = 0
        self.queued_size_bytes = 0
        self.judged_count = 0
        self._hold_block = hold_block
        self._max_size_bytes = max_size_bytes
        self._core_holders: set[asyncio.Task[None]] = set()  # The batches that are within their time slice.
        self._batch_count = self._computing_count = 0
        self._executor = ThreadPoolExecutor(thread_count + MAX_EXTRA_THREAD_COUNT, "judge")
        self._queues: dict[str, _ModelQueue] = {}  # By manifest ID, in round-robin order.
        self._thread_count = thread_count
        self._tasks: set[asyncio.Task[None]] = set()  # One per running batch.
        self._pending: dict[bytes, asyncio.Future[Any]] = {}
        self._finished: collections.OrderedDict[bytes, Verdict] = collections.OrderedDict()

    async def judge_claims(self, claims: Sequence[Claim]) -> list[Any]:
        """Return one result per claim. Raise OverloadedError, having queued none of them, if they do not fit."""
        if not claims:
            return []
        manifest = claims[0].manifest
        if manifest.manifest_id not in self._queues:
            self._queues[manifest.manifest_id] = _ModelQueue(manifest, self._thread_count)
        queue, job_count = self._queues[manifest.manifest_id], len(claims)
        # A call of any size must be able to fit, and must leave capacity for other models.
        size_bytes = min(sum(claim.size_bytes for claim in claims), self._max_size_bytes // 2)
        self._check_capacity(queue, job_count, size_bytes)
        self._add_usage(queue, job_count, size_bytes)
        futures = [self._get_future(claim) or self._add_claim(claim) for claim in claims]
        completion = asyncio.gather(*futures, return_exceptions=True)
        completion.add_done_callback(lambda _: self._add_usage(queue, -job_count, -size_bytes))
        await asyncio.shield(completion)
        try:
            return list(map(asyncio.Future.result, futures))
        finally:
            del futures, completion  # They hold an error whose traceback holds this frame, and so the claims' tensors.

    def withdraw_claim(self, manifest_id: str, block_index: int, key: bytes) -> None:
        """If the claim is queued and has not started, remove it. Its callers get OverloadedError."""
        queue = self._queues.get(manifest_id)
        if queue is None or (claims := queue.claims.get(block_index)) is None:
            return
        if (index := next((index for index, each in enumerate(claims) if each.key == key), None)) is not None:
            self._pop_future(claims[index]).set_exception(OverloadedError("a gateway withdrew the job"))
            del claims[index]
            if not claims:
                del queue.claims[block_index]

    def measure_backlogs_s(self) -> dict[str, float]:
        """Return the age of each model's oldest unanswered claim, by manifest ID."""
        now_s, queues = get_monotonic_s(), self._queues.items()
        return {key: now_s - next(iter(queue.queued_at_s.values())) for key, queue in queues if queue.queued_at_s}

    def close(self) -> None:
        for queue in self._queues.values():
            queue.claims.clear()
        for task in self._tasks:
            task.cancel()
        for future in self._pending.values():
            future.cancel()
        self._executor.shutdown(wait=False, cancel_futures=True)

    def _get_future(self, claim: Claim) -> asyncio.Future[Any] | None:
        if claim.key not in self._finished:
            return self._pending.get(claim.key)
        future: asyncio.Future[Verdict] = asyncio.get_running_loop().create_future()
        future.set_result(self._finished[claim.key])
        return future

    def _check_capacity(self, queue: _ModelQueue, job_count: int, size_bytes: int) -> None:
        """A model's own usage counts twice, so it stops at about half of the capacity that the others leave."""
        lacks_memory = self.queued_count and self.queued_size_bytes + size_bytes > self._get_spare_bytes()
        job_count += self.queued_count + queue.job_count
        size_bytes += self.queued_size_bytes + queue.size_bytes
        if lacks_memory or job_count > MAX_QUEUED_JOB_COUNT or size_bytes > self._max_size_bytes:
            raise OverloadedError(
                f"the model's judge queue is full: job_count={queue.job_count}, size_bytes={queue.size_bytes}"
            )

    def _add_usage(self, queue: _ModelQueue, job_count: int, size_bytes: int) -> None:
        queue.job_count += job_count
        queue.size_bytes += size_bytes
        self.queued_count += job_count
        self.queued_size_bytes += size_bytes

    def _add_claim(self, claim: Claim) -> asyncio.Future[Any]:
        queue = self._queues[claim.manifest.manifest_id]
        if not (queue.claims or queue.delay_timer):
            delay_s = compute_batch_delay_s(get_monotonic_s() - queue.emptied_at_s)
            queue.delay_timer = asyncio.get_running_loop().call_later(delay_s, self._end_delay, queue)
        self._pending[claim.key] = future = asyncio.get_running_loop().create_future()
        queue.queued_at_s[claim.key] = get_monotonic_s()
        bisect.insort(queue.claims.setdefault(claim.block_index, collections.deque()), claim, key=queue.rank_claim)
        return future

    def _pop_future(self, claim: Claim) -> asyncio.Future[Any]:
        del self._queues[claim.manifest.manifest_id].queued_at_s[claim.key]
        return self._pending.pop(claim.key)

    def _end_delay(self, queue: _ModelQueue) -> None:
        queue.delay_timer = None
        self._start_batches()

    def _start_batches(self) -> None:
        while len(self._core_holders) < self._thread_count and (selection := self._select_block()):
            queue, block_index = selection
            claims = queue.claims.pop(block_index)
            batch = _take_batch(claims, queue.max_batch_size_bytes)
            if claims:
                queue.claims[block_index] = claims
            elif not queue.claims:
                queue.emptied_at_s = get_monotonic_s()
            self._queues[batch[0].manifest.manifest_id] = self._queues.pop(batch[0].manifest.manifest_id)
            self._batch_count += 1
            queue.free_batch_count -= 1
            self._tasks.add(task := start_task(self._run_batch(queue, batch)))
            self._core_holders.add(task)
            task.add_done_callback(functools.partial(self._end_batch, queue))

    def _select_block(self) -> tuple[_ModelQueue, int] | None:
        queues = (each for each in self._queues.values() if each.free_batch_count and not each.delay_timer)
        ranks = {
            (queue, index): queue.rank_claim(claims[0]) for queue in queues for index, claims in queue.claims.items()
        }
        if self._batch_count % ROUND_ROBIN_INTERVAL == 1:
            return next(iter(ranks), None)
        return min(ranks, key=ranks.__getitem__, default=None)

    def _release_core(self, task: asyncio.Task[None] | None) -> None:
        self._core_holders.discard(task)
        self._start_batches()

    def _end_batch(self, queue: _ModelQueue, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        queue.free_batch_count += 1
        self._release_core(task)

    @contextlib.asynccontextmanager
    async def _limit_core_use(self, holding: AbstractAsyncContextManager[Block]) -> AsyncIterator[Block]:
        """Release the calling batch's core if `holding` has to wait, or else after the time slice."""
        loop, task = asyncio.get_running_loop(), asyncio.current_task()
        release = loop.call_soon(self._release_core, task)
        async with holding as block:
            release.cancel()
            self._computing_count += 1
            # Batches that share a core are slower, so a fixed duration would start ever more threads.
            duration_s = TIME_SLICE_S * max(1, self._computing_count / self._thread_count)
            timer = loop.call_later(duration_s, self._release_core, task)
            try:
                yield block
            finally:
                timer.cancel()
                self._computing_count -= 1

    async def _run_batch(self, queue: _ModelQueue, batch: list[Claim]) -> None:
        """A conviction on a large block takes minutes, so each of its verdicts is delivered before the next job."""
        manifest, block_index, layout = batch[0].manifest, batch[0].block_index, queue.layout
        runs = itertools.groupby(batch, lambda claim: claim.key if queue.is_large else claim.compute_results)
        groups = collections.deque(list(claims) for _, claims in runs)
        try:
            position_count = max(_count_rows(layout, group)[0] for group in groups)
            working_bytes = estimate_working_memory_bytes(manifest.content, block_index, position_count)
            async with self._limit_core_use(self._hold_block(manifest, block_index, working_bytes)) as block:
                while groups:
                    results = await self._compute_results(block, layout, groups[0])
                    for claim, result in zip(groups.popleft(), results, strict=True):
                        self._finish_claim(claim, result)
        except Exception as error:  # The callers receive it; it is not cached.
            for claim in itertools.chain(*groups):
                if isinstance(error, OverloadedError) and len(batch) > 1:  # It may fit in memory alone.
                    await self._run_batch(queue, [claim])
                else:
                    self._pop_future(claim).set_exception(error)

    async def _compute_results(self, block: Block, layout: ChainLayout, claims: list[Claim]) -> Sequence[Any]:
        compute_results, jobs = claims[0].compute_results, [(claim.job, claim.output) for claim in claims]
        multiplication_count = max(_count_rows(layout, claims)) * layout.parameter_counts[claims[0].block_index]
        if multiplication_count <= MAX_INLINE_MULTIPLICATION_COUNT:
            return compute_results(block, jobs)
        return await asyncio.get_running_loop().run_in_executor(self._executor, compute_results, block, jobs)

    def _finish_claim(self, claim: Claim, result: object) -> None:
        self.judged_count += 1
        self._pop_future(claim).set_result(result)
        if isinstance(result, Verdict):
            self._finished[claim.key] = result
        if len(self._finished) > MAX_CACHED_VERDICT_COUNT:
            self._finished.popitem(last=False)


def compute_batch_delay_s(idle_s: float) -> float:
    return min(MAX_BATCH_DELAY_S, max(MIN_BATCH_DELAY_S, BATCH_DELAY_SHARE * idle_s))


def _count_rows(layout: ChainLayout, claims: list[Claim]) -> tuple[int, int]:
    """Return the total input rows and output rows of claims for one block."""
    input_row_bytes, output_row_bytes = layout.row_sizes_bytes[claims[0].block_index :][:2]
    input_bytes, output_bytes = sum(len(each.job.payload) for each in claims), sum(len(each.output) for each in claims)
    return input_bytes // input_row_bytes, output_bytes // output_row_bytes


def _take_batch(queue: collections.deque[Claim], max_size_bytes: int) -> list[Claim]:
    batch = [queue.popleft()]
    size_bytes = batch[0].size_bytes
    while queue and len(batch) < MAX_BATCH_JOB_COUNT and size_bytes + queue[0].size_bytes <= max_size_bytes:
        size_bytes += queue[0].size_bytes
        batch.append(queue.popleft())
    return batch
