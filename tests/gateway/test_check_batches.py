import asyncio

import pytest

from shardex.gateway.scheduler.auditing.check_batches import MAX_CHECK_DELAY_S, CheckBatches


@pytest.fixture
async def timers(monkeypatch):
    """Record each timer as (delay_s, callback, *arguments) instead of starting it."""
    timers = []
    monkeypatch.setattr(asyncio.get_running_loop(), "call_later", lambda *timer: timers.append(timer))
    return timers


async def start_check(batches, manifest_id):
    check = asyncio.create_task(batches.wait_for_batch(manifest_id, 0.01))
    await asyncio.sleep(0)
    return check


async def run_timer(timer):
    _, callback, *arguments = timer
    callback(*arguments)
    await asyncio.sleep(0)


async def test_checks_of_one_model_start_together(timers):
    batches = CheckBatches()
    checks = [await start_check(batches, manifest_id) for manifest_id in "aab"]
    assert [timer[0] < MAX_CHECK_DELAY_S for timer in timers] == [True, True]
    await run_timer(timers[0])
    assert [check.done() for check in checks] == [True, True, False]
    await run_timer(timers[1])
    assert checks[2].done()


async def test_growing_lag_starts_the_batch_earlier_and_only_once(timers):
    batches = CheckBatches()
    check = await start_check(batches, "a")
    for utilization in (0.1, 0.9, 1.0):
        batches.observe_lags("a", [0.0, utilization])
    late_timer, early_timer = timers
    assert early_timer[0] < MAX_CHECK_DELAY_S / 64
    await run_timer(early_timer)
    next_check = await start_check(batches, "a")
    await run_timer(late_timer)
    assert (check.done(), next_check.done()) == (True, False)
    await run_timer(timers[2])
    assert next_check.done()


async def test_shutdown_starts_every_batch_without_its_timer(timers):
    batches = CheckBatches()
    checks = [await start_check(batches, manifest_id) for manifest_id in "ab"]
    batches.start_all()
    await asyncio.sleep(0)
    assert all(check.done() for check in checks)
    await run_timer(timers[0])


async def test_waiting_request_starts_only_the_batch_of_its_model(timers):
    batches = CheckBatches()
    checks = [await start_check(batches, manifest_id) for manifest_id in "ab"]
    for manifest_id in "aac":
        batches.start_now(manifest_id)
    await asyncio.sleep(0)
    assert [check.done() for check in checks] == [True, False]
    await run_timer(timers[1])
