import asyncio
import contextlib

from shardex.errors import UnavailableError
from shardex.store.interface import Selector
from shardex.store.read_batcher import ReadBatcher
from tests.accounting.simulation import simulate


@simulate
async def test_shared_reads_are_current_through_errors_and_cancellations(cooperative):
    generator, client, selector_counts, answered_keys = cooperative.generator, cooperative.create_client(), [], []
    read, client.timeout_probability = client.read, 0.1
    client.read = lambda *selectors: (selector_counts.append(len(selectors)), read(*selectors))[1]
    batcher = ReadBatcher(client)

    async def write_and_read(key):
        await asyncio.sleep(generator.uniform(0, 1))
        await cooperative.store.transact({}, {key: b"value"})
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(generator.choice([0.003, 100])):
                assert (await batcher.read(Selector(key))).entries[key].value == b"value"
                answered_keys.append(key)

    await asyncio.gather(*(write_and_read(f"key-{index}") for index in range(2000)))
    assert len(answered_keys) > 900 and len(selector_counts) < 200 and max(selector_counts) <= 128
    assert not (batcher._pending or batcher._snapshots)
