import asyncio
import contextlib
import errno
import socket

import uvloop

from shardex.transport import listener as listener_module
from shardex.transport.listener import Listener
from tests.support import wait_until


@contextlib.contextmanager
def open_connections(count):
    """Yield the list of accepted connections, while `count` clients are connected to a new listener."""
    transports = []

    class RecordingProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)
            transport.close()

    with contextlib.ExitStack() as resources:
        listener = resources.enter_context(contextlib.closing(Listener("127.0.0.1", 0, RecordingProtocol, None)))
        for _ in range(count):
            resources.enter_context(socket.create_connection(("127.0.0.1", listener.port)))
        yield transports


def test_burst_is_accepted_in_few_loop_iterations():
    async def count_accepted():
        with open_connections(100) as transports:
            for _ in range(10):
                await asyncio.sleep(0)
            return len(transports)

    assert uvloop.run(count_accepted()) == 100


async def test_accepting_resumes_after_descriptor_exhaustion(monkeypatch):
    def fail_once(_):
        monkeypatch.undo()
        monkeypatch.setattr(listener_module, "ACCEPT_RETRY_DELAY_S", 0.01)
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(socket.socket, "accept", fail_once)
    with open_connections(2) as transports:
        await wait_until(lambda: len(transports) == 2)
