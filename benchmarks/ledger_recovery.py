"""The ledger's recovery from the loss of a site: python -m benchmarks.ledger_recovery --help

The co-op is that of `benchmarks.ledger_traffic`, on its virtual clock, so computing takes no time. Some gateways, the
settler and the archiver stop together, and the store is unavailable for an election. The other gateways adopt the logs,
and close the lost streams, while their own load continues.
"""

import asyncio
import collections
import random
import statistics
import time
from unittest import mock

from benchmarks.ledger_traffic import (
    BLOCK_COUNT,
    Load,
    call_as,
    counters,
    create_parser,
    print_counters,
    run_benchmark,
    start_cooperative,
    verify_credit,
)
from shardex.accounting import adoption, layout
from shardex.accounting.closes import Closes
from shardex.accounting.history import History
from shardex.ledger.closing import DeliveredAttempt, create_close
from shardex.ledger.encoding import decode_value
from shardex.ledger.pools import PoolTable
from shardex.ledger.records import Disposition
from shardex.store.interface import Selector
from shardex.testing.workloads import WORKLOADS

LATENCY_RANGE_S = 0.02, 0.06  # Each way. A call to etcd takes up to three round trips of 40 ms.
CLAIM_DURATION_S = 0.5  # For the members of an adopted log; see journal/bugs/claims-conflict-after-gateway-loss.md.
SILENCE_DETECTION_S = 2.0  # Placement's, once the store works.


def format_times(times_s):
    return f"half after {statistics.median(times_s):.1f} s, all after {max(times_s):.1f} s"


async def measure_time_until(is_done):
    started_at_s = time.time()
    while not is_done():
        await asyncio.sleep(0.1)
    return time.time() - started_at_s


async def measure_adoptions(memory, lost_writers, survivors, claim_duration_s):
    adoption_counts, append_adoption = collections.Counter(), adoption.append_adoption
    for writer in survivors:
        writer.prepare_adoption = lambda _: asyncio.sleep(claim_duration_s)

    async def append_and_count(appender, prepared):
        checks = await append_adoption(appender, prepared)
        adoption_counts[appender] += bool(checks)
        return checks

    def has_duties(writer):
        return decode_value(memory.entries[layout.HEAD_PREFIX + writer.writer_id].value, layout.Head).has_duties

    with (
        mock.patch.object(adoption, "replay_open_checks", wraps=adoption.replay_open_checks) as replay,
        mock.patch("shardex.accounting.writer.append_adoption", append_and_count),
    ):
        waits = (measure_time_until(lambda writer=writer: not has_duties(writer)) for writer in lost_writers)
        times_s = await asyncio.gather(*waits)
        await asyncio.sleep(2)
    print(f"adopted {len(times_s)} logs: {format_times(times_s)}; replays: {replay.call_count}")
    print(f"most adoptions by one gateway: {max(adoption_counts.values())}")


async def measure_resumption(memory, name, key, value_type):
    def get_sequences():
        return decode_value(memory.entries[key].value, value_type).sequences

    sequences = get_sequences()
    print(f"{name} resumed after {await measure_time_until(lambda: get_sequences() != sequences):.1f} s")


async def measure_closes(cooperative, load, survivors):
    started_at_s, archive, closers = time.time(), cooperative.create_archive_client(), []
    for writer in survivors:
        store = cooperative.create_client()
        closers.append((writer, Closes(store, writer, History(store, archive))))
    tasks = [call_as("closers", asyncio.create_task, closes.run()) for _, closes in closers]

    async def close_stream(writer, stream, age_s):
        jobs = stream.create_record(min(age_s, stream.list_record_times_s()[-1]), 0).jobs
        attempt = DeliveredAttempt([job.signed_receipt.receipt for job in jobs], [job.credit for job in jobs])
        (closer, closes), ids = random.choice(closers), (stream.record.request_id, stream.record.account_id)

        async def create_record(previous):
            await closer.load_standings([each.member_id for each in attempt.receipts])
            return create_close(*ids, previous, [attempt], lambda _: [Disposition.UNDRAWN] * BLOCK_COUNT, time.time())

        await closes.write_close(closes.create_close(ids[0], writer.process_id), create_record)
        load.acknowledged_credit += sum(attempt.credits) - stream.paid_credit
        return time.time() - started_at_s

    closing = [call_as("closers", asyncio.create_task, close_stream(*each)) for each in load.end_streams()]
    print(f"closed {len(closing):,} streams: {format_times(await asyncio.gather(*closing))}")
    assert all(task.cancel() for task in tasks)


async def interrupt_store(clients, options, survivors):
    for is_partitioned, delay_s in ((True, options.election_s), (False, SILENCE_DETECTION_S)):
        for client in clients:
            client.is_partitioned, client.write_delay_s = is_partitioned, options.write_delay_s
        await asyncio.sleep(delay_s)
    for writer in survivors:
        writer.set_silent_gateways(f"gateway-{index}" for index in range(options.lost_gateways))


async def measure_site_loss(options, cooperative):
    clients, create_client, lost_count = [], cooperative.create_client, options.lost_gateways

    def create_remote_client():
        clients.append(create_client())
        clients[-1].latency_range_s = LATENCY_RANGE_S
        return clients[-1]

    cooperative.create_client = create_remote_client
    total_credit = options.balance_s * options.rate * BLOCK_COUNT * sum(WORKLOADS["full"])
    first_credit = total_credit / sum(1 / rank for rank in range(1, options.accounts + 1))
    population, coordinators, writers, tasks = await start_cooperative(
        options, cooperative, lambda rank: round(first_credit / rank)
    )
    load, memory, survivors = Load(population, writers, lost_count), cooperative.memory, writers[lost_count:]
    tasks.append(asyncio.create_task(load.run(options.rate)))
    await asyncio.sleep(options.warmup_s)
    snapshot = await cooperative.store.read(Selector(layout.SUMMARY_KEY), Selector(layout.ARCHIVE_KEY))
    settler_id = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).settler_id
    archiver_id = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState).archiver_id
    busy = [each for index, each in enumerate(coordinators) if f"coordinator-{index}" in (settler_id, archiver_id)]
    assert all(task.cancel() for task in (*(each.task for each in busy), *tasks[:lost_count]))
    counters.clear()
    load.latencies_s.clear()
    started_at_s = time.time()
    await asyncio.gather(
        measure_closes(cooperative, load, survivors),
        interrupt_store(clients, options, survivors),
        measure_adoptions(memory, writers[:lost_count], survivors, CLAIM_DURATION_S + 2 * options.write_delay_s),
        measure_resumption(memory, "settlement", layout.SUMMARY_KEY, layout.Summary),
        measure_resumption(memory, "the pool table", layout.POOL_TABLE_KEY, PoolTable),
        measure_resumption(memory, "archiving", layout.ARCHIVE_KEY, layout.ArchiveState),
        asyncio.sleep(options.duration_s),
    )
    print(f"longest commit of another stream: {max(load.latencies_s):.2f} s")
    print_counters(time.time() - started_at_s)
    await verify_credit(cooperative, load, survivors, tasks[lost_count:])


def main():
    parser = create_parser(__doc__)
    parser.set_defaults(rate=1200, gateways=154, coordinators=4, warmup_s=60, duration_s=15)
    parser.add_argument("--lost-gateways", type=int, default=51)
    parser.add_argument("--election-s", type=float, default=2, help="for how long the store is unavailable")
    parser.add_argument("--write-delay-s", type=float, default=0, help="added to each write after the loss")
    parser.add_argument("--balance-s", type=float, default=3600, help="an account's credit, in seconds of its load")
    run_benchmark(measure_site_loss, parser.parse_args())


if __name__ == "__main__":
    main()
