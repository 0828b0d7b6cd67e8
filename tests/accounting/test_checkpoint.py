"""Checkpoints as differences, and the queries and allowances of a large co-op."""

import asyncio
import random

import pytest

from shardex.accounting import allowances, checkpoint, layout, reader
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, CheckpointEncoder, decode_state
from shardex.accounting.transfers import transfer_credit
from shardex.errors import UnavailableError
from shardex.ledger.accounts import SettlementBatch
from shardex.ledger.state import LedgerState
from tests.accounting.simulation import MemoryStore, simulate
from tests.accounting.test_ring import count_read_keys, start_ring
from tests.ledger.builders import create_job


def write_changes(store, encoder, state):
    changes = encoder.encode_changes(state, "settler", 0)
    puts = {key: value for key, value in changes.items() if value}
    store.apply_transaction({}, puts, changes.keys() - puts.keys())
    return changes


def change_row(state, generator, row_id):
    account, batches = state.accounts[row_id], state.members[row_id].settlement_batches
    account.spent_credit += generator.randrange(2)
    writer_id = generator.choice("abc")
    account.add_allowance(writer_id, generator.choice([5, -account.allowances.get(writer_id, 0)]))
    if generator.random() < 0.5:
        batches.append(SettlementBatch(generator.getrandbits(30), 0, open_check_count=generator.randrange(2)))
    elif batches:
        generator.choice(batches).open_check_count = 0
        del batches[: generator.choice([0, 0, 1, 9])]


@pytest.mark.parametrize("seed", range(4))
def test_stored_state_equals_the_settlers_after_any_changes_and_takeovers(seed, monkeypatch):
    monkeypatch.setattr(layout, "PARTITION_COUNT", 3)
    monkeypatch.setattr(checkpoint, "MIN_BASE_SIZE_BYTES", 50)
    monkeypatch.setattr(checkpoint, "MAX_MERGED_SIZE_BYTES", 500)
    generator, store, state = random.Random(seed), MemoryStore(), LedgerState()
    encoder, overlay_count = CheckpointEncoder(store.read_snapshot([])), 0
    for _ in range(200):
        for _ in range(generator.choice([0, 1, 5, 100])):
            change_row(state, generator, f"row-{generator.randrange(90)}")
        overlay_count += any(key.endswith("overlay") for key in write_changes(store, encoder, state))
        snapshot = store.read_snapshot(CHECKPOINT_SELECTORS)
        stored = decode_state(snapshot)
        assert (stored.accounts, stored.members) == (state.accounts, state.members)
        if generator.random() < 0.1:
            state, encoder = stored, CheckpointEncoder(snapshot)
    assert overlay_count > 50


def test_checkpoint_writes_only_what_changed():
    generator, store, state = random.Random(0), MemoryStore(), LedgerState()
    for _ in range(3000):
        batches = [SettlementBatch(*(generator.getrandbits(20) for _ in range(4))) for _ in range(9)]
        state.members[generator.randbytes(32).hex()].settlement_batches = batches
    encoder = CheckpointEncoder(store.read_snapshot([]))
    write_changes(store, encoder, state)
    assert list(write_changes(store, encoder, state)) == [layout.SUMMARY_KEY]
    next(iter(state.members.values())).settlement_batches[-1].credit += 1
    assert sum(map(len, write_changes(store, encoder, state).values())) < 200
    for member in state.members.values():
        member.settlement_batches[-1].credit += 1
    assert not any(key.startswith(layout.CLOSED_BATCHES_PREFIX) for key in write_changes(store, encoder, state))


@simulate
async def test_query_of_a_large_cooperative_reads_its_own_rows_and_sees_every_acknowledged_change(cooperative):
    (gateway,) = await start_ring(cooperative, 1)
    coordinator, member_count = cooperative.start_coordinator(), reader.MAX_LOADED_ROW_COUNT + 1
    await gateway.commit_request([create_job(f"member-{index}") for index in range(member_count)])
    await asyncio.sleep(3)
    for _ in range(600):  # More than one settlement batch.
        await gateway.commit_request([create_job("member-0")])
    key_counts = count_read_keys(cooperative)
    assert await cooperative.get_balance() == 10**9 - 10 * (member_count + 600)
    await gateway.commit_request([create_job("member-0")])
    assert (await cooperative.reader.get_balance("member-0")).pending_credit == 6020
    await gateway.commit_request([create_job("member-1")])
    assert (await cooperative.reader.get_balance("member-1")).pending_credit == 20
    assert (await cooperative.reader.get_audit_totals()).job_count == member_count + 602
    await cooperative.convictions.put("member-0", "reason")
    assert (await cooperative.reader.get_balance("member-0")).pending_credit == 0
    assert len(key_counts) < 15 and not any(key.startswith(layout.BATCH_PREFIX) for key in key_counts)
    await gateway.commit_request([create_job("member-1")])
    assert (await cooperative.reader.list_members())["member-1"].pending_credit == 30
    coordinator.task.cancel()
    await gateway.commit_request([create_job("member-1")])
    audits, credit = await cooperative.reader.get_recent_totals()  # Only the totals do not wait.
    assert await cooperative.reader.get_audit_totals() == audits
    assert (audits.job_count, credit.pending_credit) == (member_count + 603, 10 * (member_count + 1))
    assert credit.settled_credit + credit.voided_credit == 6020
    with pytest.raises(UnavailableError, match="is a coordinator running"):
        await cooperative.get_balance()


@simulate
async def test_one_of_many_gateways_keeps_an_allowance_until_the_account_is_idle_everywhere(cooperative):
    rare, busy, *_ = await start_ring(cooperative, 32)
    cooperative.start_coordinator()
    await rare.commit_request([create_job("member")])
    for _ in range(9):
        await busy.commit_request([create_job("member")])
        await asyncio.sleep(10)
    rare.store.is_partitioned = True
    rare.writer.release(await asyncio.wait_for(rare.writer.reserve("requester", 10), 0.001))
    rare.store.is_partitioned = False
    await asyncio.sleep(allowances.IDLE_TIMEOUT_S - 10 + 5)
    assert await transfer_credit(cooperative.store, "requester", "friend", None) == 10**9 - 100
