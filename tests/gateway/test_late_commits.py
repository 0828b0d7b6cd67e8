"""Checks of a record whose commit outcome the gateway learns after a fence, or never."""

import asyncio
import copy
from unittest import mock

import pytest

from shardex.accounting import adoption
from shardex.accounting.writer import CommitUnknownError
from shardex.audit.lag import MIN_WINDOW_JOB_COUNT
from shardex.audit.verdict import Verdict
from shardex.registry.suspensions import SUSPENSION_DURATION_S
from tests.accounting.test_rollback import roll_back_store
from tests.gateway.audit_harness import simulate
from tests.gateway.test_checks import ADOPTION_DELAY_S, RELEASE_TIMEOUT_S
from tests.gateway.test_disputes import assert_held_until_conviction, fence_gateway
from tests.support import wait_until


def intercept_record(gateway, callback):
    """Call `callback` before each transaction of `gateway` that holds a record."""
    transact = gateway.store.transact

    async def transact_after_callback(*arguments):
        if (unfinished_commit := gateway.writer._unfinished_commit) and unfinished_commit[0].requests:
            callback()
        return await transact(*arguments)

    return mock.patch.object(gateway.store, "transact", transact_after_callback)


async def commit_without_response(harness, gateway, drawn_ids, partition_duration_s):
    """The store applies the record, and another gateway fences `gateway` before it learns the outcome."""
    await harness.start_gateway("adopter")
    await harness.register_gateways()
    request = await gateway.open_request()
    with intercept_record(gateway, lambda: setattr(gateway.store, "is_dropping_replies", True)):
        commit_task = asyncio.create_task(request.commit_record(10, drawn_ids))
        await asyncio.sleep(partition_duration_s)
    assert not commit_task.done()
    gateway.store.is_dropping_replies = False
    return await commit_task


async def assert_windows_are_open(gateway):
    assert [member.lag.get_lag() for member in gateway.members] == [0] * 4
    await asyncio.gather(*(gateway.run_request("") for _ in range(MIN_WINDOW_JOB_COUNT + 1)))
    assert gateway.list_paused_ids() == []


@simulate
async def test_gateway_that_was_fenced_during_a_commit_does_not_overwrite_its_adopters_dispute(harness, gateway):
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    record = await commit_without_response(harness, gateway, "b", ADOPTION_DELAY_S + 8)
    await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert [job.payer_id for job in (await harness.registry.disputes.get("b")).jobs.values()] == ["requester"]
    await assert_held_until_conviction(harness, record.jobs[1].credit)


@simulate
async def test_adopter_of_a_late_commits_check_judges_the_saved_edge(harness, gateway):
    harness.members[0].is_wrong, harness.verdict_delay_s = True, 20
    harness.withhold_edge(0)
    await commit_without_response(harness, gateway, "a", ADOPTION_DELAY_S)
    await asyncio.sleep(60)
    assert (harness.judged_jobs, await harness.list_ids("convictions")) == ([("a", 10)], ["a"])
    assert not any(member.released_ids for member in harness.members)
    await assert_windows_are_open(gateway)


@simulate
async def test_late_commits_check_that_does_not_fit_in_the_adoption_is_judged_by_its_gateway(harness, gateway):
    with mock.patch.object(adoption, "MAX_CHECKS_SIZE_BYTES", 0):
        await commit_without_response(harness, gateway, "b", ADOPTION_DELAY_S)
        await asyncio.sleep(5)
    assert (harness.judged_jobs, await harness.count_held_checks()) == ([("b", 10)], [0] * 4)
    await assert_windows_are_open(gateway)


async def lose_final_record(harness, gateway, request, survivor):
    """Roll the store back to `survivor`, which lacks the gateway's incarnation, during the commit."""
    with (
        intercept_record(gateway, lambda: roll_back_store(harness.cooperative, survivor)),
        pytest.raises(CommitUnknownError),
    ):
        await request.commit_record(30, "b")
    await asyncio.sleep(1)  # The next incarnation lists its open checks first.
    request.billing.close()
    await asyncio.sleep(RELEASE_TIMEOUT_S)
    assert not any(member.released_ids for member in harness.members)


@simulate
async def test_record_with_an_unknown_outcome_limits_no_window(harness, gateway):
    await asyncio.sleep(1)
    survivor = copy.deepcopy(harness.cooperative.memory)
    gateway.kill()
    gateway = await harness.start_gateway()
    await lose_final_record(harness, gateway, await gateway.open_request(), survivor)
    await assert_windows_are_open(gateway)
    assert not gateway.auditor._attempts


@simulate
async def test_provisional_check_that_precedes_a_record_with_an_unknown_outcome_is_judged(harness, gateway):
    request = await gateway.open_request()
    await request.commit_record(10, "c", is_running=True)
    survivor = copy.deepcopy(harness.cooperative.memory)
    roll_back_store(harness.cooperative, harness.cooperative.memory)  # Starts the incarnation that will be lost.
    await asyncio.sleep(3)
    await lose_final_record(harness, gateway, request, survivor)
    assert (harness.judged_jobs, gateway.writer._appender.open_checks.entries) == ([("c", 10)], {})
    await assert_windows_are_open(gateway)


@simulate
async def test_provisional_check_that_returns_between_the_final_record_and_its_checks_is_judged(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.verdict_delay_s = 10_000
    request = await gateway.open_request()
    await request.commit_record(10, "c", is_running=True)
    await fence_gateway(gateway)
    with mock.patch.object(gateway.auditor, "start_checks") as start_checks:  # As for a buffered answer.
        await request.commit_record(30, "")
    adopter.kill()
    harness.verdict_delay_s = 0.05
    await wait_until(lambda: gateway.writer._appender.open_checks.entries, 30)
    gateway.auditor.start_checks(*start_checks.call_args.args)
    await asyncio.sleep(5)
    assert (harness.judged_jobs, gateway.writer._appender.open_checks.entries) == ([("c", 10)], {})


@simulate
async def test_adopted_checks_of_one_ticket_each_use_the_receipts_of_their_record(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.verdict_delay_s = 10_000
    request = await gateway.open_request()
    await request.commit_record(10, "c", is_running=True)
    await fence_gateway(gateway)
    await request.commit_record(30, "b")
    adopter.kill()
    await wait_until(lambda: len(gateway.writer._appender.open_checks.entries) == 2, 30)
    gateway.kill()
    harness.verdict_delay_s = 0.05
    await harness.start_gateway()
    await asyncio.sleep(5)
    assert sorted(harness.judged_jobs) == [("b", 30), ("c", 10)]


async def dispute_final_job_after_an_honest_prefix(harness, gateway):
    """Return the gateway that has adopted the job's provisional check. That check has no verdict yet."""
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    judge_span = harness._judge_span

    async def judge_late_cheater(manifest_id, receipts, *edges):
        if receipts[0].token_count == 10:
            await wait_until(adopter.task.cancelled, 10_000)
            return Verdict(False, False, 0.0, "")
        return await judge_span(manifest_id, receipts, *edges)

    harness.judges.judge_span, harness.members[1].is_wrong = judge_late_cheater, True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "b", is_running=True)
    await fence_gateway(gateway)
    await request.commit_record(30, "b")
    await asyncio.sleep(10)
    assert await harness.list_unresolved_ids() == ["b", "c"]
    return adopter


@simulate
async def test_restarted_provisional_check_does_not_end_the_final_checks_dispute(harness, gateway):
    (await dispute_final_job_after_an_honest_prefix(harness, gateway)).kill()
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert not adopter.writer._appender.open_checks.entries
    assert await harness.list_ids("disputes") == ["b", "c"]


@simulate
async def test_adopted_provisional_check_does_not_replace_the_final_checks_suspension_check(harness, gateway):
    (await dispute_final_job_after_an_honest_prefix(harness, gateway)).kill()
    await asyncio.sleep(2 * ADOPTION_DELAY_S)
    gateway.kill()
    gateway = await harness.start_gateway()
    await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert await harness.list_ids("disputes") == ["b", "c"]
    gateway.kill()
    for member in harness.members:
        member.withheld_indices = set()
    await harness.start_gateway()
    await asyncio.sleep(20)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])
    assert sorted(harness.judged_jobs) == [("b", 30), ("c", 30)]


async def suspend_after_the_final_check_has_started(harness, gateway):
    """The provisional check at another gateway suspends "b" and "c", and that gateway is then lost."""
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    judge_span, is_final_started, is_adopter_lost = harness._judge_span, asyncio.Event(), asyncio.Event()

    async def judge_in_order(manifest_id, receipts, *edges):
        await (is_final_started if receipts[0].token_count == 10 else is_adopter_lost).wait()
        return await judge_span(manifest_id, receipts, *edges)

    harness.judges.judge_span = harness._judge_span = judge_in_order
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "b", is_running=True)
    await fence_gateway(gateway)
    await asyncio.sleep(5)
    for member in harness.members:
        member.withheld_indices = set()
    await request.commit_record(30, "b")
    await asyncio.sleep(1)
    harness.withhold_edge(2)
    is_final_started.set()
    await asyncio.sleep(5)
    assert await harness.list_ids("suspensions") == ["b", "c"]
    adopter.kill()
    await asyncio.sleep(2 * ADOPTION_DELAY_S)
    return is_adopter_lost


@simulate
async def test_final_check_lifts_the_suspensions_of_a_provisional_check_that_it_supersedes(harness, gateway):
    """Only the final check, which is waiting for its verdict, has the cheater's output."""
    (await suspend_after_the_final_check_has_started(harness, gateway)).set()
    await asyncio.sleep(60)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])
    assert not gateway.writer._appender.open_checks.entries


@simulate
async def test_final_check_readmits_the_members_of_a_provisional_check_that_it_supersedes(harness, gateway):
    await suspend_after_the_final_check_has_started(harness, gateway)
    await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])


@simulate
async def test_check_is_not_started_while_the_claim_of_its_log_is_unconfirmed(harness, gateway):
    harness.verdict_delay_s = 10_000
    request = await gateway.open_request()
    with mock.patch.object(gateway.auditor, "start_checks") as start_checks:
        await request.commit_record(10, "b")
    adopter = await harness.start_gateway("adopter")
    gateway.store.write_delay_s = 0.5
    roll_back_store(harness.cooperative, harness.cooperative.memory)
    await wait_until(lambda: gateway.writer._is_fenced and gateway.writer._appender.open_checks.entries)
    gateway.store.is_partitioned = True
    gateway.auditor.start_checks(*start_checks.call_args.args)
    await asyncio.sleep(2 * ADOPTION_DELAY_S)
    gateway.store.is_partitioned = False
    await asyncio.sleep(5)
    assert [each.auditor.count_unresolved_checks() for each in (gateway, adopter)] == [0, 1]


@simulate
async def test_suspension_ends_if_its_provisional_check_returns_without_a_resolution(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    adopter.writer.resolve = mock.Mock()  # It crashes before the resolution is durable.
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "b", is_running=True)
    await fence_gateway(gateway)
    await wait_until(lambda: harness.list_ids("suspensions"), 30)
    adopter.kill()
    await asyncio.sleep(2 * ADOPTION_DELAY_S)
    await request.commit_record(30, "")
    await asyncio.sleep(4 * SUSPENSION_DURATION_S)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])
    harness.members[2].withheld_indices, gateway.members[2].session_key = set(), b"reconnected"
    await asyncio.sleep(3)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])
