"""Failure detection, recalls and standings with many gateways, each of which reads a bounded number of values."""

import asyncio
import collections

from shardex.accounting import layout
from shardex.accounting.adoption import ADOPTION_TIMEOUT_S
from shardex.accounting.operations import grant_credit
from shardex.accounting.ring import ADOPTION_LEASE_DURATION_S, MAX_OBSERVATION_GAP_S, WATCHED_WRITER_COUNT
from shardex.accounting.standings import IDLE_TIMEOUT_S, MAX_WRITE_COUNT
from shardex.errors import UnavailableError
from shardex.ledger.encoding import encode_value
from shardex.ledger.views import Standing
from tests.accounting.simulation import simulate
from tests.accounting.test_adoption import list_check_ids
from tests.accounting.test_writer import create_drawn_job
from tests.ledger.builders import create_job


async def start_ring(cooperative, count):
    await grant_credit(cooperative.store, "requester", 10**9)
    gateways = [await cooperative.start_gateway(f"gateway-{index}") for index in range(count)]
    await asyncio.sleep(2)
    return sorted(gateways, key=lambda gateway: gateway.writer.writer_id)


def count_read_keys(gateway):
    counts, read = collections.Counter(), gateway.store.read

    async def read_and_count(*selectors):
        snapshot = await read(*selectors)
        counts.update(snapshot.entries.keys())
        return snapshot

    gateway.store.read = read_and_count
    return counts


@simulate
async def test_only_the_first_writer_reads_every_head(cooperative):
    gateways = await start_ring(cooperative, 40)
    key_counts = list(map(count_read_keys, gateways))
    await asyncio.sleep(10)
    head_counts = [sum(key.startswith(layout.HEAD_PREFIX) for key in counts) for counts in key_counts]
    assert head_counts == [40] + [WATCHED_WRITER_COUNT] * 39


@simulate
async def test_many_dead_writers_are_each_replayed_once_by_different_successors_in_time(cooperative):
    gateways = await start_ring(cooperative, 30)
    dead = [*gateways[:3], gateways[10], gateways[-1]]
    for gateway in dead:
        await gateway.commit_request([create_drawn_job()])
    survivors, prepared_jobs, preparation_s = [each for each in gateways if each not in dead], [], 2

    async def prepare_slowly(checks):
        prepared_jobs.extend(check.job for check in checks)
        await asyncio.sleep(preparation_s)

    for gateway in survivors:
        gateway.writer.prepare_adoption = prepare_slowly
    for gateway in dead:
        gateway.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 2 + preparation_s)
    assert list_check_ids(*survivors) == list_check_ids(*dead)
    assert (len(prepared_jobs), max(len(each.open_jobs) for each in survivors)) == (len(dead), 1)
    assert cooperative.memory.count_keys(layout.ADOPTION_LEASE_PREFIX) == 0
    await asyncio.sleep(2)
    assert [each for each in gateways if each not in dead and each.writer._ring.is_first] == [gateways[3]]


@simulate
async def test_writer_that_others_find_silent_is_adopted_sooner_unless_it_still_writes(cooperative):
    await grant_credit(cooperative.store, "requester", 10**9)
    survivor, live, dead = [await cooperative.start_gateway(name) for name in ("survivor", "live", "dead")]
    for gateway in (live, dead):
        await gateway.commit_request([create_drawn_job()])
    await asyncio.sleep(2)
    live_ids, dead_ids = list_check_ids(live), list_check_ids(dead)
    for gateway in (survivor, live):
        gateway.writer.set_silent_gateways(["live", "dead"])
    dead.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S - 1.25)
    assert set(list_check_ids(survivor, live)) == {*live_ids, *dead_ids}
    await asyncio.sleep(30)
    assert set(live_ids) <= set(list_check_ids(live))


@simulate
async def test_sole_survivor_adopts_more_writers_than_it_watches(cooperative):
    survivor, *dead = await start_ring(cooperative, 2 * WATCHED_WRITER_COUNT + 1)
    for gateway in dead:
        await gateway.commit_request([create_drawn_job()])
    for gateway in dead:
        gateway.task.cancel()
    await asyncio.sleep(2 * (ADOPTION_TIMEOUT_S + 2))
    assert list_check_ids(survivor) == list_check_ids(*dead)


@simulate
async def test_another_successor_adopts_if_the_first_one_cannot(cooperative):
    dead, nearest, further = await start_ring(cooperative, 3)
    further.store.write_delay_s = 0.1
    offered_checks = []

    async def refuse_adoption(checks):
        offered_checks.extend(checks)
        raise UnavailableError("injected")

    nearest.writer.prepare_adoption = refuse_adoption
    await dead.commit_request([create_drawn_job()])
    dead.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    assert (nearest.open_jobs, further.open_jobs, [offered_checks[0].job]) == ([], dead.open_jobs, dead.open_jobs)


@simulate
async def test_lease_of_an_adopter_that_never_finishes_expires(cooperative):
    dead, stalled, further = await start_ring(cooperative, 3)
    further.store.write_delay_s = 0.1
    stalled.writer.prepare_adoption = lambda _: asyncio.Future()
    await dead.commit_request([create_drawn_job()])
    dead.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 2)
    assert further.open_jobs == []
    await asyncio.sleep(ADOPTION_LEASE_DURATION_S + 1)
    assert further.open_jobs == dead.open_jobs


@simulate
async def test_recall_reaches_an_unwatched_writer_and_is_then_deleted(cooperative):
    gateways = await start_ring(cooperative, 20)
    cooperative.start_coordinator()
    await grant_credit(cooperative.store, "poor", 6400)
    await gateways[5].commit_request([create_job("member", 10)], "poor")
    await gateways[15].commit_request([create_job("member", 6390)], "poor")
    await asyncio.sleep(2)
    assert (await cooperative.get_balance("poor"), cooperative.memory.count_keys(layout.RECALL_PREFIX)) == (0, 0)


@simulate
async def test_gateway_reads_only_the_standings_that_it_has_asked_about(cooperative):
    (gateway,) = await start_ring(cooperative, 1)
    cooperative.start_coordinator()
    member_ids = [f"member-{index}" for index in range(3 * MAX_WRITE_COUNT)]
    await gateway.commit_request([create_job(member_id) for member_id in member_ids])
    await asyncio.sleep(8)
    assert cooperative.memory.count_keys(layout.STANDING_PREFIX) == len(member_ids)
    key_counts = count_read_keys(gateway)
    assert gateway.writer.get_standing("member-7") == Standing()
    await asyncio.sleep(0.1)
    assert gateway.writer.get_standing("member-7") == Standing(10, 0)
    await gateway.commit_request([create_job("member-7")])
    await asyncio.sleep(5)
    assert gateway.writer.get_standing("member-7") == Standing(20, 0)
    assert [key for key in key_counts if "member" in key] == [layout.STANDING_PREFIX + "member-7"]
    await asyncio.sleep(IDLE_TIMEOUT_S + 5)
    key_counts.clear()
    await asyncio.sleep(5)
    assert not any("member" in key for key in key_counts)


@simulate
async def test_standings_follow_a_conviction_through_timeouts_and_a_takeover(cooperative):
    (gateway,) = await start_ring(cooperative, 1)
    first = cooperative.start_coordinator("first")
    first.store.timeout_probability = 0.3
    for _ in range(20):
        await gateway.commit_request([create_job("honest"), create_job("cheater")])
        await asyncio.sleep(0.5)
    first.task.cancel()
    cooperative.start_coordinator("second")
    await cooperative.convictions.put("cheater", "reason")
    await asyncio.sleep(20)
    await gateway.writer.load_standings(["honest", "cheater"])
    assert list(map(gateway.writer.get_standing, ["honest", "cheater"])) == [Standing(200, 0), Standing()]


@simulate
async def test_many_gateways_refresh_their_standings_less_often(cooperative):
    gateway, *_ = await start_ring(cooperative, 100)
    gateway.writer.get_standing("member")
    await asyncio.sleep(3)
    key_counts = count_read_keys(gateway)
    await cooperative.store.transact({}, {layout.STANDING_PREFIX + "member": encode_value(Standing(7, 1))})
    await asyncio.sleep(20)
    assert gateway.writer.get_standing("member") == Standing(7, 1)
    assert key_counts[layout.STANDING_PREFIX + "member"] == 4


@simulate
async def test_slow_write_of_the_adopter_does_not_restart_an_adoption(cooperative):
    dead, adopter = await start_ring(cooperative, 2)
    preparation_count = 0

    async def delay_one_write(_):
        nonlocal preparation_count
        preparation_count += 1
        adopter.store.write_delay_s = MAX_OBSERVATION_GAP_S
        await asyncio.sleep(1.5)
        adopter.store.write_delay_s = 0

    adopter.writer.prepare_adoption = delay_one_write
    await dead.commit_request([create_drawn_job()])
    dead.task.cancel()
    await asyncio.sleep(3 * ADOPTION_TIMEOUT_S)
    assert (adopter.open_jobs, preparation_count) == (dead.open_jobs, 1)
