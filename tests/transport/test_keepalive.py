"""Every long-lived socket notices a peer that has rebooted, which has closed nothing and resets what it receives."""

import asyncio
import contextlib
import socket

import aiohttp
import pytest

from shardex.cluster.api_client import create_connector
from shardex.proxy.gateways import DisconnectedError
from shardex.swarm.buffers import BufferPool
from shardex.swarm.stream import FrameStream
from shardex.testing.load_connections import ConnectionPool

TCP_REPAIR = 19  # In this mode, Linux closes a socket without sending a packet.
TIMEOUT_S = 20


async def wait_at_api_client(port):
    async with aiohttp.ClientSession(connector=create_connector("")) as session:
        with pytest.raises(aiohttp.ClientConnectionError):
            await session.post(f"http://127.0.0.1:{port}/")


async def wait_at_load_generator(port):
    with pytest.raises(DisconnectedError):
        await ConnectionPool(f"http://127.0.0.1:{port}").get_status("/")


async def wait_at_shard_link(port):
    stream, is_closed = FrameStream(BufferPool()), asyncio.Event()
    stream.on_close = is_closed.set
    transport, _ = await asyncio.get_running_loop().create_connection(lambda: stream, "127.0.0.1", port)
    transport.write(b"x")
    await is_closed.wait()


@pytest.mark.parametrize("wait_at_client", [wait_at_api_client, wait_at_load_generator, wait_at_shard_link])
async def test_waiting_client_notices_a_rebooted_peer(wait_at_client):
    with socket.socket() as probe:
        try:
            probe.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except OSError:
            pytest.skip("TCP_REPAIR needs Linux and CAP_NET_ADMIN")
    loop = asyncio.get_running_loop()
    with contextlib.closing(socket.create_server(("127.0.0.1", 0))) as listener:
        listener.setblocking(False)
        waiting = asyncio.create_task(wait_at_client(listener.getsockname()[1]))
        connection, _ = await loop.sock_accept(listener)
        with connection:
            await loop.sock_recv(connection, 4096)
            await asyncio.sleep(0.5)  # A request that is not acknowledged would be sent again, and draw the reset.
            connection.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        await asyncio.wait_for(waiting, TIMEOUT_S)
