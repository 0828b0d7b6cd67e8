"""Gateways' clients and replicas' queues on a virtual clock. Only the network and the computation are simulated."""

import asyncio
import collections
import contextlib
import random
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from shardex.audit.evidence import Evidence
from shardex.audit.verdict import Verdict
from shardex.chain.checks import GetBacklog, JudgeJobs
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.model.job import Sampling
from shardex.replica.judge_queue import JudgeQueue
from shardex.replica.judging import Judge
from shardex.transport.messages import NodeAddress

MEAN_POSITION_COUNT = 1200
TENSORS = memoryview(bytes(8 << 20))
VERDICT = Verdict(False, False, 0.0, "")


class Size(NamedTuple):
    gateway_count: int = 8
    replica_count: int = 4
    model_count: int = 20
    positions_per_s: float = 12_000  # Of one replica.
    latency_s: float = 0.005
    site_count: int = 0  # If not 0, a block's holders are at different sites, and a model has only some gateways.


class Replica:
    """Also stands for the connections to it. As in the transport, a handler outlives its caller's timeout."""

    def __init__(self, manifests, size):
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.positions_per_s = size.positions_per_s
        self._latency_s = size.latency_s
        self.queue = JudgeQueue(lambda *_: contextlib.nullcontext(), 1, 1 << 34)
        self.queue._compute_results = self._compute_results
        node = SimpleNamespace(registry=SimpleNamespace(get_manifest=manifests.get), trust=SimpleNamespace(require=id))
        self.judge = Judge(node, self.queue, mock.Mock())
        self._core = asyncio.Lock()
        self._tasks = set()
        self.probe_count = self.judge_call_count = 0

    async def call(self, request, timeout_s):
        self.probe_count += isinstance(request, GetBacklog)
        self.judge_call_count += isinstance(request, JudgeJobs)
        handler = {GetBacklog: self.judge.answer_backlog, JudgeJobs: self.judge.answer_jobs}[type(request)]
        task = self._start_handler(lambda: handler(None, request))
        if not (await asyncio.wait([task], timeout=timeout_s))[0]:
            raise UnavailableError(f"no reply within timeout_s={timeout_s}")
        return task.result()

    def send(self, message):
        async def handle_message():
            self.judge.handle_withdrawal(None, message)

        self._start_handler(handle_message)

    def _start_handler(self, handler):
        async def run_handler():
            await asyncio.sleep(self._latency_s)
            await self.is_running.wait()
            return await handler()

        self._tasks.add(task := asyncio.create_task(run_handler()))
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: task.cancelled() or task.exception())
        return task

    async def _compute_results(self, block, layout, claims):
        """Concurrent batches share the core in steps of 500 positions."""
        for _ in range(0, sum(claim.job.prompt_token_count for claim in claims), 500):
            async with self._core:
                await asyncio.sleep(500 / self.positions_per_s)
                await self.is_running.wait()
        return [VERDICT] * len(claims)


class Simulation:
    def __init__(self, model, monkeypatch, seed, size=Size()):  # noqa: B008
        self._random, self._size = random.Random(seed), size
        contents = (replace(model.manifest.content, name=str(index)) for index in range(size.model_count))
        manifests = {each.name: SimpleNamespace(manifest_id=each.name, content=each) for each in contents}
        self._models = [SimpleNamespace(manifest=each, layout=model.layout) for each in manifests.values()]
        self._weights = [1 / rank for rank in range(1, size.model_count + 1)]
        self.replicas = replicas = {str(index): Replica(manifests, size) for index in range(size.replica_count)}
        holder_ids = collections.defaultdict(self._draw_holders)
        services = [SimpleNamespace(address=NodeAddress(each, "host", 1)) for each in replicas]
        self.registry = registry = mock.Mock(list_services=lambda _: services)
        registry.list_current_manifests = manifests.values
        registry.declined_blocks, registry.undecided_jobs = SimpleNamespace(rows={}), SimpleNamespace(rows={})
        module = "shardex.gateway.scheduler.auditing.judges"
        monkeypatch.setattr("shardex.registry.replicas._list_stored_holders", lambda _, *key: list(holder_ids[key]))
        monkeypatch.setattr(f"{module}.ConnectionPool", lambda *_: mock.Mock(connections=replicas))
        monkeypatch.setattr("shardex.replica.judging._verify_batch", lambda _: asyncio.sleep(0))
        trust = SimpleNamespace(is_revoked=lambda _: False)
        self.gateways = [Judges(None, registry, trust) for _ in range(size.gateway_count)]
        self._schedulers = [self.gateways] * size.model_count
        if size.site_count:
            counts = (max(3, round(2 * size.gateway_count * each / sum(self._weights))) for each in self._weights)
            self._schedulers = [self._random.sample(self.gateways, count) for count in counts]
        self._probers = [asyncio.create_task(each.prober.run()) for each in self.gateways]

    def get_rate_per_s(self, utilization):
        return utilization * len(self.replicas) * self._size.positions_per_s / (MEAN_POSITION_COUNT + 250)

    def count_calls(self):
        return sum(each.judge_call_count for each in self.replicas.values())

    async def run_burst(self, count, duration_s, is_urgent=False):
        """Like `run_checks`, for `count` checks within `duration_s`."""
        checks = []
        for _ in range(count):
            await asyncio.sleep(duration_s / count)
            checks.append(asyncio.create_task(self._run_check(is_urgent)))
        return await asyncio.gather(*checks)

    async def run_checks(self, utilization, duration_s):
        """Offer `utilization` times the replicas' capacity. Return each check's time until its verdict."""
        rate_per_s, checks = self.get_rate_per_s(utilization), []
        for _ in range(round(rate_per_s * duration_s)):
            await asyncio.sleep(self._random.expovariate(rate_per_s))
            checks.append(asyncio.create_task(self._run_check()))
        return await asyncio.gather(*checks)

    async def count_judged_jobs(self):
        """Include the jobs that replicas still compute after the last verdict."""
        while any(each.queue.queued_count for each in self.replicas.values()):
            await asyncio.sleep(1)
        return sum(each.queue.judged_count for each in self.replicas.values())

    def _draw_holders(self):
        while True:
            holder_ids, site_count = self._random.sample(sorted(self.replicas), 2), self._size.site_count
            if not site_count or len({int(each) % site_count for each in holder_ids}) == 2:
                return holder_ids

    async def _run_check(self, is_urgent=False):
        return await self.run_model_check(*self._random.choices(range(len(self._models)), self._weights), is_urgent)

    async def run_model_check(self, model_index, is_urgent=False):
        model = self._models[model_index]
        count = min(round(MEAN_POSITION_COUNT * self._random.lognormvariate(-0.245, 0.7)) + 1, 4000)
        block_index = self._random.randrange(model.layout.block_count)
        fields = model.manifest.manifest_id, block_index, "member", count, count, Sampling(), b"", b""
        tensor = TENSORS[: count * model.layout.row_sizes_bytes[1]]
        evidence = Evidence(SignedReceipt(Receipt(self._random.randbytes(16), *fields), b""), tensor, tensor)
        started_at_s = get_monotonic_s()
        gateway = self._random.choice(self._schedulers[model_index])
        assert await gateway.judge_job(model, evidence, is_urgent=is_urgent) == VERDICT
        return get_monotonic_s() - started_at_s
