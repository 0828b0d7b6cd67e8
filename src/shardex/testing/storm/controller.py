"""Starts a storm when all its nodes are ready, injects the faults and measures the result."""

import asyncio
import dataclasses
import functools
import logging
import operator
import random
import statistics
from collections.abc import Callable

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnavailableError
from shardex.manifest.schema import SignedManifest
from shardex.registry.registry import Registry
from shardex.swarm.bitmaps import decode_mask
from shardex.testing.storm.messages import (
    SETUP_TIMEOUT_S,
    Behavior,
    CrashProcess,
    FetchFinished,
    GetUsage,
    JoinStorm,
    NodePlan,
    StormStatus,
    VerifyCache,
    WaitForStart,
)
from shardex.testing.storm.options import StormOptions, StormReport
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role
from shardex.trust.manifest_signing import verify_manifest

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 300.0
RESTART_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.1
_LOG_INTERVAL_S = 10.0
_ROLES = (Role.MEMBER, Role.PUBLISHER, Role.REPLICA)


@dataclasses.dataclass(eq=False)
class _Participant:
    plan: NodePlan
    connection: Connection
    crash_chunk_count: int | None = None  # It is killed once, when it holds this many chunks.
    is_ready: bool = False
    held_mask: int = 0
    uploaded_bytes: int = 0
    finished_at_s: float | None = None
    commit_s: float = 0.0

    def crash(self) -> None:
        self.is_ready = False
        self.connection.send(CrashProcess())


class StormController:
    def __init__(
        self, options: StormOptions, endpoint: Endpoint, registry: Registry, coordinators: tuple[str, ...]
    ) -> None:
        self._options = options
        self._registry = registry
        self._coordinators = coordinators
        self._participants: dict[str, _Participant] = {}
        self._unassigned = _assign_faults(options)
        self._manifest: SignedManifest | None = None
        self._is_started = asyncio.Event()
        self._started_at_s = 0.0
        self._origin_lost_at_s: float | None = None
        endpoint.on_request(JoinStorm, self._handle_join, *_ROLES)
        endpoint.on_request(WaitForStart, self._handle_ready, *_ROLES)
        endpoint.on_message(StormStatus, self._handle_status, *_ROLES)
        endpoint.on_message(FetchFinished, self._handle_finish, Role.MEMBER)

    async def run(self) -> StormReport:
        options = self._options
        if not await self._wait_until(self._are_all_ready, SETUP_TIMEOUT_S) or not self._manifest:
            raise UnavailableError(f"{len(self._unassigned)} joiners did not connect in {SETUP_TIMEOUT_S:g} s")
        if not options.serves_inference:  # The replicas of a real co-op would seed a registered manifest.
            await self._registry.manifests.insert(verify_manifest(self._manifest).manifest_id, self._manifest)
        logger.info("All joiners are ready; starting in %g s", options.warm_up_s)
        await asyncio.sleep(options.warm_up_s)
        logger.info("The storm has started")
        self._started_at_s = get_monotonic_s()
        self._is_started.set()
        await self._wait_until(self._advance_storm, options.timeout_s)
        logger.info("The storm has ended")
        return await self._create_report()

    def _list_participants(self, role: Role) -> list[_Participant]:
        return [entry for entry in self._participants.values() if entry.connection.peer_role == role]

    def _list_honest(self) -> list[_Participant]:
        return [entry for entry in self._list_participants(Role.MEMBER) if entry.plan.behavior == "honest"]

    def _are_all_ready(self) -> bool:
        is_everyone_ready = all(entry.is_ready for entry in self._participants.values())
        return bool(self._manifest) and not self._unassigned and is_everyone_ready

    def _advance_storm(self) -> bool:
        """Kill the origin if that is due, and return whether the storm is over."""
        honest = self._list_honest()
        if self._options.loses_origin and not self._origin_lost_at_s:
            union_mask = functools.reduce(operator.or_, (entry.held_mask for entry in honest))
            if union_mask.bit_count() == self._options.chunk_count:
                self._origin_lost_at_s = self._get_elapsed_s()
                self._list_participants(Role.PUBLISHER)[0].crash()
        return all(entry.finished_at_s for entry in honest)

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        started_at_s = logged_at_s = get_monotonic_s()
        while not condition():
            if (now_s := get_monotonic_s()) - started_at_s > timeout_s:
                return False
            if now_s - logged_at_s > _LOG_INTERVAL_S:
                logged_at_s = now_s
                self._log_progress()
            await asyncio.sleep(_POLL_INTERVAL_S)
        return True

    def _log_progress(self) -> None:
        if not self._is_started.is_set():
            ready_count = sum(entry.is_ready for entry in self._list_participants(Role.MEMBER))
            logger.info("%d of %d joiners are ready", ready_count, self._options.joiner_count)
            return
        counts = sorted(entry.held_mask.bit_count() for entry in self._list_honest())
        values = (counts[0], statistics.median(counts), counts[-1], self._options.chunk_count)
        logger.info("%.0f s: chunks held, least %d, median %d, most %d, of %d", self._get_elapsed_s(), *values)

    def _get_elapsed_s(self) -> float:
        return get_monotonic_s() - self._started_at_s

    async def _handle_join(self, connection: Connection, _: JoinStorm) -> NodePlan:
        if entry := self._participants.get(connection.peer_id):
            entry.connection = connection
            return entry.plan
        options, is_joiner = self._options, connection.peer_role == Role.MEMBER
        if is_joiner and not self._unassigned:
            raise OverloadedError(f"the storm already has its {options.joiner_count} joiners")
        behavior, is_outbound_only, crash_chunk_count = self._unassigned.pop() if is_joiner else ("honest", False, None)
        plan = NodePlan(
            self._coordinators,
            options.shard_count,
            options.shard_size_bytes,
            options.chunk_size_bytes,
            options.upload_bytes_per_s if is_joiner else options.origin_upload_bytes_per_s,
            behavior,
            is_outbound_only,
            serves_inference=is_joiner and options.serves_inference,
        )
        self._participants[connection.peer_id] = _Participant(plan, connection, crash_chunk_count)
        return plan

    async def _handle_ready(self, connection: Connection, request: WaitForStart) -> SignedManifest | None:
        self._participants[connection.peer_id].is_ready = True
        self._manifest = self._manifest or request.manifest
        await self._is_started.wait()
        return self._manifest

    def _handle_status(self, connection: Connection, status: StormStatus) -> None:
        entry = self._participants[connection.peer_id]
        entry.held_mask, entry.uploaded_bytes = decode_mask(status.held_bits), status.uploaded_bytes
        is_crash_due = entry.crash_chunk_count is not None and entry.held_mask.bit_count() >= entry.crash_chunk_count
        if is_crash_due and not entry.finished_at_s:
            entry.crash_chunk_count = None
            entry.crash()

    def _handle_finish(self, connection: Connection, message: FetchFinished) -> None:
        entry = self._participants[connection.peer_id]
        if entry.is_ready:
            entry.finished_at_s, entry.commit_s = get_monotonic_s(), message.commit_s

    async def _create_report(self) -> StormReport:
        options, (origin,) = self._options, self._list_participants(Role.PUBLISHER)
        completed = [entry for entry in self._list_honest() if entry.finished_at_s]
        times_s = [entry.finished_at_s - self._started_at_s for entry in completed if entry.finished_at_s]
        live = [entry for entry in self._participants.values() if entry.is_ready and not entry.connection.is_closed]
        calls = [entry.connection.call(GetUsage(), CALL_TIMEOUT_S) for entry in live]
        usages = dict(zip(live, await asyncio.gather(*calls), strict=True))
        verdicts = await asyncio.gather(*(entry.connection.call(VerifyCache(), CALL_TIMEOUT_S) for entry in completed))
        await self._registry.convictions.refresh()
        convicted = [entry for key, entry in self._participants.items() if key in self._registry.convictions.rows]
        tampering_count = sum(entry.plan.behavior == "tamper" for entry in convicted)
        downloaded_bytes = sum(usage.downloaded_bytes for usage in usages.values())
        cpu_s = sum(usage.cpu_s for entry, usage in usages.items() if entry.connection.peer_role != Role.REPLICA)
        return StormReport(
            honest_count=options.honest_count,
            completed_count=len(completed),
            verified_cache_count=sum(verdicts),
            last_s=max(times_s) if len(completed) == options.honest_count else None,
            median_s=statistics.median(times_s) if times_s else None,
            lower_bound_s=options.compute_lower_bound_s(self._origin_lost_at_s),
            origin_copies=usages.get(origin, origin).uploaded_bytes / options.file_size_bytes,
            origin_lost_at_s=self._origin_lost_at_s,
            convicted_tampering_count=tampering_count,
            convicted_other_count=len(convicted) - tampering_count,
            download_ratio=downloaded_bytes / (options.joiner_count * options.file_size_bytes),
            cpu_s_per_gib=cpu_s * (1 << 30) / max(1, downloaded_bytes),
            peak_rss_bytes=max((usages[entry].peak_rss_bytes for entry in completed), default=0),
            max_commit_s=max((entry.commit_s for entry in completed), default=None),
            restart_s=await self._measure_restart(completed[0]) if completed else None,
        )

    async def _measure_restart(self, entry: _Participant) -> float | None:
        entry.finished_at_s, killed_at_s = None, get_monotonic_s()
        entry.crash()
        await self._wait_until(lambda: bool(entry.finished_at_s), RESTART_TIMEOUT_S)
        return entry.finished_at_s and entry.finished_at_s - killed_at_s


def _assign_faults(options: StormOptions) -> list[tuple[Behavior, bool, int | None]]:
    """Return each joiner's behavior, whether it is outbound-only, and the chunk count at which it crashes."""
    generator = random.Random(options.seed)
    behaviors: list[Behavior] = ["honest"] * options.honest_count
    behaviors += ["tamper"] * options.tampering_count
    behaviors += ["stall"] * options.stalling_count
    outbound_indices = set(generator.sample(range(options.joiner_count), options.outbound_only_count))
    assignments = [
        (
            behavior,
            index in outbound_indices,
            generator.randrange(options.chunk_count) if index < options.crash_count else None,
        )
        for index, behavior in enumerate(behaviors)
    ]
    generator.shuffle(assignments)
    return assignments
