"""Checks whose gateway crashes or is fenced."""

import asyncio
import os
import shutil
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.accounting.overview import OverviewReader
from shardex.audit.evidence import Evidence
from shardex.audit.policy import OUTER_EDGE_TIMEOUT_S, WINDOW_TIMEOUT_S, ExcuseCause
from shardex.chain.checks import SCREEN_SALT, RunScreen
from shardex.clock import get_monotonic_s
from shardex.gateway.scheduler.auditing import auditor, checker
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.gateway.scheduler.auditing.releases import EXPIRY_INTERVAL_S, EXPIRY_MARGIN_S
from shardex.gateway.scheduler.auditing.screens import Screen
from shardex.ledger.batch import OpenCheck
from shardex.ledger.receipt import SignedReceipt, compute_digest
from shardex.ledger.records import Disposition, Outcome
from shardex.node.metrics import NodeMetrics
from shardex.registry.records import LiftRecord
from shardex.registry.suspensions import SUSPENSION_DURATION_S, lift_suspension
from tests.gateway.audit_harness import MEMBER_IDS, simulate
from tests.gateway.test_checks import ADOPTION_DELAY_S, RELEASE_TIMEOUT_S, suspend_pair
from tests.ledger.builders import create_job
from tests.support import wait_until


def get_excuse_counts(gateway):
    return +gateway.auditor._checker.excuse_counts


async def crash_before_verdict(harness, gateway, drawn_ids):
    harness.verdict_delay_s = 10_000
    await gateway.run_request(drawn_ids)
    await asyncio.sleep(1)
    gateway.kill()
    harness.verdict_delay_s = 0.05


async def restart_gateway(harness):
    gateway = await harness.start_gateway()
    await harness.register_gateways()
    return gateway


@simulate
async def test_adopted_check_waits_for_the_members_scheduler_and_fills_its_window(harness, gateway):
    adopter = await harness.start_gateway("adopter", is_successor=False)
    await harness.register_gateways()
    harness.members[1].is_wrong = True
    await crash_before_verdict(harness, gateway, "b")
    await asyncio.sleep(2 * OUTER_EDGE_TIMEOUT_S)
    assert (adopter.auditor.count_unresolved_checks(), await harness.count_held_checks()) == (1, [0, 1, 0, 0])
    harness.verdict_delay_s = 10
    gateway = await restart_gateway(harness)
    await asyncio.sleep(10)
    assert gateway.list_paused_ids() == ["b"]
    await asyncio.sleep(20)
    assert (await harness.list_ids("convictions"), await harness.list_ids("witness_periods")) == (["b"], [])


@simulate
async def test_suspension_that_another_gateway_adopts_ends_when_the_edge_arrives(harness, gateway):
    adopter = await harness.start_gateway("adopter", is_successor=False)
    await harness.register_gateways()
    await suspend_pair(harness, gateway)
    gateway.kill()
    await asyncio.sleep(ADOPTION_DELAY_S)
    assert adopter.writer._appender.open_checks.entries
    gateway = await restart_gateway(harness)
    await asyncio.sleep(300)
    harness.members[2].withheld_indices, gateway.members[2].session_key = set(), b"reconnected"
    await asyncio.sleep(4)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])


@simulate
async def test_edges_stay_until_the_verdict_is_durable(harness, gateway):
    harness.verdict_delay_s = 2
    request = await gateway.run_request("b")
    await asyncio.sleep(1)
    gateway.store.is_partitioned = True
    await asyncio.sleep(2 + RELEASE_TIMEOUT_S)
    assert harness.judged_jobs == [("b", 10)]
    assert not any(member.released_ids for member in harness.members)
    gateway.store.is_partitioned = False
    await gateway.auditor.drain()
    assert [member.released_ids for member in harness.members] == [[request.ticket.ticket_id]] * 4


@simulate
async def test_fence_that_drops_a_verdict_leaves_the_edges_to_the_adopter(harness, gateway):
    await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.verdict_delay_s = 2
    await gateway.run_request("b")
    await asyncio.sleep(1)
    gateway.store.is_partitioned, harness.verdict_delay_s = True, 10_000
    await asyncio.sleep(ADOPTION_DELAY_S + 3)
    gateway.store.is_partitioned = False
    await asyncio.sleep(2 * RELEASE_TIMEOUT_S)
    assert (harness.judged_jobs, await harness.count_held_checks()) == ([("b", 10)], [0, 1, 0, 0])
    assert not any(member.released_ids for member in harness.members)


@simulate
async def test_fenced_gateway_does_not_release_the_edges_of_its_adopters_check(harness, gateway):
    await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "c", is_running=True)
    gateway.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_DELAY_S + 8)
    assert await harness.list_ids("suspensions") == ["b", "c"]
    gateway.store.is_partitioned = False
    await request.commit_record(30, "")
    await asyncio.sleep(RELEASE_TIMEOUT_S)
    assert not any(member.released_ids for member in harness.members)
    harness.members[2].withheld_indices, gateway.members[2].session_key = set(), b"reconnected"
    await asyncio.sleep(3)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])


@simulate
async def test_member_that_withholds_an_outer_edge_is_convicted_by_the_saved_copy(harness, gateway):
    harness.members[3].is_wrong = True
    harness.withhold_edge(4)
    request = await gateway.open_request()
    await request.commit_record(10, "d", is_running=True)
    await request.commit_record(30, "d", is_running=True)
    gateway.kill()
    await harness.start_gateway()
    await asyncio.sleep(10)
    assert (harness.judged_jobs, await harness.list_ids("convictions")) == ([("d", 30)], ["d"])


@simulate
async def test_slow_fetch_of_an_outer_edge_does_not_hide_the_saved_copy(harness, gateway):
    harness.members[-1].is_wrong = True
    await crash_before_verdict(harness, gateway, "d")
    harness.members[-1].transfer_duration_s = 100
    await restart_gateway(harness)
    await asyncio.sleep(10)
    assert await harness.list_ids("convictions") == ["d"]


@simulate
async def test_slow_fetch_of_one_dispute_does_not_delay_another_members(harness, gateway):
    harness.members[0].is_wrong = harness.members[2].is_wrong = True
    harness.withhold_edge(1)
    harness.withhold_edge(3)
    await gateway.run_request("ac")
    await asyncio.sleep(10)
    assert await harness.list_unresolved_ids() == MEMBER_IDS
    harness.members[0].transfer_duration_s = harness.members[1].transfer_duration_s = 1000
    gateway.members[0].session_key = b"reconnected"
    await asyncio.sleep(5)
    harness.members[3].withheld_indices.clear()
    gateway.members[3].session_key = b"reconnected"
    await asyncio.sleep(20)
    assert await harness.list_ids("convictions") == ["c"]


@simulate
async def test_check_waits_for_an_absent_gateways_copy_without_pausing_members(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.members[0].is_wrong = True
    harness.withhold_edge(0)
    await crash_before_verdict(harness, gateway, "a")
    await asyncio.sleep(2 * OUTER_EDGE_TIMEOUT_S)
    assert (adopter.list_paused_ids(), await harness.count_held_checks()) == ([], [1, 0, 0, 0])
    await restart_gateway(harness)
    await asyncio.sleep(10)
    assert await harness.list_ids("convictions") == ["a"]


@simulate
async def test_removal_of_the_absent_gateway_ends_the_wait_and_the_excuse_is_counted(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.withhold_edge(0)
    await crash_before_verdict(harness, gateway, "a")
    await asyncio.sleep(30)
    await harness.registry.services.delete("gateway")
    await asyncio.sleep(6)
    assert (get_excuse_counts(adopter), await harness.count_held_checks()) == ({ExcuseCause.LOST_EDGE: 1}, [0] * 4)


@simulate
async def test_checks_without_edges_pause_no_online_member_while_another_is_absent(harness, gateway):
    """This is the state after a restore."""
    await crash_before_verdict(harness, gateway, "abcd")
    shutil.rmtree(harness.directory / "gateway")
    for edge_index in range(5):
        harness.withhold_edge(edge_index)
    await harness.registry.members.update("c", lambda record: replace(record, is_online=False))
    gateway = await harness.start_gateway()
    gateway.members[2].connection = None
    await asyncio.sleep(2 * WINDOW_TIMEOUT_S)
    assert (gateway.list_paused_ids(), await harness.count_held_checks()) == ([], [0, 0, 1, 1])
    await asyncio.sleep(3 * OUTER_EDGE_TIMEOUT_S)
    assert await harness.count_held_checks() == [0, 0, 1, 0]


@simulate
async def test_paused_holder_of_the_last_copy_counts_as_absent(harness, gateway):
    harness.members[2].is_wrong, harness.members[2].withheld_indices = True, {2, 3}
    await crash_before_verdict(harness, gateway, "c")
    shutil.rmtree(harness.directory / "gateway")
    harness.members[3].reply_delay_s = 1000
    gateway = await harness.start_gateway()
    await asyncio.sleep(40)
    harness.members[3].reply_delay_s = 0.01
    await asyncio.sleep(60)
    assert (get_excuse_counts(gateway), await harness.list_ids("convictions")) == ({}, ["c"])


@simulate
async def test_suspended_member_that_moves_to_another_scheduler_is_judged(harness, gateway):
    other = await harness.start_gateway("other", is_successor=False)
    await harness.register_gateways()
    await suspend_pair(harness, gateway)
    harness.arriving_ids = {"c"}
    gateway.members[2].connection = None
    await harness.move_members(other, "c")
    await asyncio.sleep(300)
    harness.members[2].withheld_indices = set()
    other.connect_members("c")
    await asyncio.sleep(4)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])


@simulate
async def test_conviction_of_a_member_whose_suspension_was_lifted_clears_the_others(harness, gateway):
    await suspend_pair(harness, gateway)
    await lift_suspension(harness.registry, "b")
    await asyncio.sleep(3)
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(3)
    assert await harness.list_unresolved_ids() == []
    assert get_excuse_counts(gateway) == {ExcuseCause.LIFTED_SUSPENSION: 1, ExcuseCause.EXPLAINED_SPAN: 1}


async def convict_lifted_member_after_adoption(harness, gateway, is_revoked):
    await suspend_pair(harness, gateway)
    await lift_suspension(harness.registry, "b")
    await asyncio.sleep(3)
    harness.is_revoked = is_revoked
    gateway.kill()
    await restart_gateway(harness)
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(OUTER_EDGE_TIMEOUT_S)


@simulate
async def test_adopter_replays_the_span_of_a_member_whose_suspension_was_lifted(harness, gateway):
    await convict_lifted_member_after_adoption(harness, gateway, is_revoked=False)
    assert await harness.list_unresolved_ids() == []


@simulate
async def test_conviction_of_a_lifted_member_clears_the_others_at_an_adopter_of_a_revoked_model(harness, gateway):
    await convict_lifted_member_after_adoption(harness, gateway, is_revoked=True)
    assert await harness.list_unresolved_ids() == []


@simulate
async def test_conviction_of_a_member_that_was_lifted_in_another_check_clears_nobody(harness, gateway):
    await suspend_pair(harness, gateway)
    await harness.registry.lifts.put("a", LiftRecord(frozenset({f"{bytes(16).hex()}/2/final"})))
    await harness.registry.convict("a", "another job", b"")
    await asyncio.sleep(3)
    assert await harness.list_unresolved_ids() == ["b", "c"]


async def resume_after_cheater(harness, gateway):
    """Member b replaces "cheater" and inherits its wrong rows. Neither b nor c supplies their edge."""
    request = await gateway.open_request()
    failed_ticket = request.ticket = replace(request.ticket, member_ids=["a", "cheater", "c", "d"])
    await request.commit_record(10, "")
    request.ticket = replace(
        failed_ticket,
        ticket_id=gateway.auditor.open_attempt(gateway.members),
        member_ids=MEMBER_IDS,
        prefix_ticket_id=failed_ticket.ticket_id,
        prefix_digests=(bytes(32),) * 5,
    )
    harness.members[1].is_wrong = True  # For the span check, which replays the inherited positions.
    harness.withhold_edge(2)
    with mock.patch("shardex.gateway.scheduler.running.billing.price_attempts", return_value=[10, 10]):
        await request.commit_record(20, "c")


@simulate
async def test_rows_inherited_from_a_convicted_member_suspend_nobody(harness, gateway):
    await harness.registry.convict("cheater", "its own job", b"")
    await resume_after_cheater(harness, gateway)
    await asyncio.sleep(6)
    assert (await harness.list_unresolved_ids(), get_excuse_counts(gateway)) == ([], {ExcuseCause.EXPLAINED_SPAN: 1})


@simulate
async def test_later_conviction_of_a_predecessor_clears_its_successors_at_an_adopter(harness, gateway):
    await resume_after_cheater(harness, gateway)
    await asyncio.sleep(6)
    assert await harness.list_unresolved_ids() == ["b", "c"]
    gateway.kill()
    await harness.start_gateway()
    await harness.registry.convict("cheater", "another job", b"")
    await asyncio.sleep(3)
    assert await harness.list_unresolved_ids() == []


@simulate
async def test_check_that_fails_unexpectedly_is_repeated(harness, gateway):
    with mock.patch.object(RouteEvidence, "load_edge", side_effect=OSError), mock.patch.object(auditor, "logger"):
        await gateway.run_request("b")
        await asyncio.sleep(1)
    await asyncio.sleep(auditor.FAILED_CHECK_RETRY_DELAY_S + 1)
    assert (harness.judged_jobs, await harness.count_held_checks()) == ([("b", 10)], [0] * 4)


@simulate
async def test_check_of_format_version_1_is_excused_and_pauses_nobody(harness, gateway):
    job = create_job("b", disposition=Disposition.REPLICA)
    job.signed_receipt = SignedReceipt(replace(job.signed_receipt.receipt, salt=b""), b"")
    gateway.auditor.adopt_checks([OpenCheck(job, 0.0, 1, [])])
    await asyncio.sleep(1)
    assert gateway.list_paused_ids() == []
    await asyncio.sleep(10)
    assert get_excuse_counts(gateway) == {ExcuseCause.LOST_EDGE: 1}


def patch_screener(harness, handle_screen=lambda: None, is_drawn=True):
    """Make the member "screener" answer each screen."""

    async def run_screen(relay, pool, epochs, model, screened, route_ids, temporary_directory):
        receipt = screened.signed_receipt.receipt
        request = RunScreen(os.urandom(16), receipt.manifest_id, receipt.block_index, screened.create_job_input())
        digests = [compute_digest(edge, SCREEN_SALT) for edge in (screened.input, screened.output)]
        receipt = request.create_receipt("screener", model.layout, *digests)
        handle_screen()
        return Screen(Evidence(SignedReceipt(receipt, b""), screened.input, screened.output), is_drawn)

    agree = mock.Mock(return_value=True)
    return mock.patch.multiple(checker, run_screen=run_screen, is_admissible=agree, do_outputs_agree=agree)


@simulate
async def test_open_check_of_a_screen_gets_its_verdict_after_a_restart(harness, gateway):
    harness.verdict_delay_s = 10_000
    with patch_screener(harness):
        await (await gateway.open_request()).commit_record(10, "b", disposition=Disposition.SCREEN)
        await asyncio.sleep(1)
        gateway.kill()
    harness.verdict_delay_s = 0.05
    gateway = await harness.start_gateway()
    await asyncio.sleep(10)
    assert sorted(harness.judged_jobs) == [("b", 10), ("screener", 10)]
    assert gateway.auditor._checker.outcome_counts == {Outcome.PASSED: 2}
    assert not gateway.writer._appender.open_checks.entries


@simulate
async def test_screen_whose_record_is_written_after_a_fence_is_judged(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    with patch_screener(harness, lambda: setattr(gateway.store, "is_partitioned", True)):
        await (await gateway.open_request()).commit_record(10, "b", disposition=Disposition.SCREEN)
        await wait_until(lambda: gateway.store.is_partitioned)
    await asyncio.sleep(ADOPTION_DELAY_S)
    gateway.store.is_partitioned = False
    await asyncio.sleep(5)
    assert sorted(harness.judged_jobs) == [("b", 10), ("screener", 10)]
    assert not (gateway.writer._appender.open_checks.entries or adopter.writer._appender.open_checks.entries)


@simulate
async def test_check_whose_record_waited_for_the_store_holds_expiry_from_the_end_of_its_job(harness, gateway):
    harness.verdict_delay_s = 1000
    request, ended_at_s = await gateway.open_request(), time.time()
    with mock.patch.object(request.billing, "commit_record"):
        await request.commit_record(10, "b")
    await asyncio.sleep(100)  # The request's interim record is stalled meanwhile.
    await request.billing.commit_record(10, is_interim=False)
    await asyncio.sleep(3)  # Until the next overview.
    ages = await OverviewReader(gateway.store).read_ages()
    assert time.time() - ages.evidence_age_s == pytest.approx(ended_at_s, abs=1)


def step_clock(step_s):
    get_time_s = time.time
    return mock.patch.object(time, "time", lambda: get_time_s() + step_s)


async def require_evidence_is_kept(harness, ended_at_s):
    """Await the next expiry. `ended_at_s` is monotonic."""
    expiries = harness.members[1].expiries
    expiries.clear()
    await asyncio.sleep(EXPIRY_INTERVAL_S + 2)
    assert expiries and all(each.max_age_s > get_monotonic_s() - ended_at_s for each in expiries)


@simulate
async def test_backward_clock_step_discards_no_evidence_of_an_open_check(harness, gateway):
    await asyncio.sleep(2 * EXPIRY_INTERVAL_S)
    harness.verdict_delay_s, ended_at_s = 10_000, get_monotonic_s()
    await gateway.run_request("b")
    await asyncio.sleep(EXPIRY_MARGIN_S + 30)
    with step_clock(-3600):
        await require_evidence_is_kept(harness, ended_at_s)


@simulate
async def test_check_that_opened_while_the_clock_was_ahead_keeps_its_evidence_at_an_adopter(harness, gateway):
    await harness.start_gateway("adopter")
    await asyncio.sleep(2 * EXPIRY_INTERVAL_S)
    harness.verdict_delay_s, ended_at_s = 10_000, get_monotonic_s()
    with step_clock(3600):
        await gateway.run_request("b")
        await asyncio.sleep(2)
    await asyncio.sleep(2)
    gateway.kill()
    await asyncio.sleep(EXPIRY_MARGIN_S + 30)
    await require_evidence_is_kept(harness, ended_at_s)


@simulate
async def test_gateway_whose_clock_stood_still_while_it_was_down_discards_no_evidence(harness, gateway):
    ended_at_s = get_monotonic_s()
    await crash_before_verdict(harness, gateway, "b")
    harness.verdict_delay_s = 10_000
    await asyncio.sleep(2 * EXPIRY_MARGIN_S)
    with step_clock(-2 * EXPIRY_MARGIN_S):
        await restart_gateway(harness)
        await require_evidence_is_kept(harness, ended_at_s)


@simulate
async def test_age_of_a_check_does_not_depend_on_a_clock_step(harness, gateway):
    harness.verdict_delay_s = 10_000
    await gateway.run_request("b")
    for age_s, step_s in ((10, 3600), (20, -3600)):
        with step_clock(step_s):
            await asyncio.sleep(10)
            assert (await OverviewReader(gateway.store).read_ages()).oldest_check_age_s == pytest.approx(age_s, abs=3)


@simulate
async def test_suspension_that_returns_to_the_gateway_of_its_running_job_keeps_an_owner(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "c", is_running=True)
    gateway.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_DELAY_S + 8)
    assert await harness.list_ids("suspensions") == ["b", "c"]
    adopter.kill()
    gateway.store.is_partitioned = False
    await asyncio.sleep(2 * ADOPTION_DELAY_S)
    await request.commit_record(20, "c", is_running=True)
    await request.commit_record(30, "")
    await asyncio.sleep(2 * SUSPENSION_DURATION_S)
    assert (await harness.list_ids("suspensions"), await harness.list_ids("disputes")) == ([], ["b", "c"])
    gateway.kill()
    harness.members[2].withheld_indices = set()
    await restart_gateway(harness)
    await asyncio.sleep(20)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])


async def return_suspension_check(harness, gateway):
    """Return a running request, and the ID of a suspension check of its job that `gateway` has adopted back."""
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "b", is_running=True)
    gateway.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_DELAY_S + 8)
    adopter.kill()
    gateway.store.is_partitioned = False
    await asyncio.sleep(2 * ADOPTION_DELAY_S)
    check_id = (request.ticket.ticket_id, 1, "b")
    assert not gateway.writer.get_open_check(check_id).job.disposition.opens_check
    return request, check_id


async def assert_final_check_survives_a_crash(harness, gateway):
    await asyncio.sleep(2)
    assert await harness.count_held_checks() == [0, 1, 0, 0]
    gateway.kill()
    harness.verdict_delay_s = 0.05
    for member in harness.members:
        member.withheld_indices = set()
    await restart_gateway(harness)
    await asyncio.sleep(20)
    assert await harness.list_ids("convictions") == ["b"]


@simulate
async def test_suspension_check_that_ends_during_the_final_commit_does_not_close_the_final_check(harness, gateway):
    request, check_id = await return_suspension_check(harness, gateway)
    harness.verdict_delay_s, gateway.store.write_delay_s = 10_000, 3.0
    commit_task = asyncio.create_task(request.commit_record(30, "b"))
    await wait_until(lambda: (commit := gateway.writer._unfinished_commit) and commit[0].requests, 30)
    for member_id in "bc":
        await lift_suspension(harness.registry, member_id)
    await wait_until(lambda: check_id not in gateway.auditor._checks)
    assert not commit_task.done()
    gateway.store.write_delay_s = 0.0
    await commit_task
    await assert_final_check_survives_a_crash(harness, gateway)


@simulate
async def test_suspension_check_that_ends_before_the_final_check_starts_does_not_close_it(harness, gateway):
    request, check_id = await return_suspension_check(harness, gateway)
    harness.verdict_delay_s = 10_000
    with mock.patch.object(gateway.auditor, "start_checks"):  # It waits until a buffered answer is sent.
        await request.commit_record(30, "b")
    for member_id in "bc":
        await lift_suspension(harness.registry, member_id)
    await asyncio.sleep(3)
    assert check_id not in gateway.auditor._checks
    await assert_final_check_survives_a_crash(harness, gateway)


@simulate
async def test_metrics_export_the_excuses_by_cause(harness, gateway):
    metrics = gateway.auditor._node.metrics = NodeMetrics()
    gateway.auditor.add_metrics()
    harness.verdict_delay_s = 5
    await gateway.run_request("bc")
    await asyncio.sleep(1)
    harness.is_revoked = True
    await asyncio.sleep(15)
    families = [each for each in metrics.collect() if each.name.startswith("shardex_excuses_")]
    assert {each.type for each in families} == {"counter"}
    assert {sample.name: sample.value for each in families for sample in each.samples} == {
        "shardex_excuses_lost_edge_total": 0,
        "shardex_excuses_revoked_model_total": 2,
        "shardex_excuses_convicted_member_total": 0,
        "shardex_excuses_explained_span_total": 0,
        "shardex_excuses_lifted_suspension_total": 0,
    }
