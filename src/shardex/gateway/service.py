"""The gateway process."""

import asyncio
import contextlib
import enum
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import TypeVar

from shardex.accounting.service import create_reader
from shardex.accounting.writer import FLUSH_TIMEOUT_S
from shardex.errors import RevokedError
from shardex.gateway.frontend.server import serve_api
from shardex.gateway.heartbeat import repeat_stop_heartbeats, send_heartbeats
from shardex.gateway.scheduler.admission.planner import RefusalCause
from shardex.gateway.scheduler.auditing.relay import MEMBER_REDIAL_TIMEOUT_S
from shardex.gateway.scheduler.engine import Engine
from shardex.gateway.scheduler.running.watchdog import FailoverCause
from shardex.gateway.scheduler.serving.server import StreamServer
from shardex.node.memory import collect_garbage_periodically
from shardex.node.runtime import Node
from shardex.tasks import run_together, start_task
from shardex.trust.revocation import Revocation, RevocationKind

logger = logging.getLogger(__name__)

DRAIN_TIMEOUT_S = 5.0
START_TIMEOUT_S = 20.0  # The API then opens, so that it can report why the store accepts no write.
_POLL_INTERVAL_S = 0.05
_REVOCATION_POLL_INTERVAL_S = 1.0

_CauseT = TypeVar("_CauseT", bound=enum.Enum)


async def run_gateway(node: Node) -> None:
    """Serve until cancelled. Then finish and record the requests, and give open checks DRAIN_TIMEOUT_S."""
    engine = Engine(node)
    _add_metrics(node, engine)
    starting = asyncio.create_task(engine.start())

    async def run_engine() -> None:
        await starting
        await engine.run()

    running = start_task(run_engine())
    try:
        await asyncio.wait([starting], timeout=START_TIMEOUT_S)
        if starting.done():
            starting.result()
            await _wait_for_members(node, engine)
        await _serve_clients(node, engine, running)
    finally:
        await _run_to_completion(_drain_engine(engine))
        running.cancel()
        engine.auditor.close()


async def _serve_clients(node: Node, engine: Engine, running: asyncio.Task[None]) -> None:
    """A cancellation gives the partitions away, and waits for the open streams. Another, or a failure, ends them."""
    server, resources = StreamServer(node, engine), contextlib.AsyncExitStack()
    reader = create_reader(node.store, node.registry, node.endpoint)
    api = await resources.enter_async_context(serve_api(node, server, reader))
    background = asyncio.create_task(
        run_together(
            api.run(),
            server.report_failures(),
            _wait_for_task(running),
            _fail_when_revoked(node),
            collect_garbage_periodically(),
        )
    )
    closing: asyncio.Task[None] | None = None
    try:
        await run_together(
            send_heartbeats(node, server.is_ready, server.has_replica, api.loop_meter), _wait_for_task(background)
        )
    except asyncio.CancelledError:
        logger.info("stopping once the open requests have ended; SIGINT ends them now")
        closing = asyncio.create_task(resources.aclose())
        await run_together(repeat_stop_heartbeats(node), _wait_for_task(closing), _wait_for_task(background))
        raise
    finally:
        api.drain.must_abort = True
        await _run_to_completion(closing or resources.aclose())
        background.cancel()
        await asyncio.wait([background])


async def _run_to_completion(awaitable: Awaitable[None]) -> None:
    """A signal that is meant to end the requests must not cost their records. The caller is already ending."""
    task = asyncio.ensure_future(awaitable)
    while not task.done():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.wait([task])
    task.result()


async def _drain_engine(engine: Engine) -> None:
    """Closing the API has aborted the requests, so only their records are left.

    A request's final record follows the commit of its interim one, and a closed writer would refuse it.
    """
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(FLUSH_TIMEOUT_S):
            while engine.unrecorded_count or engine.closer.unwritten_count:
                await asyncio.sleep(_POLL_INTERVAL_S)
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            await engine.auditor.drain()
    if not engine.is_starting:
        await engine.writer.close()


async def _wait_for_members(node: Node, engine: Engine) -> None:
    """Give the members time to redial a restarted gateway, which would otherwise refuse its first requests."""
    registry = node.registry
    records = {each: registry.roster.rows[each] for each in registry.ownership.list_owned_ids(node.node_id)}
    expected_ids = [member_id for member_id, record in records.items() if record.is_online and record.admitted_blocks]
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(MEMBER_REDIAL_TIMEOUT_S):
            for member in map(engine.directory.get_member, expected_ids):
                while member.partition_id and not (member.loaded_blocks or member.is_convicted):
                    await asyncio.sleep(_POLL_INTERVAL_S)


async def _fail_when_revoked(node: Node) -> None:
    """Replicas refuse a revoked gateway, so it must end for another gateway to adopt its checks."""
    while not node.registry.has_revocation(Revocation(RevocationKind.SERVICE, node.node_id)):
        await asyncio.sleep(_REVOCATION_POLL_INTERVAL_S)
    raise RevokedError(f"gateway node_id={node.node_id} is revoked")


async def _wait_for_task(task: asyncio.Task[None]) -> None:
    await asyncio.shield(task)


def _add_counters(node: Node, name: str, causes: type[_CauseT], counts: Counter[_CauseT]) -> None:
    def create_getter(cause: _CauseT) -> Callable[[], float]:
        return lambda: counts[cause]

    for cause in causes:
        node.metrics.add(f"{name}_{cause.value}_total", f"The {name} with cause {cause.value}.", create_getter(cause))


def _add_metrics(node: Node, engine: Engine) -> None:
    add, planner = node.metrics.add, engine.admission.planner
    add("running_requests", "Requests between admission and commit.", lambda: engine.admission.running_count)
    add("concurrency_limit", "The limit on admitted work, in cores.", lambda: engine.admission.limit.max_level)
    add("step_latency_seconds", "Recent mean time from a step to its token.", lambda: planner.mean_latency_s)
    add("pacing_interval_seconds", "The time between a paced chain's frames.", planner.get_pacing_interval_s)
    add("pressure", "The delay that the chains share, divided by its target.", lambda: planner.pressure)
    _add_counters(node, "refusals", RefusalCause, planner.refusal_counts)
    _add_counters(node, "failovers", FailoverCause, engine.chains.watchdog.failover_counts)
    add("running_attempts", "Requests that are in a chain.", lambda: len(engine.chains.attempts))
    add("failovers_total", "Attempts that failed and were rerouted.", lambda: engine.chains.failover_count)
    add("closed_streams_total", "Streams that this gateway recorded for another.", lambda: engine.closer.closed_count)
    growth = engine.chains.growth
    add("pauses_total", "Waits of running requests for a member's memory or spool.", lambda: growth.pause_count)
    add("preemptions_total", "Paused requests that gave up their reservation.", lambda: growth.preemption_count)
    resumption = engine.chains.resumption
    add(
        "resumptions_total",
        "Failovers in which the healthy members kept their caches.",
        lambda: resumption.resumed_count,
    )
    draft_counts = engine.chains.speculation.counts
    add("drafts_sent_total", "Draft tokens sent into chains.", lambda: draft_counts.sent_count)
    add("drafts_accepted_total", "Draft tokens that the chain confirmed.", lambda: draft_counts.accepted_count)
    engine.auditor.add_metrics()
