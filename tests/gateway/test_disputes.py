"""What follows a suspension whose edge never arrives."""

import asyncio
import time
from unittest import mock

from shardex.audit.policy import ExcuseCause
from shardex.audit.rates import DISPUTED_MEMBER_RATE
from shardex.audit.verdict import Verdict
from shardex.gateway.scheduler.auditing import auditor
from shardex.gateway.scheduler.routing.member_state import WITNESSED_JOB_COUNT
from shardex.ledger import accounts
from shardex.ledger.batch import OpenCheck
from shardex.ledger.records import Outcome
from shardex.registry.suspensions import MIN_WITNESS_DURATION_S, SUSPENSION_DURATION_S, lift_suspension
from tests.gateway.audit_harness import simulate
from tests.gateway.test_adopted_checks import get_excuse_counts
from tests.gateway.test_checks import ADOPTION_DELAY_S, suspend_pair


async def dispute_pair(harness, gateway):
    """Return the disputed request and a later one, once all credit that can settle has settled."""
    request = await suspend_pair(harness, gateway)
    await asyncio.sleep(SUSPENSION_DURATION_S + 1)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])
    later_request = await gateway.run_request("")
    with mock.patch.object(accounts, "SETTLEMENT_AGE_S", 1):
        await asyncio.sleep(65)
    return request, later_request


async def describe_request(harness, request):
    view = await harness.cooperative.reader.get_request(request.request_id)
    return view.tainted, [job.state for job in view.jobs]


@simulate
async def test_members_work_again_and_only_the_disputed_job_stays_pending_and_tainted(harness, gateway):
    request, later_request = await dispute_pair(harness, gateway)
    assert await describe_request(harness, request) == (True, ["settled", "pending", "pending", "settled"])
    assert await describe_request(harness, later_request) == (False, ["settled"] * 4)
    reader, credit = harness.cooperative.reader, 10 * harness.model.manifest.content.credit_per_token
    assert [each.request_id for each in await reader.list_tainted_requests("c")] == [request.request_id]
    member = (await reader.list_members())["c"]
    assert (member.pending_credit, member.settled_credit) == (credit, credit)
    assert harness.members[0].expiries[-1].retained_ids == [request.ticket.ticket_id]


@simulate
async def test_disputed_members_stay_witnessed_and_are_drawn_more_often(harness, gateway):
    await suspend_pair(harness, gateway)
    await asyncio.sleep(MIN_WITNESS_DURATION_S + 10)
    assert [member.is_witnessed for member in gateway.members] == [False, True, True, False]
    request = await gateway.open_request()
    with mock.patch.object(auditor, "compute_probation_rate", return_value=0):
        await request.commit_record(10, "")
    assert request.min_rates == [0, DISPUTED_MEMBER_RATE, DISPUTED_MEMBER_RATE, 0]


@simulate
async def test_members_of_a_matching_span_are_witnessed_and_drawn_more_often_for_a_number_of_jobs(harness, gateway):
    """A span passes errors that would convict one block, and the witness period may hold no job."""
    harness.withhold_edge(2)
    await gateway.run_request("b")
    await asyncio.sleep(MIN_WITNESS_DURATION_S + 30)
    for job_count, expected_rate in ((0, DISPUTED_MEMBER_RATE), (WITNESSED_JOB_COUNT, 0)):
        for _ in range(job_count):
            gateway.members[1].count_witnessed_job()
        assert gateway.members[1].is_witnessed == bool(expected_rate)
        request = await gateway.open_request()
        with mock.patch.object(auditor, "compute_probation_rate", return_value=0):
            await request.commit_record(10, "")
        assert request.min_rates == [0, expected_rate, DISPUTED_MEMBER_RATE, 0]


@simulate
async def test_restarted_gateway_witnesses_the_jobs_that_no_gateway_has_witnessed_yet(harness, gateway):
    harness.withhold_edge(2)
    await gateway.run_request("b")
    await asyncio.sleep(MIN_WITNESS_DURATION_S + 30)
    for _ in range(WITNESSED_JOB_COUNT):
        gateway.members[1].count_witnessed_job()
    await asyncio.sleep(3)
    gateway.kill()
    gateway = await harness.start_gateway()
    await asyncio.sleep(3)
    assert [member.witnessed_job_count for member in gateway.members] == [0, 0, WITNESSED_JOB_COUNT, 0]


@simulate
async def test_span_without_a_verdict_is_not_paid_and_suspends_nobody(harness, gateway):
    harness.judges.judge_span = mock.AsyncMock(return_value=Verdict(False, True, 1.0, "ill-conditioned"))
    harness.withhold_edge(2)
    request = await gateway.run_request("b")
    await asyncio.sleep(SUSPENSION_DURATION_S / 2)
    assert (await harness.list_unresolved_ids(), gateway.list_paused_ids()) == ([], [])
    assert [member.is_witnessed for member in gateway.members] == [False, True, True, False]
    with mock.patch.object(accounts, "SETTLEMENT_AGE_S", 1):
        await asyncio.sleep(65)
    assert await describe_request(harness, request) == (True, ["settled", "pending", "pending", "settled"])


@simulate
async def test_conviction_refunds_the_cheaters_disputed_job_and_pays_the_honest_one(harness, gateway):
    request, _ = await dispute_pair(harness, gateway)
    balance = await harness.cooperative.get_balance()
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(65)
    assert await harness.list_ids("disputes") == []
    assert await describe_request(harness, request) == (True, ["settled", "voided", "settled", "settled"])
    assert await harness.cooperative.get_balance() == balance + 10 * harness.model.manifest.content.credit_per_token


@simulate
async def test_edge_that_reaches_an_adopter_ends_the_dispute(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await dispute_pair(harness, gateway)
    gateway.kill()
    await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])
    harness.members[2].withheld_indices, adopter.members[2].session_key = set(), b"reconnected"
    await asyncio.sleep(3)
    assert (await harness.list_ids("disputes"), await harness.list_ids("convictions")) == ([], ["b"])


@simulate
async def test_adopter_with_a_slow_clock_leaves_the_disputed_request_tainted(harness, gateway):
    await harness.start_gateway("adopter")
    request, get_time_s = await suspend_pair(harness, gateway), time.time
    gateway.kill()
    with mock.patch.object(time, "time", lambda: get_time_s() - 900):
        await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])
    assert (await harness.cooperative.reader.get_request(request.request_id)).tainted


@simulate
async def test_restart_with_a_slow_clock_leaves_the_disputed_request_tainted(harness, gateway):
    request, get_time_s = await suspend_pair(harness, gateway), time.time
    gateway.kill()
    with mock.patch.object(time, "time", lambda: get_time_s() - 900):
        await harness.start_gateway()
        await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])
    assert (await harness.cooperative.reader.get_request(request.request_id)).tainted


@simulate
async def test_lifted_dispute_settles_and_its_member_stays_witnessed(harness, gateway):
    request, _ = await dispute_pair(harness, gateway)
    await harness.registry.witness_periods.delete("c")
    await lift_suspension(harness.registry, "c")
    await asyncio.sleep(65)
    assert await describe_request(harness, request) == (True, ["settled", "pending", "settled", "settled"])
    assert gateway.members[2].is_witnessed and not gateway.members[2].is_disputed


@simulate
async def test_revocation_does_not_pay_a_job_whose_span_has_failed(harness, gateway):
    """Otherwise a cheater that also publishes the model could end its own dispute."""
    await suspend_pair(harness, gateway)
    harness.is_revoked = True
    await asyncio.sleep(SUSPENSION_DURATION_S + 1)
    gateway.kill()
    await harness.start_gateway()
    await asyncio.sleep(100)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(3)
    assert await harness.list_ids("disputes") == []


@simulate
async def test_revocation_during_a_verdict_excuses_the_job(harness, gateway):
    harness.verdict_delay_s = 5
    await gateway.run_request("b")
    await asyncio.sleep(1)
    harness.is_revoked = True
    await asyncio.sleep(6)
    assert (get_excuse_counts(gateway), await harness.count_held_checks()) == ({ExcuseCause.REVOKED_MODEL: 1}, [0] * 4)


def test_disputed_job_whose_credit_moved_to_a_later_batch_is_held_in_full():
    member, jobs = accounts.Member(settled_revision=5), {"ticket": accounts.DisputedJob(10, "requester", 5)}
    assert [member.hold_disputed_jobs(jobs, credit, revision) for credit, revision in ((3, 4), (20, 5), (20, 5))] == [
        0,
        13,
        20,
    ]
    assert (member.pending_credit, member.hold_disputed_jobs({}, 0, 5), member.pending_credit) == (10, 10, 0)


@simulate
async def test_dispute_follows_the_records_of_its_job(harness, gateway):
    async def get_disputed_credits():
        await asyncio.sleep(3)
        return [job.credit for job in (await harness.registry.disputes.get("b")).jobs.values()]

    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "c", is_delivered=False, is_interim=True)
    await asyncio.sleep(SUSPENSION_DURATION_S + 5)
    assert await get_disputed_credits() == [0]
    for delivered_count, is_interim in ((3, True), (10, False)):
        record = await request.billing.commit_record(delivered_count, is_interim)
        assert await get_disputed_credits() == [record.jobs[1].credit]


async def record_wrong_job(harness, gateway, **record_options):
    """Return a request with a drawn, wrong job in a span whose inner edge is missing."""
    await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "b", **record_options)
    return request


async def fence_gateway(gateway):
    gateway.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_DELAY_S)
    gateway.store.is_partitioned = False


async def assert_held_until_conviction(harness, credit):
    """Assert that the dispute holds all of the job's `credit`, and that a conviction refunds it to the requester."""
    await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    with mock.patch.object(accounts, "SETTLEMENT_AGE_S", 1):
        await asyncio.sleep(65)
    reader = harness.cooperative.reader
    assert await harness.list_ids("disputes") == ["b", "c"]
    members = await reader.list_members()
    credits = [(members[each].pending_credit, members[each].settled_credit) for each in "abc"]
    assert credits == [(0, credit), (credit, 0), (credit, 0)]
    balance = await harness.cooperative.get_balance()
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(125)
    assert await harness.cooperative.get_balance() == balance + credit
    assert (await reader.list_members())["c"].settled_credit == credit
    assert (await reader.check_conservation()).violations == []
    assert (await reader._get_state()).state.adopted_tickets.entries == {}


@simulate
async def test_adopters_dispute_follows_the_later_records_of_a_fenced_gateway(harness, gateway):
    request = await record_wrong_job(harness, gateway, is_running=True)
    await fence_gateway(gateway)
    record = await request.commit_record(30, "")
    await assert_held_until_conviction(harness, record.jobs[1].credit)


@simulate
async def test_dispute_that_returns_to_the_fenced_gateway_follows_its_undrawn_records(harness, gateway):
    request = await record_wrong_job(harness, gateway, is_running=True)
    await fence_gateway(gateway)
    await request.commit_record(20, "", is_running=True)
    await asyncio.sleep(SUSPENSION_DURATION_S + 10)
    harness.gateways["adopter"].kill()
    await asyncio.sleep(2 * ADOPTION_DELAY_S)
    record = await request.commit_record(30, "")
    await assert_held_until_conviction(harness, record.jobs[1].credit)


@simulate
async def test_dispute_from_a_suspension_of_ledger_version_2_refunds_the_requester(harness, gateway):
    def create_version_2_suspension_check(check):
        suspension_check = create_suspension_check(check)
        return OpenCheck(
            suspension_check.job, suspension_check.opened_at_s, suspension_check.job_revision, suspension_check.route
        )

    create_suspension_check = OpenCheck.create_suspension_check
    with mock.patch.object(OpenCheck, "create_suspension_check", create_version_2_suspension_check):
        await suspend_pair(harness, gateway)
    gateway.kill()
    await harness.start_gateway()
    await assert_held_until_conviction(harness, 10 * harness.model.manifest.content.credit_per_token)


async def finalize_charge_after_fence(harness, gateway, is_sent):
    request = await record_wrong_job(harness, gateway, is_delivered=False, is_interim=True)
    future = asyncio.get_running_loop().create_future()
    record = await request.billing.commit_record(10, is_interim=False, is_sent=future)
    await fence_gateway(gateway)
    future.set_result(is_sent)
    return record.jobs[1].credit


@simulate
async def test_adopters_dispute_follows_a_charge_that_the_fenced_gateway_confirms(harness, gateway):
    await assert_held_until_conviction(harness, await finalize_charge_after_fence(harness, gateway, True))


@simulate
async def test_adopters_dispute_holds_nothing_of_a_charge_that_the_fenced_gateway_reverses(harness, gateway):
    await finalize_charge_after_fence(harness, gateway, False)
    await asyncio.sleep(SUSPENSION_DURATION_S + 10)
    credit = (await (await gateway.open_request()).commit_record(10, "")).jobs[1].credit
    with mock.patch.object(accounts, "SETTLEMENT_AGE_S", 1):
        await asyncio.sleep(65)
    assert await harness.list_ids("disputes") == ["b", "c"]
    member = (await harness.cooperative.reader.list_members())["b"]
    assert (member.pending_credit, member.settled_credit) == (0, credit)


async def delay_until_adopted(harness, gateway, method_name):
    """Deliver the first store call on a suspension only after an adopter has passed the check."""
    call_store, is_called, is_delivered = getattr(gateway.store, method_name), asyncio.Event(), asyncio.Event()

    async def call_after_delay(*arguments):
        if "suspensions/rows/b" in repr(arguments) and "is_prefix=True" not in repr(arguments):
            is_called.set()
            gateway.store.is_partitioned = True
            await is_delivered.wait()
        return await call_store(*arguments)

    setattr(gateway.store, method_name, call_after_delay)
    gateway.auditor.drop_checks = lambda: None  # The call outruns the cancellation of its check.
    await harness.start_gateway("adopter")
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    await gateway.run_request("c")
    await is_called.wait()
    harness.members[1].is_wrong = False
    for member in harness.members:
        member.withheld_indices.clear()
    await asyncio.sleep(ADOPTION_DELAY_S + 5)
    assert harness.gateways["adopter"].auditor._checker.outcome_counts == {Outcome.PASSED: 1}
    gateway.writer._appender._claim_log_once = asyncio.Event().wait
    gateway.store.is_partitioned = False
    is_delivered.set()
    await asyncio.sleep(0.05)
    gateway.kill()
    type(gateway.auditor).drop_checks(gateway.auditor)


@simulate
async def test_late_write_of_a_fenced_gateway_suspends_nobody(harness, gateway):
    await delay_until_adopted(harness, gateway, "transact")
    assert await harness.list_unresolved_ids() == []


@simulate
async def test_fenced_gateway_starts_no_suspension(harness, gateway):
    await delay_until_adopted(harness, gateway, "read")
    assert await harness.list_unresolved_ids() == []
