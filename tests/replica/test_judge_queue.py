import asyncio
import contextlib
import gc
import os
import threading
import tracemalloc
import weakref
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from shardex.audit.probe import create_probe_input
from shardex.audit.verdict import Verdict
from shardex.chain.checks import JudgeProbe
from shardex.errors import OverloadedError, UnavailableError
from shardex.model.checkpoints.packing import pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.standin import write_standin
from shardex.replica import judge_queue
from shardex.replica.judge_queue import Claim, JudgeQueue, compute_claim_key
from shardex.replica.judging import Judge
from shardex.trust.identity import Identity
from tests.virtual_time import run_in_virtual_time


class Model:
    def __init__(self, directory):
        write_standin(directory, "tiny", 0)
        self.manifest = pack_model(directory, "model", Identity.generate()).manifest
        content = self.manifest.content
        self.blocks = [
            Block(content, index, read_tensors(read_block_file(directory, content, index))) for index in range(4)
        ]
        self.load_error = None
        self.hold_count = 0
        self.batches = []  # Block index, job count and thread of each call of the judge.

    @contextlib.asynccontextmanager
    async def hold_block(self, manifest, block_index, working_bytes):
        if self.load_error:
            raise self.load_error
        self.hold_count += 1
        yield self.blocks[block_index]

    def create_claim(self, block_index, seed, is_honest=True):
        job = create_probe_input(self.manifest.content, block_index, seed)
        (output,) = self.blocks[block_index if is_honest else 3 - block_index].replay([job])
        key = compute_claim_key(block_index, seed, is_honest)
        return Claim(key, self.manifest, block_index, job, output, self.record_batch)

    def record_batch(self, block, jobs):
        self.batches.append((block.block_index, len(jobs), threading.current_thread()))
        return judge_queue.judge_jobs(block, jobs)


@pytest.fixture
def model(tmp_path):
    return Model(tmp_path)


@pytest.fixture
async def queue(model):
    queue = JudgeQueue(model.hold_block, thread_count=1, max_size_bytes=1 << 30)
    yield queue
    queue.close()


@pytest.mark.parametrize("is_large", [False, True])
async def test_concurrent_calls_share_one_batch_per_block(model, queue, monkeypatch, is_large):
    if is_large:
        monkeypatch.setattr(judge_queue, "MAX_INLINE_MULTIPLICATION_COUNT", 0)
    calls = [[model.create_claim(1, seed, is_honest=seed != 3), model.create_claim(2, seed)] for seed in range(5)]
    results = await asyncio.gather(*map(queue.judge_claims, calls))
    assert [[verdict.is_mismatch for verdict in result] for result in results] == [
        [index == 3, False] for index in range(5)
    ]
    assert [batch[:2] for batch in model.batches] == [(1, 5), (2, 5)]
    assert [batch[2] is not threading.current_thread() for batch in model.batches] == [is_large] * 2
    assert (queue.queued_count, queue.queued_size_bytes) == (0, 0)


async def test_large_block_is_held_once_for_its_backlog_and_judges_one_job_at_a_time(model, queue, monkeypatch):
    monkeypatch.setattr(judge_queue, "LARGE_BLOCK_SIZE_BYTES", 1)
    monkeypatch.setattr(judge_queue, "MAX_BATCH_SIZE_BYTES", 1)
    call = asyncio.create_task(queue.judge_claims([model.create_claim(1 + seed % 2, seed) for seed in range(8)]))
    await asyncio.sleep(0)
    assert list(queue.measure_backlogs_s()) == [model.manifest.manifest_id]
    await call
    assert model.hold_count == 2
    assert [batch[:2] for batch in model.batches] == [(1, 1)] * 4 + [(2, 1)] * 4
    assert not queue.measure_backlogs_s()


async def test_busy_block_does_not_starve_another(model, queue, monkeypatch):
    monkeypatch.setattr(judge_queue, "MAX_BATCH_JOB_COUNT", 2)
    monkeypatch.setattr(judge_queue, "MAX_BATCH_DELAY_S", 0)
    await queue.judge_claims([*(model.create_claim(1, seed) for seed in range(6)), model.create_claim(2, 0)])
    assert [batch[:2] for batch in model.batches] == [(1, 2), (2, 1), (1, 2), (1, 2)]


async def test_retry_after_a_timeout_does_not_repeat_the_work(model, queue):
    claim = model.create_claim(1, 0, is_honest=False)
    first_call = asyncio.create_task(queue.judge_claims([claim]))
    await asyncio.sleep(0)
    first_call.cancel()
    for _ in range(2):
        assert [verdict.is_mismatch for verdict in await queue.judge_claims([claim, claim])] == [True, True]
    assert queue.judged_count == 1


async def test_withdrawn_claim_is_not_judged_unless_it_is_sent_again(model, queue):
    claim = model.create_claim(1, 0)
    call = asyncio.create_task(queue.judge_claims([claim]))
    await asyncio.sleep(0)
    for _ in range(2):
        queue.withdraw_claim(model.manifest.manifest_id, 1, claim.key)
    with pytest.raises(OverloadedError, match="withdrew"):
        await call
    assert (queue.queued_count, queue.queued_size_bytes, queue.measure_backlogs_s()) == (0, 0, {})
    await queue.judge_claims([model.create_claim(2, 0)])
    await queue.judge_claims([claim])
    assert [batch[:2] for batch in model.batches] == [(2, 1), (1, 1)]


async def test_withdrawal_of_a_running_claim_has_no_effect(model, queue):
    def withdraw_and_judge(block, jobs):
        queue.withdraw_claim(model.manifest.manifest_id, 1, claim.key)
        return model.record_batch(block, jobs)

    claim = model.create_claim(1, 0)._replace(compute_results=withdraw_and_judge)
    assert not (await queue.judge_claims([claim]))[0].is_mismatch


async def test_oldest_claim_of_a_block_is_judged_first(model, queue):
    def record_outputs(_, jobs):
        outputs.extend(output for _, output in jobs)
        return [b""] * len(jobs)

    outputs = []
    claims = [
        model.create_claim(1, age_s)._replace(age_s=age_s, compute_results=record_outputs) for age_s in (0, 90, 40)
    ]
    await queue.judge_claims(claims)
    assert outputs == [claims[index].output for index in (1, 2, 0)]


async def test_probe_does_not_wait_for_a_backlog_of_checks(model, queue, monkeypatch):
    monkeypatch.setattr(judge_queue, "MAX_BATCH_JOB_COUNT", 1)
    node, probe = mock.Mock(), model.create_claim(1, 100)
    node.registry.get_manifest.return_value = model.manifest
    node.config.get_check_memory_limit_bytes.return_value = 1 << 40
    backlog = asyncio.create_task(
        queue.judge_claims([model.create_claim(1, seed)._replace(age_s=5) for seed in range(20)])
    )
    await Judge(node, queue, mock.Mock()).answer_probe(
        None, JudgeProbe(model.manifest.manifest_id, 1, 100, probe.output)
    )
    assert queue.judged_count < 10
    await backlog


class SharedCore:
    """A queue of one thread, whose running batches of one claim each divide a core on the virtual clock."""

    def __init__(self, model, monkeypatch, batch_duration_s):
        monkeypatch.setattr(judge_queue, "MAX_BATCH_JOB_COUNT", 1)
        self.manifest_ids, self.running_count, self.max_running_count = [], 0, 0
        self._claim, self._batch_duration_s = model.create_claim(1, 0), batch_duration_s
        self._queue = JudgeQueue(self._hold_block, 1, 1 << 30)
        self._queue._compute_results = self._compute_results

    def start_claims(self, manifest_id, count, age_s=0.0):
        manifest = SimpleNamespace(manifest_id=manifest_id, content=self._claim.manifest.content)
        claims = [self._claim._replace(key=os.urandom(8), manifest=manifest, age_s=age_s) for _ in range(count)]
        return asyncio.create_task(self._queue.judge_claims(claims))

    @contextlib.asynccontextmanager
    async def _hold_block(self, manifest, *_):
        if manifest.manifest_id.startswith("downloading"):
            await asyncio.sleep(60)
        yield

    async def _compute_results(self, block, layout, claims):
        self.manifest_ids.append(claims[0].manifest.manifest_id)
        self.running_count += 1
        self.max_running_count = max(self.max_running_count, self.running_count)
        for _ in range(10):
            await asyncio.sleep(self.running_count * self._batch_duration_s / 10)
        self.running_count -= 1
        return [b""]


@run_in_virtual_time
async def test_model_with_the_oldest_claims_gets_most_batches_but_not_all(model, monkeypatch):
    core = SharedCore(model, monkeypatch, batch_duration_s=0.1)
    await asyncio.gather(core.start_claims("old", 20, age_s=10), *(core.start_claims(each, 20) for each in "abc"))
    assert core.manifest_ids[:16].count("old") >= 12 and set(core.manifest_ids[:16]) == {"old", *"abc"}


@run_in_virtual_time
async def test_batches_that_exceed_the_time_slice_do_not_start_a_thread_per_model(model, monkeypatch):
    core = SharedCore(model, monkeypatch, batch_duration_s=1.2 * judge_queue.TIME_SLICE_S)
    await asyncio.gather(*(core.start_claims(str(index), 10) for index in range(20)))
    assert 1 < core.max_running_count <= 4


@run_in_virtual_time
async def test_batch_that_waits_for_its_block_holds_no_core(model, monkeypatch):
    core = SharedCore(model, monkeypatch, batch_duration_s=0.1)
    downloads = [core.start_claims(f"downloading-{index}", 1, age_s=10) for index in range(8)]
    await asyncio.wait_for(core.start_claims("loaded", 1), 0.2)
    await asyncio.gather(*downloads)


async def test_verdict_cache_stays_below_300_bytes_per_entry_of_its_limit(model, queue, monkeypatch):
    monkeypatch.setattr(judge_queue, "MAX_BATCH_DELAY_S", 0)
    claim = model.create_claim(1, 0)._replace(
        compute_results=lambda _, jobs: [Verdict(False, False, index / 7, "") for index in range(len(jobs))]
    )
    tracemalloc.start()
    try:
        for start in range(0, 3 * judge_queue.MAX_CACHED_VERDICT_COUNT, 64):
            keys = [compute_claim_key(index, os.urandom(400)) for index in range(start, start + 64)]
            await queue.judge_claims([claim._replace(key=key) for key in keys])
        gc.collect()
        size_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert size_bytes < 300 * judge_queue.MAX_CACHED_VERDICT_COUNT


@pytest.mark.parametrize(("max_job_count", "max_size_bytes"), [(4, 1 << 30), (100, 37_000)])
@pytest.mark.parametrize("seeds", [(0, 1, 2), (0, 0, 0)])  # Retries hold memory too.
async def test_full_queue_refuses_only_the_busy_model_and_recovers(
    model, monkeypatch, max_job_count, max_size_bytes, seeds
):
    monkeypatch.setattr(judge_queue, "MAX_QUEUED_JOB_COUNT", max_job_count)
    claims = [model.create_claim(1, seed) for seed in seeds]
    with contextlib.closing(JudgeQueue(model.hold_block, 1, max_size_bytes)) as queue:
        calls = [queue.judge_claims([claim]) for claim in (*claims, copy_to_other_model(claims[0]))]
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(result) for result in results] == [list, list, OverloadedError, list]
        assert len(await queue.judge_claims(claims)) == 3


async def test_one_block_uses_every_thread_without_blocking_another_model(model, monkeypatch):
    monkeypatch.setattr(judge_queue, "MAX_BATCH_JOB_COUNT", 1)
    monkeypatch.setattr(judge_queue, "MAX_INLINE_MULTIPLICATION_COUNT", 0)
    barrier = threading.Barrier(4, timeout=30)

    def block_thread(block, jobs):
        barrier.wait()
        barrier.wait()
        return [b""]

    claims = [model.create_claim(1, seed)._replace(compute_results=block_thread) for seed in range(3)]
    with contextlib.closing(JudgeQueue(model.hold_block, 3, 1 << 30)) as queue:
        long_call = asyncio.create_task(queue.judge_claims(claims))
        await asyncio.to_thread(barrier.wait)
        await queue.judge_claims([copy_to_other_model(model.create_claim(1, 0))])
        await asyncio.to_thread(barrier.wait)
        assert await long_call == [b""] * 3


def copy_to_other_model(claim):
    return claim._replace(key=b"other", manifest=SimpleNamespace(manifest_id="other", content=claim.manifest.content))


async def test_failure_to_load_is_raised_and_not_cached(model, queue):
    claim = model.create_claim(1, 0, is_honest=False)
    model.load_error = UnavailableError("no source")
    with pytest.raises(UnavailableError, match="no source"):
        await queue.judge_claims([claim])
    model.load_error = None
    assert (await queue.judge_claims([claim]))[0].is_mismatch


async def test_frequent_batches_of_a_model_wait_less(model, queue, monkeypatch):
    loop, now_s = asyncio.get_running_loop(), 100.0
    monkeypatch.setattr(judge_queue, "get_monotonic_s", lambda: now_s)
    monkeypatch.setattr(loop, "call_later", call_later := mock.Mock(wraps=loop.call_later))
    for seed, (block_index, idle_s) in enumerate([(1, 0), (1, 0), (2, 0), (1, 4)]):
        now_s += idle_s
        await queue.judge_claims([model.create_claim(block_index, seed)])
    longest_s, shortest_s = judge_queue.MAX_BATCH_DELAY_S, judge_queue.MIN_BATCH_DELAY_S
    delays_s = [call.args[0] for call in call_later.call_args_list if call.args[1] == queue._end_delay]
    assert delays_s == [longest_s, shortest_s, shortest_s, longest_s]


async def test_large_check_leaves_room_for_only_the_first_call(model):
    with contextlib.closing(JudgeQueue(model.hold_block, 1, 1 << 30, get_spare_bytes=lambda: 0)) as queue:
        calls = [queue.judge_claims([model.create_claim(1, seed)]) for seed in range(2)]
        first, second = await asyncio.gather(*calls, return_exceptions=True)
    assert not first[0].is_mismatch and isinstance(second, OverloadedError)


async def test_batch_that_exceeds_the_memory_is_judged_one_job_at_a_time(model):
    sizes_bytes = []

    def hold_block(manifest, block_index, working_bytes):
        sizes_bytes.append(working_bytes)
        if working_bytes == sizes_bytes[0]:
            raise OverloadedError("the batch does not fit")
        return model.hold_block(manifest, block_index, working_bytes)

    with contextlib.closing(JudgeQueue(hold_block, 1, 1 << 30)) as queue:
        await queue.judge_claims([model.create_claim(1, seed) for seed in range(3)])
    assert [batch[:2] for batch in model.batches] == [(1, 1)] * 3


async def test_withdrawn_claim_is_freed_without_a_garbage_collection(model, queue):
    async def judge_claim():
        claim = model.create_claim(1, 0)._replace(output=(output := np.zeros(8, np.uint8)))
        references.append(weakref.ref(output))
        asyncio.get_running_loop().call_soon(queue.withdraw_claim, claim.manifest.manifest_id, 1, claim.key)
        await queue.judge_claims([claim])

    references = []
    gc.disable()
    try:
        with contextlib.suppress(OverloadedError):
            await judge_claim()
        await asyncio.sleep(0.1)
        assert (queue.judged_count, references[0]() is None) == (0, True)
    finally:
        gc.enable()
