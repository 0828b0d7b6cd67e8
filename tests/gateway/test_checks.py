"""Each check, from its draw through the ledger to its resolution. Edge `i` is the input of member `MEMBER_IDS[i]`."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.accounting.adoption import ADOPTION_TIMEOUT_S
from shardex.audit.draw import AuditEpoch, compute_draw
from shardex.audit.policy import OUTER_EDGE_TIMEOUT_S
from shardex.audit.probation import compute_probation_rate
from shardex.audit.rates import derive_rates
from shardex.errors import NotFoundError
from shardex.gateway.scheduler.auditing import auditor, check_batches, checker
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.gateway.scheduler.auditing.releases import EXPIRY_INTERVAL_S, EXPIRY_MARGIN_S, MAX_RELEASE_DELAY_S
from shardex.ledger.records import Disposition
from shardex.ledger.views import Standing
from shardex.registry.records import Settings
from shardex.registry.suspensions import lift_suspension
from tests.gateway.audit_harness import simulate
from tests.support import wait_until

RELEASE_TIMEOUT_S = MAX_RELEASE_DELAY_S + 3
ADOPTION_DELAY_S = ADOPTION_TIMEOUT_S + 3


async def suspend_pair(harness, gateway):
    """Member b is wrong, and neither it nor the honest member c supplies their edge."""
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.run_request("c")
    await asyncio.sleep(5)
    assert await harness.list_ids("suspensions") == ["b", "c"]
    return request


async def enter_screen_mode(harness):
    await harness.registry.save_settings(Settings(replica_budget=0.005))
    await asyncio.sleep(2)
    return derive_rates(0.005)


@simulate
async def test_passed_check_releases_the_whole_route_only_afterwards(harness, gateway):
    harness.verdict_delay_s = 2 * RELEASE_TIMEOUT_S
    request = await gateway.run_request("b")
    await asyncio.sleep(RELEASE_TIMEOUT_S)
    assert await harness.count_held_checks() == [0, 1, 0, 0]
    assert not any(member.released_ids for member in harness.members)
    await asyncio.sleep(2 * RELEASE_TIMEOUT_S)
    assert (harness.judged_jobs, await harness.count_held_checks()) == ([("b", 10)], [0] * 4)
    assert [member.released_ids for member in harness.members] == [[request.ticket.ticket_id]] * 4


@simulate
async def test_stalling_cheater_is_convicted_by_its_neighbours_copies_and_its_fetches_are_cancelled(harness, gateway):
    cheater = harness.members[1]
    cheater.is_wrong, cheater.reply_delay_s = True, 1000
    request = await gateway.run_request("b")
    await asyncio.sleep(1)
    assert await harness.list_ids("convictions") == ["b"]
    assert (cheater.fetch_count, cheater.running_fetch_count) == (2, 0)
    assert (await harness.cooperative.reader.get_request(request.request_id)).tainted


@simulate
async def test_honest_members_without_their_edge_are_paused_then_pass_and_are_witnessed(harness, gateway):
    harness.withhold_edge(2)
    await gateway.run_request("b")
    await asyncio.sleep(1)
    assert gateway.list_paused_ids() == ["b", "c"]
    await asyncio.sleep(4)
    assert gateway.list_paused_ids() == await harness.list_unresolved_ids() == []
    assert await harness.list_ids("witness_periods") == ["b", "c"]
    assert await harness.count_held_checks() == [0] * 4


@simulate
async def test_ends_of_an_overdue_edge_are_paused_only_until_it_arrives(harness, gateway):
    harness.members[0].transfer_duration_s = harness.members[1].transfer_duration_s = 10
    harness.verdict_delay_s = 100
    await gateway.run_request("a")
    for delay_s, expected_ids in ((1, []), (3, ["a", "b"]), (8, [])):
        await asyncio.sleep(delay_s)
        assert gateway.list_paused_ids() == expected_ids


@simulate
async def test_pair_that_sends_its_edges_late_delays_other_checks_only_once(harness, gateway):
    harness.members[0].transfer_duration_s = harness.members[1].transfer_duration_s = 10
    with mock.patch.object(RouteEvidence, "estimate_memory_bytes", return_value=1 << 40):  # One check at a time.
        for drawn_ids in "aaaaaaaad":
            await gateway.run_request(drawn_ids)
        await asyncio.sleep(15)
    assert ("d", 10) in harness.judged_jobs


@simulate
async def test_checks_of_a_member_run_concurrently_after_an_overdue_edge(harness, gateway):
    harness.members[0].transfer_duration_s = harness.members[1].transfer_duration_s = 3
    await gateway.run_request("b")
    await asyncio.sleep(20)
    harness.members[0].transfer_duration_s = harness.members[1].transfer_duration_s = 0
    harness.verdict_delay_s = 5
    for _ in range(10):
        await gateway.run_request("b")
    await asyncio.sleep(2 * harness.verdict_delay_s)
    assert len(harness.judged_jobs) == 11 and not gateway.auditor.count_unresolved_checks()


@simulate
async def test_stalled_suspension_check_delays_no_other_check_of_its_member(harness, gateway):
    with mock.patch.object(RouteEvidence, "estimate_memory_bytes", return_value=1 << 40):  # One check at a time.
        harness.members[1].is_wrong = True
        harness.withhold_edge(1)
        harness.withhold_edge(2)
        await gateway.run_request("c")
        await asyncio.sleep(5)
        harness.members[2].withheld_indices.clear()
        await asyncio.sleep(40)
        assert await harness.list_ids("disputes") == ["a", "b"]
        harness.members[0].transfer_duration_s = harness.members[1].transfer_duration_s = 1000
        await asyncio.sleep(100)
        await gateway.run_request("c")
        await asyncio.sleep(10)
        assert not gateway.auditor.count_unresolved_checks()


@simulate
async def test_suspension_ends_when_a_slow_uplink_delivers_the_edge(harness, gateway):
    request = await suspend_pair(harness, gateway)
    assert (await harness.cooperative.reader.get_request(request.request_id)).tainted
    await asyncio.sleep(RELEASE_TIMEOUT_S)
    harness.members[2].withheld_indices, harness.members[2].transfer_duration_s = set(), 10
    gateway.members[2].session_key = b"reconnected"
    await asyncio.sleep(25)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])
    assert await harness.count_held_checks() == [0] * 4
    await asyncio.sleep(RELEASE_TIMEOUT_S)
    assert harness.members[0].released_ids == [request.ticket.ticket_id]


@simulate
async def test_cleared_member_does_not_wait_for_the_suspension_of_others(harness, gateway):
    harness.withhold_edge(1)
    harness.withhold_edge(2)
    harness.members[1].is_wrong = True
    await gateway.run_request("a")
    await asyncio.sleep(5)
    assert await harness.list_ids("suspensions") == ["a", "b", "c"]
    harness.members[0].withheld_indices = set()
    await asyncio.sleep(10)
    assert await harness.list_ids("suspensions") == ["b", "c"]
    assert (await harness.count_held_checks(), gateway.list_paused_ids()) == ([0] * 4, [])
    assert (await harness.cooperative.reader.get_audit_totals()).oldest_unresolved_s == 0


@simulate
async def test_drain_does_not_wait_for_a_suspension_and_the_adopter_ends_it(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await suspend_pair(harness, gateway)
    await asyncio.wait_for(gateway.auditor.drain(), 1)
    await gateway.writer.close()
    gateway.kill()
    await asyncio.sleep(2 * OUTER_EDGE_TIMEOUT_S)
    assert (await harness.list_unresolved_ids(), adopter.list_paused_ids()) == (["b", "c"], [])
    harness.members[2].withheld_indices = set()
    adopter.members[2].session_key = b"reconnected"
    await asyncio.sleep(3)
    assert (await harness.list_unresolved_ids(), await harness.list_ids("convictions")) == ([], ["b"])
    assert not adopter.writer._appender.open_checks.entries


@simulate
async def test_loss_of_an_outer_edge_does_not_end_a_suspension(harness, gateway):
    await harness.start_gateway("adopter")
    await suspend_pair(harness, gateway)
    for edge_index in range(5):
        harness.withhold_edge(edge_index)
    gateway.kill()
    await asyncio.sleep(5 * OUTER_EDGE_TIMEOUT_S)
    assert await harness.list_unresolved_ids() == ["b", "c"]


@simulate
async def test_suspension_that_an_operator_lifts_stays_lifted_after_an_adoption(harness, gateway):
    await harness.start_gateway("adopter")
    await suspend_pair(harness, gateway)
    await lift_suspension(harness.registry, "c")
    gateway.kill()
    await asyncio.sleep(30)
    assert await harness.list_ids("suspensions") == ["b"]
    with pytest.raises(NotFoundError, match="not suspended"):
        await lift_suspension(harness.registry, "c")


@simulate
async def test_conviction_within_the_span_clears_the_other_members(harness, gateway):
    await suspend_pair(harness, gateway)
    await harness.registry.convict("b", "another job", b"")
    await asyncio.sleep(3)
    assert await harness.list_unresolved_ids() == []


@simulate
async def test_outer_edge_that_is_lost_with_a_gateway_blames_nobody(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    harness.withhold_edge(0)
    harness.verdict_delay_s = 1000
    await gateway.run_request("a")
    gateway.kill()
    await wait_until(lambda: adopter.list_paused_ids() == ["a"])
    await asyncio.sleep(5)
    assert adopter.list_paused_ids() == await harness.list_unresolved_ids() == []
    assert await harness.count_held_checks() == [0] * 4


@simulate
async def test_adopted_check_waits_for_members_that_restart_one_by_one(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    harness.arriving_ids = set("abcd")
    harness.members[0].is_wrong = True
    await gateway.run_request("a")
    gateway.kill()
    for index in range(40):
        adopter.members[3].session_key = bytes([index])
        await asyncio.sleep(2)
    adopter.connect_members("b")
    await asyncio.sleep(20)
    assert harness.members[1].fetch_count == 0
    adopter.connect_members("a")
    await asyncio.sleep(3)
    assert await harness.list_ids("convictions") == ["a"]


@simulate
async def test_revocation_excuses_the_job(harness, gateway):
    harness.is_revoked = harness.members[1].is_wrong = True
    await gateway.run_request("b")
    await asyncio.sleep(2)
    assert (await harness.list_ids("convictions"), await harness.count_held_checks()) == ([], [0] * 4)


@simulate
async def test_provisional_draw_is_invisible_and_the_final_draw_replaces_it(harness, gateway):
    request = await gateway.open_request()
    with mock.patch.object(auditor, "compute_draw", wraps=compute_draw) as draw:
        await request.commit_record(10, "ab", is_running=True)
        await asyncio.sleep(20)
        assert (await harness.cooperative.reader.get_audit_totals()).oldest_unresolved_s == 0
        assert not any(member.fetch_count or member.released_ids for member in harness.members)
        await request.commit_record(30, "bc")
    assert len({compute_draw(*call.args) for call in draw.call_args_list}) == 8
    await asyncio.sleep(2)
    assert (sorted(harness.judged_jobs), await harness.count_held_checks()) == ([("b", 30), ("c", 30)], [0] * 4)
    assert not gateway.writer._appender.open_checks.entries


@simulate
async def test_job_that_continues_after_the_adoption_of_its_prefix_is_checked_whole(harness, gateway):
    await harness.start_gateway("adopter")
    request = await gateway.open_request()
    await request.commit_record(10, "b", is_running=True)
    gateway.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_DELAY_S)
    gateway.store.is_partitioned = False
    await asyncio.sleep(RELEASE_TIMEOUT_S)
    assert harness.judged_jobs == [("b", 10)]
    assert not any(member.released_ids for member in harness.members)
    harness.members[1].is_wrong, harness.verdict_delay_s = True, 3
    await request.commit_record(30, "b")
    gateway.kill()
    await asyncio.sleep(ADOPTION_DELAY_S + 2 * harness.verdict_delay_s + 1)  # Unsigned, then signed.
    assert (harness.judged_jobs[1:], await harness.list_ids("convictions")) == ([("b", 30)], ["b"])


@simulate
async def test_expiry_spares_the_evidence_of_suspensions_and_of_other_gateways_checks(harness, gateway):
    request = await suspend_pair(harness, gateway)
    await asyncio.sleep(EXPIRY_INTERVAL_S + 2)
    expiry = harness.members[0].expiries[-1]
    assert (expiry.max_age_s, expiry.retained_ids) == (pytest.approx(EXPIRY_MARGIN_S, 0.01), [request.ticket.ticket_id])
    harness.verdict_delay_s = 1000
    other = await harness.start_gateway("other")
    await other.run_request("a")
    other.members[0].connection = None
    await asyncio.sleep(2 * EXPIRY_INTERVAL_S)
    assert harness.members[0].expiries[-1].max_age_s > EXPIRY_MARGIN_S + EXPIRY_INTERVAL_S


@simulate
async def test_probation_weighs_computed_positions_against_the_stake_from_every_gateway(harness, gateway):
    await gateway.run_request("")
    await asyncio.sleep(5)
    new_gateway = await harness.start_gateway("new")
    await asyncio.sleep(2)
    request = await new_gateway.open_request(cached_token_count=96)
    await asyncio.sleep(0.1)  # The standings are read while the job runs.
    with mock.patch.object(auditor, "compute_probation_rate", wraps=compute_probation_rate) as compute_rate:
        await request.commit_record(100, "a")
    price = harness.model.manifest.content.credit_per_token
    assert {call.args[:2] for call in compute_rate.call_args_list} == {(4 * price, 10 * price)}
    await asyncio.sleep(1)
    assert (harness.judged_jobs, harness.reused_prefix_count) == ([("a", 100)], 1)


@simulate
async def test_interim_credit_is_no_stake_until_its_job_has_its_final_draw(harness, gateway):
    request, other_request = await gateway.open_request(), await gateway.open_request()
    await other_request.commit_record(50, "", is_running=True)
    await asyncio.sleep(10)
    for token_count, is_running in ((90, True), (95, True), (100, False)):
        await request.commit_record(token_count, "", is_running)
        assert request.min_rates == [1] * 4
        await asyncio.sleep(10)
    assert gateway.writer.get_standing("a").stake_credit == 100 * harness.model.manifest.content.credit_per_token


@simulate
async def test_treasury_pays_for_no_screen_of_an_unpaid_job(harness, gateway):
    """Otherwise a requester that owns screeners earns credit by disconnecting before its answer."""
    for cached_token_count, is_delivered, expected_screen_count in [(0, True, 1), (99, True, 1), (0, False, 0)]:
        request = await gateway.open_request(cached_token_count)
        run_screen = mock.AsyncMock(return_value=None)
        with mock.patch.multiple(checker, run_screen=run_screen, is_admissible=lambda *_: True):
            await request.commit_record(100, "b", disposition=Disposition.SCREEN, is_delivered=is_delivered)
            await wait_until(lambda: not gateway.auditor.count_unresolved_checks())
        assert run_screen.call_count == expected_screen_count
    assert harness.judged_jobs == [("b", 100)] * 3


@simulate
async def test_screen_fee_covers_the_expected_pay_for_probation_and_for_cached_positions(harness, gateway):
    rates = await enter_screen_mode(harness)
    screen_credit = 4 * 1000 * harness.model.manifest.content.credit_per_token
    for cached_token_count, is_delivered, draw_rate in [(0, True, 1), (992, True, rates.total_rate), (0, False, 0)]:
        request = await gateway.open_request(cached_token_count)
        with mock.patch.object(AuditEpoch, "get_rates", return_value=rates):
            assert (await request.commit_record(995, "", is_running=True, is_delivered=is_delivered)).fee == 0
            record = await request.commit_record(1000, "", is_delivered=is_delivered)
        assert 0 <= record.fee - max(0, draw_rate - rates.replica_rate) * screen_credit < 1


@simulate
async def test_screens_that_the_reserved_fee_does_not_cover_go_to_replicas(harness, gateway):
    """Otherwise a coalition that fails over at will has each attempt screened at the treasury's expense."""
    rates, request = await enter_screen_mode(harness), await gateway.open_request()
    with (
        mock.patch.object(AuditEpoch, "get_rates", return_value=rates),
        mock.patch.object(auditor, "compute_probation_rate", return_value=1),
    ):
        await request.commit_record(700, "a", disposition=Disposition.SCREEN)
        request.ticket = replace(request.ticket, ticket_id=gateway.auditor.open_attempt(gateway.members))
        request.ticket = replace(request.ticket, prompt_token_count=701)
        with mock.patch.object(gateway.auditor, "start_checks"):
            record = await request.commit_record(1000, "a", disposition=Disposition.SCREEN)
    assert [job.disposition for job in record.jobs[::4]] == [Disposition.SCREEN, Disposition.ESCALATION]
    assert 0 < record.fee <= sum(job.credit for job in record.jobs)


@simulate
async def test_scheduler_counts_a_new_members_credit_before_the_ledger_shows_it(harness, gateway):
    with mock.patch.object(gateway.writer, "get_standing", return_value=Standing()):
        assert (await gateway.run_request("")).min_rates == [1] * 4
        assert (await gateway.run_request("")).min_rates == [0.5] * 4


@simulate
async def test_check_of_a_long_job_starts_at_once_with_the_waiting_batch(harness, gateway):
    gateway.members[1].lag.passed_check_count = auditor.MIN_PASSED_CHECK_COUNT_FOR_BATCHING
    with mock.patch.object(check_batches, "get_tick_delay_s", return_value=check_batches.MAX_CHECK_DELAY_S):
        await gateway.run_request("b")
        await asyncio.sleep(1)
        assert harness.judged_jobs == []
        await (await gateway.open_request()).commit_record(1000, "b")
        await asyncio.sleep(1)
    assert sorted(harness.judged_jobs) == [("b", 10), ("b", 1000)]


@simulate
async def test_member_gets_no_job_between_its_mismatch_and_its_conviction(harness, gateway):
    harness.members[1].is_wrong, harness.verdict_delay_s = True, 1.0
    await gateway.run_request(["b"])
    await asyncio.sleep(1.5)
    assert (gateway.list_paused_ids(), await harness.list_ids("convictions")) == (["b"], [])
    await asyncio.sleep(1)
    assert await harness.list_ids("convictions") == ["b"]
