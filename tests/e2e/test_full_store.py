"""A store that refuses writes fails requests with 503, charges only for what was sent, and recovers by itself."""

import asyncio
import contextlib
import sqlite3

import aiohttp

from tests.support import wait_until

REFUSE_WRITES = "CREATE TRIGGER full BEFORE UPDATE ON counter BEGIN SELECT abs(-9223372036854775808); END"


async def test_full_store_answers_503_and_recovers(start_cluster):
    cluster = await start_cluster(member_count=4)
    description = cluster.description
    headers = {"Authorization": f"Bearer {description.api_key}"}
    body = {"model": "standin-0", "prompt": [5] * 8, "max_tokens": 2, "ignore_eos": True}
    async with aiohttp.ClientSession(description.api_urls[0], headers=headers) as session:

        async def send_request(delay_s=0.0, **fields):
            await asyncio.sleep(delay_s)
            async with session.post("/v1/completions", json=body | fields) as response:
                return response.status, await response.text()

        async def get_json(path):
            async with session.get(path) as response:
                return await response.json()

        async def is_serving():
            return (await send_request())[0] == 200

        assert await is_serving()
        request_credit = (await get_json("/v1/balance"))["spent_credit"]
        with contextlib.closing(sqlite3.connect(cluster.options.data_directory / "store.sqlite", 30)) as database:
            database.execute(REFUSE_WRITES)  # Integer overflow is an OperationalError, as a full disk is.
            async with asyncio.timeout(60):
                # By then a heartbeat is the batch in doubt.
                streamed = asyncio.create_task(send_request(3, stream=True))
                buffered = await send_request(3)
            assert buffered[0] == 503
            assert "no ledger write" in buffered[1]
            assert "store_unavailable" in str((await get_json("/v1/status"))["health"])
            assert (await send_request())[0] == 503
            assert not streamed.done()
            database.execute("DROP TRIGGER full")
        assert '"credit":9' in (await streamed)[1] and '"error"' not in (await streamed)[1]
        await wait_until(is_serving)
        assert (await get_json("/v1/balance"))["spent_credit"] == 3 * request_credit > 0
        session.headers["Authorization"] = f"Bearer {description.admin_key}"
        assert (await get_json("/v1/ledger"))["is_conserved"]
