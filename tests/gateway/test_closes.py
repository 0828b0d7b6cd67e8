"""A front end's gateway closes the streams of a lost scheduler. `test_close_schedules` covers races in the ledger."""

import asyncio

import pytest
from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.closes import CLOSE_TIMEOUT_S, LOOKUP_INTERVAL_S
from shardex.accounting.seals import SealedRequestError
from shardex.audit.lag import MIN_WINDOW_JOB_COUNT
from shardex.audit.policy import OUTER_EDGE_TIMEOUT_S
from shardex.gateway.streams.messages import HoldKey
from shardex.ledger import ownership
from shardex.ledger.records import Outcome
from shardex.registry.suspensions import SUSPENSION_DURATION_S
from tests.gateway.audit_harness import MEMBER_IDS, simulate

LAST_EDGE_INDEX = len(MEMBER_IDS)
HOLD_KEY = HoldKey(b"hold", b"digest", 0, b"earlier")


async def start_stream(harness, gateway, drawn_ids=()):
    """Return the front end's gateway, and a request whose interim record pays 10 positions."""
    frontend, request = await harness.start_gateway("frontend"), await gateway.open_request()
    await harness.register_gateways()
    await request.commit_record(10, drawn_ids, is_running=True)
    return frontend, request


async def list_credits(harness, request):
    """Also require that the requester paid exactly that."""
    reader = harness.cooperative.reader
    credits = [job.credit for job in (await reader.get_request(request.request_id)).jobs]
    assert (await reader.get_balance("requester")).spent_credit == sum(credits)
    return credits


async def list_disputed_credits(harness):
    await harness.registry.disputes.refresh()
    rows = harness.registry.disputes.rows.items()
    return {member_id: [job.credit for job in row.get_jobs_by_ticket().values()] for member_id, row in rows}


@simulate
async def test_close_pays_what_was_delivered_and_checks_what_was_received(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "ab")
    await asyncio.sleep(5)
    assert await list_credits(harness, request) == [25] * 4
    assert sorted(harness.judged_jobs) == [("a", 30), ("b", 30)]
    assert await harness.count_held_checks() == [0] * 4 and not frontend.list_paused_ids()
    assert (await harness.cooperative.reader.get_audit_totals()).job_count == 4


@simulate
async def test_stream_without_a_record_is_closed_after_a_restart(harness, gateway):
    frontend, request = await harness.start_gateway("frontend"), await gateway.open_request()
    gateway.kill()
    await harness.start_gateway()
    await request.close_stream(frontend, 3, 2)
    await request.close_stream(frontend, 3, 2)  # Its seal names the first one, so it expires.
    assert await list_credits(harness, request) == [2] * 4


async def attach_frontend(frontend, request):
    """Record that the client has resumed at `frontend`, and return that one's key of the hold."""
    key = replace(HOLD_KEY, owner_id=b"later")
    await frontend.closer._closes.owners.update_ownership(
        key.hold_id,
        key.request_digest,
        ownership.create_ownership(request.request_id, HOLD_KEY.owner_id),
        lambda each: ownership.attach_frontend(each, request.request_id, key.owner_id, True),
    )
    return key


@simulate
async def test_stream_that_two_front_ends_close_is_paid_up_to_the_larger_count(harness, gateway):
    earlier_frontend, later_frontend = await harness.start_gateway("frontend"), await harness.start_gateway("later")
    cases = [(delay_s, *counts) for delay_s in (0, 8, 100) for counts in ((15, 25), (25, 15))]
    requests = [await gateway.open_request() for _ in cases]
    await harness.register_gateways()
    for request in requests:
        await request.commit_record(10, (), is_running=True)
    gateway.kill()

    async def close_twice(request, delay_s, earlier_count, later_count):
        later_key = await attach_frontend(later_frontend, request)
        closing = request.close_stream(earlier_frontend, earlier_count, earlier_count, hold=HOLD_KEY)
        earlier_close = asyncio.create_task(closing)
        await asyncio.sleep(delay_s)
        record = await request.close_stream(later_frontend, 30, later_count, hold=later_key)
        async with asyncio.timeout(2 * LOOKUP_INTERVAL_S):
            assert (await earlier_close).jobs == record.jobs
        assert [job.credit for job in record.jobs] == [25] * 4

    await asyncio.gather(*(close_twice(request, *case) for request, case in zip(requests, cases, strict=True)))
    assert (await harness.cooperative.reader.get_balance("requester")).spent_credit == len(cases) * 4 * 25


@simulate
async def test_earlier_front_end_closes_a_stream_whose_owner_is_lost_too(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    await attach_frontend(frontend, request)
    gateway.kill()
    await request.close_stream(frontend, 15, 15, hold=HOLD_KEY)
    assert await list_credits(harness, request) == [15] * 4


@simulate
async def test_front_end_lets_the_next_one_close_after_a_second_loss_of_the_scheduler(harness, gateway):
    later_frontend = await harness.start_gateway("later")
    earlier_frontend, request = await start_stream(harness, gateway)
    later_key = await attach_frontend(later_frontend, request)
    gateway.store.is_partitioned = True
    await asyncio.sleep(8)  # The log is adopted meanwhile.
    earlier_close = asyncio.create_task(request.close_stream(earlier_frontend, 15, 15, hold=HOLD_KEY))
    await asyncio.sleep(100)
    gateway.store.is_partitioned = False  # It claims its log again.
    await asyncio.sleep(20)
    assert not earlier_close.done()
    gateway.kill()
    await asyncio.sleep(60)
    await request.close_stream(later_frontend, 30, 25, hold=later_key)
    await earlier_close
    assert await list_credits(harness, request) == [25] * 4


@simulate
async def test_member_that_skipped_work_after_the_last_record_is_convicted(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    harness.members[0].is_wrong = True
    harness.members[0].withheld_indices.add(0)  # The checkpoint has that edge.
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "a")
    await asyncio.sleep(10)
    assert await harness.list_ids("convictions") == ["a"]
    assert (await harness.cooperative.reader.get_balance("requester")).refunded_credit == 25
    assert [each.request_id for each in await harness.cooperative.reader.list_tainted_requests("a")] == [
        request.request_id
    ]


async def run_jobs_until_paused(scheduler):
    """Return the number of jobs, which must be within the window."""
    for job_count in range(MIN_WINDOW_JOB_COUNT + 2):
        if scheduler.list_paused_ids():
            return job_count
        await scheduler.run_request("")
        await asyncio.sleep(0.05)
    raise AssertionError("the window has not filled")


@simulate
async def test_drawn_member_gets_few_jobs_from_another_scheduler_until_its_verdict(harness, gateway):
    successor = await harness.start_gateway("successor")
    frontend, request = await start_stream(harness, gateway)
    harness.verdict_delay_s = 20
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "b")
    await asyncio.sleep(2)
    assert await run_jobs_until_paused(successor) >= MIN_WINDOW_JOB_COUNT
    for _ in range(10):
        await asyncio.sleep(1)
        assert successor.list_paused_ids() == ["b"]
    await asyncio.sleep(10)
    assert not successor.list_paused_ids()


@simulate
async def test_close_limits_the_window_of_its_own_gateway_and_fills_that_of_the_next_scheduler(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    frontend.is_successor, harness.verdict_delay_s = True, 100
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "b")
    await asyncio.sleep(3)
    assert await run_jobs_until_paused(frontend) >= MIN_WINDOW_JOB_COUNT
    await harness.move_members(successor := await harness.start_gateway("successor"))
    await asyncio.sleep(3)
    assert successor.list_paused_ids() == ["b"]


@simulate
async def test_close_fills_the_window_of_a_member_that_then_moves_to_its_gateway(harness, gateway):
    successor = await harness.start_gateway("successor")
    frontend, request = await start_stream(harness, gateway)
    harness.verdict_delay_s = 100
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "b")
    await asyncio.sleep(2)
    await run_jobs_until_paused(successor)
    await harness.move_members(frontend)
    await asyncio.sleep(3)
    assert frontend.list_paused_ids() == ["b"]


@simulate
async def test_concurrent_closes_share_the_writes_of_their_claims(harness, gateway):
    successor, frontend = await harness.start_gateway("successor"), await harness.start_gateway("frontend")
    requests = [await gateway.open_request() for _ in range(40)]
    await harness.register_gateways()
    harness.verdict_delay_s = 100
    gateway.kill()
    await asyncio.sleep(10)
    frontend.store.write_delay_s = 0.5
    async with asyncio.timeout(10):  # One write per close would take 20 s.
        await asyncio.gather(*(each.close_stream(frontend, 30, 25, "b") for each in requests))
    assert (await harness.cooperative.reader.get_balance("requester")).spent_credit == len(requests) * 4 * 25
    await run_jobs_until_paused(successor)
    assert successor.list_paused_ids() == ["b"]


@simulate
async def test_last_member_that_withholds_its_edge_is_disputed_until_it_supplies_it(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    harness.withhold_edge(LAST_EDGE_INDEX)
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "d")
    await asyncio.sleep(SUSPENSION_DURATION_S + 20)
    assert await harness.list_ids("witness_periods") == ["d"]
    assert await list_disputed_credits(harness) == {"d": [25]} and not frontend.auditor._checker.excuse_counts
    harness.members[-1].withheld_indices.clear()
    await asyncio.sleep(100)
    assert harness.judged_jobs == [("d", 30)] and not await harness.list_unresolved_ids()


@simulate
async def test_job_whose_span_ends_at_a_withheld_last_edge_is_disputed(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    harness.members[2].is_wrong = True
    harness.withhold_edge(LAST_EDGE_INDEX - 1)
    harness.withhold_edge(LAST_EDGE_INDEX)
    gateway.kill()
    await harness.start_gateway()
    await request.close_stream(frontend, 30, 25, "c")
    await asyncio.sleep(SUSPENSION_DURATION_S + 20)
    assert await list_disputed_credits(harness) == {"c": [25]} and not frontend.auditor._checker.excuse_counts
    assert await harness.list_ids("witness_periods") == ["c", "d"]


@simulate
async def test_dispute_of_a_closed_stream_holds_the_credit_of_each_job(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    harness.members[2].is_wrong, harness.members[2].reply_delay_s = True, 1000
    harness.members[3].withheld_indices |= {LAST_EDGE_INDEX - 1, LAST_EDGE_INDEX}
    gateway.kill()
    closing = asyncio.create_task(request.close_stream(frontend, 30, 25, "d"))
    await asyncio.sleep(25)
    harness.members[3].withheld_indices.remove(LAST_EDGE_INDEX)
    await asyncio.sleep(SUSPENSION_DURATION_S + 60)
    await closing
    assert await list_disputed_credits(harness) == {"c": [25], "d": [25]}


@simulate
async def test_last_member_that_is_absent_for_minutes_is_paid_and_checked(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    harness.arriving_ids.add("d")
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "d")
    await asyncio.sleep(5 * OUTER_EDGE_TIMEOUT_S)
    assert await harness.count_held_checks() == [0, 0, 0, 1] and not harness.judged_jobs
    frontend.connect_members("d")
    await asyncio.sleep(10)
    assert await list_credits(harness, request) == [25] * 4 and await harness.count_held_checks() == [0] * 4
    assert harness.judged_jobs == [("d", 30)] and not await harness.list_ids("witness_periods")


@simulate
async def test_last_member_that_is_offline_for_minutes_is_not_blamed(harness, gateway):
    """Unlike one that is between schedulers, it lets the check's timeouts advance."""
    frontend, request = await start_stream(harness, gateway)
    await harness.registry.members.update("d", lambda record: replace(record, is_online=False))
    harness.arriving_ids.add("d")
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "d")
    await asyncio.sleep(5 * OUTER_EDGE_TIMEOUT_S)
    assert await harness.count_held_checks() == [0, 0, 0, 1] and not await list_disputed_credits(harness)
    frontend.connect_members("d")
    await asyncio.sleep(10)
    assert harness.judged_jobs == [("d", 30)] and not await harness.list_ids("witness_periods")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="power-cut-disputes-honest-member: it looks withheld")
@simulate
async def test_last_member_that_loses_its_spool_with_the_scheduler_is_not_disputed(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    harness.members[-1].withheld_indices |= {LAST_EDGE_INDEX - 1, LAST_EDGE_INDEX}
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "d")
    await asyncio.sleep(SUSPENSION_DURATION_S + 20)
    assert await list_disputed_credits(harness) == {}


@simulate
async def test_last_member_that_stalls_the_fetch_of_its_edge_stays_within_its_window(harness, gateway):
    successor = await harness.start_gateway("successor")
    frontend, request = await start_stream(harness, gateway)
    harness.members[-1].reply_delay_s = 1000
    gateway.kill()
    await request.close_stream(frontend, 30, 25, "d")
    await asyncio.sleep(60)
    await run_jobs_until_paused(successor)
    assert successor.list_paused_ids() == ["d"]


@simulate
async def test_final_check_replaces_the_provisional_one_that_the_front_end_adopted(harness, gateway):
    frontend, request = await start_stream(harness, gateway, "b")
    harness.verdict_delay_s = 20
    gateway.kill()
    await request.close_stream(frontend, 30, 25)
    assert await harness.count_held_checks() == [0, 1, 0, 0]
    await asyncio.sleep(30)
    assert harness.judged_jobs == [("b", 30)] and await harness.count_held_checks() == [0] * 4


@simulate
async def test_final_check_ends_the_suspensions_of_the_provisional_one(harness, gateway):
    frontend, request = await start_stream(harness, gateway, "b")
    harness.members[2].is_wrong = True
    harness.withhold_edge(2)
    gateway.kill()
    await asyncio.sleep(20)
    assert await harness.list_unresolved_ids() == ["b", "c"]
    await request.close_stream(frontend, 30, 25)
    harness.members[1].withheld_indices.clear()
    await asyncio.sleep(60)
    assert await harness.list_ids("convictions") == ["c"] and not await harness.list_unresolved_ids()


@simulate
async def test_woken_scheduler_writes_no_record_and_releases_no_edge(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    unrecorded = await gateway.open_request()
    gateway.store.is_partitioned = True
    commits = asyncio.gather(*(each.commit_record(40, "") for each in (request, unrecorded)), return_exceptions=True)
    await request.close_stream(frontend, 30, 25)
    await unrecorded.close_stream(frontend, 5, 5)
    gateway.store.is_partitioned = False
    assert [type(error) for error in await commits] == [SealedRequestError] * 2
    with pytest.raises(SealedRequestError):
        await request.billing.commit_record(40, is_interim=False)
    request.billing.close()
    unrecorded.billing.close()
    await asyncio.sleep(30)
    assert (await harness.cooperative.reader.get_balance("requester")).spent_credit == 4 * (25 + 5)
    assert not any(member.released_ids for member in harness.members) and not gateway.list_paused_ids()


@simulate
async def test_close_only_raises_the_credit_of_a_running_schedulers_final_record(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    closing = asyncio.create_task(request.close_stream(frontend, 30, 25, "abcd"))
    await asyncio.sleep(20)
    assert not harness.cooperative.memory.count_keys(layout.SEAL_PREFIX)
    request.billing.update_attempt(request.create_attempt(35), is_running=False)
    await request.billing.commit_record(20, is_interim=False)
    await closing
    assert await list_credits(harness, request) == [25] * 4
    assert not frontend.auditor._checker.outcome_counts[Outcome.PASSED]


@simulate
async def test_front_end_that_wakes_after_the_final_record_raises_it_before_a_periodic_lookup(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    await request.commit_record(20, "")
    async with asyncio.timeout(LOOKUP_INTERVAL_S / 2):
        await request.close_stream(frontend, 20, 20)
        request.billing.close()
    other = await gateway.open_request()
    other.billing.update_attempt(other.create_attempt(30), is_running=False)
    await other.billing.commit_record(20, is_interim=False)
    async with asyncio.timeout(LOOKUP_INTERVAL_S / 2):
        await other.close_stream(frontend, 30, 25)
    assert (await harness.cooperative.reader.get_balance("requester")).spent_credit == 4 * (20 + 25)


@simulate
async def test_close_expires_while_the_store_is_unreachable(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    gateway.kill()
    frontend.store.is_partitioned = True
    async with asyncio.timeout(CLOSE_TIMEOUT_S + 10):
        await request.close_stream(frontend, 30, 25)
    frontend.store.is_partitioned = False
    await asyncio.sleep(30)
    assert await list_credits(harness, request) == [10] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="close-expires: only the interim record's 10 are paid")
@simulate
async def test_close_outlasts_an_outage_of_the_store(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    gateway.kill()
    frontend.store.is_partitioned = True
    closing = asyncio.create_task(request.close_stream(frontend, 30, 25))
    await asyncio.sleep(CLOSE_TIMEOUT_S + 10)
    frontend.store.is_partitioned = False
    await closing
    assert await list_credits(harness, request) == [25] * 4


@simulate
async def test_woken_scheduler_records_a_stream_whose_front_end_was_lost_after_its_seal(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    gateway.store.is_partitioned, is_sealed = True, asyncio.Event()
    frontend.writer.commit_close = lambda *_: is_sealed.set() or asyncio.Event().wait()
    closing = asyncio.create_task(request.close_stream(frontend, 30, 25))
    await is_sealed.wait()
    frontend.kill()
    closing.cancel()
    gateway.store.is_partitioned = False
    await asyncio.sleep(30)
    await request.commit_record(25, "")
    assert await list_credits(harness, request) == [25] * 4


@simulate
async def test_woken_front_end_does_not_write_the_close_of_a_deleted_seal(harness, gateway):
    frontend, request = await start_stream(harness, gateway)
    gateway.store.is_partitioned, commit_close = True, frontend.writer.commit_close

    def lose_store(*arguments):
        frontend.store.is_partitioned, frontend.writer.commit_close = True, commit_close
        gateway.store.is_partitioned = False
        return commit_close(*arguments)

    frontend.writer.commit_close = lose_store
    closing = asyncio.create_task(request.close_stream(frontend, 30, 25))
    await asyncio.sleep(40)
    request.billing.update_attempt(request.create_attempt(30), is_running=False)
    await request.billing.commit_record(20, is_interim=False)
    frontend.store.is_partitioned = False
    await closing
    assert await list_credits(harness, request) == [25] * 4
