"""The production ledger code on a virtual clock, with a store that fails under the control of a seed."""

import asyncio
import functools
import random
import selectors
import shutil
import time

from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.archive_host import ArchiveHost
from shardex.accounting.history import History
from shardex.accounting.reader import LedgerReader
from shardex.accounting.service import Settlement
from shardex.accounting.writer import LedgerWriter
from shardex.errors import UnavailableError
from shardex.ledger.records import RequestRecord
from shardex.store.interface import Entry, Snapshot, validate_transaction
from shardex.store.table import Table

EPOCH_S = 1_800_000_000


class _VirtualSelector(selectors.DefaultSelector):
    now_s = 1000.0

    def select(self, timeout=None):
        assert timeout is not None, "deadlock: no timer is scheduled"
        self.now_s += timeout
        return []


class VirtualLoop(asyncio.SelectorEventLoop):
    """Jumps to the next timer instead of sleeping, and runs blocking calls inline."""

    def __init__(self):
        super().__init__(_VirtualSelector())

    def time(self):
        return self._selector.now_s

    def run_in_executor(self, executor, function, *arguments):
        future = self.create_future()
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)
        return future


def run_simulation(test_function, tmp_path, monkeypatch, seed=0, timeout_s=10_000):
    """Run `test_function(cooperative)`, then require that no node crashed and that credit is conserved."""

    async def run_test():
        cooperative = Cooperative(tmp_path, seed)
        async with asyncio.timeout(timeout_s):
            await test_function(cooperative)
        for node in cooperative.nodes:
            assert not node.task.done() or node.task.cancelled(), node.task.exception()
        assert (await cooperative.reader.check_conservation()).violations == []

    random.seed(seed)
    with asyncio.Runner(loop_factory=VirtualLoop) as runner, monkeypatch.context() as patch:
        patch.setattr(time, "clock_gettime", lambda _: runner.get_loop().time())
        patch.setattr(time, "time", lambda: EPOCH_S + runner.get_loop().time())
        patch.setattr(time, "thread_time", lambda: 0.0)
        runner.run(run_test())


def simulate(test_function):
    """Turn `async def test(cooperative)` into a pytest test."""

    def run_test(tmp_path, monkeypatch):
        run_simulation(test_function, tmp_path, monkeypatch)

    return run_test


class MemoryStore:
    def __init__(self):
        self.entries = {}
        self.revision = 1

    def read_snapshot(self, selector_list):
        entries = {}
        for selector in selector_list:
            keys = [selector.key]
            if selector.is_prefix:
                keys = sorted(key for key in self.entries if key.startswith(selector.key))
            keys = [key for key in keys if key in self.entries and self.entries[key].revision >= selector.min_revision]
            entries.update({key: self.entries[key] for key in keys[: selector.limit or None]})
        return Snapshot(self.revision, entries)

    def apply_transaction(self, conditions, puts, deletes):
        if any(self.entries.get(key, Entry(b"", 0)).revision != revision for key, revision in conditions.items()):
            return None
        self.revision += 1
        self.entries.update({key: Entry(value, self.revision) for key, value in puts.items()})
        for key in deletes:
            self.entries.pop(key, None)
        return self.revision

    def count_keys(self, prefix):
        return sum(key.startswith(prefix) for key in self.entries)


class StoreClient:
    """One process's connection. A call that times out was dropped, was applied, or is applied later."""

    def __init__(self, store, generator):
        self.timeout_probability = 0.0
        self.is_partitioned = False
        self.is_dropping_replies = False
        self.latency_range_s = 0.001, 0.005  # Of a request, and of its reply.
        self.write_delay_s = 0.0  # The process pauses between deciding on a write and sending it.
        self._store = store
        self._generator = generator

    async def read(self, *selector_list):
        return await self._call_store(functools.partial(self._store.read_snapshot, selector_list))

    async def transact(self, conditions, puts, deletes=()):
        validate_transaction(conditions, puts, deletes)
        arguments = dict(conditions), dict(puts), list(deletes)
        await asyncio.sleep(self.write_delay_s)
        return await self._call_store(functools.partial(self._store.apply_transaction, *arguments))

    async def watch_prefixes(self, prefixes):
        """Report a possible write five times per second."""
        while True:
            yield None
            await asyncio.sleep(0.2)

    async def _call_store(self, operation):
        await asyncio.sleep(self._generator.uniform(*self.latency_range_s))
        if self.is_partitioned or self._generator.random() < self.timeout_probability:
            if not self.is_partitioned and (delay_s := self._generator.choice([None, 0.001, 0.3, 0.6, 3.0, 8.0])):
                asyncio.get_running_loop().call_later(delay_s, operation)
            await asyncio.sleep(0.25)
            raise UnavailableError("injected timeout")
        result = operation()
        if self.is_dropping_replies:
            raise UnavailableError("injected loss of the reply")
        await asyncio.sleep(self._generator.uniform(*self.latency_range_s))
        return result


class FaultyHost(ArchiveHost):
    def __init__(self, data_directory):
        super().__init__(data_directory)
        self.directory = data_directory / "archive"
        self.is_down = False

    def restart_with_empty_disk(self):
        shutil.rmtree(self.directory, ignore_errors=True)
        self.__init__(self.directory.parent)

    async def execute_request(self, request):
        await asyncio.sleep(0.002)
        if self.is_down:
            raise UnavailableError("injected outage")
        return await super().execute_request(request)


class Gateway:
    def __init__(self, cooperative, gateway_id):
        self.gateway_id = gateway_id
        self.store = cooperative.create_client()
        self.open_jobs = []  # The checks that this process owns.
        self.adopted_checks = []
        self.fenced_count = 0
        self.writer = LedgerWriter(self.store, gateway_id, self._adopt_checks, self._drop_checks)
        self.task = None

    def _adopt_checks(self, checks):
        self.adopted_checks += checks
        self.open_jobs += [check.job for check in checks]

    def _drop_checks(self):
        self.fenced_count += 1
        self.open_jobs.clear()

    async def commit_request(self, jobs, account_id="requester", max_credit=None, **fields):
        request_id = self.writer.create_request_id()
        reservation = await self.writer.reserve(account_id, max_credit or sum(job.credit for job in jobs))
        await self.writer.commit(RequestRecord(request_id, account_id, time.time(), jobs, **fields), reservation)
        self.open_jobs.extend(job for job in jobs if job.disposition.opens_check)
        return request_id


class Coordinator:
    def __init__(self, cooperative, node_id, retention_s):
        self.store = cooperative.create_client()
        convictions, archive = Table(self.store, "convictions", str), cooperative.create_archive_client()
        self.settlement = Settlement(
            self.store, convictions, Table(self.store, "suspensions", str), archive, node_id, retention_s
        )
        self.task = asyncio.create_task(self.settlement.run())


class Cooperative:
    def __init__(self, directory, seed):
        self.generator = random.Random(seed)
        self.memory = MemoryStore()
        self.nodes = []
        self.hosts = {f"host-{index}": FaultyHost(directory / f"host-{index}") for index in range(4)}
        self.services = {}  # By host ID. Without any, all hosts are on one machine.
        self.connect_operator()

    def connect_operator(self):
        self.store = self.create_client()
        self.convictions = Table(self.store, "convictions", str)
        self.suspensions = Table(self.store, "suspensions", str)
        self.reader = LedgerReader(
            self.store, self.convictions, self.suspensions, History(self.store, self.create_archive_client())
        )

    def create_client(self):
        return StoreClient(self.memory, self.generator)

    def create_archive_client(self):
        return ArchiveClient(None, lambda: self.services, self.hosts)

    async def start_gateway(self, gateway_id):
        gateway = Gateway(self, gateway_id)
        await gateway.writer.start()
        gateway.task = asyncio.create_task(gateway.writer.run())
        self.nodes.append(gateway)
        return gateway

    def start_coordinator(self, node_id="coordinator", retention_s=10**6):
        self.nodes.append(Coordinator(self, node_id, retention_s))
        return self.nodes[-1]

    async def get_job_states(self, request_id):
        return [job.state for job in (await self.reader.get_request(request_id)).jobs]

    async def get_balance(self, account_id="requester"):
        return (await self.reader.get_balance(account_id)).balance
