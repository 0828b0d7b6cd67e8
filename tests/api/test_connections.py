"""Limits on connections and keyless requests. Clients at other addresses bind to other loopback addresses."""

import asyncio
import contextlib
import socket

import pytest

from shardex.gateway.frontend import connections
from tests.api.harness import API_KEYS, BLOCK, MODEL_NAME, start_gateway
from tests.support import wait_until

PARTIAL_REQUEST = b"GET /healthz HTTP/1.1\r\nHost: a\r\n"


class RawClient:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def get_status(self, path="/healthz", account_id=None):
        authorization = f"Authorization: Bearer {API_KEYS[account_id]}\r\n" if account_id else ""
        self.writer.write(f"GET {path} HTTP/1.1\r\nHost: a\r\n{authorization}\r\n".encode())
        head = await self.reader.readuntil(b"\r\n\r\n")
        await self.reader.readexactly(int(head.split(b"Content-Length: ")[1].split()[0]))
        return int(head.split()[1])

    async def wait_closed(self):
        with contextlib.suppress(ConnectionResetError):
            assert await self.reader.read() == b""


@pytest.fixture
async def gateway(registry, packed_model):
    limits = {"api_max_keyless_connections_per_address": 2, "api_max_open_requests_per_account": 1}
    async with start_gateway(registry, packed_model, **limits) as gateway:
        yield gateway


@pytest.fixture
async def connect(gateway):
    """`await connect(host)` returns once the gateway has accepted the connection."""
    with contextlib.ExitStack() as writers:

        async def open_client(host="127.0.0.1"):
            port = gateway.node.config.api_port
            client = RawClient(*await asyncio.open_connection("127.0.0.1", port, local_addr=(host, 0)))
            writers.callback(client.writer.close)
            assert await client.get_status() == 200
            return client

        yield open_client


async def test_oldest_keyless_connections_of_an_address_are_closed(monkeypatch, gateway, connect):
    other = await connect("127.0.0.2")
    idle, slow, *newest = [await connect() for _ in range(4)]
    slow.writer.write(PARTIAL_REQUEST)
    monkeypatch.setattr(connections, "GRACE_PERIOD_S", 1000)
    await gateway.api.refresh()
    assert gateway.api.connections.evicted_count == 0
    monkeypatch.setattr(connections, "GRACE_PERIOD_S", 0)
    await gateway.api.refresh()
    await asyncio.gather(idle.wait_closed(), slow.wait_closed())
    assert [await client.get_status() for client in (other, *newest)] == [200] * 3


async def test_full_gateway_closes_connections_of_the_busiest_address(monkeypatch, gateway, connect):
    monkeypatch.setattr(connections, "GRACE_PERIOD_S", 1000)
    monkeypatch.setattr(connections, "MAX_KEYLESS_CONNECTION_COUNT", 8)
    other = await connect("127.0.0.2")
    clients = [await connect() for _ in range(20)]
    await asyncio.gather(*(client.wait_closed() for client in clients[:13]))
    assert await other.get_status() == await clients[-1].get_status() == 200


async def test_idle_connections_count_against_their_account(monkeypatch, gateway, connect):
    monkeypatch.setattr(connections, "GRACE_PERIOD_S", 0)
    clients = [await connect() for _ in range(5)]
    for client, account_id in zip(clients, ("bob", "bob", "alice", "alice", "alice"), strict=True):
        assert await client.get_status("/v1/models", account_id) == 200
    await gateway.api.refresh()
    await clients.pop(2).wait_closed()
    assert [await client.get_status() for client in clients] == [200] * 4


async def test_running_request_is_never_closed(monkeypatch, gateway, connect, client):
    monkeypatch.setattr(connections, "GRACE_PERIOD_S", 0)
    gateway.engine.scripts = [[BLOCK, 400]]
    running = asyncio.create_task(client.post_json("/v1/completions", {"model": MODEL_NAME, "prompt": [5]}))
    await wait_until(lambda: gateway.engine.requests)
    oldest, *_ = [await connect() for _ in range(3)]
    await gateway.api.refresh()
    await oldest.wait_closed()
    gateway.engine.unblocked.set()
    assert (await running)["usage"]["completion_tokens"] == 1


@pytest.mark.parametrize("path", ["/metrics", "/v1/models", "/unknown"])
async def test_keyless_requests_delay_only_their_own_address(monkeypatch, connect, path):
    monkeypatch.setattr(connections, "MAX_KEYLESS_REQUESTS_PER_S", 0.001)
    flooder, neighbour, other = await connect(), await connect(), await connect("127.0.0.2")
    status = await flooder.get_status(path)
    delayed = asyncio.create_task(flooder.get_status(path))
    assert await other.get_status(path) == status
    assert await neighbour.get_status() == await neighbour.get_status("/v1/models", "alice") == 200
    assert not delayed.done()
    delayed.cancel()


async def test_api_answers_on_a_python_without_the_name_of_its_socket_option(client, monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    assert (await asyncio.wait_for(client.get_json("/v1/models"), 30))["data"]
