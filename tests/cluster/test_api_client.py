import asyncio

import pytest

from shardex.cluster.api_client import ApiClient
from shardex.errors import UnavailableError


async def test_key_is_not_sent_to_a_port_that_no_longer_serves_plain_http():
    requests = []

    async def close_like_a_tls_server(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.close()

    async with (
        await asyncio.start_server(close_like_a_tls_server, "127.0.0.1", 0) as server,
        ApiClient([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], "sx-secret") as client,
    ):
        with pytest.raises(UnavailableError) as error:
            await client.get_json("/v1/balance")
    assert requests and b"sx-secret" not in b"".join(requests)
    assert "HTTPS" in str(error.value)
