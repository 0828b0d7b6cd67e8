"""Runs a fault schedule under load on a new local co-op, and records the history."""

import asyncio
import collections
import contextlib
import functools
import logging
import random
import time
from collections.abc import Coroutine, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from shardex.cluster.client import connect_node, provision_publisher
from shardex.cluster.description import NodeDescription
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.node.publishing import publish_model
from shardex.tasks import retry_until_available, run_periodically, run_together
from shardex.testing.faults import disks
from shardex.testing.faults.checkers import REVOCATION_DEADLINE_S
from shardex.testing.faults.history import (
    BlockProbe,
    Event,
    Fault,
    FaultKind,
    Incident,
    Model,
    RecordEvent,
    create_history,
)
from shardex.testing.faults.injector import RECOVERY_TIMEOUT_S, Injector
from shardex.testing.faults.observer import observe_nodes, record_downloads, record_witnessed_members
from shardex.testing.faults.recorder import Recorder, open_recorder
from shardex.testing.faults.report import AFTERMATH_S
from shardex.testing.faults.schedule import PlannedFault
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

logger = logging.getLogger(__name__)

HISTORY_FILE_NAME = "history.jsonl"
# The least time between two losses of a disk that holds archive segments.
ARCHIVE_REPAIR_TIME_S = 35.0
_ARCHIVE_ROLES = (Role.COORDINATOR, Role.REPLICA)
_DISK_LOSSES = (FaultKind.EMPTY_DISK, FaultKind.OLD_DISK, FaultKind.FULL_DISK, FaultKind.KILL_IN_DOWNLOAD)
_REVOCATIONS = (FaultKind.REVOKE, FaultKind.REVOKE_IN_PARTITION)
_OUTAGES = (FaultKind.PAUSE, FaultKind.KILL, FaultKind.POWER_CUT)
_VOLUNTEER_FAULTS = (*_OUTAGES, FaultKind.SHARED_OUTAGE, FaultKind.SLOW_CPU, FaultKind.SLOW_UPLINK)
_STORE_LEADER_SHARE = 0.67


class RunOptions(NamedTuple):
    seed: int = 0
    rate_per_s: float = 20.0
    concurrency: int = 3  # Faults at once. Only members have several, on different nodes.
    member_count: int = 20  # The two models have 9 blocks.
    replica_budget: float = 0.08
    behaviors: tuple[tuple[int, str], ...] = ((1, "skip=0.05"), (1, "tamper=0.2"))
    node_settings: Mapping[str, str] = {}
    workload_name: str = "short"


async def run_schedule(output_directory: Path, schedule: Sequence[PlannedFault], options: RunOptions) -> Path:
    """Return the path of the history. The nodes' data and logs stay in `output_directory`."""
    cluster_options = LocalClusterOptions(
        output_directory / "co-op",
        standin_count=2,
        member_count=options.member_count,
        gateway_count=2,
        store="etcd",
        replica_budget=options.replica_budget,
        behaviors=options.behaviors,
        node_settings=dict(options.node_settings),
    )
    output_directory.mkdir(parents=True, exist_ok=True)
    with create_history(output_directory / HISTORY_FILE_NAME) as record_event:
        async with (
            start_local_cluster(cluster_options) as cluster,
            open_recorder(cluster.description, record_event) as recorder,
        ):
            await _Run(cluster, recorder, record_event, options).execute_schedule(schedule)
    return output_directory / HISTORY_FILE_NAME


class _Run:
    """The first model stays. The second is revoked, and published again under a new name and signer, repeatedly."""

    def __init__(
        self, cluster: LocalCluster, recorder: Recorder, record_event: RecordEvent, options: RunOptions
    ) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._record_event = record_event
        self._options = options
        self._injector = Injector(cluster, record_event)
        self._fault_slots = asyncio.Semaphore(options.concurrency)
        self._role_locks: dict[Role | None, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._archive_lock, self._revocation_lock = asyncio.Lock(), asyncio.Lock()
        self._selected_ids: set[str] = set()
        self._unprobed_ids = {node.id for node in cluster.list_nodes(Role.MEMBER)}
        self._archive_repaired_at_s = self._observed_until_s = 0.0

    async def execute_schedule(self, schedule: Sequence[PlannedFault]) -> None:
        cluster, recorder = self._cluster, self._recorder
        await recorder.add_models({model.name: Path(model.directory) for model in cluster.description.models})
        await recorder.record_ledger()
        for node in cluster.description.nodes:
            await asyncio.to_thread(disks.save_old_disk, Path(node.data_dir))
        directories = [Path(node.data_dir) for node in cluster.description.nodes if node.role != Role.STORE]
        await run_together(
            self._apply_faults(schedule),
            recorder.send_load(self._options.rate_per_s, self._options.seed, self._options.workload_name),
            recorder.record_health(),
            observe_nodes(cluster.cluster_path, directories, self._record_observation),
            record_downloads(cluster.cluster_path, lambda: recorder.models, self._record_event),
            run_periodically(self._injector.restart_exited_nodes, 1.0),
        )
        logger.info("Reading the ledger")
        await recorder.record_final_state()
        await record_witnessed_members(cluster.cluster_path, self._record_event)

    def _record_observation(self, event: Event) -> None:
        if isinstance(event, BlockProbe):
            self._unprobed_ids.discard(event.member_id)
        self._record_event(event)

    async def _wait_for_observer(self) -> None:
        """The observer can ask a cut-off member only over a connection that precedes the partition."""
        while self._unprobed_ids - self._cluster.registry.convictions.rows.keys():
            await asyncio.sleep(0.1)

    async def _apply_faults(self, schedule: Sequence[PlannedFault]) -> None:
        await self._wait_for_recovery(self._wait_for_observer(), "the observer")
        await asyncio.sleep(AFTERMATH_S)
        async with asyncio.TaskGroup() as tasks:
            for number, planned in enumerate(schedule, 1):
                tasks.create_task(self._apply_fault(number, planned))
        await asyncio.sleep(self._observed_until_s - time.monotonic())
        await self._wait_for_recovery(self._cluster.wait_until_ready(), "some member or model")

    async def _apply_fault(self, number: int, planned: PlannedFault) -> None:
        async with contextlib.AsyncExitStack() as resources:
            if planned.role != Role.MEMBER or planned.kind not in _VOLUNTEER_FAULTS:
                await resources.enter_async_context(self._role_locks[planned.role])
            if planned.kind in _REVOCATIONS:
                await resources.enter_async_context(self._revocation_lock)
            if planned.role in _ARCHIVE_ROLES and planned.kind in _DISK_LOSSES:
                await resources.enter_async_context(self._archive_lock)
                await asyncio.sleep(self._archive_repaired_at_s - time.monotonic())
                resources.callback(self._start_archive_repair_time)
            await resources.enter_async_context(self._fault_slots)
            nodes = await self._select_nodes(planned)
            self._selected_ids.update(node.id for node in nodes)
            resources.callback(self._selected_ids.difference_update, [node.id for node in nodes])
            logger.info("Fault %d: %s %s", number, planned.kind, " ".join(Path(node.data_dir).name for node in nodes))
            if planned.kind == FaultKind.SHARED_OUTAGE:
                planned = planned._replace(kind=random.Random(planned.seed).choice(_OUTAGES))
            async with asyncio.TaskGroup() as tasks:
                for node in nodes:
                    tasks.create_task(self._injector.apply_fault(planned, node))
                if planned.kind in _REVOCATIONS:
                    tasks.create_task(self._revoke_model(is_sole_fault=not nodes))
            await asyncio.sleep(AFTERMATH_S)
            if planned.kind in _REVOCATIONS:
                await self._wait_for_recovery(retry_until_available(self._publish_successor), "publishing")
            if self._options.concurrency == 1:  # The next fault's cost is then its own.
                await self._wait_for_recovery(self._cluster.wait_until_ready(), "some member or model")

    def _start_archive_repair_time(self) -> None:
        self._archive_repaired_at_s = time.monotonic() + ARCHIVE_REPAIR_TIME_S

    async def _select_nodes(self, planned: PlannedFault) -> list[NodeDescription]:
        if planned.role is None:
            return []
        if planned.role == Role.MEMBER:
            await retry_until_available(self._cluster.registry.members.refresh)
        generator, preferred_nodes = random.Random(planned.seed), []
        route = await self._recorder.start_long_streams(generator) if planned.role == Role.MEMBER else []
        nodes = {node.id: node for node in self._cluster.list_nodes(planned.role) if node.id not in self._selected_ids}
        if planned.role == Role.STORE and generator.random() < _STORE_LEADER_SHARE:
            preferred_nodes = [node for node in nodes.values() if await self._injector.is_store_leader(node)]
        elif planned.role == Role.MEMBER and planned.kind in (
            *_VOLUNTEER_FAULTS,
            FaultKind.EMPTY_DISK,
            FaultKind.OLD_DISK,
        ):
            preferred_nodes = [nodes[member_id] for member_id in route if member_id in nodes]
            if planned.kind == FaultKind.SHARED_OUTAGE and len(preferred_nodes) > 1:
                start = generator.randrange(len(preferred_nodes) - 1)
                return preferred_nodes[start : start + generator.choice((2, 3))]
        elif planned.role == Role.MEMBER:
            models = self._recorder.models[1:] if planned.kind in _REVOCATIONS else self._recorder.models
            preferred_nodes = [node for node in nodes.values() if self._holds_block(node, models)]
        return [generator.choice(preferred_nodes or list(nodes.values()))] if nodes else []

    def _holds_block(self, node: NodeDescription, models: list[Model]) -> bool:
        record = self._cluster.registry.members.rows.get(node.id)
        return bool(record and record.block and record.block.manifest_id in [model.manifest_id for model in models])

    async def _revoke_model(self, is_sole_fault: bool) -> None:
        await asyncio.sleep(1.0)  # A partition takes effect first.
        fault = Fault(FaultKind.REVOKE, None, "", time.time())
        for model in self._recorder.models[1:]:
            if len(self._recorder.revoked_models) % 2:
                revocation = Revocation(RevocationKind.SIGNER, model.signer_id)
            else:
                revocation = Revocation(RevocationKind.MANIFEST, model.manifest_id)
            await retry_until_available(functools.partial(self._cluster.registry.revoke, revocation))
            self._recorder.record_revocation([model])
        self._observed_until_s = time.monotonic() + REVOCATION_DEADLINE_S + 3
        if is_sole_fault:
            fault.ended_at_s = time.time()
            self._record_event(fault)

    async def _publish_successor(self) -> None:
        cluster, name = self._cluster, f"successor-{len(self._recorder.revoked_models)}"
        model_directory = Path(self._recorder.revoked_models[-1].directory)
        directory = cluster.options.data_directory / "publishers" / name
        config = await provision_publisher(cluster.operator, cluster.registry, directory)
        async with connect_node(config, directory) as publisher:
            await publish_model(publisher, model_directory, name)
        while not (await self._recorder.describe_models()).get(name, {}).get("is_servable"):
            await asyncio.sleep(0.5)
        await self._recorder.add_models({name: model_directory})

    async def _wait_for_recovery(self, coroutine: Coroutine[Any, Any, object], subject: str) -> None:
        try:
            await asyncio.wait_for(coroutine, RECOVERY_TIMEOUT_S)
        except TimeoutError:
            self._record_event(Incident(time.time(), f"{subject} did not recover within {RECOVERY_TIMEOUT_S:g} s"))
