import asyncio
import functools
import time

import pytest
from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.adoption import ADOPTION_TIMEOUT_S
from shardex.accounting.appender import WRITE_FAILURE_TIMEOUT_S
from shardex.accounting.operations import grant_credit
from shardex.accounting.reader import MAX_WAITING_LOOKUP_COUNT
from shardex.errors import (
    InsufficientCreditError,
    InvalidInputError,
    NotFoundError,
    OverloadedError,
    UnavailableError,
)
from shardex.ledger.accounts import SETTLEMENT_JOB_COUNT
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, Outcome, RequestRecord
from shardex.ledger.views import Standing
from shardex.tasks import retry_until_available
from tests.accounting.simulation import simulate
from tests.ledger.builders import create_chain_jobs, create_job, create_resolution


async def start_gateways(cooperative, gateway_count, credit=10**9):
    await grant_credit(cooperative.store, "requester", credit)
    cooperative.start_coordinator()
    return [await cooperative.start_gateway(f"gateway-{index}") for index in range(gateway_count)]


def create_drawn_job(member_id="member"):
    return create_job(member_id, disposition=Disposition.REPLICA)


@simulate
async def test_commit_is_visible_at_once_without_a_settler(cooperative):
    await grant_credit(cooperative.store, "requester", 100)
    gateway = await cooperative.start_gateway("gateway")
    jobs = [create_job("first"), create_job("second", 0)]
    request_id = await gateway.commit_request(jobs)
    assert await cooperative.get_job_states(f"cmpl-{request_id}") == ["pending", "pending"]
    assert (await cooperative.reader.list_members())["first"].pending_credit == 10
    assert await cooperative.get_balance() == 90
    await cooperative.convictions.put("first", "reason")
    assert await cooperative.get_job_states(request_id) == ["voided", "pending"]
    assert (await cooperative.reader.get_request(request_id)).tainted
    assert (await cooperative.reader.list_members())["first"].pending_credit == 0
    with pytest.raises(NotFoundError):
        await cooperative.reader.get_request(gateway.writer.create_request_id())


@simulate
async def test_request_is_found_however_many_batches_it_lasts(cooperative):
    gateway = await cooperative.start_gateway("gateway")
    request_ids = [gateway.writer.create_request_id() for _ in range(50)]
    for request_id in request_ids:
        await gateway.writer.commit(RequestRecord(request_id, TREASURY_ACCOUNT_ID, 0.0, [create_job("member")]), None)
    for request_id in request_ids:
        assert await cooperative.get_job_states(request_id) == ["pending"]


@simulate
async def test_lookup_flood_is_refused_beyond_its_limit(cooperative):
    gateway = await cooperative.start_gateway("gateway")
    request_id = await gateway.commit_request([create_job("member")], TREASURY_ACCOUNT_ID)
    lookups = [cooperative.get_job_states(request_id) for _ in range(MAX_WAITING_LOOKUP_COUNT + 5)]
    results = await asyncio.gather(*lookups, return_exceptions=True)
    assert sum(isinstance(result, OverloadedError) for result in results) == 5
    assert results.count(["pending"]) == MAX_WAITING_LOOKUP_COUNT


@simulate
async def test_sequential_commits_do_not_wait_and_concurrent_ones_share_batches(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    await gateway.commit_request([create_job("member")])
    started_at_s = time.time()
    for _ in range(100):
        await gateway.commit_request([create_job("member")])
    assert time.time() - started_at_s < 100 * 0.011  # Virtual time: one store call takes at most 0.01 s.

    async def run_request(delay_s):
        await asyncio.sleep(delay_s)
        reservation = await gateway.writer.reserve("requester", 10)
        await asyncio.sleep(0.1)
        record = RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), [create_job("member")])
        await gateway.writer.commit(record, reservation)

    batch_count = cooperative.memory.count_keys(layout.BATCH_PREFIX)
    await asyncio.gather(*(run_request(index / 1000) for index in range(2000)))
    assert 20 < cooperative.memory.count_keys(layout.BATCH_PREFIX) - batch_count <= 42


@simulate
async def test_concurrent_requests_on_several_gateways_cannot_overdraw(cooperative):
    gateways = await start_gateways(cooperative, 4, credit=1005)
    requests = [gateway.commit_request([create_job("member")]) for gateway in gateways for _ in range(50)]
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert sum(isinstance(result, str) for result in results) == 100
    assert sum(isinstance(result, InsufficientCreditError) for result in results) == 100
    assert await cooperative.get_balance() == 5


@simulate
async def test_whole_balance_can_be_spent_while_another_gateway_holds_an_allowance(cooperative):
    first, second = await start_gateways(cooperative, 2, credit=100_000)
    await first.commit_request([create_job("member", 10)], max_credit=500)
    await second.commit_request([create_job("member", 99_990)])
    with pytest.raises(InsufficientCreditError, match="account_id=requester has 0"):
        await first.writer.reserve("requester", 1)
    await grant_credit(cooperative.store, "requester", 1)
    await first.commit_request([create_job("member", 1)])


@simulate
async def test_last_request_is_admitted_when_two_gateways_each_hold_part_of_its_cost(cooperative):
    gateways = await start_gateways(cooperative, 2, credit=12)
    for gateway in gateways:
        await gateway.commit_request([create_job("member", 1)], max_credit=6)
    requests = [gateway.commit_request([create_job("member", 8)]) for gateway in gateways]
    results = await asyncio.gather(*requests, return_exceptions=True)
    assert {type(result) for result in results} == {str, InsufficientCreditError}


@simulate
async def test_treasury_pays_a_cost_above_the_balance_and_gets_its_refund(cooperative):
    (gateway,) = await start_gateways(cooperative, 1, credit=15)
    await gateway.commit_request([create_job("member"), create_job("member")], max_credit=15, fee=9)
    assert (await cooperative.get_balance(), await cooperative.get_balance(TREASURY_ACCOUNT_ID)) == (0, -20)
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(3)
    assert (await cooperative.get_balance(), await cooperative.get_balance(TREASURY_ACCOUNT_ID)) == (10, -10)


@simulate
async def test_member_spends_settled_credit_but_not_pending_credit(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    request_id = await gateway.commit_request([create_job("member") for _ in range(10)])
    await asyncio.sleep(1)
    with pytest.raises(InsufficientCreditError):
        await gateway.writer.reserve("member", 1)
    await gateway.commit_request([create_job("member") for _ in range(SETTLEMENT_JOB_COUNT)])
    await asyncio.sleep(1)
    assert set(await cooperative.get_job_states(request_id)) == {"settled"}
    await gateway.commit_request([create_job("other", 100)], "member")
    with pytest.raises(InsufficientCreditError):
        await gateway.writer.reserve("member", 1)


@simulate
async def test_paused_gateway_is_adopted_once_and_fenced_when_it_wakes(cooperative):
    paused, *others = await start_gateways(cooperative, 4, credit=10_000)
    jobs = [create_drawn_job(), create_drawn_job()]
    await paused.commit_request(jobs)
    paused.writer.resolve(create_resolution(jobs[0], Outcome.PASSED))
    reservation = await paused.writer.reserve("requester", 5000)
    await asyncio.sleep(1)
    paused.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 2)
    assert [job for gateway in others for job in gateway.open_jobs] == jobs[1:]
    await others[0].commit_request([create_job("member", 9980)])  # The allowance has returned.

    paused.writer.resolve(create_resolution(jobs[1], Outcome.CONVICTED))
    record = RequestRecord(paused.writer.create_request_id(), "requester", time.time(), [create_job("member")])
    paused.store.is_partitioned = False
    await paused.writer.commit(record, reservation)  # The requester has no credit left, so it borrows.
    assert (await cooperative.reader.list_members())["member"].pending_credit == 10_010
    await paused.commit_request([create_job("member")], TREASURY_ACCOUNT_ID)
    assert (paused.fenced_count, paused.open_jobs, await cooperative.get_balance()) == (1, [], 0)


@simulate
async def test_store_outage_fences_no_gateway(cooperative):
    gateways = await start_gateways(cooperative, 4)
    await gateways[0].commit_request([create_job("member")])
    for gateway in gateways:
        gateway.store.is_partitioned = True
    commit = asyncio.create_task(gateways[0].commit_request([create_job("member")]))
    with pytest.raises(UnavailableError):
        await gateways[1].writer.reserve("requester", 1)
    await asyncio.sleep(60)
    for gateway in reversed(gateways):  # They reconnect over 3 s.
        gateway.store.is_partitioned = False
        await asyncio.sleep(1)
    assert await cooperative.get_job_states(await commit) == ["pending"]
    await asyncio.sleep(20)
    assert [gateway.fenced_count for gateway in gateways] == [0] * 4


@simulate
async def test_restarted_gateway_recovers_its_open_checks_after_archiving(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    job = create_drawn_job()
    request_id = await gateway.commit_request([job])
    await asyncio.sleep(100)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) <= 2  # An open check does not pin the log.
    assert (await cooperative.reader.get_audit_totals()).oldest_unresolved_s == pytest.approx(100, abs=1)
    gateway.task.cancel()
    gateway = await cooperative.start_gateway(gateway.gateway_id)
    assert gateway.open_jobs == [job]
    for outcome in (Outcome.PASSED, Outcome.CONVICTED, Outcome.PASSED):
        gateway.writer.resolve(create_resolution(job, outcome))
        await asyncio.sleep(1)
    assert await cooperative.get_job_states(request_id) == ["pending"]
    await gateway.writer.load_standings(["member"])
    assert gateway.writer.get_standing("member") == Standing(10, 1)
    assert (await cooperative.reader.get_audit_totals()).oldest_unresolved_s == 0


@simulate
async def test_backlog_larger_than_one_transaction_is_adopted(cooperative):
    (dead,) = await start_gateways(cooperative, 1)
    adopters = [await cooperative.start_gateway(f"adopter-{index}") for index in range(2)]
    for _ in range(5):
        await dead.commit_request([create_drawn_job() for _ in range(2001)])
    dead.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S - 1)
    assert not any(adopter.open_jobs for adopter in adopters)
    await asyncio.sleep(4 * ADOPTION_TIMEOUT_S)
    adopted_jobs = [job for adopter in adopters for job in adopter.open_jobs]
    assert sorted(adopted_jobs, key=lambda job: job.signed_receipt.receipt.ticket_id) == dead.open_jobs


@simulate
async def test_closed_gateway_hands_over_at_once(cooperative):
    closing, other = await start_gateways(cooperative, 2)
    await closing.commit_request([create_drawn_job()])
    closing.writer.count_checks(1, 2, 3)
    await closing.writer.close()
    await asyncio.sleep(1)
    assert other.open_jobs == closing.open_jobs
    totals = await cooperative.reader.get_audit_totals()
    assert (totals.job_count, totals.replica_check_count, totals.escalation_count, totals.screen_count) == (1, 1, 2, 3)
    assert (await cooperative.reader.check_conservation()).totals["allowances"] == 0


@simulate
async def test_cancelled_commit_is_still_recorded(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    record = RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), [create_job("member")])
    commit = asyncio.create_task(gateway.writer.commit(record, await gateway.writer.reserve("requester", 10)))
    await asyncio.sleep(0)
    commit.cancel()
    await asyncio.sleep(1)
    assert await cooperative.get_job_states(record.request_id) == ["pending"]


@simulate
async def test_repeated_grant_is_applied_once_despite_timeouts(cooperative):
    client = cooperative.create_client()
    client.timeout_probability = 0.5
    for index in range(100):
        await retry_until_available(functools.partial(grant_credit, client, "a", 1, f"g{index}"))
    await asyncio.sleep(10)
    assert await cooperative.get_balance("a") == 100
    for arguments in [("a", 2, "g0"), ("a", 0), ("a", 2**60), ("a/b", 1), ("", 1), (TREASURY_ACCOUNT_ID, 1)]:
        with pytest.raises(InvalidInputError):
            await grant_credit(cooperative.store, *arguments)


@simulate
async def test_deferred_screen_is_paid_by_a_later_batch(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    request_id = gateway.writer.create_request_id()
    gateway.writer.defer_screen(RequestRecord(request_id, TREASURY_ACCOUNT_ID, 0.0, [create_job("screener")], True))
    await gateway.writer.close()
    assert (await cooperative.reader.list_members())["screener"].pending_credit == 10


@simulate
async def test_commits_across_a_fence_are_recorded_exactly_once(cooperative):
    gateway, _ = await start_gateways(cooperative, 2)
    await gateway.commit_request([create_job("member", 1)], max_credit=1000)
    gateway.store.is_dropping_replies = True
    applied = asyncio.create_task(gateway.commit_request([create_job("member", 10)]))
    await asyncio.sleep(1)
    assert await cooperative.get_balance() == 10**9 - 11
    queued = asyncio.create_task(gateway.commit_request([create_job("member", 100)]))
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    gateway.store.is_dropping_replies = False
    await asyncio.gather(applied, queued)
    assert (gateway.fenced_count, await cooperative.get_balance()) == (1, 10**9 - 111)


@simulate
async def test_record_that_a_fence_left_unfunded_can_be_withdrawn(cooperative):
    gateway, _ = await start_gateways(cooperative, 2, credit=10)
    writer = gateway.writer
    reservation = await writer.reserve("requester", 10)
    gateway.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 2)
    gateway.store.is_partitioned = False
    await asyncio.sleep(5)
    assert gateway.fenced_count == 1
    for is_reserved in (False, True):
        record = RequestRecord(writer.create_request_id(), "requester", time.time(), [create_job("member")])
        commit = asyncio.create_task(writer.commit(record, reservation))
        await asyncio.sleep(0)
        if is_reserved:
            writer._fund_requests()
            await writer._unfunded_queue[0].funding_task
        writer.withdraw_requests([record.request_id], UnavailableError("withdrawn"))
        with pytest.raises(UnavailableError, match="withdrawn"):
            await commit
    await gateway.commit_request([create_job("member", 10)])  # No credit was spent, or stays reserved.


@simulate
async def test_continuations_pay_the_difference_and_update_the_open_check(cooperative):
    gateway, adopter = await start_gateways(cooperative, 2, credit=100)
    jobs = [replace(job, is_running=True) for job in create_chain_jobs({"first": 10, "second": 10})]
    record = RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), jobs, is_interim=True)
    reservation = await gateway.writer.reserve("requester", 100)
    await gateway.writer.commit(record, reservation)
    for credit, is_interim in ((20, True), (30, False)):
        await asyncio.sleep(60)
        with pytest.raises(InsufficientCreditError):
            await gateway.writer.reserve("requester", 1)
        jobs = [
            replace(job, credit=credit, prior_credit=job.credit, is_running=is_interim, was_running=True)
            for job in jobs
        ]
        record = replace(record, jobs=jobs, ended_at_s=time.time(), is_interim=is_interim)
        await gateway.writer.commit(record, reservation)
        assert [job.credit for job in (await cooperative.reader.get_request(record.request_id)).jobs] == [credit] * 2
        totals = await cooperative.reader.get_audit_totals()
        assert (totals.job_count, await cooperative.get_balance()) == (2, 100 - 2 * credit)
        assert (0 < totals.oldest_unresolved_s < 1) != is_interim
    gateway.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    (check,) = adopter.adopted_checks
    assert (check.job, check.route) == (jobs[0], [job.signed_receipt.receipt for job in jobs])
    await cooperative.convictions.put("first", "reason")
    await asyncio.sleep(3)
    assert (await cooperative.get_balance(), len(await cooperative.reader.list_tainted_requests("first"))) == (70, 1)


@simulate
async def test_suspension_taints_requests_and_delays_settlement_until_it_ends(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    request_id = await gateway.commit_request([create_job("member") for _ in range(10)])
    await cooperative.suspensions.put("member", "reason")
    await gateway.commit_request([create_job("member") for _ in range(SETTLEMENT_JOB_COUNT)])
    for expected in (("pending", True), ("settled", False)):
        await asyncio.sleep(3)
        request = await cooperative.reader.get_request(request_id)
        assert (request.jobs[0].state, request.tainted) == expected
        await cooperative.suspensions.write({}, ["member"])


@simulate
async def test_close_writes_the_queue_after_a_cancelled_commit_and_a_fence(cooperative):
    gateway, _ = await start_gateways(cooperative, 2)
    await gateway.commit_request([create_job("member")])
    gateway.store.is_dropping_replies = True
    commits = []
    for _ in range(8):
        commits.append(asyncio.create_task(gateway.commit_request([create_job("member")])))
        await asyncio.sleep(1)
    gateway.task.cancel()
    gateway.store.is_dropping_replies = False
    await gateway.writer.close()
    await asyncio.gather(*commits)
    assert (gateway.fenced_count, await cooperative.get_balance()) == (1, 10**9 - 90)


@simulate
async def test_write_that_times_out_during_a_pause_refuses_no_request(cooperative):
    async def fail_after_pause(*_):
        gateway.store.transact = transact
        await asyncio.sleep(WRITE_FAILURE_TIMEOUT_S + 4)
        has_failed.set()
        raise UnavailableError("timeout")

    (gateway,), has_failed = await start_gateways(cooperative, 1), asyncio.Event()
    await gateway.commit_request([create_job("member")])
    transact, gateway.store.transact = gateway.store.transact, fail_after_pause
    await has_failed.wait()
    assert gateway.writer.get_failure_duration_s() == 0
    await gateway.commit_request([create_job("member")])


@simulate
async def test_pending_duration_shows_a_stall_before_it_counts_as_a_failure(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    gateway.store.is_partitioned = True
    await asyncio.sleep(3)
    assert gateway.writer.get_failure_duration_s() == 0 and gateway.writer.get_pending_duration_s() > 1
    gateway.store.is_partitioned = False
    await gateway.commit_request([create_job("member")])
    assert gateway.writer.get_pending_duration_s() == 0


@simulate
async def test_requests_are_refused_while_the_store_accepts_no_write(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    await gateway.commit_request([create_job("member")])
    gateway.store.is_partitioned = True
    await asyncio.sleep(WRITE_FAILURE_TIMEOUT_S + 2)
    with pytest.raises(UnavailableError, match="ledger writes have failed"):
        await gateway.writer.reserve("requester", 10)
    gateway.store.is_partitioned = False
    await asyncio.sleep(1)
    await gateway.commit_request([create_job("member")])


@simulate
async def test_first_request_of_an_account_waits_for_a_slow_store(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    gateway.store.write_delay_s = 9.0
    await asyncio.sleep(2)
    await gateway.commit_request([create_job("member")])
    assert await cooperative.get_balance() == 10**9 - 10


@simulate
async def test_renewal_is_starved_until_another_gateway_frees_the_credit(cooperative):
    fenced, other = await start_gateways(cooperative, 2, credit=10)
    reservation = await fenced.writer.reserve("requester", 10)
    fenced.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    other_reservation = await other.writer.reserve("requester", 10)
    fenced.store.is_partitioned = False
    await asyncio.sleep(2)
    renewal = asyncio.create_task(fenced.writer.renew_reservation(reservation))
    await asyncio.sleep(1)
    assert fenced.writer.is_starved("requester") and not fenced.writer.is_reserved(reservation)
    other.writer.release(other_reservation)
    assert await renewal and fenced.writer.is_reserved(reservation) and not fenced.writer.is_starved("requester")
