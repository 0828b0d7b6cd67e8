"""Calls that queue behind large responses, on a virtual clock."""

import asyncio
import ssl
from unittest import mock

import pytest

from shardex.chain.messages import Ping
from shardex.errors import UnavailableError
from shardex.transport.connection import MIN_BYTES_PER_S, Connection
from tests.accounting.simulation import VirtualLoop

TIMEOUT_S = 0.5
TICK_S = 0.01


@pytest.mark.parametrize(
    ("requested_sizes_bytes", "relative_rate", "expected_extension_s"),
    [
        pytest.param([8_000_000], 1.05, 8, id="one_large_response"),
        pytest.param([500_000] * 16, 1.05, 8, id="many_smaller_responses"),
        pytest.param([8_000_000], 0.5, TIMEOUT_S, id="slow_peer"),
        pytest.param([8_000_000], 0, 0, id="silent_peer"),
        pytest.param([], 1.05, 0, id="unrequested_bytes"),
    ],
)
@pytest.mark.parametrize("earlier_timeout_s", [60, 0], ids=["pending", "late"])
def test_arriving_bytes_extend_a_timeout_up_to_the_requested_size(
    earlier_timeout_s, requested_sizes_bytes, relative_rate, expected_extension_s
):
    async def measure_timeout_s():
        connection = Connection(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), mock.Mock())
        connection.send, connection._check_frame_size = mock.Mock(), mock.Mock()
        earlier_calls = [
            asyncio.create_task(connection.call(Ping(), earlier_timeout_s, size)) for size in requested_sizes_bytes
        ]
        await asyncio.sleep(TICK_S)
        call = asyncio.create_task(connection.call(Ping(), TIMEOUT_S))
        connection._handle_plaintext((1 << 30).to_bytes(4))
        started_at_s = asyncio.get_running_loop().time()
        while not call.done():
            await asyncio.sleep(TICK_S)
            connection._handle_plaintext(bytes(round(relative_rate * MIN_BYTES_PER_S * TICK_S)))
        assert isinstance(call.exception(), UnavailableError)
        assert all(bool(each.done() and each.exception()) == (not earlier_timeout_s) for each in earlier_calls)
        return asyncio.get_running_loop().time() - started_at_s

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(measure_timeout_s()) == pytest.approx(TIMEOUT_S + expected_extension_s, abs=3 * TICK_S)
