import asyncio
import contextlib
import socket
import sys
import threading

import pytest

from shardex.transport import paced_listener
from shardex.transport.handshake_pool import HandshakePool
from shardex.transport.paced_listener import PacedListener
from tests.support import wait_until


class Recorder(asyncio.Protocol):
    def __init__(self, served_ports):
        self._served_ports = served_ports

    def connection_made(self, transport):
        self._served_ports.append(transport.get_extra_info("peername")[1])
        transport.close()


async def test_burst_is_served_newest_first_and_its_overflow_is_closed(monkeypatch):
    monkeypatch.setattr(paced_listener, "MAX_QUEUED_COUNT", 6)
    served_ports = []
    with contextlib.ExitStack() as resources:
        listener = resources.enter_context(
            contextlib.closing(PacedListener("127.0.0.1", 0, lambda: Recorder(served_ports)))
        )
        clients = [resources.enter_context(socket.create_connection(("127.0.0.1", listener.port))) for _ in range(10)]
        await wait_until(lambda: len(served_ports) == 6)
        assert served_ports == [client.getsockname()[1] for client in reversed(clients[4:])]
        assert [client.recv(1) for client in clients[:4]] == [b""] * 4


@pytest.mark.skipif(sys.platform != "linux", reason="needs POLLRDHUP")
async def test_connection_that_its_client_has_closed_gets_no_handshake():
    served_ports = []
    with (
        contextlib.closing(PacedListener("127.0.0.1", 0, lambda: Recorder(served_ports))) as listener,
        socket.create_connection(("127.0.0.1", listener.port)) as waiting,
    ):
        with socket.create_connection(("127.0.0.1", listener.port)) as abandoned:
            abandoned.sendall(b"hello")
        await wait_until(lambda: waiting.getsockname()[1] in served_ports)  # It is older, so it is served last.
        assert len(served_ports) == 1


async def test_connections_wait_in_the_listener_while_the_pool_is_busy():
    served_ports, pool, may_finish = [], HandshakePool(core_count=1), threading.Event()
    with contextlib.ExitStack() as resources:
        resources.callback(may_finish.set)
        listener = PacedListener("127.0.0.1", 0, lambda: Recorder(served_ports), pool)
        resources.callback(listener.close)
        while pool.spare_step_count:
            pool.start_step(may_finish.wait)
        clients = [resources.enter_context(socket.create_connection(("127.0.0.1", listener.port))) for _ in range(5)]
        await wait_until(lambda: len(listener._queue) == 5)
        await asyncio.sleep(0.05)
        assert not served_ports
        may_finish.set()
        await wait_until(lambda: len(served_ports) == 5)
        assert served_ports == [client.getsockname()[1] for client in reversed(clients)]
