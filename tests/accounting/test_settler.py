"""The pace of settlement, on the virtual clock."""

import asyncio
import base64
import time
from unittest import mock

from shardex.accounting import checkpoint, layout, settler
from shardex.accounting.funding import read_funds
from shardex.accounting.operations import grant_credit
from shardex.accounting.overview import OverviewReader
from shardex.errors import TooLargeError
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


@simulate
async def test_accounts_may_exceed_one_transaction(cooperative):
    gateway, max_size_bytes = await start_funded_gateway(cooperative), 20_000
    account_ids = [base64.urlsafe_b64encode(cooperative.generator.randbytes(96)).decode() for _ in range(600)]

    def validate_checkpoint(_, puts, __):
        if layout.SUMMARY_KEY in puts and sum(map(len, puts.values())) > max_size_bytes:
            raise TooLargeError("the checkpoint is too large")

    with (
        mock.patch.multiple(
            checkpoint, MIN_BASE_SIZE_BYTES=150, MAX_OVERLAY_SIZE_BYTES=150, MAX_MERGED_SIZE_BYTES=max_size_bytes // 4
        ),
        mock.patch("tests.accounting.simulation.validate_transaction", validate_checkpoint),
    ):
        settlement = cooperative.start_coordinator().settlement
        for account_id in account_ids:
            await grant_credit(cooperative.store, account_id, 20)
        for index in 2 * list(range(10)):  # Each batch changes most partitions.
            jobs = [create_job("member", 10)]
            await asyncio.gather(*(gateway.commit_request(jobs, each) for each in account_ids[index::10]))
        await asyncio.sleep(60)
        assert settlement.get_metrics().unsettled_batches == 0
        assert {funds.balance for funds in (await read_funds(cooperative.store, account_ids)).values()} == {0}
        stored = await cooperative.store.read(*checkpoint.CHECKPOINT_SELECTORS)
        assert sum(len(entry.value) for entry in stored.entries.values()) > 3 * max_size_bytes
        assert {checkpoint.decode_state(stored).accounts[each].spent_credit for each in account_ids} == {20}


@simulate
async def test_stall_of_settlement_is_measured_only_while_batches_wait(cooperative):
    gateway = await start_funded_gateway(cooperative)

    async def measure_stall_s():
        await asyncio.sleep(40)
        return (await OverviewReader(cooperative.store).read_ages()).settlement_stall_s

    await gateway.commit_request([create_job("member")])
    assert 37 < await measure_stall_s() < 41
    cooperative.start_coordinator()
    assert await measure_stall_s() == 0


async def measure_takeover_s(cooperative, interrupt_leader):
    """Return how long after `interrupt_leader` a successor leads, while 1,100 batches wait."""
    gateway, leader = await start_funded_gateway(cooperative), cooperative.start_coordinator("leader")
    gateway.store.latency_range_s = 0, 0
    await asyncio.sleep(1)
    successor, started_at_s = cooperative.start_coordinator("successor"), time.time()
    interrupt_leader(leader)
    for _ in range(1100):
        await gateway.commit_request([create_job("member")])
    await asyncio.sleep(1)
    while not successor.settlement.get_metrics().settlement_leader:
        await asyncio.sleep(0.1)
    return time.time() - started_at_s


@simulate
async def test_lost_leader_is_replaced_as_soon_under_a_backlog(cooperative):
    assert await measure_takeover_s(cooperative, lambda leader: leader.task.cancel()) < settler.TAKEOVER_TIMEOUT_S + 2


@simulate
async def test_leader_in_a_long_round_is_replaced_only_after_the_stall_timeout(cooperative):
    def stall_checkpoints(leader):
        leader.settlement._settler._write_checkpoint = lambda *_: asyncio.Future()

    assert 0 <= await measure_takeover_s(cooperative, stall_checkpoints) - settler.STALL_TIMEOUT_S < 2
