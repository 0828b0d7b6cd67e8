"""The processes of a `WorkerPool`. The kernel enforces their limits on memory and CPU time.

The server process builds one state, such as a tokenizer, and forks a worker for each socket that it receives on stdin.
Workers share the state's pages, and a worker that exceeds a limit is replaced without building the state again.

A frame is a length and a pickle. These processes limit resources; they have the privileges of their parent.
"""

import contextlib
import enum
import os
import pickle
import resource
import signal
import socket
import struct
import sys
import time
from collections.abc import Callable
from typing import Any, BinaryIO, NamedTuple, NoReturn

import psutil

from shardex.errors import InvalidInputError

FRAME_HEADER = struct.Struct("<Q")
MAX_BATCH_DURATION_S = 0.02  # A worker starts no further call of a batch after this time.


class Limits(NamedTuple):
    subject: str  # Names the input in error messages.
    cpu_time_s: float
    memory_bytes: int  # Beyond what the process held when it started.


class Call(NamedTuple):
    limits: Limits
    function: Callable[..., Any]
    arguments: tuple[Any, ...]


class Outcome(enum.Enum):
    RETURNED = enum.auto()
    RAISED = enum.auto()
    EXITED = enum.auto()  # The value is the process's return code, or None if that is unknown.


class Reply(NamedTuple):
    outcome: Outcome
    value: Any
    is_last: bool = True  # Of its batch.


def encode_frame(value: object) -> bytes:
    payload = pickle.dumps(value)
    return FRAME_HEADER.pack(len(payload)) + payload


def _read_frame(file: BinaryIO) -> Any:
    """Raise EOFError if the parent has closed the socket."""
    if len(header := file.read(FRAME_HEADER.size)) < FRAME_HEADER.size:
        raise EOFError
    (size_bytes,) = FRAME_HEADER.unpack(header)
    if len(payload := file.read(size_bytes)) < size_bytes:
        raise EOFError
    return pickle.loads(payload)


def _measure_data_bytes() -> int:
    return psutil.Process().memory_info().data if sys.platform == "linux" else 0


def _run_call(call: Call, initial_data_bytes: int, *state: object) -> Reply:
    hard_limit_bytes = resource.getrlimit(resource.RLIMIT_DATA)[1]
    if sys.platform == "linux":  # macOS does not enforce RLIMIT_DATA.
        limit_bytes = initial_data_bytes + call.limits.memory_bytes
        if hard_limit_bytes != resource.RLIM_INFINITY:
            limit_bytes = min(limit_bytes, hard_limit_bytes)
        resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, hard_limit_bytes))
    signal.setitimer(signal.ITIMER_PROF, call.limits.cpu_time_s)  # SIGPROF terminates the process, also in native code.
    try:
        return Reply(Outcome.RETURNED, call.function(*state, *call.arguments))
    except InvalidInputError as error:
        return Reply(Outcome.RAISED, error)
    except MemoryError:
        os.abort()  # As native code does when an allocation fails.
    except BaseException as error:  # The input can cause any type, including a Rust panic, which is not an Exception.
        return Reply(Outcome.RAISED, InvalidInputError(f"{call.limits.subject} is not supported: {str(error)[:500]}"))
    finally:
        signal.setitimer(signal.ITIMER_PROF, 0)
        resource.setrlimit(resource.RLIMIT_DATA, (hard_limit_bytes, hard_limit_bytes))


def _serve_batches(connection: socket.socket, state: object) -> NoReturn:
    """Each frame is a list of pickled calls. Each call that runs gets one reply."""
    try:
        initial_data_bytes, file = _measure_data_bytes(), connection.makefile("rb")
        while True:
            payloads = _read_frame(file)
            deadline_s = time.monotonic() + MAX_BATCH_DURATION_S
            for call_count, payload in enumerate(payloads, 1):
                reply = _run_call(pickle.loads(payload), initial_data_bytes, state)
                is_last = call_count == len(payloads) or time.monotonic() > deadline_s
                connection.sendall(encode_frame(reply._replace(is_last=is_last)))
                if is_last:
                    break
    finally:
        os._exit(0)


def _fork_workers(control: socket.socket, state: object) -> None:
    connections: dict[int, socket.socket] = {}  # By process ID.

    def report_exits(*_: object) -> None:
        for pid in list(connections):
            with contextlib.suppress(OSError):
                exited_pid, status = os.waitpid(pid, os.WNOHANG)
                if exited_pid:
                    with connections.pop(pid) as connection:
                        reply = Reply(Outcome.EXITED, os.waitstatus_to_exitcode(status))
                        connection.send(encode_frame(reply), socket.MSG_DONTWAIT)

    signal.signal(signal.SIGCHLD, report_exits)
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        connection = socket.socket(fileno=descriptors[0])
        if not (pid := os.fork()):
            for inherited in (control, *connections.values()):
                inherited.close()
            _serve_batches(connection, state)
        connections[pid] = connection
        report_exits()  # The worker may have exited before it was listed.


def run_server() -> None:
    """The first frame is a call that returns the state, and a value for the reply."""
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.environ["TOKENIZERS_PARALLELISM"] = "false"  # Threads do not survive a fork.
    with socket.socket(fileno=sys.stdin.fileno()) as control, contextlib.suppress(EOFError, ConnectionError):
        with control.makefile("rb") as file:
            reply = _run_call(_read_frame(file), _measure_data_bytes())
        if reply.outcome is Outcome.RAISED:
            control.sendall(encode_frame(reply))
            return
        state = reply.value[0]
        control.sendall(encode_frame(reply._replace(value=reply.value[1])))
        del reply
        _fork_workers(control, state)
