"""Checks that must end without blame."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from shardex.accounting.writer import MAX_BATCH_JOB_COUNT
from shardex.audit.evidence import Evidence
from shardex.audit.verdict import Verdict
from shardex.chain.checks import JobTensors
from shardex.errors import RevokedError, UnauthorizedError, UnavailableError
from shardex.gateway.auditing import checker
from shardex.gateway.auditing.blame import can_blame_members, can_reach_members
from shardex.gateway.auditing.evidence import collect_evidence
from shardex.gateway.auditing.judges import Judges
from shardex.gateway.running import failover
from shardex.ledger.receipt import Receipt, compute_digest, sign_receipt
from shardex.ledger.records import Disposition, JobRecord, Outcome
from shardex.manifest.limits import MAX_BLOCK_COUNT
from shardex.model.job import Sampling
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Identity


def create_witnessed_evidence(model, rms):
    tensor = np.full(128, rms, np.float32).tobytes()
    digests = [compute_digest(tensor)] * 2
    receipt = Receipt(b"t" * 16, model.manifest.manifest_id, 1, "member", 1, 1, Sampling(), *digests)
    return Evidence(sign_receipt(receipt, Identity.generate()), tensor, tensor)


@pytest.mark.parametrize(("factor", "is_accepted"), [(1.00001, True), (1.01, False)])
async def test_input_that_only_rounding_puts_outside_the_range_is_evidence(model, factor, is_accepted):
    contract = model.manifest.content.contract
    for rms in (contract.max_input_rms * factor, contract.min_input_rms / factor):
        evidence = create_witnessed_evidence(model, rms)
        member = SimpleNamespace(call=mock.AsyncMock(return_value=JobTensors(evidence.input, evidence.output)))
        collected = await collect_evidence(model, evidence.signed_receipt, member, None)
        assert collected == (evidence if is_accepted else None)


@pytest.mark.parametrize(("stored", "expected"), [(None, True), ("revocation", False), (UnavailableError(""), False)])
async def test_gateway_blames_members_only_if_the_store_says_that_it_is_not_revoked(model, stored, expected):
    node = mock.Mock(node_id="0" * 64, trust=SimpleNamespace(has_lease=True, is_revoked=lambda _: False))
    node.registry.revocations.get = mock.AsyncMock(side_effect=[stored])
    assert await can_blame_members(node, model.manifest) == expected


def create_network(reachabilities, online_ids):
    """Return a node and a directory whose members answer in each successive ping round if its value is true."""
    trust = SimpleNamespace(has_lease=True, is_revoked=lambda _: False, is_convicted=lambda _: False)
    node = mock.Mock(node_id="0" * 64, trust=trust, config=SimpleNamespace(cell=0))
    node.registry.revocations.get = mock.AsyncMock(return_value=None)
    node.registry.members.rows = {
        member_id: SimpleNamespace(cell=0, is_online=member_id in online_ids) for member_id in ("member", "other")
    }
    results = [None if is_reachable else UnavailableError("") for is_reachable in reachabilities]
    members = {
        member_id: mock.Mock(is_convicted=False, call=mock.AsyncMock(side_effect=results))
        for member_id in node.registry.members.rows
    }
    return node, SimpleNamespace(get_member=members.get)


@pytest.mark.parametrize("online_ids", [("member", "other"), ()], ids=["online", "offline"])
@pytest.mark.parametrize(
    ("reachabilities", "expected"),
    [
        ([True, True], Outcome.UNVERIFIABLE),
        ([False, True, True], Outcome.UNVERIFIABLE),
        ([False, False, False], Outcome.PASSED),
        ([True, False, True], Outcome.PASSED),
    ],
)
async def test_member_is_blamed_only_for_a_fetch_between_two_answered_pings(
    model, monkeypatch, reachabilities, expected, online_ids
):
    evidence = create_witnessed_evidence(model, 1.0)
    fetch_results = [None] * len(reachabilities) + [evidence]
    monkeypatch.setattr(checker, "collect_evidence", mock.AsyncMock(side_effect=fetch_results))
    node, directory = create_network(reachabilities, online_ids)
    judges = mock.AsyncMock()
    judges.judge_job.return_value = Verdict(False, False, 0.0, "")
    attempt = SimpleNamespace(ticket=SimpleNamespace(member_ids=["member"]))
    check = checker.Check(model, JobRecord(evidence.signed_receipt, 1, Disposition.REPLICA), attempt, [])
    assert await checker.Checker(directory, mock.Mock(), judges, mock.Mock(), node).check_job(check) == expected


@pytest.mark.parametrize(
    ("is_mismatch", "has_extra_check", "route_ids", "expected"),
    [
        (False, False, ["member", "other"], Outcome.PASSED),
        (True, False, ["member", "other"], Outcome.CONVICTED),
        (None, False, ["member", "other"], Outcome.CONVICTED),
        (None, False, ["member"], Outcome.CONVICTED),
        (True, True, ["member", "other"], Outcome.EXCUSED),
    ],
    ids=["right", "wrong", "withheld", "no member is left", "extra check"],
)
async def test_convicted_members_draw_fails_only_if_wrong_or_withheld(
    model, monkeypatch, is_mismatch, has_extra_check, route_ids, expected
):
    evidence = create_witnessed_evidence(model, 1.0)
    fetch_results = [None, None] if is_mismatch is None else [evidence]
    monkeypatch.setattr(checker, "collect_evidence", mock.AsyncMock(side_effect=fetch_results))
    node, directory = create_network(["other" in route_ids] * 2, route_ids)
    directory.get_member("member").is_convicted = True
    directory.mark_convicted = mock.Mock()
    judges = mock.AsyncMock()
    judges.judge_job.return_value = Verdict(bool(is_mismatch), False, 0.0, "")
    job = JobRecord(evidence.signed_receipt, 1, Disposition.REPLICA, has_extra_check=has_extra_check)
    check = checker.Check(model, job, SimpleNamespace(ticket=SimpleNamespace(member_ids=route_ids)), [])
    assert await checker.Checker(directory, mock.Mock(), judges, mock.Mock(), node).check_job(check) == expected


@pytest.mark.parametrize("silent_id", ["member", "other"])
async def test_one_answer_shows_that_the_gateway_is_connected(silent_id):
    node, directory = create_network([True], ("member", "other"))
    directory.get_member(silent_id).call.side_effect = UnavailableError("")
    assert await can_reach_members(node, directory, ["member"])


@pytest.mark.parametrize("is_reachable", [True, False])
async def test_missing_receipts_count_only_if_the_gateway_reaches_a_member(model, monkeypatch, is_reachable):
    review_type = mock.Mock()
    review_type.return_value.create_records.return_value = []
    monkeypatch.setattr(failover, "collect_receipts", mock.AsyncMock(return_value=[None]))
    monkeypatch.setattr(failover, "ReceiptReview", review_type)
    node, directory = create_network([is_reachable], ("member", "other"))
    attempt = mock.Mock(completed_count=1, members=[], ticket=SimpleNamespace(member_ids=["member"]))
    closer = failover.Failover(node, directory, mock.Mock(), mock.Mock(), mock.Mock(), mock.Mock())
    await closer._close_attempt(attempt, mock.Mock(manifest=model.manifest))
    review_type.assert_called_once_with(attempt, [None], node.identity, is_reachable)
    retry = mock.call(attempt, should_retry_unresponsive=True)
    assert failover.collect_receipts.call_args_list == [mock.call(attempt), *([retry] if is_reachable else [])]


async def test_receipt_of_a_removed_witness_is_not_retried(model):
    registry, pool = mock.MagicMock(), mock.Mock()
    registry.list_services.return_value = [SimpleNamespace(address=NodeAddress("replica", "127.0.0.1", 1))]
    pool.connections = {"replica": SimpleNamespace(call=mock.AsyncMock(side_effect=UnauthorizedError("removed")))}
    with mock.patch("shardex.gateway.auditing.judges.ConnectionPool", return_value=pool):
        judges = Judges(mock.Mock(), registry, SimpleNamespace(is_revoked=lambda _: False))
    with pytest.raises(RevokedError, match="witness"):
        await asyncio.wait_for(judges.judge_job(model, create_witnessed_evidence(model, 1.0)), 30)


async def test_members_of_a_failed_attempt_may_leave_before_a_long_request_ends(model, monkeypatch):
    monkeypatch.setattr(failover, "EVIDENCE_PRESERVATION_DELAY_S", 0)
    evidence = create_witnessed_evidence(model, 1.0)
    job = JobRecord(evidence.signed_receipt, 1, Disposition.REPLICA)
    member = mock.Mock(is_convicted=False)
    member.call = mock.AsyncMock(side_effect=[JobTensors(evidence.input, evidence.output)])  # It then leaves.
    failed = mock.Mock(model=model, members=[member] * 3, suspect_indices=range(0), preserved_evidence={})
    failed.get_observed_tensor.return_value = None
    failed.ended.result.return_value = UnavailableError("the member is stopping")

    async def run_attempt(_model, _request, _token_ids, previous_members, *_):
        if not previous_members:
            return failed
        for _ in range(100):
            await asyncio.sleep(0)
        return mock.Mock(ended=SimpleNamespace(result=lambda: None))

    runner = failover.Failover(None, None, SimpleNamespace(run_attempt=run_attempt), None, None, None)
    runner._close_attempt = mock.AsyncMock(return_value=failover.ClosedAttempt(failed, [job], False))
    await runner.run_attempts(failover.Generation(mock.Mock(), model, lambda _: True))
    assert member.call.await_count == 1
    judges = mock.AsyncMock()
    judges.judge_job.return_value = Verdict(False, False, 0.0, "")
    job_checker = checker.Checker(SimpleNamespace(get_member=lambda _: member), None, judges, mock.Mock(), None)
    assert await job_checker.check_job(checker.Check(model, job, failed, [job])) == Outcome.PASSED
    judges.judge_job.assert_awaited_once_with(model, evidence)


async def test_member_that_fails_after_each_token_cannot_make_the_record_too_large_to_commit(model, monkeypatch):
    monkeypatch.setattr(failover, "_preserve_if_running", mock.AsyncMock())
    error = UnavailableError("the member refused the step")
    attempt = mock.Mock(members=[None] * MAX_BLOCK_COUNT, suspect_indices=range(0), completed_count=1)
    attempt.ended.result.return_value = error
    chains = SimpleNamespace(run_attempt=mock.AsyncMock(side_effect=[attempt] * 1000 + [error]))
    runner = failover.Failover(None, None, chains, None, None, None)
    runner._close_attempt = mock.AsyncMock()
    closed_attempts, raised = await runner.run_attempts(failover.Generation(mock.Mock(), model, lambda _: True))
    assert raised is error
    assert len(closed_attempts) * MAX_BLOCK_COUNT <= MAX_BATCH_JOB_COUNT
    assert len(closed_attempts) == chains.run_attempt.await_count
