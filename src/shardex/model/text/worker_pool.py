"""Runs functions on a publisher's or client's input in limited processes, so that none can end or stall the caller."""

import asyncio
import contextlib
import os
import pickle
import signal
import socket
import subprocess
import sys
import weakref
from collections.abc import AsyncIterator, Callable
from typing import Any, TypeVar

from shardex.errors import InvalidInputError, ShardexError, UnavailableError
from shardex.model.text.worker import FRAME_HEADER, Call, Limits, Outcome, Reply, encode_frame
from shardex.tasks import start_task

MAX_WORKER_COUNT = 4  # Per pool.
IDLE_TIMEOUT_S = 60.0
# The limits count CPU time, which a stopped or deadlocked process does not use. So a call also has a timeout.
MAX_SLOWDOWN_FACTOR = 10
MIN_TIMEOUT_S = 30.0
_MAX_BATCH_SIZE_BYTES = 1 << 17  # A batch ends with the call that exceeds it.
_SERVER_COMMAND = (sys.executable, "-P", "-c", "from shardex.model.text.worker import run_server; run_server()")

ResultT = TypeVar("ResultT")
_Queue = dict[asyncio.Future[Any], Call]  # In order of arrival.


class _Connection:
    """One end of a socket pair, and `peer_socket` for the process at the other end."""

    def __init__(self) -> None:
        self.socket, self.peer_socket = socket.socketpair()
        self.socket.setblocking(False)
        self.account_id = ""  # Of the last batch.
        self.idle_timer: asyncio.TimerHandle | None = None
        self._buffer = bytearray()
        self.close = weakref.finalize(self, self.socket.close)  # The process exits at the end of its input.

    async def send_frame(self, value: object) -> None:
        with contextlib.suppress(ConnectionError):  # `receive_reply` reports it.
            await asyncio.get_running_loop().sock_sendall(self.socket, encode_frame(value))

    async def receive_reply(self) -> Reply:
        try:
            (size_bytes,) = FRAME_HEADER.unpack(await self._receive_bytes(FRAME_HEADER.size))
            reply: Reply = pickle.loads(await self._receive_bytes(size_bytes))
        except (EOFError, ConnectionError):
            return Reply(Outcome.EXITED, None)
        return reply

    async def _receive_bytes(self, size_bytes: int) -> bytearray:
        while len(self._buffer) < size_bytes:
            if not (data := await asyncio.get_running_loop().sock_recv(self.socket, 1 << 16)):
                raise EOFError
            self._buffer += data
        result = self._buffer[:size_bytes]
        del self._buffer[:size_bytes]
        return result


class _Server:
    """The process that forks workers. It and its workers are killed when this object is collected."""

    def __init__(self) -> None:
        self.control = _Connection()
        with self.control.peer_socket as stdin:
            # Its own session keeps a terminal's SIGINT from it.
            self.process = subprocess.Popen(
                _SERVER_COMMAND, stdin=stdin.fileno(), stdout=subprocess.DEVNULL, start_new_session=True
            )
        self.stop = weakref.finalize(self, _kill_process_group, self.process)

    def fork_worker(self) -> _Connection:
        worker = _Connection()
        with worker.peer_socket, contextlib.suppress(ConnectionError):  # `receive_reply` reports it.
            socket.send_fds(self.control.socket, [b"\0"], [worker.peer_socket.fileno()])
        return worker


class WorkerPool:
    """Accounts take turns. Each occupies one worker at a time, until that has replied, even to a cancelled call."""

    def __init__(self, limits: Limits, create_state: Callable[..., tuple[object, Any]], *arguments: object) -> None:
        """`create_state(*arguments)` returns the first argument of every call, and the result of `start_server`."""
        self._initial_call = Call(limits, create_state, arguments)
        self._initial_error: InvalidInputError | None = None
        self._server: _Server | None = None
        self._server_lock = asyncio.Lock()
        self._slots = asyncio.Semaphore(MAX_WORKER_COUNT)
        self._idle_workers: list[_Connection] = []
        self._queues: dict[str, _Queue] = {}  # By account ID.

    async def start_server(self) -> Any:
        """Create the state. Otherwise the first call does."""
        try:
            server = _Server()
        except OSError as error:
            raise UnavailableError(f"cannot start a worker for {self._initial_call.limits.subject}: {error}") from None
        try:
            async with _limit_time(self._initial_call.limits, server):
                await server.control.send_frame(self._initial_call)
                reply = await server.control.receive_reply()
            if reply.outcome is Outcome.EXITED:
                raise _describe_exit(await asyncio.to_thread(server.process.wait), self._initial_call.limits)
            if reply.outcome is Outcome.RAISED:
                raise reply.value
        except BaseException:
            server.stop()
            raise
        self._server = server
        return reply.value

    async def run_function(
        self, account_id: str, limits: Limits, function: Callable[..., ResultT], *arguments: object
    ) -> ResultT:
        """Return `function(state, *arguments)`. Raise InvalidInputError if it fails or exceeds `limits`."""
        if (queue := self._queues.get(account_id)) is None:
            queue = self._queues[account_id] = {}
            start_task(self._serve_account(account_id, queue))
        future: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
        queue[future] = Call(limits, function, arguments)
        try:
            return await future
        finally:
            queue.pop(future, None)

    async def _serve_account(self, account_id: str, queue: _Queue) -> None:
        error: ShardexError = UnavailableError("the worker pool has stopped")
        try:
            while queue:
                async with self._slots:
                    await self._run_batch(account_id, queue)
        except ShardexError as server_error:
            error = server_error
        except OSError as os_error:
            error = UnavailableError(f"cannot start a worker: {os_error}")
        finally:
            del self._queues[account_id]
            for future in list(queue):
                _complete_call(queue, future, Reply(Outcome.RAISED, error))

    async def _run_batch(self, account_id: str, queue: _Queue, is_retry: bool = False) -> None:
        """Run the first calls of `queue`. One round trip per call would limit an account's rate on a busy loop."""
        worker = (None if is_retry else self._take_idle_worker(account_id)) or await self._fork_worker()
        batch, server = _encode_batch(queue), self._server
        limits = max((queue[future].limits for future in batch), key=lambda each: each.cpu_time_s, default=None)
        if limits:
            async with _limit_time(limits, server):
                await worker.send_frame(list(batch.values()))
        for future in batch:
            assert limits
            async with _limit_time(limits, server):
                reply = await worker.receive_reply()
            if reply.outcome is Outcome.EXITED:
                worker.close()
                if future not in queue:
                    return None
                if not is_retry and reply.value != -signal.SIGPROF:  # Earlier calls may have filled its memory.
                    return await self._run_batch(account_id, queue, is_retry=True)
                error = _describe_exit(reply.value, queue[future].limits)
                return _complete_call(queue, future, Reply(Outcome.RAISED, error))
            _complete_call(queue, future, reply)
            is_retry = False
            if reply.is_last:
                break
        worker.account_id = account_id
        # The timer must not keep the pool, and with it the server, alive.
        worker.idle_timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, worker.close)
        self._idle_workers.append(worker)
        return None

    def _take_idle_worker(self, account_id: str) -> _Connection | None:
        """Prefer the account's last worker, which may have cached its input, and then the most recently used."""
        workers = self._idle_workers = [worker for worker in self._idle_workers if worker.close.alive]
        if not workers:
            return None
        worker = next((worker for worker in reversed(workers) if worker.account_id == account_id), workers[-1])
        workers.remove(worker)
        assert worker.idle_timer
        worker.idle_timer.cancel()
        return worker

    async def _fork_worker(self) -> _Connection:
        async with self._server_lock:
            if self._initial_error:
                raise InvalidInputError(str(self._initial_error))
            if self._server is None or self._server.process.poll() is not None:
                try:
                    await self.start_server()
                except InvalidInputError as error:
                    self._initial_error = InvalidInputError(str(error))
                    raise
        assert self._server
        return self._server.fork_worker()


@contextlib.asynccontextmanager
async def _limit_time(limits: Limits, server: _Server | None) -> AsyncIterator[None]:
    """On a timeout, kill `server` and all its workers, since any of them may be the one that hangs."""
    timeout_s = max(MIN_TIMEOUT_S, MAX_SLOWDOWN_FACTOR * limits.cpu_time_s)
    try:
        async with asyncio.timeout(timeout_s):
            yield
    except TimeoutError:
        if server:
            server.stop()
        raise UnavailableError(f"the worker for {limits.subject} did not answer in {timeout_s:g} s") from None


def _encode_batch(queue: _Queue) -> dict[asyncio.Future[Any], bytes]:
    batch, size_bytes = {}, 0
    for future, call in list(queue.items()):
        try:
            batch[future] = pickle.dumps(call)
        except RecursionError:
            _complete_call(queue, future, Reply(Outcome.RAISED, InvalidInputError("the request is nested too deeply")))
            continue
        size_bytes += len(batch[future])
        if size_bytes > _MAX_BATCH_SIZE_BYTES:
            break
    return batch


def _complete_call(queue: _Queue, future: asyncio.Future[Any], reply: Reply) -> None:
    queue.pop(future, None)
    if not future.done():
        (future.set_result if reply.outcome is Outcome.RETURNED else future.set_exception)(reply.value)


def _describe_exit(returncode: int | None, limits: Limits) -> ShardexError:
    match -(returncode or 0):
        case signal.SIGPROF:
            return InvalidInputError(f"{limits.subject} exceeded {limits.cpu_time_s:g} s of CPU time")
        case signal.SIGABRT:
            return InvalidInputError(f"{limits.subject} exceeded {limits.memory_bytes} bytes of memory")
        case signal.SIGSEGV | signal.SIGBUS:
            return InvalidInputError(f"{limits.subject} is nested too deeply, or crashed its worker")
    return UnavailableError(f"the worker for {limits.subject} exited with returncode={returncode}")


def _kill_process_group(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:  # Otherwise its ID may have been reused.
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
