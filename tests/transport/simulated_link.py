"""Two connections joined by a slow link with an unbounded buffer, on a virtual clock."""

import asyncio
import functools
from unittest import mock

from shardex.transport.connection import Connection
from shardex.transport.tls import create_context
from tests.accounting.simulation import VirtualLoop


class LinkTransport(asyncio.Transport):
    def __init__(self, receiver, bytes_per_s, delay_s):
        super().__init__({"socket": mock.Mock()})
        self.bytes_per_s, self.sent_bytes = bytes_per_s, 0
        self._receiver, self._delay_s, self._idle_at_s = receiver, delay_s, 0.0

    def write(self, data):
        loop = asyncio.get_running_loop()
        self.sent_bytes += len(data)
        for offset in range(0, len(data), 8192):
            segment = data[offset : offset + 8192]
            self._idle_at_s = max(self._idle_at_s, loop.time()) + len(segment) / self.bytes_per_s
            loop.call_at(self._idle_at_s + self._delay_s, self._receiver.data_received, segment)

    def is_closing(self):
        return False

    def get_write_buffer_size(self):
        return 0

    def abort(self):
        asyncio.get_running_loop().call_soon(self._receiver.connection_lost, None)


async def connect_over_link(dispatcher, credentials, bytes_per_s, round_trip_s):
    client, server = (Connection(create_context(credentials, is_server), dispatcher) for is_server in (False, True))
    server.connection_made(LinkTransport(client, bytes_per_s, round_trip_s / 2))
    client.connection_made(LinkTransport(server, bytes_per_s, round_trip_s / 2))
    await server.wait_open()
    return client, server


def use_virtual_clock(test_function):
    @functools.wraps(test_function)
    def run_test(*arguments, **keywords):
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            runner.run(asyncio.wait_for(test_function(*arguments, **keywords), 10_000))

    return run_test
