"""A gateway's view of the replicas' memory limits and suspects, against the replicas' handlers."""

import asyncio
import contextlib
import threading
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.audit import judge as judge_module
from shardex.audit.evidence import Evidence
from shardex.audit.judge import estimate_check_memory_bytes
from shardex.audit.probe import create_probe_input
from shardex.chain.checks import GetBacklog, GetJudgeStatus, JudgeJobs, JudgeProbe
from shardex.cluster.limits import compute_check_limits
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.request import OversizedRequestError
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.growth import Growth
from shardex.ledger.receipt import Receipt, SignedReceipt, compute_digest
from shardex.model.execution.block import Block
from shardex.node.config import CHECK_RUNTIME_MEMORY_BYTES, NodeConfig
from shardex.registry.records import ServiceRecord
from shardex.replica.judge_queue import JudgeQueue
from shardex.replica.judging import Judge
from shardex.replica.prefix_cache import PrefixCache
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from tests.support import wait_until

BLOCK_INDEX = 1


@pytest.fixture
async def start_replicas(model, blocks, monkeypatch):
    """`await start_replicas(*limits_bytes)` starts one replica per limit, and a gateway's client of them."""
    monkeypatch.setattr("shardex.gateway.prober.PROBE_INTERVAL_S", 0.01)
    monkeypatch.setattr("shardex.gateway.scheduler.auditing.replica_status.UPDATE_INTERVAL_S", 0.01)
    monkeypatch.setattr("shardex.gateway.scheduler.auditing.judges.MIN_VERDICT_TIMEOUT_S", 3600)
    monkeypatch.setattr("shardex.replica.judge_queue.MAX_INLINE_MULTIPLICATION_COUNT", 0)
    registry = mock.MagicMock(get_manifest=lambda _: model.manifest)
    registry.declined_blocks.rows = registry.holdings.rows = {}

    def start_replica(limit_bytes):
        queue = JudgeQueue(lambda _, index, *sizes: contextlib.nullcontext(blocks[index]), 1, 1 << 20)
        stack.callback(queue.close)
        config = NodeConfig(role=Role.REPLICA, max_memory_bytes=CHECK_RUNTIME_MEMORY_BYTES + limit_bytes)
        judge = Judge(mock.Mock(registry=registry, config=config), queue, PrefixCache(0))
        handlers = {
            GetBacklog: judge.answer_backlog,
            GetJudgeStatus: judge.answer_status,
            JudgeJobs: judge.answer_jobs,
            JudgeProbe: judge.answer_probe,
        }
        return SimpleNamespace(
            call=lambda request, *_: handlers[type(request)](None, request),
            send=lambda message: judge.handle_withdrawal(None, message),
            queue=queue,
            node=judge._node,
        )

    async def start(*limits_bytes):
        replicas = {str(index): start_replica(each) for index, each in enumerate(limits_bytes)}
        registry.services.rows = {key: ServiceRecord(Role.REPLICA, NodeAddress(key, "host", 1)) for key in replicas}
        registry.list_services = lambda _: list(registry.services.rows.values())
        pool, member = mock.Mock(connections=replicas), MemberState("member")
        with mock.patch("shardex.gateway.scheduler.auditing.judges.ConnectionPool", return_value=pool):
            judges = Judges(None, registry, SimpleNamespace(is_revoked=lambda _: False))
        task = asyncio.create_task(judges.status.run(SimpleNamespace(get_member={"member": member}.get)))
        stack.callback(task.cancel)
        await wait_until(lambda: len(judges.status._limits_bytes) == len(replicas))
        return SimpleNamespace(judges=judges, replicas=list(replicas.values()), member=member)

    with contextlib.ExitStack() as stack:
        yield start


def create_evidence(model, blocks, computed_index=BLOCK_INDEX):
    job = create_probe_input(model.manifest.content, BLOCK_INDEX, seed=1)
    (output,) = blocks[computed_index].replay([job])
    fields = (16, job.prompt_token_count, job.sampling, compute_digest(job.payload), compute_digest(output))
    receipt = Receipt(b"ticket", model.manifest.manifest_id, BLOCK_INDEX, "member", *fields)
    return Evidence(SignedReceipt(receipt, b""), job.payload, output)


def estimate_largest_check_bytes(model, position_count):
    indices = range(model.layout.block_count)
    return max(estimate_check_memory_bytes(model.manifest.content, index, position_count) for index in indices)


@pytest.mark.parametrize("has_reused_prefix", [False, True])
async def test_member_gets_no_job_while_its_conviction_is_computed(
    model, blocks, start_replicas, monkeypatch, has_reused_prefix
):
    may_finish, run_count, compute_reference = threading.Event(), 0, Block.compute_reference

    def compute_slowly(*arguments):
        nonlocal run_count
        if (run_count := run_count + 1) > 1 + judge_module.SUSPICION_RUN_COUNT:
            may_finish.wait()
        return compute_reference(*arguments)

    monkeypatch.setattr(Block, "compute_reference", compute_slowly)
    plane = await start_replicas(1 << 30)
    check = asyncio.create_task(plane.judges.judge_job(model, create_evidence(model, blocks, 2), has_reused_prefix))
    try:
        await wait_until(lambda: not plane.member.lag.has_room())
        assert plane.member.is_suspected and not check.done()
    finally:
        may_finish.set()
    assert (await check).is_mismatch
    await wait_until(plane.member.lag.has_room)
    assert not plane.member.is_suspected


async def test_request_whose_check_fits_on_no_holder_is_refused(model, start_replicas):
    plane = await start_replicas(1, estimate_largest_check_bytes(model, 1000))
    growth = Growth(mock.Mock(), mock.Mock(is_oversized=lambda *_: False), plane.judges.status, mock.Mock())
    growth.require_capacity(model, 901, 100)
    with pytest.raises(OversizedRequestError, match=r"what any replica with block_index=. can check"):
        growth.require_capacity(model, 901, 101)


@pytest.mark.parametrize("limits_bytes", [(1, 1 << 30), (1 << 30, 1)])
async def test_check_goes_to_the_holder_with_enough_memory(model, blocks, start_replicas, limits_bytes):
    plane = await start_replicas(*limits_bytes)
    assert not (await plane.judges.judge_job(model, create_evidence(model, blocks))).is_mismatch
    assert [each.queue.judged_count for each in plane.replicas] == [each > 1 for each in limits_bytes]


@pytest.mark.parametrize("fault", ["down", "paused", "no lease"])
async def test_lost_larger_holder_leaves_its_checks_to_the_other(model, blocks, start_replicas, fault):
    async def call_larger(request, *arguments):
        if isinstance(request, JudgeJobs) and fault == "paused":
            plane.judges.prober.unresponsive_ids = {"1"}
            await asyncio.Event().wait()
        if isinstance(request, JudgeJobs) or fault == "down":
            raise UnavailableError(fault)
        return await call(request, *arguments)

    plane = await start_replicas(1, 1 << 30)
    call, plane.replicas[1].call = plane.replicas[1].call, call_larger
    verdict = await asyncio.wait_for(plane.judges.judge_job(model, create_evidence(model, blocks)), 30)
    assert not verdict.is_mismatch


async def test_overloaded_larger_holder_keeps_its_check_after_an_earlier_failure(
    model, blocks, start_replicas, monkeypatch
):
    async def call_larger(request, *arguments):
        if isinstance(request, JudgeJobs) and errors:
            raise errors.pop()
        return await call(request, *arguments)

    monkeypatch.setattr("shardex.gateway.scheduler.auditing.judges._RETRY_INTERVAL_S", 0)
    plane, errors = await start_replicas(1, 1 << 30), [OverloadedError("full"), UnavailableError("restarting")]
    call, plane.replicas[1].call = plane.replicas[1].call, call_larger
    assert not (await plane.judges.judge_job(model, create_evidence(model, blocks))).is_mismatch
    assert [each.queue.judged_count for each in plane.replicas] == [0, 1]


@pytest.mark.parametrize("is_down", [False, True])
async def test_request_that_only_a_lost_holder_could_check_is_unavailable(model, start_replicas, is_down):
    plane = await start_replicas(1, 1 << 30)
    if is_down:
        plane.replicas[1].call = mock.AsyncMock(side_effect=UnavailableError("it is down"))
    else:
        plane.replicas[1].node.trust.has_lease = False
    await wait_until(lambda: not plane.judges.status.can_check(model.manifest))
    with pytest.raises(UnavailableError, match="no replica with memory"):
        plane.judges.status.find_oversized_check(model.manifest, 16)


async def test_replica_below_a_block_refuses_probes_but_ends_open_checks(model, blocks, start_replicas):
    plane, evidence = await start_replicas(1), create_evidence(model, blocks)
    with pytest.raises(OverloadedError, match=r"max_memory_bytes leaves 1$"):
        await plane.replicas[0].call(JudgeProbe(model.manifest.manifest_id, BLOCK_INDEX, 1, evidence.output))
    assert not (await plane.judges.judge_job(model, evidence)).is_mismatch


@pytest.mark.parametrize("limit_bytes", [1, 1 << 30])
async def test_model_can_be_checked_only_if_one_position_fits(model, start_replicas, limit_bytes):
    assert (await start_replicas(limit_bytes)).judges.status.can_check(model.manifest) == (limit_bytes > 1)


def test_local_replica_limits_its_checks_by_the_environment_too(monkeypatch):
    monkeypatch.setenv("SHARDEX_NODE_MAX_MEMORY_BYTES", "480MiB")
    assert compute_check_limits({}) == {"max_check_memory_bytes": "480MiB"}
