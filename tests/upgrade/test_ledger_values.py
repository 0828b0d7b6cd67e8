"""Ledger values that commit 3452801 encoded, before a check recorded its later jobs.

Batch 1 has three requests, each with a drawn job and then one of `follower`, at 10 credits per job. Batch 2 resolves
the check of `convicted` and that of `fined`, and carries a second check of `convicted`.
"""

import asyncio
import io
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from shardex.accounting import layout
from shardex.accounting.migration import migrate_ledger
from shardex.audit.policy import ExcuseCause
from shardex.errors import UnavailableError, VerificationError
from shardex.ledger.segment import RequestQuery, search_segment
from shardex.tasks import run_together
from tests.accounting.simulation import Cooperative, run_simulation
from tests.gateway.audit_harness import Gateway, Member
from tests.gateway.conftest import model, model_directory  # noqa: F401

WRITER_ID = "0" * 16
VALUES = msgspec.msgpack.decode(Path(__file__).with_name("ledger-3452801.msgpack").read_bytes())


def store_version_1_ledger(cooperative, has_checkpoint=True, **overrides):
    values = {
        layout.HEAD_PREFIX + WRITER_ID: [0, b"incarnation", 2, 2, 1, 1.0, False, [], 0.0],
        layout.GRANTED_PREFIX + "requester": 100,
        layout.get_withdrawals_prefix("requester") + "0": 100,
    }
    for sequence, encoded in enumerate(VALUES["batches"], 1):
        values[layout.get_batch_key(WRITER_ID, sequence)] = [encoded, sequence, True]
    puts = {key: b"\x01" + msgspec.msgpack.encode(value) for key, value in (values | overrides).items()}
    cooperative.memory.apply_transaction({}, puts | (VALUES["checkpoint"] if has_checkpoint else {}), ())


async def start_audited_gateway(cooperative, model, directory):  # noqa: F811
    """Start a gateway with the real auditor, which must end the checks that it adopts."""
    harness = SimpleNamespace(cooperative=cooperative, model=model, directory=directory, is_revoked=False)
    harness.members, harness.call_member, harness.judges = [Member()] * 4, mock.AsyncMock(), mock.Mock()
    harness.judges.prober.run = asyncio.Event().wait
    harness.judges.status.run = lambda _: asyncio.Event().wait()
    gateway = Gateway(harness, "gateway", 0)
    await gateway.auditor.start()
    await gateway.writer.start()
    gateway.task = asyncio.create_task(run_together(gateway.writer.run(), gateway.auditor.run()))
    cooperative.nodes.append(gateway)
    return gateway


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_racing_and_interrupted_migrations_keep_balances_and_payers(tmp_path, monkeypatch, model, has_checkpoint, seed):  # noqa: F811
    async def run_test(cooperative):
        store_version_1_ledger(cooperative, has_checkpoint)
        with pytest.raises(UnavailableError, match="until a coordinator migrates it"):
            await cooperative.get_balance()
        for index in range(3):
            cooperative.start_coordinator(f"coordinator-{index}").store.timeout_probability = 0.05 * seed
        gateway = await start_audited_gateway(cooperative, model, tmp_path)
        await asyncio.sleep(60)
        members = await cooperative.reader.list_members()
        credits = {member_id: (view.pending_credit, view.voided_credit) for member_id, view in members.items()}
        assert credits == {"convicted": (0, 20), "fined": (0, 0), "follower": (30, 0)}
        assert await cooperative.get_balance() == 70
        assert +gateway.auditor._checker.excuse_counts == {ExcuseCause.LOST_EDGE: 1}
        assert not gateway.writer._appender.open_checks.entries
        assert (await cooperative.reader.get_audit_totals()).oldest_unresolved_s == 0
        await cooperative.convictions.put("follower", "reason")
        await asyncio.sleep(60)
        assert await cooperative.get_balance() == 100

    monkeypatch.setattr("shardex.ledger.accounts.SETTLEMENT_AGE_S", float("inf"))
    run_simulation(run_test, tmp_path, monkeypatch, seed)


@pytest.mark.parametrize(
    ("overrides", "expected_text"),
    [
        ({"ledger/funding/requester": {"granted_credit": 100, "withdrawn_credit": 100}}, "predates release 0.1.0"),
        ({layout.GRANTED_PREFIX + "requester": 0}, "account_id=requester is overdrawn"),
    ],
)
async def test_invalid_ledger_is_refused_and_left_unchanged(tmp_path, overrides, expected_text):
    cooperative = Cooperative(tmp_path, 0)
    store_version_1_ledger(cooperative, **overrides)
    revision = cooperative.memory.revision
    with pytest.raises(VerificationError, match=expected_text):
        await migrate_ledger(cooperative.store, None)
    assert cooperative.memory.revision == revision


def test_segment_is_searchable():
    requests = search_segment(VALUES["segment_name"], io.BytesIO(VALUES["segment"]), RequestQuery(member_id="follower"))
    assert [[job.credit for job in request.record.jobs] for request in requests] == [[10, 10]] * 3
