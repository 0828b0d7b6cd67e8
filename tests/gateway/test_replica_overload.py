"""Gateways' clients and replicas' queues on a virtual clock. Only the network and the computation are simulated."""

import asyncio
import collections
import contextlib
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.audit.evidence import Evidence
from shardex.audit.verdict import Verdict
from shardex.chain.checks import GetBacklog, JudgeJobs
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.health import MAX_CHECK_AGE_S
from shardex.gateway.prober import MAX_IDLE_PROBE_COUNT
from shardex.gateway.scheduler.auditing import judges
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.model.job import Sampling
from shardex.replica.judge_queue import JudgeQueue
from shardex.replica.judging import Judge
from shardex.transport.messages import NodeAddress
from tests.virtual_time import run_in_virtual_time

GATEWAY_COUNT, REPLICA_COUNT, MODEL_COUNT = 8, 4, 20
MEAN_POSITION_COUNT = 1200
POSITIONS_PER_S = 12_000  # Of one replica.
LATENCY_S = 0.005
TENSORS = memoryview(bytes(8 << 20))
VERDICT = Verdict(False, False, 0.0, "")


class Replica:
    """Also stands for the connections to it. As in the transport, a handler outlives its caller's timeout."""

    def __init__(self, manifests):
        self.is_running = asyncio.Event()
        self.is_running.set()
        self.positions_per_s = POSITIONS_PER_S
        self.queue = JudgeQueue(lambda *_: contextlib.nullcontext(), 1, 1 << 34)
        self.queue._compute_results = self._compute_results
        node = SimpleNamespace(registry=SimpleNamespace(get_manifest=manifests.get), trust=mock.Mock())
        self.judge = Judge(node, self.queue, mock.Mock())
        self._core = asyncio.Lock()
        self._tasks = []
        self.probe_count = 0

    async def call(self, request, timeout_s):
        self.probe_count += isinstance(request, GetBacklog)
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
            await asyncio.sleep(LATENCY_S)
            await self.is_running.wait()
            return await handler()

        self._tasks.append(task := asyncio.create_task(run_handler()))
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
    def __init__(self, model, monkeypatch, seed, replica_count=REPLICA_COUNT):
        self._random = random.Random(seed)
        content = model.manifest.content
        manifests = {str(i): SimpleNamespace(manifest_id=str(i), content=content) for i in range(MODEL_COUNT)}
        self._models = [SimpleNamespace(manifest=each, layout=model.layout) for each in manifests.values()]
        self.replicas = replicas = {str(index): Replica(manifests) for index in range(replica_count)}
        holder_ids = collections.defaultdict(lambda: self._random.sample(sorted(replicas), 2))
        services = [SimpleNamespace(address=NodeAddress(each, "host", 1)) for each in replicas]
        registry = mock.Mock(list_services=lambda _: services)
        registry.declined_blocks.rows = {}
        module = "shardex.gateway.scheduler.auditing.judges"
        monkeypatch.setattr(f"{module}.list_holders", lambda _, *key: list(holder_ids[key]))
        monkeypatch.setattr(f"{module}.ConnectionPool", lambda *_: mock.Mock(connections=replicas))
        monkeypatch.setattr("shardex.replica.judging._verify_batch", lambda _: asyncio.sleep(0))
        trust = SimpleNamespace(is_revoked=lambda _: False)
        self._gateways = [Judges(None, registry, trust) for _ in range(GATEWAY_COUNT)]
        self._probers = [asyncio.create_task(each.prober.run()) for each in self._gateways]

    async def run_checks(self, utilization, duration_s):
        """Offer `utilization` times the replicas' capacity. Return each check's time until its verdict."""
        rate_per_s = utilization * len(self.replicas) * POSITIONS_PER_S / (MEAN_POSITION_COUNT + 250)
        checks = []
        for _ in range(round(rate_per_s * duration_s)):
            await asyncio.sleep(self._random.expovariate(rate_per_s))
            checks.append(asyncio.create_task(self._run_check()))
        return await asyncio.gather(*checks)

    async def count_judged_jobs(self):
        """Include the jobs that replicas still compute after the last verdict."""
        while any(each.queue.queued_count for each in self.replicas.values()):
            await asyncio.sleep(1)
        return sum(each.queue.judged_count for each in self.replicas.values())

    async def _run_check(self):
        (model,) = self._random.choices(self._models, [1 / rank for rank in range(1, MODEL_COUNT + 1)])
        count = min(round(MEAN_POSITION_COUNT * self._random.lognormvariate(-0.245, 0.7)) + 1, 4000)
        fields = model.manifest.manifest_id, self._random.randrange(4), "member", count, count, Sampling(), b"", b""
        tensor = TENSORS[: count * model.layout.row_sizes_bytes[1]]
        evidence = Evidence(SignedReceipt(Receipt(self._random.randbytes(16), *fields), b""), tensor, tensor)
        started_at_s = get_monotonic_s()
        assert await self._random.choice(self._gateways).judge_job(model, evidence) == VERDICT
        return get_monotonic_s() - started_at_s


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize("utilization", [0.9, 1.3])
@run_in_virtual_time
async def test_overload_computes_each_check_about_once(model, monkeypatch, utilization, seed):
    simulation = Simulation(model, monkeypatch, seed)
    delays_s = await simulation.run_checks(utilization, duration_s=40)
    judged_count = await simulation.count_judged_jobs()
    assert judged_count < 1.05 * len(delays_s)
    excess_work_s = 40 * max(0, utilization - 1)
    assert max(delays_s) < 20 + 1.5 * excess_work_s


@pytest.mark.parametrize("fault", ["paused", "slow"])
@pytest.mark.parametrize("utilization", [0.2, 0.55])
@run_in_virtual_time
async def test_checks_leave_a_faulty_replica(model, monkeypatch, fault, utilization):
    def inject_fault():
        if fault == "paused":
            simulation.replicas["0"].is_running.clear()
        else:
            simulation.replicas["0"].positions_per_s /= 400

    simulation = Simulation(model, monkeypatch, seed=0)
    asyncio.get_running_loop().call_later(10, inject_fault)
    delays_s = await simulation.run_checks(utilization, duration_s=40)
    assert max(delays_s) < 8


@run_in_virtual_time
async def test_spares_judge_a_block_whose_holders_are_both_slow(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0, replica_count=12)
    for replica_id in judges.list_holders(None, "0", 0):
        simulation.replicas[replica_id].positions_per_s /= 10
    delays_s = await simulation.run_checks(0.4, duration_s=40)
    assert max(delays_s) < MAX_CHECK_AGE_S / 2


@run_in_virtual_time
async def test_idle_replicas_take_turns_at_probes_and_a_paused_one_is_found(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0, replica_count=48)
    await asyncio.sleep(24.5)
    expected_count = GATEWAY_COUNT * (1 + 24 * MAX_IDLE_PROBE_COUNT // 48)
    assert {each.probe_count for each in simulation.replicas.values()} == {expected_count}
    simulation.replicas["7"].is_running.clear()
    await asyncio.sleep(22)
    assert all(each.prober.unresponsive_ids == {"7"} for each in simulation._gateways)
