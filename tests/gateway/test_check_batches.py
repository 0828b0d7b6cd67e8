import asyncio

import pytest

from shardex.audit.lag import LagWindow
from shardex.gateway.auditing.check_batches import MAX_CHECK_DELAY_S, CheckBatches

LAG_SHARE = 100


@pytest.fixture
async def timers(monkeypatch):
    """Record each timer as (delay_s, callback, *arguments) instead of starting it."""
    timers = []
    monkeypatch.setattr(asyncio.get_running_loop(), "call_later", lambda *timer: timers.append(timer))
    return timers


def create_window(lag):
    window = LagWindow()
    window.running_count = lag
    return window


async def start_check(batches, manifest_id, lag=1):
    check = asyncio.create_task(batches.wait_for_batch(manifest_id, create_window(lag)))
    await asyncio.sleep(0)
    return check


async def run_timer(timer):
    _, callback, *arguments = timer
    callback(*arguments)
    await asyncio.sleep(0)


async def test_checks_of_one_model_start_together(timers):
    batches = CheckBatches(lambda: LAG_SHARE)
    checks = [await start_check(batches, manifest_id) for manifest_id in "aab"]
    assert [timer[0] < MAX_CHECK_DELAY_S for timer in timers] == [True, True]
    await run_timer(timers[0])
    assert [check.done() for check in checks] == [True, True, False]
    await run_timer(timers[1])
    assert checks[2].done()


async def test_growing_lag_starts_the_batch_earlier_and_only_once(timers):
    batches = CheckBatches(lambda: LAG_SHARE)
    check = await start_check(batches, "a")
    for lag in (10, LAG_SHARE * 9 // 10, LAG_SHARE):
        batches.observe_lags("a", [create_window(0), create_window(lag)])
    late_timer, early_timer = timers
    assert early_timer[0] < MAX_CHECK_DELAY_S / 64
    await run_timer(early_timer)
    next_check = await start_check(batches, "a")
    await run_timer(late_timer)
    assert (check.done(), next_check.done()) == (True, False)
    await run_timer(timers[2])
    assert next_check.done()


async def test_shutdown_starts_every_batch_without_its_timer(timers):
    batches = CheckBatches(lambda: LAG_SHARE)
    checks = [await start_check(batches, manifest_id) for manifest_id in "ab"]
    batches.start_all()
    await asyncio.sleep(0)
    assert all(check.done() for check in checks)
    await run_timer(timers[0])


async def test_waiting_request_starts_only_the_batch_of_its_model(timers):
    batches = CheckBatches(lambda: LAG_SHARE)
    checks = [await start_check(batches, manifest_id) for manifest_id in "ab"]
    for manifest_id in "aac":
        batches.start_now(manifest_id)
    await asyncio.sleep(0)
    assert [check.done() for check in checks] == [True, False]
    await run_timer(timers[1])
