"""What follows a verdict with an unverified token."""

import asyncio
from unittest import mock

from shardex.audit.policy import ExcuseCause
from shardex.audit.rates import FULLY_DRAWN_JOB_COUNT, MAX_FULLY_DRAWN_JOB_COUNT
from shardex.gateway.health import Cause, list_undecided_problems
from shardex.gateway.scheduler.auditing import auditor
from shardex.ledger import accounts
from shardex.ledger.records import Outcome
from shardex.registry.suspensions import lift_suspension
from tests.gateway.audit_harness import simulate
from tests.gateway.test_adopted_checks import get_excuse_counts
from tests.gateway.test_disputes import describe_request


async def settle_credit():
    with mock.patch.object(accounts, "SETTLEMENT_AGE_S", 1):
        await asyncio.sleep(65)


async def run_undecided_request(harness, gateway):
    harness.members[1].has_ill_conditioned_input = True
    request = await gateway.run_request("b")
    await asyncio.sleep(3)
    return request


async def read_min_rates(gateway):
    request = await gateway.open_request()
    with mock.patch.object(auditor, "compute_probation_rate", return_value=0):
        await request.commit_record(10, "")
    return request.min_rates


@simulate
async def test_only_the_undecided_job_stays_pending_and_tainted(harness, gateway):
    request = await run_undecided_request(harness, gateway)
    assert harness.judged_jobs == [("b", 10), ("a", 10)]
    assert gateway.auditor._checker.outcome_counts == {Outcome.UNDECIDED: 1}
    assert (gateway.list_paused_ids(), gateway.members[1].lag.passed_check_count) == ([], 0)
    later_request = await gateway.run_request("")
    await settle_credit()
    assert await describe_request(harness, request) == (True, ["settled", "pending", "settled", "settled"])
    assert await describe_request(harness, later_request) == (False, ["settled"] * 4)
    reader, credit = harness.cooperative.reader, 10 * harness.model.manifest.content.credit_per_token
    assert [each.request_id for each in await reader.list_tainted_requests("b")] == [request.request_id]
    member = (await reader.list_members())["b"]
    assert (member.pending_credit, member.settled_credit) == (credit, credit)
    assert (await reader.get_audit_totals()).replica_check_count == 0
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], [])
    assert request.ticket.ticket_id in harness.members[1].released_ids
    assert (await reader.check_conservation()).is_conserved


@simulate
async def test_undecided_credit_is_no_stake(harness, gateway):
    await run_undecided_request(harness, gateway)
    request, credit = await gateway.open_request(), 10 * harness.model.manifest.content.credit_per_token
    gateway.members[1].fully_drawn_job_count = 0
    with mock.patch.object(auditor, "compute_probation_rate", return_value=0) as compute_rate:
        await request.commit_record(10, "")
    assert [call.args[1] for call in compute_rate.call_args_list] == [credit, 0, credit, credit]


@simulate
async def test_next_jobs_are_all_drawn_also_after_a_restart(harness, gateway):
    await run_undecided_request(harness, gateway)
    assert await read_min_rates(gateway) == [0, 1, 0, 0]
    gateway.kill()
    gateway = await harness.start_gateway()
    for _ in range(FULLY_DRAWN_JOB_COUNT):
        assert await read_min_rates(gateway) == [0, 1, 0, 0]
    assert await read_min_rates(gateway) == [0, 0, 0, 0]


@simulate
async def test_each_undecided_job_of_a_burst_adds_fully_drawn_jobs(harness, gateway):
    harness.members[1].has_ill_conditioned_input = True
    for job_count, expected in ((3, 3 * FULLY_DRAWN_JOB_COUNT), (20, MAX_FULLY_DRAWN_JOB_COUNT)):
        for _ in range(job_count):
            await gateway.run_request("b")
        await asyncio.sleep(3)
        assert expected - job_count < gateway.members[1].fully_drawn_job_count <= expected


@simulate
async def test_conviction_of_the_sender_pays_the_undecided_job(harness, gateway):
    harness.members[0].is_wrong = True
    request = await run_undecided_request(harness, gateway)
    await settle_credit()
    assert await describe_request(harness, request) == (True, ["voided", "settled", "settled", "settled"])
    assert get_excuse_counts(gateway) == {ExcuseCause.EXPLAINED_SPAN: 1}
    assert await read_min_rates(gateway) == [0, 0, 0, 0]


@simulate
async def test_conviction_refunds_the_undecided_job(harness, gateway):
    request = await run_undecided_request(harness, gateway)
    await settle_credit()
    balance = await harness.cooperative.get_balance()
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(65)
    assert await describe_request(harness, request) == (True, ["settled", "voided", "settled", "settled"])
    assert await harness.cooperative.get_balance() == balance + 10 * harness.model.manifest.content.credit_per_token


@simulate
async def test_operator_can_pay_the_undecided_job(harness, gateway):
    request = await run_undecided_request(harness, gateway)
    await settle_credit()
    await lift_suspension(harness.registry, "b")
    await settle_credit()
    assert await describe_request(harness, request) == (False, ["settled"] * 4)


@simulate
async def test_held_credit_follows_a_later_record_of_the_job(harness, gateway):
    harness.members[1].has_ill_conditioned_input = True
    request = await gateway.open_request()
    await request.commit_record(10, "b", is_delivered=False, is_interim=True)
    await asyncio.sleep(3)
    await request.billing.commit_record(10, is_interim=False)
    await asyncio.sleep(3)
    await settle_credit()
    member = (await harness.cooperative.reader.list_members())["b"]
    assert (member.pending_credit, member.settled_credit) == (10 * harness.model.manifest.content.credit_per_token, 0)
    assert not gateway.auditor._checks
    assert gateway.members[1].fully_drawn_job_count <= FULLY_DRAWN_JOB_COUNT  # Its two records are one job.


@simulate
async def test_metrics_and_health_name_the_block_and_the_member(harness, gateway):
    await run_undecided_request(harness, gateway)
    name = harness.model.manifest.content.name
    assert gateway.auditor._checker.undecided_jobs.counts == {(name, "1", "b"): 1}
    gateway.registry.list_current_manifests = lambda: [harness.model.manifest]
    (problem,) = list_undecided_problems(gateway.registry)
    assert (problem.cause, problem.node_ids, problem.models) == (Cause.CHECKS_UNDECIDED, ["b"], [name])
    assert f"block 1 of {name}" in problem.description
    assert f"Publish {name} again" in problem.description
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(1)
    assert list_undecided_problems(gateway.registry) == []
