import asyncio
import contextlib
import socket

from shardex.transport import paced_listener
from shardex.transport.paced_listener import PacedListener
from tests.support import wait_until


async def test_burst_is_served_newest_first_and_its_overflow_is_closed(monkeypatch):
    monkeypatch.setattr(paced_listener, "MAX_QUEUED_COUNT", 6)
    served_ports = []

    class Recorder(asyncio.Protocol):
        def connection_made(self, transport):
            served_ports.append(transport.get_extra_info("peername")[1])
            transport.close()

    with contextlib.ExitStack() as resources:
        listener = resources.enter_context(contextlib.closing(PacedListener("127.0.0.1", 0, Recorder)))
        clients = [resources.enter_context(socket.create_connection(("127.0.0.1", listener.port))) for _ in range(10)]
        await wait_until(lambda: len(served_ports) == 6)
        assert served_ports == [client.getsockname()[1] for client in reversed(clients[4:])]
        assert [client.recv(1) for client in clients[:4]] == [b""] * 4
