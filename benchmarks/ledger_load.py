"""The records of many gateways on a running co-op, in real time: the phase `ledger` of `benchmarks.control_plane`.

Each process runs some production writers under the load of `benchmarks.ledger_traffic`. Streams run TIME_SCALE times
faster, with the same records, so their population is steady after WARMUP_S.
"""

import asyncio
import functools
import itertools
import logging
import multiprocessing
import statistics
import time
from concurrent.futures import ProcessPoolExecutor

import uvloop

from benchmarks import ledger_traffic
from benchmarks.ledger_traffic import Load, Population, counters
from shardex.accounting import layout
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state
from shardex.accounting.log import HEADS_SELECTOR, get_last_sequences
from shardex.accounting.writer import LedgerWriter
from shardex.ledger.encoding import encode_value
from shardex.node.store_access import open_node_store
from shardex.store.interface import Selector, split_into_batches
from shardex.tasks import start_task

TIME_SCALE = 4
WARMUP_S = 30
SAMPLE_COUNT = 6  # Intervals, for each of which the largest backlog is printed.
GATEWAY_COUNT = 128


async def write_records(open_store, population, gateway_indexes, rate_per_s, start_time_s, end_time_s):
    """Return the acknowledged credit, the commits' latencies and the counters after the warm-up."""
    store = open_store()
    writers = [
        LedgerWriter(store, f"gateway-{index}", list, lambda: counters.update(["fences"])) for index in gateway_indexes
    ]
    for writer in writers:
        await writer.start()
        start_task(writer.run())
    load = Load(population.select_gateways(gateway_indexes), writers)
    await asyncio.sleep(start_time_s - time.time())
    arrivals = asyncio.create_task(load.run(rate_per_s))
    await asyncio.sleep(WARMUP_S)
    counters.clear()
    load.latencies_s.clear()
    await asyncio.sleep(end_time_s - time.time())
    load.is_stopped, final_counters = arrivals.cancel(), counters.copy()
    await asyncio.sleep(3)
    await asyncio.gather(*(writer.close() for writer in writers))
    return load.acknowledged_credit, load.latencies_s, final_counters


def run_load_process(*arguments):
    ledger_traffic.TOKEN_INTERVAL_S /= TIME_SCALE
    ledger_traffic.INTERIM_RECORD_INTERVAL_S /= TIME_SCALE
    logging.disable(logging.WARNING)
    return uvloop.run(write_records(*arguments))


async def read_backlogs(store):
    """Return the numbers of unsettled and of unarchived batches."""
    snapshot = await store.read(HEADS_SELECTOR, Selector(layout.SUMMARY_KEY), Selector(layout.ARCHIVE_KEY))
    settled_count = sum(layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).sequences.values())
    archived_count = sum(layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState).sequences.values())
    return sum(get_last_sequences(snapshot).values()) - settled_count, settled_count - archived_count


async def sample_backlogs(store, duration_s):
    end_time_s, samples = time.time() + duration_s, []
    while time.time() < end_time_s:
        samples.append(await read_backlogs(store))
        await asyncio.sleep(0.5)
    return tuple(map(max, zip(*samples, strict=True)))


async def measure_ledger(operator, store, options, measure_costs):
    """Fail unless the members' credit equals the acknowledged credit."""
    population, process_count = Population(options.members, options.accounts, GATEWAY_COUNT), options.ledger_processes
    await population.write_checkpoint(store)
    grants = {layout.GRANTED_PREFIX + each: encode_value(10**12) for each in population.account_ids}
    for puts in split_into_batches(grants):
        await store.transact({}, puts)
    start_time_s, duration_s = time.time() + 10, options.ledger_duration_s
    times_s, loop = (start_time_s, start_time_s + WARMUP_S + duration_s), asyncio.get_running_loop()
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
        shares = [range(index, GATEWAY_COUNT, process_count) for index in range(process_count)]
        open_store = functools.partial(open_node_store, operator.config, operator.path)
        arguments = ((open_store, population, each, options.rate * len(each) / GATEWAY_COUNT) for each in shares)
        loads = [loop.run_in_executor(executor, run_load_process, *each, *times_s) for each in arguments]
        await asyncio.sleep(start_time_s + WARMUP_S - time.time())
        async with measure_costs("ledger"):
            backlogs = [await sample_backlogs(store, duration_s / SAMPLE_COUNT) for _ in range(SAMPLE_COUNT)]
        credits, latencies_s, results = zip(*await asyncio.gather(*loads), strict=True)
    totals, percentiles_s = sum(results[1:], results[0]), statistics.quantiles(itertools.chain(*latencies_s), n=100)
    print(f"  {totals['requests'] / duration_s:,.0f} requests/s, {totals['records'] / duration_s:,.0f} records/s")
    print(f"  commit: p50 {percentiles_s[49]:.2f} s, p99 {percentiles_s[98]:.2f} s")
    print("  " + ", ".join(f"{name}: {totals[name]}" for name in ("waits", "waits over 1 s", "refusals", "fences")))
    print(f"  most unsettled and unarchived batches in each {duration_s / SAMPLE_COUNT:.0f} s: {backlogs}")
    while (await read_backlogs(store))[0]:
        await asyncio.sleep(0.5)
    state = decode_state(await store.read(*CHECKPOINT_SELECTORS))
    earned = (
        state.members[each].pending_credit + state.accounts[each].settled_credit for each in population.member_ids
    )
    assert sum(earned) == sum(credits)
    print(f"  the members have the acknowledged credit of {sum(credits):,}")
