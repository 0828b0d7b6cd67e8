"""Wires up the member."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine
from typing import Any

from shardex.member.assignment import EVICTION_INTERVAL_S, FAULT_POLL_INTERVAL_S, AssignmentFollower
from shardex.member.behavior import Behavior
from shardex.member.components import Member
from shardex.member.port_mapping import PortMapper
from shardex.member.status import keep_status_saved
from shardex.member.worker import Worker
from shardex.node.config import MEMBER_DRAIN_TIMEOUT_S
from shardex.node.memory import TRIM_INTERVAL_S
from shardex.node.runtime import Node
from shardex.tasks import run_periodically, run_together

logger = logging.getLogger(__name__)

# The remainder of MEMBER_DRAIN_TIMEOUT_S is for the receipts and checks of the jobs that fail over.
DRAIN_JOB_TIMEOUT_S = 40.0


MemberObserver = Callable[[Member], Coroutine[Any, Any, object]]


async def run_member(node: Node, behavior: Behavior | None = None, observer: MemberObserver | None = None) -> None:
    """Serve until cancelled, then let running jobs finish. `observer` runs alongside, and must not return."""
    if behavior:
        node.swarm.alter_chunk = behavior.alter_chunk
    worker = Worker(node, behavior or Behavior())
    follower = AssignmentFollower(node, worker)
    node.metrics.add("jobs_total", "Jobs started by this process.", lambda: worker.job_count)
    node.metrics.add("loaded_blocks", "Blocks in memory.", lambda: len(follower.loaded_blocks))
    node.metrics.add("admitted_blocks", "Blocks whose probe passed.", lambda: len(follower.assignment.admitted_blocks))
    member = Member(node, worker, follower, asyncio.Event(), PortMapper(node))
    observers = [member.port_mapper.run(), *([observer(member)] if observer else [])]
    trimming = run_periodically(worker.release_spare_memory, TRIM_INTERVAL_S)
    polling = run_periodically(follower.poll_faults, FAULT_POLL_INTERVAL_S)
    evicting = run_periodically(follower.evict_idle_shards, EVICTION_INTERVAL_S)
    serving = asyncio.create_task(
        run_together(worker.run(), trimming, polling, evicting, follower.run(), keep_status_saved(member), *observers)
    )
    try:
        await asyncio.shield(serving)
    except asyncio.CancelledError:
        member.is_stopping.set()
        logger.info("draining running jobs for at most %g s", MEMBER_DRAIN_TIMEOUT_S)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MEMBER_DRAIN_TIMEOUT_S):
                await worker.drain(DRAIN_JOB_TIMEOUT_S)
        raise
    finally:
        if any(jobs := worker.count_unreleased_jobs()):
            logger.warning("abandoning jobs: %s", jobs)
        serving.cancel()
        await asyncio.wait([serving])
