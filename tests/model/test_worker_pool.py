import asyncio
import gc
import os
import signal

import psutil
import pytest

from shardex.errors import InvalidInputError, UnavailableError
from shardex.model.text.worker import Limits
from shardex.model.text.worker_pool import MAX_WORKER_COUNT, WorkerPool
from tests.support import wait_until

LIMITS = Limits("the input", 5.0, 64 << 20)


@pytest.fixture
async def pool():
    """Workers cannot import this module, so each call is `eval(state, namespace)`."""
    pool = WorkerPool(LIMITS, eval, "('eval(code)', None)")
    await pool.start_server()
    return pool


def evaluate_code(pool, account_id, code, limits=LIMITS):
    namespace = {"code": code, "import_module": __import__}
    return asyncio.ensure_future(pool.run_function(account_id, limits, eval, namespace))


GET_PID = "import_module('os').getpid()"


def create_blocking_code(fifo_path):
    """The call ends when the test opens the FIFO for writing, and closes it."""
    os.mkfifo(fifo_path)
    return f"open({str(fifo_path)!r}).read()"


@pytest.mark.parametrize(
    ("code", "error_type", "expected_message"),
    [
        ("sum(range(10**12))", InvalidInputError, "the input exceeded 0.2 s of CPU time"),
        ("bytearray(100 << 20)", InvalidInputError, "bytes of memory"),
        (f"import_module('signal').raise_signal({signal.SIGSEGV:d})", InvalidInputError, "crashed"),
        (f"import_module('signal').raise_signal({signal.SIGKILL:d})", UnavailableError, "returncode=-9"),
        ("1 / 0", InvalidInputError, "division by zero"),
    ],
)
async def test_failure_ends_only_its_call(pool, code, error_type, expected_message):
    limits = LIMITS._replace(cpu_time_s=0.2)
    before, failing, after = (evaluate_code(pool, "alice", each, limits) for each in ("1", code, "2"))
    with pytest.raises(error_type, match=expected_message):
        await failing
    assert (await before, await after) == (1, 2)


async def test_memory_that_an_earlier_call_kept_fails_no_call(pool):
    await evaluate_code(pool, "alice", "setattr(import_module('os'), 'leak', bytearray(40 << 20))")
    assert await evaluate_code(pool, "bob", "len(bytearray(40 << 20))") == 40 << 20


async def test_cancelled_calls_of_one_account_occupy_one_worker(pool, tmp_path):
    code = create_blocking_code(tmp_path / "fifo")
    first_call = evaluate_code(pool, "alice", code)
    with await asyncio.to_thread(open, tmp_path / "fifo", "w"):  # The call is running.
        first_call.cancel()
        for _ in range(2 * MAX_WORKER_COUNT):
            retry = evaluate_code(pool, "alice", code)
            assert await evaluate_code(pool, "bob", "1") == 1
            retry.cancel()
        last_call = evaluate_code(pool, "alice", "2")
        assert await evaluate_code(pool, "bob", "1") == 1
        assert not last_call.done()
    assert await last_call == 2


async def test_accounts_take_turns(pool):
    code = "import_module('time').sleep(0.03)"
    calls = [evaluate_code(pool, str(index), code) for index in range(MAX_WORKER_COUNT) for _ in range(100)]
    assert await evaluate_code(pool, "bob", "1") == 1
    assert sum(call.done() for call in calls) < len(calls) / 2
    for call in calls:
        call.cancel()


async def test_killed_processes_are_replaced(pool):
    worker = psutil.Process(await evaluate_code(pool, "alice", GET_PID))
    server = worker.parent()
    os.killpg(server.pid, signal.SIGKILL)
    await wait_until(lambda: server.status() == psutil.STATUS_ZOMBIE)
    assert await evaluate_code(pool, "alice", GET_PID) != worker.pid


async def test_processes_end_with_their_pool():
    pool = WorkerPool(LIMITS, eval, "('eval(code)', None)")
    server = psutil.Process(await evaluate_code(pool, "alice", GET_PID)).parent()
    del pool
    await asyncio.sleep(0)
    gc.collect()
    assert not server.is_running()


async def test_stopped_worker_times_out_and_is_replaced(pool, monkeypatch):
    pid = await evaluate_code(pool, "alice", GET_PID)
    os.kill(pid, signal.SIGSTOP)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError, match="did not answer"):
        patch.setattr("shardex.model.text.worker_pool.MIN_TIMEOUT_S", 0)
        await asyncio.wait_for(evaluate_code(pool, "alice", "1", LIMITS._replace(cpu_time_s=0.02)), 20)
    assert await evaluate_code(pool, "alice", GET_PID) != pid
