"""Windows, evidence and screens when a member changes its scheduler, or has another one than its check."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.audit.lag import MIN_WINDOW_JOB_COUNT, RENEWAL_JOB_COUNT, Claim
from shardex.audit.policy import OUTER_EDGE_TIMEOUT_S
from shardex.audit.rates import MAX_LAG_JOB_COUNT, MIN_SCREENER_COUNT
from shardex.chain.checks import RunScreen
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.auditing import screens
from shardex.gateway.scheduler.auditing.gateway_connections import IDLE_TIMEOUT_S
from shardex.gateway.scheduler.auditing.relay import ONLINE_MEMBER_ARRIVAL_TIMEOUT_S
from shardex.gateway.scheduler.routing.member_state import WITNESSED_JOB_COUNT
from shardex.ledger.records import Disposition
from shardex.registry.records import BlockId, Capacity, MemberRecord, OutageRecord, PartitionRecord
from shardex.registry.suspensions import start_witness_period
from tests.gateway.audit_harness import MEMBER_IDS, simulate
from tests.gateway.test_adopted_checks import crash_before_verdict, get_excuse_counts
from tests.gateway.test_checks import ADOPTION_DELAY_S, RELEASE_TIMEOUT_S, enter_screen_mode
from tests.support import wait_until

HANDOVER_DELAY_S = 2.0  # The harness's mirrors of the registry lag by up to 0.5 s.


async def assert_stays_paused(gateway, member_id, duration_s):
    for _ in range(round(duration_s / 0.002)):
        assert member_id in gateway.list_paused_ids()
        await asyncio.sleep(0.002)


def is_owner(gateway):
    return gateway.auditor._claims.is_owned(gateway.members[1])


@simulate
async def test_moved_member_gets_no_job_until_its_old_check_resolves(harness, gateway):
    second, third = [await harness.start_gateway(each) for each in ("second", "third")]
    harness.verdict_delay_s = 20
    await gateway.run_request("b")
    for scheduler in (second, third):
        await harness.move_members(scheduler)
        await wait_until(lambda scheduler=scheduler: is_owner(scheduler))
        await assert_stays_paused(scheduler, "b", 8)
        assert scheduler.list_paused_ids() == ["b"]
    await asyncio.sleep(6)
    assert third.list_paused_ids() == []


@simulate
async def test_running_jobs_of_the_old_scheduler_count_and_their_draws_limit_the_window(harness, gateway):
    other = await harness.start_gateway("other")
    requests = [await gateway.open_request() for _ in range(3)]
    await harness.move_members(other)
    await asyncio.sleep(HANDOVER_DELAY_S)
    assert (other.list_paused_ids(), other.members[1].lag.get_lag()) == ([], 3)
    harness.verdict_delay_s = 5
    for request in requests:
        await request.commit_record(10, "b")
    await asyncio.sleep(1)
    assert (other.list_paused_ids(), other.members[1].lag.get_lag()) == ([], 3)
    await asyncio.gather(*(other.run_request("") for _ in range(MIN_WINDOW_JOB_COUNT + 4)))
    await asyncio.sleep(HANDOVER_DELAY_S)
    assert other.list_paused_ids() == ["b"]
    await asyncio.sleep(5 + RELEASE_TIMEOUT_S)
    assert (other.list_paused_ids(), other.members[1].lag.get_lag()) == ([], 0)
    assert all(len(member.released_ids) == MIN_WINDOW_JOB_COUNT + 7 for member in harness.members)


@simulate
async def test_return_to_the_gateway_of_an_open_check_does_not_reset_the_window(harness, gateway):
    other, request = await harness.start_gateway("other"), await gateway.open_request()
    await harness.move_members(other)
    await asyncio.sleep(HANDOVER_DELAY_S)
    harness.verdict_delay_s = 20
    await request.commit_record(10, "b")
    await asyncio.gather(*(other.run_request("") for _ in range(MIN_WINDOW_JOB_COUNT + 4)))
    await harness.move_members(gateway)
    await asyncio.sleep(HANDOVER_DELAY_S)
    await assert_stays_paused(gateway, "b", 10)
    assert gateway.list_paused_ids() == ["b"]
    await asyncio.sleep(10)
    assert gateway.list_paused_ids() == []


@simulate
async def test_long_stream_at_the_old_scheduler_causes_writes_only_as_new_jobs_end(harness, gateway):
    other = await harness.start_gateway("other")
    await gateway.open_request()
    await harness.move_members(other)
    await asyncio.sleep(HANDOVER_DELAY_S)
    tables = [each.auditor._claims._rows._table for each in (gateway, other)]
    revisions = [dict(each.revisions) for each in tables]
    await asyncio.sleep(60)
    assert [each.revisions for each in tables] == revisions
    for _ in range(MAX_LAG_JOB_COUNT):
        await other.run_request("")
        await asyncio.sleep(0.1)
        assert other.members[1].lag.get_lag() < 4 * RENEWAL_JOB_COUNT
    await asyncio.gather(*(other.run_request("") for _ in range(200)))
    assert other.list_paused_ids() == MEMBER_IDS
    await asyncio.sleep(HANDOVER_DELAY_S)
    assert other.list_paused_ids() == []


@simulate
async def test_old_scheduler_that_stops_renewing_its_running_jobs_limits_the_new_one(harness, gateway):
    other = await harness.start_gateway("other")
    await gateway.open_request()
    await harness.move_members(other)
    await asyncio.sleep(HANDOVER_DELAY_S)
    gateway.kill()
    await asyncio.gather(*(other.run_request("") for _ in range(MAX_LAG_JOB_COUNT - 1)))
    assert other.list_paused_ids() == MEMBER_IDS
    await asyncio.sleep(ADOPTION_DELAY_S)
    assert other.list_paused_ids() == []


@simulate
async def test_successor_counts_a_check_before_and_after_any_adoption(harness, gateway):
    successor = await harness.start_gateway("successor")
    adopters = [await harness.start_gateway(each, is_successor=False) for each in ("first", "second")]
    successor.writer.prepare_adoption = mock.AsyncMock(side_effect=UnavailableError("it adopts nothing"))
    harness.verdict_delay_s = 10_000
    await gateway.run_request("b")
    gateway.kill()
    await wait_until(lambda: is_owner(successor))
    await assert_stays_paused(successor, "b", ADOPTION_DELAY_S)
    assert successor.list_paused_ids() == ["b"]
    (adopter,) = [each for each in adopters if each.auditor.count_unresolved_checks()]
    adopter.kill()
    await assert_stays_paused(successor, "b", 2 * ADOPTION_DELAY_S)


async def count_awaited_jobs(gateway, duration_s):
    """Run jobs of member b for `duration_s`, as the only holder of its block, and return their number."""
    member, manifest_id, job_count = gateway.members[1], gateway.harness.model.manifest.manifest_id, 0
    gateway.directory.loaders.update({(manifest_id, index): [each] for index, each in enumerate(gateway.members)})
    for _ in range(round(duration_s / 0.01)):
        await asyncio.sleep(0.01)
        if not member.lag.has_room():
            gateway.auditor.expedite_checks(manifest_id)
        elif is_owner(gateway):
            member.lag.start_job()
            member.lag.end_job(None, 10)
            job_count += 1
    return job_count


@simulate
async def test_only_holder_works_past_an_adopted_check_until_its_reserve_is_spent(harness, gateway):
    successors = [await harness.start_gateway(each) for each in ("second", "third")]
    harness.verdict_delay_s = 100
    await gateway.run_request("b")
    gateway.kill()
    assert await count_awaited_jobs(successors[0], 10) == MIN_WINDOW_JOB_COUNT
    successors[0].kill()
    assert await count_awaited_jobs(successors[1], 20) == 0
    await asyncio.sleep(100)
    assert await count_awaited_jobs(successors[1], 10) > MAX_LAG_JOB_COUNT
    await successors[1].run_request("b")
    successors[1].kill()
    await harness.move_members(restarted := await harness.start_gateway())
    assert await count_awaited_jobs(restarted, 10) == MIN_WINDOW_JOB_COUNT


@simulate
async def test_only_holder_works_past_the_check_of_a_gateway_that_has_restarted(harness, gateway):
    successor = await harness.start_gateway("successor")
    harness.verdict_delay_s = 100
    await gateway.run_request("b")
    gateway.kill()
    await asyncio.sleep(2)
    await harness.start_gateway()
    assert await count_awaited_jobs(successor, 5) == MIN_WINDOW_JOB_COUNT


@simulate
async def test_return_to_the_gateway_of_an_open_check_does_not_restore_the_reserve(harness, gateway):
    other = await harness.start_gateway("other")
    harness.verdict_delay_s = 1000
    await gateway.run_request("b")
    job_counts = []
    for scheduler in (other, gateway, other):
        await harness.move_members(scheduler)
        await asyncio.sleep(HANDOVER_DELAY_S)
        job_counts.append(await count_awaited_jobs(scheduler, 10))
    assert (job_counts[0], job_counts[2]) == (MIN_WINDOW_JOB_COUNT, 0)


@simulate
async def test_reserve_is_not_used_while_the_previous_scheduler_may_start_jobs(harness, gateway):
    other = await harness.start_gateway("other")
    gateway.auditor._claims._create_own_claims = lambda: dict.fromkeys(MEMBER_IDS, Claim(is_exclusive=True))
    await harness.move_members(other)
    assert await count_awaited_jobs(other, 10) == 0


@simulate
async def test_scheduler_that_cannot_read_the_claims_stays_within_the_window(harness, gateway):
    successor, frontend = [await harness.start_gateway(each) for each in ("successor", "frontend")]
    request, harness.verdict_delay_s = await gateway.open_request(), 1000
    gateway.kill()
    await asyncio.sleep(ADOPTION_DELAY_S)
    with mock.patch.object(successor.auditor._claims._rows._table, "refresh", asyncio.Event().wait):
        await request.close_stream(frontend, 30, 25, "b")
        assert 0 < await count_awaited_jobs(successor, 20) <= MAX_LAG_JOB_COUNT
    assert await harness.count_held_checks() == [0, 1, 0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="window-bound-exceeded: the check limits no window")
@simulate
async def test_check_that_awaits_an_absent_gateway_limits_its_member(harness, gateway):
    adopter = await harness.start_gateway("adopter")
    await harness.register_gateways()
    harness.withhold_edge(0)
    await crash_before_verdict(harness, gateway, "a")
    await asyncio.sleep(30)
    if await harness.count_held_checks() != [1, 0, 0, 0]:
        pytest.fail("the check is not open")
    window, job_count = adopter.members[0].lag, 0
    while window.has_room() and job_count <= MAX_LAG_JOB_COUNT:
        window.start_job()
        window.end_job(None, 10)
        job_count += 1
        await asyncio.sleep(0.05)
    assert job_count <= MAX_LAG_JOB_COUNT


@simulate
async def test_scheduler_without_a_fault_writes_no_reserve(harness, gateway):
    assert await count_awaited_jobs(gateway, 20) > 4 * MAX_LAG_JOB_COUNT
    assert not await gateway.auditor._claims.reserves._counts.get_many(MEMBER_IDS)


@simulate
async def test_takeover_frees_every_member_within_ten_seconds(harness, gateway):
    successor = await harness.start_gateway("successor")
    await harness.start_gateway("other", is_successor=False)
    await harness.register_gateways()
    await crash_before_verdict(harness, gateway, "abcd")
    await asyncio.sleep(8)
    assert (is_owner(successor), successor.list_paused_ids(), len(harness.judged_jobs)) == (True, [], 4)


@simulate
async def test_fenced_scheduler_counts_the_check_that_its_adopter_has(harness, gateway):
    await harness.start_gateway("adopter")
    harness.verdict_delay_s = 10_000
    await gateway.run_request("b")
    gateway.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_DELAY_S)
    gateway.store.is_partitioned = False
    await wait_until(lambda: not gateway.auditor.count_unresolved_checks())
    await assert_stays_paused(gateway, "b", 5)
    assert gateway.list_paused_ids() == ["b"]


@simulate
async def test_check_that_a_woken_scheduler_records_after_its_takeover_fills_the_window(harness, gateway):
    successor = await harness.start_gateway("successor")
    request = await gateway.open_request()
    gateway.store.is_partitioned, harness.verdict_delay_s = True, 10_000
    await harness.move_members(successor)
    await asyncio.sleep(ADOPTION_DELAY_S)
    assert successor.list_paused_ids() == []
    gateway.store.is_partitioned = False
    await request.commit_record(10, "b")
    await asyncio.sleep(HANDOVER_DELAY_S)
    assert successor.list_paused_ids() == ["b"]


@simulate
async def test_moved_member_keeps_its_stake_and_its_unfinished_witnessing(harness, gateway):
    other = await harness.start_gateway("other")
    await gateway.run_request("")
    for member_id in "ab":
        await start_witness_period(harness.registry, member_id)
    await asyncio.sleep(1)
    for _ in range(WITNESSED_JOB_COUNT):
        gateway.members[0].start_job()
        gateway.members[0].count_witnessed_job()
        gateway.members[0].lag.end_job(None)
    await asyncio.sleep(5)
    await harness.move_members(other)
    await asyncio.sleep(HANDOVER_DELAY_S)
    assert [member.witnessed_job_count for member in other.members] == [0, WITNESSED_JOB_COUNT, 0, 0]
    assert (await other.run_request("")).min_rates == [0.5] * 4


async def move_pair_slowly(harness, gateway):
    """Member b is wrong. It and the honest member c leave for another scheduler, and do not connect to it."""
    other = await harness.start_gateway("other")
    harness.members[1].is_wrong, harness.arriving_ids = True, set("bc")
    await harness.move_members(other, "bc")
    gateway.members[1].connection = gateway.members[2].connection = None
    await asyncio.sleep(1)
    await gateway.run_request("bc")
    return other


async def assert_only_the_cheater_is_blamed(harness, gateway):
    assert (await harness.list_ids("convictions"), await harness.list_ids("witness_periods")) == (["b"], [])
    assert (await harness.list_unresolved_ids(), get_excuse_counts(gateway)) == ([], {})


@simulate
async def test_members_on_their_way_to_a_scheduler_are_not_suspended(harness, gateway):
    other = await move_pair_slowly(harness, gateway)
    await asyncio.sleep(ONLINE_MEMBER_ARRIVAL_TIMEOUT_S - 5)
    assert await harness.count_held_checks() == [0, 1, 1, 0]
    other.connect_members("bc")
    await asyncio.sleep(3)
    await assert_only_the_cheater_is_blamed(harness, gateway)


@simulate
async def test_members_of_a_silent_scheduler_are_not_suspended_and_get_no_job(harness, gateway):
    other = await move_pair_slowly(harness, gateway)
    other.connect_members("bc")
    other.is_paused = True
    await asyncio.sleep(2 * OUTER_EDGE_TIMEOUT_S)
    assert (await harness.count_held_checks(), other.list_paused_ids()) == ([0, 1, 1, 0], ["b", "c"])
    harness.arriving_ids = set()
    await harness.move_members(gateway, "bc")
    await asyncio.sleep(4)
    await assert_only_the_cheater_is_blamed(harness, gateway)


@simulate
async def test_members_that_answer_a_relayed_fetch_slowly_are_not_between_schedulers(harness, gateway):
    harness.withhold_edge(2)
    harness.members[1].transfer_duration_s = harness.members[2].transfer_duration_s = 6
    other = await move_pair_slowly(harness, gateway)
    other.connect_members("bc")
    await asyncio.sleep(60)
    assert await harness.list_unresolved_ids() == ["b", "c"]


@simulate
async def test_members_that_never_connect_cannot_stall_their_check(harness, gateway):
    await move_pair_slowly(harness, gateway)
    await asyncio.sleep(ONLINE_MEMBER_ARRIVAL_TIMEOUT_S + 6)
    assert await harness.list_ids("suspensions") == ["b", "c"]


@simulate
async def test_member_cannot_claim_to_be_between_schedulers(harness, gateway):
    other = await move_pair_slowly(harness, gateway)
    other.connect_members("bc")
    for member in other.members[1:3]:
        member.connection.call = mock.AsyncMock(side_effect=UnavailableError("moving"))
    await asyncio.sleep(6)
    assert await harness.list_ids("suspensions") == ["b", "c"]


@simulate
async def test_gateway_dials_only_the_scheduler_that_it_needs_and_writes_no_claims_at_rest(harness, gateway):
    other, _ = [await harness.start_gateway(each) for each in ("other", "unused")]
    await harness.register_gateways()
    dialled_ids = []
    gateway.pool.set_addresses = lambda addresses: dialled_ids.append([each.node_id for each in addresses])
    await gateway.run_request("b")
    revisions = dict(gateway.auditor._claims._rows._table.revisions)
    await asyncio.sleep(30)
    assert not any(dialled_ids) and len(revisions) == 4 and gateway.auditor._claims._rows._table.revisions == revisions
    request = await gateway.open_request()
    await harness.move_members(other)
    await asyncio.sleep(1)
    await request.commit_record(10, "b")
    await asyncio.sleep(RELEASE_TIMEOUT_S)
    assert dialled_ids[-1] == ["other"]
    await asyncio.sleep(IDLE_TIMEOUT_S)
    assert dialled_ids[-1] == []


async def add_screeners(harness, scheduler, screener_count):
    """Return their IDs, and a list of those that get a screen. Each refuses it, so that several are asked."""
    block, asked_ids = BlockId(harness.model.manifest.manifest_id, 1), []
    member_ids = [f"screener-{index}" for index in range(screener_count)]
    record = MemberRecord(Capacity(0, 0), partition_id="screeners", screen_blocks=(block,), admitted_blocks=(block,))
    await harness.registry.partitions.put("screeners", PartitionRecord("", scheduler.gateway_id))
    await harness.registry.members.write(dict.fromkeys(member_ids, record))
    for member_id in member_ids:

        async def call(request, *_, member_id=member_id):
            assert isinstance(request, RunScreen)
            asked_ids.append(member_id)
            return b""

        scheduler.directory.get_member(member_id).connection = mock.Mock(call=call)
    await enter_screen_mode(harness)
    return member_ids, asked_ids


async def run_screened_request(gateway):
    with mock.patch("shardex.gateway.scheduler.auditing.checker.is_admissible"):
        await (await gateway.open_request()).commit_record(10, "b", disposition=Disposition.SCREEN)
        await wait_until(lambda: not gateway.auditor.count_unresolved_checks())


@simulate
async def test_screeners_of_another_scheduler_are_all_used_and_backed_off_there(harness, gateway):
    other = await harness.start_gateway("other")
    member_ids, asked_ids = await add_screeners(harness, other, MIN_SCREENER_COUNT)
    for _ in range(40):
        await run_screened_request(gateway)
    assert sorted(set(asked_ids)) == member_ids and len(asked_ids) == 40 * screens.MAX_SCREENER_ATTEMPT_COUNT
    assert all(other.directory.get_member(each).backoff_until_s for each in member_ids)
    assert harness.judged_jobs == [("b", 10)] * 40


@simulate
async def test_replica_judges_a_job_whose_screener_exceeds_the_deadline_of_that_screen(harness, gateway):
    other = await harness.start_gateway("other")
    member_ids, _ = await add_screeners(harness, other, MIN_SCREENER_COUNT)
    call = mock.Mock(
        side_effect=lambda *_: asyncio.sleep(1000)
    )  # Earlier calls have extended the transport's deadline.
    for member_id in member_ids:
        other.directory.get_member(member_id).connection.call = call
    with mock.patch("shardex.gateway.scheduler.auditing.checker.is_admissible"):
        await (await gateway.open_request()).commit_record(10, "b", disposition=Disposition.SCREEN)
        await asyncio.sleep(2 * screens.MIN_SCREEN_TIMEOUT_S)
    assert harness.judged_jobs == [("b", 10)] and call.call_count == 1


@simulate
async def test_replica_judges_the_job_unless_eight_screeners_are_present(harness, gateway):
    other = await harness.start_gateway("other")
    member_ids, asked_ids = await add_screeners(harness, other, MIN_SCREENER_COUNT)
    await harness.registry.outages.put("other", OutageRecord("silent"))
    await asyncio.sleep(1)
    await run_screened_request(gateway)
    await harness.registry.outages.delete("other")
    await harness.registry.members.update(member_ids[0], lambda record: replace(record, is_online=False))
    await asyncio.sleep(1)
    await run_screened_request(gateway)
    await harness.registry.members.update(member_ids[0], lambda record: replace(record, is_online=True))
    await asyncio.sleep(1)
    other.directory.get_member(member_ids[0]).connection = None  # The registry does not know yet.
    with mock.patch.object(screens._random, "randrange", side_effect=lambda _: asked_index):
        pool = gateway.auditor._checker._screeners.iterate_members((harness.model.manifest.manifest_id, 1))
        asked_index = [member.member_id for member in pool].index(member_ids[0])
        await run_screened_request(gateway)
    assert (asked_ids, harness.judged_jobs) == ([], [("b", 10)] * 3)


@simulate
async def test_member_that_left_an_outdated_roster_is_not_blamed(harness, gateway):
    other = await harness.start_gateway("other")
    await harness.registry.partitions.put("other", PartitionRecord("", "other"))
    await asyncio.sleep(ONLINE_MEMBER_ARRIVAL_TIMEOUT_S)
    request, harness.placement_fence = await gateway.open_request(), None  # The placement leader is lost.
    await harness.registry.members.write(dict.fromkeys(MEMBER_IDS, MemberRecord(Capacity(0, 0), "other")))
    other.connect_members(MEMBER_IDS)
    await request.commit_record(10, "b")
    await asyncio.sleep(HANDOVER_DELAY_S)
    assert is_owner(gateway) and harness.judged_jobs == [("b", 10)]
