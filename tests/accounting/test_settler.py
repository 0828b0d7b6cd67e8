"""The pace of settlement, on the virtual clock."""

import asyncio
from unittest import mock

from shardex.accounting import layout, settler
from shardex.accounting.operations import grant_credit
from tests.accounting.simulation import simulate
from tests.ledger.builders import create_job


async def start_funded_gateway(cooperative):
    await grant_credit(cooperative.store, "requester", 10**6)
    return await cooperative.start_gateway("gateway")


@simulate
async def test_backlog_is_applied_without_pauses_between_rounds(cooperative):
    gateway = await start_funded_gateway(cooperative)
    for _ in range(30):
        await gateway.commit_request([create_job("member")])
    with mock.patch.multiple(settler, MAX_ROUND_SIZE_BYTES=1, CHECKPOINT_BYTES_PER_S=1):
        settlement = cooperative.start_coordinator().settlement
        await asyncio.sleep(0.1)
        assert settlement.get_metrics().unsettled_batches > 20
        await asyncio.sleep(4)
    assert settlement.get_metrics().unsettled_batches == 0


@simulate
async def test_large_checkpoint_is_written_less_often(cooperative):
    gateway = await start_funded_gateway(cooperative)
    cooperative.start_coordinator()

    async def count_checkpoints():
        revisions = set()
        for _ in range(150):
            await gateway.commit_request([create_job("member")])
            await asyncio.sleep(0.1)
            revisions.add(cooperative.memory.entries[layout.SUMMARY_KEY].revision)
        return len(revisions)

    small_checkpoint_count = await count_checkpoints()
    with mock.patch.object(settler, "CHECKPOINT_BYTES_PER_S", 1):
        assert 0.3 < await count_checkpoints() / small_checkpoint_count < 0.5
