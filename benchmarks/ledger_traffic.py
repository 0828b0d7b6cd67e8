"""The ledger's store traffic and CPU at the size of a large co-op: python -m benchmarks.ledger_traffic --help

The production writers, settler and archiver run on a virtual clock against an in-memory store, so one core measures any
size. Each gateway owns its share of the members, and records streams of the `full` workload, with their interim
records, screens and checks. A coordinator keeps up if it needs less than one core. The run fails unless credit is
conserved, and the members' credit equals the acknowledged credit.
"""

import argparse
import asyncio
import bisect
import collections
import contextvars
import copy
import gc
import itertools
import math
import os
import random
import tempfile
import time
from pathlib import Path

import pytest

from shardex.accounting import layout
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state, encode_state
from shardex.accounting.operations import grant_credit
from shardex.accounting.writer import LedgerWriter
from shardex.errors import InsufficientCreditError, UnavailableError
from shardex.gateway.scheduler.running.policy import INTERIM_RECORD_INTERVAL_S
from shardex.ledger.accounts import SETTLEMENT_JOB_COUNT, SettlementBatch
from shardex.ledger.batch import get_job_check_id
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, Outcome, RequestRecord, Resolution
from shardex.ledger.state import MAX_SETTLEMENT_BATCH_JOB_COUNT
from shardex.model.job import Sampling
from shardex.store.interface import Snapshot, get_key_range
from shardex.testing.workloads import LENGTH_SIGMA, WORKLOADS
from tests.accounting import simulation

BLOCK_COUNT = 6
HOLDER_COUNT = 4  # Of each block of a partition.
TOKEN_INTERVAL_S = 0.2
CHECK_DURATION_S = 2.0
DISPOSITION_WEIGHTS = {Disposition.UNDRAWN: 0.9, Disposition.SCREEN: 0.093, Disposition.REPLICA: 0.007}
ENTRY_OVERHEAD_BYTES = 45  # etcd's checksum, revisions and framing.
READ_COPY_COUNT = 2  # Two nodes answer a read. One of them then repeats the keys, unless the store is idle.
WRITE_COPY_COUNT = 3  # A follower forwards a write to the leader, which sends it to both followers.

role = contextvars.ContextVar("role", default="load generator")
counters = collections.Counter()


class CountingStore(simulation.MemoryStore):
    def __init__(self):
        super().__init__()
        self._keys = []

    def read_snapshot(self, selectors):
        started_at_s, entries = time.perf_counter(), {}
        for selector in selectors:
            start, stop = (bisect.bisect_left(self._keys, key) for key in get_key_range(selector))
            keys = [key for key in self._keys[start:stop] if self.entries[key].revision >= selector.min_revision]
            entries.update((key, self.entries[key]) for key in keys[: selector.limit or None])
        self._count_call("read", {key: entry.value for key, entry in entries.items()}, started_at_s)
        return Snapshot(self.revision, entries)

    def apply_transaction(self, conditions, puts, deletes):
        started_at_s, new_keys = time.perf_counter(), [key for key in puts if key not in self.entries]
        deleted_keys = {key for key in deletes if key in self.entries}
        if revision := super().apply_transaction(conditions, puts, deletes):
            for key in new_keys:
                bisect.insort(self._keys, key)
            for key in deleted_keys:
                del self._keys[bisect.bisect_left(self._keys, key)]
        counters["conflicts"] += not revision
        counters["largest transaction"] = max(counters["largest transaction"], sum(map(len, puts.values())))
        self._count_call("written", puts, started_at_s)
        return revision

    def _count_call(self, kind, values, started_at_s):
        counters["calls", kind] += 1
        counters["repeated"] += sum(len(key) + ENTRY_OVERHEAD_BYTES for key in values) * (kind == "read")
        for key, value in values.items():
            counters[kind, "/".join(key.split("/")[:2])] += len(key) + len(value) + ENTRY_OVERHEAD_BYTES
        counters["cpu", role.get()] -= time.perf_counter() - started_at_s


def measure_callbacks(patch):
    """Charge each callback of the event loop to the role that scheduled it."""
    run_handle = asyncio.Handle._run

    def run_and_measure(handle):
        started_at_s = time.perf_counter()
        run_handle(handle)
        role_name, duration_s = handle._context.get(role, "load generator"), time.perf_counter() - started_at_s
        counters["cpu", role_name] += duration_s
        counters["longest callback", role_name] = max(counters["longest callback", role_name], duration_s)

    patch.setattr(asyncio.Handle, "_run", run_and_measure)


def call_as(role_name, function, *arguments):
    context = contextvars.copy_context()
    context.run(role.set, role_name)
    return context.run(function, *arguments)


def draw_length(mean):
    return max(1, round(random.lognormvariate(math.log(mean) - LENGTH_SIGMA**2 / 2, LENGTH_SIGMA)))


class Stream:
    """The records of one request, which has one attempt."""

    def __init__(self, request_id, account_id, manifest_id, member_ids):
        self.prompt_count, self.output_count = map(draw_length, WORKLOADS["full"])
        self.record = RequestRecord(request_id, account_id, 0.0, [])
        self.paid_credit = 0
        self._manifest_id, self._member_ids = manifest_id, member_ids
        self._ticket_id, self._sampling = os.urandom(16), Sampling(0.7, 1.0, random.getrandbits(63))

    def list_record_times_s(self):
        duration_s = self.output_count * TOKEN_INTERVAL_S
        times_s = itertools.count(INTERIM_RECORD_INTERVAL_S, INTERIM_RECORD_INTERVAL_S)
        return [*itertools.takewhile(lambda time_s: time_s < duration_s, times_s), duration_s]

    def create_record(self, time_s, prior_revision):
        is_interim, previous = time_s < self.output_count * TOKEN_INTERVAL_S, self.record
        token_count = self.prompt_count + round(time_s / TOKEN_INTERVAL_S)
        prior_credit = previous.jobs[0].credit if previous.jobs else None
        if previous.jobs and is_interim:  # A running job keeps its provisional draw.
            dispositions = [job.disposition for job in previous.jobs]
        else:
            dispositions = random.choices(list(DISPOSITION_WEIGHTS), DISPOSITION_WEIGHTS.values(), k=BLOCK_COUNT)
        digests, ticket_id, jobs = [os.urandom(32) for _ in range(BLOCK_COUNT + 1)], self._ticket_id, []
        for index, (member_id, disposition) in enumerate(zip(self._member_ids, dispositions, strict=True)):
            fields = token_count, self.prompt_count, self._sampling, *digests[index : index + 2], ticket_id
            signed = SignedReceipt(Receipt(ticket_id, self._manifest_id, index, member_id, *fields), b"")
            jobs.append(JobRecord(signed, token_count, disposition, prior_credit, is_interim, bool(previous.jobs)))
        self.record = RequestRecord(previous.request_id, previous.account_id, time.time(), jobs, is_interim=is_interim)
        self.record.prior_revision = prior_revision
        return self.record


def create_screen(request_id, job, screener_id):
    receipt, ticket_id = job.signed_receipt.receipt, os.urandom(16)
    fields = receipt.token_count, receipt.prompt_token_count, receipt.sampling, os.urandom(32), os.urandom(32)
    signed = SignedReceipt(
        Receipt(ticket_id, receipt.manifest_id, receipt.block_index, screener_id, *fields, ticket_id), os.urandom(64)
    )
    return RequestRecord(
        request_id, TREASURY_ACCOUNT_ID, time.time(), [JobRecord(signed, job.credit, Disposition.UNDRAWN)], True
    )


class Population:
    """Zipf accounts, and members in partitions, which are dealt to the gateways."""

    def __init__(self, member_count, account_count, gateway_count):
        self.member_ids = [os.urandom(32).hex() for _ in range(member_count)]
        self.account_ids = [f"account-{index}" for index in range(account_count)]
        self._weights = list(itertools.accumulate(1 / rank for rank in range(1, account_count + 1)))
        size = BLOCK_COUNT * HOLDER_COUNT
        self._partitions = [
            (os.urandom(32).hex(), self.member_ids[start : start + size])
            for start in range(0, member_count - size + 1, size)
        ]
        self._gateway_count = gateway_count

    def create_stream(self, request_id, gateway_index):
        manifest_id, member_ids = random.choice(self._partitions[gateway_index :: self._gateway_count])
        route = [member_ids[index * HOLDER_COUNT + random.randrange(HOLDER_COUNT)] for index in range(BLOCK_COUNT)]
        return Stream(request_id, random.choices(self.account_ids, cum_weights=self._weights)[0], manifest_id, route)

    def select_gateways(self, gateway_indexes):
        """Return the population of only these gateways, which get the indexes from 0."""
        selected, partitions = copy.copy(self), enumerate(self._partitions)
        selected._partitions = [each for index, each in partitions if index % self._gateway_count in gateway_indexes]
        selected._gateway_count = len(gateway_indexes)
        return selected

    async def write_checkpoint(self, store):
        """Add the members as if they had run for long, without credit. The ledger must be idle."""
        state = decode_state(await store.read(*CHECKPOINT_SELECTORS))
        batch_count = SETTLEMENT_JOB_COUNT // MAX_SETTLEMENT_BATCH_JOB_COUNT
        for member_id in self.member_ids:
            job_counts = [*[MAX_SETTLEMENT_BATCH_JOB_COUNT] * batch_count, random.randrange(250)]
            times_s = (int(time.time()) - random.randrange(100) for _ in job_counts)
            state.members[member_id].settlement_batches = list(map(SettlementBatch, [0] * 9, times_s, job_counts))
        await store.transact({}, encode_state(state, "", 0))


class Load:
    def __init__(self, population, writers, lost_count=0):
        self.acknowledged_credit = 0
        self.request_ids, self.latencies_s = [], []  # Of the final records.
        self.is_stopped = False  # No further record is written.
        self._population, self._writers = population, writers
        self._tasks = set()
        self._lost_count, self._first_index = lost_count, 0  # The first gateways crash in `end_streams`.
        self._running = {}  # By task: the gateway's index, the stream once it is admitted, and its start time.

    async def run(self, rate_per_s):
        loop = asyncio.get_running_loop()
        for arrival_s in itertools.accumulate(iter(lambda: random.expovariate(rate_per_s), None), initial=loop.time()):
            if arrival_s > loop.time():
                await asyncio.sleep(arrival_s - loop.time())
            if (gateway_index := random.randrange(len(self._writers))) >= self._first_index:
                self._tasks.add(task := asyncio.create_task(self._run_request(gateway_index)))
                task.add_done_callback(self._tasks.discard)

    def end_streams(self):
        """Return the writer, the stream and the age of each stream of the gateways that crash."""
        self._first_index = self._lost_count
        now_s, streams = asyncio.get_running_loop().time(), []
        for task, (index, stream, started_at_s) in self._running.items():
            if index < self._lost_count:
                task.cancel()
                streams += [(self._writers[index], stream, now_s - started_at_s)] if stream else []
        return streams

    async def _run_request(self, gateway_index):
        writer, loop, revision = self._writers[gateway_index], asyncio.get_running_loop(), 0
        stream, started_at_s = self._population.create_stream(writer.create_request_id(), gateway_index), loop.time()
        max_credit = BLOCK_COUNT * (stream.prompt_count + stream.output_count)
        counters["requests"] += 1
        self._running[asyncio.current_task()] = gateway_index, None, started_at_s
        try:
            reservation = await writer.reserve(stream.record.account_id, max_credit)
        except (InsufficientCreditError, UnavailableError):
            counters["refusals"] += 1
            return
        counters["waits"] += loop.time() > started_at_s
        counters["waits over 1 s"] += loop.time() > started_at_s + 1
        started_at_s = loop.time()
        self._running[asyncio.current_task()] = gateway_index, stream, started_at_s
        for time_s in stream.list_record_times_s():
            await asyncio.sleep(started_at_s + time_s - loop.time())
            if self.is_stopped:
                return
            record = stream.create_record(time_s, revision)
            for job in record.jobs:
                writer.get_standing(job.signed_receipt.receipt.member_id)
            revision = await writer.commit(record, reservation)
            self.acknowledged_credit += record.added_credit
            stream.paid_credit += record.added_credit
            counters["records"] += 1
        del self._running[asyncio.current_task()]
        self.request_ids.append(record.request_id)
        self.latencies_s.append(time.time() - record.ended_at_s)
        await asyncio.sleep(CHECK_DURATION_S)
        for job in () if self.is_stopped else record.jobs:
            if job.disposition is Disposition.SCREEN and gateway_index >= self._lost_count:  # A crash loses these.
                screen = create_screen(writer.create_request_id(), job, random.choice(self._population.member_ids))
                writer.defer_screen(screen)
                self.acknowledged_credit += screen.added_credit
            if job.disposition:
                writer.resolve(Resolution(*get_job_check_id(job), Outcome.PASSED))


def print_counters(duration_s):
    request_count, totals = counters["requests"], collections.Counter()
    print(f"{request_count / duration_s:,.0f} requests/s, with {counters['records'] / request_count:.2f} records each")
    shares = (f"{name} {counters[name] / request_count:.2%}" for name in ("waits", "waits over 1 s", "refusals"))
    print(f"for credit: {', '.join(shares)}")
    for kind in ("written", "read"):
        sizes = collections.Counter({key[1]: size for key, size in counters.items() if key[0] == kind})
        totals[kind] = sizes.total() / duration_s / 1e6
        parts = [f"{name.removeprefix('ledger/')} {size / duration_s / 1e6:.2f}" for name, size in sizes.most_common(8)]
        calls = f"{counters['calls', kind] / duration_s:,.0f} calls/s"
        print(f"{kind}: {calls}, {totals[kind]:.2f} MB/s: {', '.join(parts)}")
    print(f"records: {counters['written', 'ledger/batch'] / request_count:,.0f} bytes per request")
    client_rate = READ_COPY_COUNT * totals["read"] + counters["repeated"] / duration_s / 1e6
    print(f"etcd would send {client_rate:.1f} MB/s to clients, {WRITE_COPY_COUNT * totals['written']:.1f} to its peers")
    print(f"largest transaction: {counters['largest transaction'] / 1e6:.2f} MB")
    print(f"conflicts: {counters['conflicts'] / duration_s:.1f}/s")
    for key, cpu_s in sorted(item for item in counters.items() if item[0][0] == "cpu"):
        costs = f"{cpu_s / duration_s:.2f} cores, {1e6 * cpu_s / request_count:.0f} us per request"
        print(f"CPU of {key[1]}: {costs}, longest callback {1000 * counters['longest callback', key[1]]:.0f} ms")


async def start_cooperative(options, cooperative, get_grant_credit=lambda _: 10**12):
    """Return the population, the coordinators, the writers and their tasks."""
    cooperative.memory = CountingStore()
    cooperative.hosts = dict(itertools.islice(cooperative.hosts.items(), 2))  # A third copy would only take disk space.
    cooperative.connect_operator()
    population = Population(options.members, options.accounts, options.gateways)
    await population.write_checkpoint(cooperative.store)
    grants = ((account_id, get_grant_credit(rank)) for rank, account_id in enumerate(population.account_ids, 1))
    await asyncio.gather(*(grant_credit(cooperative.store, *grant) for grant in grants))
    coordinators = [
        call_as(f"coordinator {index}", cooperative.start_coordinator, f"coordinator-{index}")
        for index in range(options.coordinators)
    ]
    writers = [
        LedgerWriter(cooperative.create_client(), f"gateway-{index}", list, lambda: print("a gateway was fenced"))
        for index in range(options.gateways)
    ]
    await asyncio.gather(*(writer.start() for writer in writers))
    gc.disable()  # One process holds every role's objects, so a collection would cost each role too much.
    return population, coordinators, writers, [call_as("writers", asyncio.create_task, each.run()) for each in writers]


async def verify_credit(cooperative, load, writers, tasks):
    """Stop the load and the writers. The last of `tasks` runs the load."""
    load.is_stopped = True
    assert tasks.pop().cancel()
    await asyncio.sleep(2)
    assert all(task.cancel() for task in tasks)
    await asyncio.gather(*(writer.close() for writer in writers))
    members = await cooperative.reader.list_members()
    assert sum(each.pending_credit + each.settled_credit for each in members.values()) == load.acknowledged_credit


async def measure_traffic(options, cooperative):
    population, _, writers, tasks = await start_cooperative(options, cooperative)
    load = Load(population, writers)
    tasks.append(asyncio.create_task(load.run(options.rate)))
    await asyncio.sleep(options.warmup_s)
    counters.clear()
    backlogs = []
    for _ in range(3):
        await asyncio.sleep(options.duration_s / 3)
        backlogs.append(cooperative.memory.count_keys(layout.BATCH_PREFIX))
    print_counters(options.duration_s)
    print(f"batches in the store after each third: {backlogs}")
    counters.clear()
    started_at_s = time.time()
    await call_as("query", asyncio.create_task, cooperative.reader.get_balance(population.account_ids[0]))
    print(f"balance query: {time.time() - started_at_s:.1f} s, {1000 * counters['cpu', 'query']:.1f} CPU ms")
    await verify_credit(cooperative, load, writers, tasks)


def create_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--rate", type=float, default=2000, help="requests per second")
    parser.add_argument("--gateways", type=int, default=128)
    parser.add_argument("--members", type=int, default=6000)
    parser.add_argument("--accounts", type=int, default=500, help="with Zipf popularity")
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--warmup-s", type=float, default=90)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--seed", type=int, default=0)
    return parser


def run_benchmark(measure, options):
    with tempfile.TemporaryDirectory() as directory, pytest.MonkeyPatch.context() as patch:
        measure_callbacks(patch)
        simulation.run_simulation(lambda each: measure(options, each), Path(directory), patch, options.seed)


if __name__ == "__main__":
    run_benchmark(measure_traffic, create_parser(__doc__).parse_args())
