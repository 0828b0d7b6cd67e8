import asyncio
import contextlib
import socket

import pytest

from shardex.transport import plain_calls
from shardex.transport.paced_listener import PacedListener
from shardex.transport.plain_calls import PlainCallServer, call_plainly
from tests.support import wait_until
from tests.transport.test_paced_listener import Recorder

HOST, TIMEOUT_S = "127.0.0.1", 30


class Server:
    """Echoes each request once `can_answer` is set."""

    def __init__(self):
        self.requests, self.handshake_ports, self.can_answer = [], [], asyncio.Event()
        self.listener = PacedListener(HOST, 0, lambda: Recorder(self.handshake_ports))
        self.listener.plain_server = PlainCallServer(self.echo_request)

    async def echo_request(self, request):
        self.requests.append(request)
        await self.can_answer.wait()
        return request

    def start_call(self, request):
        return asyncio.create_task(call_plainly(HOST, self.listener.port, request, TIMEOUT_S))


@pytest.fixture
async def server():
    with contextlib.closing((server := Server()).listener):
        yield server


@pytest.mark.parametrize("limit_name", ["MAX_PENDING_COUNT", "MAX_PENDING_COUNT_PER_HOST"])
async def test_call_beyond_a_limit_is_refused_until_a_slot_is_free(server, monkeypatch, limit_name):
    monkeypatch.setattr(plain_calls, limit_name, 2)
    calls = [server.start_call(b"pending") for _ in range(2)]
    await wait_until(lambda: len(server.requests) == 2)
    with socket.create_connection((HOST, server.listener.port), TIMEOUT_S) as client:
        client.sendall(plain_calls.PLAIN_CALL_PREFIX + b"refused")
        assert await asyncio.to_thread(client.recv, 100) == b""
    server.can_answer.set()
    assert await asyncio.gather(*calls) == [b"pending"] * 2
    assert await server.start_call(b"later") == b"later"


async def test_silent_connections_of_one_host_exclude_no_other_host(server, monkeypatch):
    monkeypatch.setattr(plain_calls, "MAX_PENDING_COUNT_PER_HOST", 2)
    monkeypatch.setattr(plain_calls, "MAX_PENDING_COUNT", 3)
    server.can_answer.set()
    with contextlib.ExitStack() as clients:
        for _ in range(5):
            clients.enter_context(socket.create_connection((HOST, server.listener.port), TIMEOUT_S, ("127.0.0.2", 0)))
        await wait_until(lambda: len(server.handshake_ports) == 3)  # The bounded queue of handshakes has the excess.
        assert await server.start_call(b"request") == b"request"
