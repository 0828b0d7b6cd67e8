"""Names the cause of each outage or delay that this gateway can observe."""

import collections
import enum
import functools
import time
from collections.abc import Callable, Collection
from typing import Any, Literal

from msgspec import Struct

from shardex.accounting.overview import OverviewReader
from shardex.errors import UnavailableError
from shardex.gateway.prober import MAX_FAILED_PROBE_COUNT, PROBE_TIMEOUT_S, ServiceProber
from shardex.gateway.streams.local import LocalScheduler
from shardex.node.replication import GetRedundancy
from shardex.node.runtime import Node
from shardex.registry.records import BlockId, OutageCause
from shardex.registry.registry import Registry
from shardex.registry.replicas import list_holders
from shardex.registry.undecided_jobs import RECENT_UNDECIDED_AGE_S, split_job_key
from shardex.tasks import run_periodically, run_together
from shardex.trust.identity import Role

UPDATE_INTERVAL_S = 2.0
MAX_CHECK_AGE_S = 30.0
MAX_BACKLOG_S = 10.0
MAX_SETTLEMENT_STALL_S = 30.0
_OUTAGE_DESCRIPTIONS = {
    OutageCause.STOPPED: "was stopped",
    OutageCause.SILENT: "does not answer",
    OutageCause.UNREADY: "has no trust lease, or cannot write to the store",
    OutageCause.UNREACHABLE: "is unreachable for most of its members",
    OutageCause.NO_REPLICA: "reaches no replica",
}


class Cause(enum.StrEnum):
    NO_LEASE = enum.auto()
    STORE_UNAVAILABLE = enum.auto()
    STORE_NODE_UNRESPONSIVE = enum.auto()
    COORDINATOR_UNRESPONSIVE = enum.auto()
    GATEWAY_DOWN = enum.auto()
    REPLICA_UNRESPONSIVE = enum.auto()
    REPLICA_BACKLOG = enum.auto()
    CHECKS_DELAYED = enum.auto()
    CHECKS_UNDECIDED = enum.auto()
    SETTLEMENT_STALLED = enum.auto()
    MODEL_UNAVAILABLE = enum.auto()
    COPIES_MISSING = enum.auto()
    DATA_LOST = enum.auto()


class Problem(Struct):
    cause: Cause
    description: str
    node_ids: list[str] = []
    models: list[str] = []  # The names of those that it slows or stops.


class Health(Struct):
    state: Literal["ok", "degraded", "down"]
    description: str
    problems: list[Problem]

    @property
    def are_checks_delayed(self) -> bool:
        return any(
            problem.cause == Cause.CHECKS_DELAYED
            or (problem.cause in (Cause.REPLICA_UNRESPONSIVE, Cause.REPLICA_BACKLOG) and problem.models)
            for problem in self.problems
        )


class HealthMonitor:
    """`describe_models` returns the items of GET /v1/models, without `context_length`."""

    def __init__(
        self, node: Node, scheduler: LocalScheduler, describe_models: Callable[[], list[dict[str, Any]]]
    ) -> None:
        self._node = node
        self._scheduler = scheduler
        self._replicas = scheduler.get_replica_prober()
        self._coordinators = ServiceProber(node.registry, Role.COORDINATOR, node.link.pool.connections, GetRedundancy())
        self._describe_models = describe_models
        self.is_store_readable = True
        self._store_failure_counts: dict[str, int] = {}  # Of consecutive probes, by a store node's address.
        self._oldest_check_age_s = 0.0
        self._overview = OverviewReader(node.store)
        self._settlement_stall_s = 0.0
        self._causes: set[Cause] = set()
        for cause in Cause:
            is_present = functools.partial(self._has_cause, cause)
            node.metrics.add(f"health_{cause}", f"1 while /v1/status reports cause={cause}.", is_present)
        node.metrics.add("oldest_check_seconds", "Age of the co-op's oldest check.", lambda: self._oldest_check_age_s)

    @property
    def are_services_responsive(self) -> bool:
        """Whether every coordinator and replica answered its latest probe."""
        return self._coordinators.have_all_responded and self._replicas.have_all_responded

    async def run(self) -> None:
        await run_together(
            self._coordinators.run(),
            run_periodically(self._update_metrics, UPDATE_INTERVAL_S),
            run_periodically(self._probe_store_nodes, UPDATE_INTERVAL_S),
        )

    def assess_health(self) -> Health:
        models = self._describe_models()
        problems = [*self._list_outages(), *self._list_audit_problems(), *self._list_storage_problems()]
        is_stopped = any(problem.cause in (Cause.NO_LEASE, Cause.STORE_UNAVAILABLE) for problem in problems)
        if not is_stopped and (unavailable := [model for model in models if not model["is_servable"]]):
            problems.append(_describe_unavailable_models(unavailable))
            is_stopped = len(unavailable) == len(models)
        self._causes = {problem.cause for problem in problems}
        if not problems and not models:
            return Health("ok", "The services are running, but no model is published.", [])
        if not problems:
            return Health("ok", "Requests are served, and checks keep up.", [])
        return Health("down" if is_stopped else "degraded", " ".join(each.description for each in problems), problems)

    def _has_cause(self, cause: Cause) -> bool:
        return cause in self._causes

    def _list_outages(self) -> list[Problem]:
        problems = []
        if not self.is_store_readable:
            problems.append(Problem(Cause.STORE_UNAVAILABLE, "The store does not answer, so requests are refused."))
        elif self._scheduler.is_store_failing():
            description = "The store refuses writes and may be full, so requests are refused."
            problems.append(Problem(Cause.STORE_UNAVAILABLE, description))
        if node_ids := sorted(self._coordinators.unresponsive_ids):
            description = f"No answer from coordinator {_format_node_ids(node_ids)}."
            if len(node_ids) == len(self._node.registry.list_services(Role.COORDINATOR)):
                description += " No other coordinator renews trust leases."
            problems.append(Problem(Cause.COORDINATOR_UNRESPONSIVE, description, node_ids))
        if not problems and (stall_s := self._settlement_stall_s) > MAX_SETTLEMENT_STALL_S:
            description = f"No credit has settled or been refunded for {stall_s:.0f} s; see the coordinators' logs."
            problems.append(Problem(Cause.SETTLEMENT_STALLED, description))
        if not self._node.trust.has_lease:
            problems.append(Problem(Cause.NO_LEASE, "This gateway has no trust lease, so it refuses requests."))
        outages = self._node.registry.outages.rows
        for cause in sorted({outage.cause for outage in outages.values()}):
            node_ids = sorted(node_id for node_id, outage in outages.items() if outage.cause == cause)
            state = _OUTAGE_DESCRIPTIONS[cause]
            description = f"Gateway {_format_node_ids(node_ids)} {state}; other gateways take its partitions."
            problems.append(Problem(Cause.GATEWAY_DOWN, description, node_ids))
        return problems

    def _list_audit_problems(self) -> list[Problem]:
        registry, problems = self._node.registry, []
        manifests = {manifest.manifest_id: manifest.content for manifest in registry.list_current_manifests()}
        if node_ids := sorted(lost_ids := self._replicas.unresponsive_ids):
            names = sorted(
                content.name
                for manifest_id, content in manifests.items()
                if any(
                    set(list_holders(registry, manifest_id, i, lost_ids)) <= lost_ids
                    for i in range(len(content.blocks))
                )
            )
            effect = f"checks of {_format_list(names)} wait" if names else "other replicas check every block"
            description = f"No answer from replica {_format_node_ids(node_ids)}; {effect}."
            problems.append(Problem(Cause.REPLICA_UNRESPONSIVE, description, node_ids, names))
        for replica_id, backlogs_s in sorted(self._replicas.responses.items()):
            delays_s = {manifests[key].name: delay_s for key, delay_s in backlogs_s.items() if key in manifests}
            if names := sorted(name for name, delay_s in delays_s.items() if delay_s > MAX_BACKLOG_S):
                description = (
                    f"Replica {_format_node_ids([replica_id])} is {max(delays_s.values()):.0f} s behind "
                    f"on checks of {_format_list(names)}."
                )
                problems.append(Problem(Cause.REPLICA_BACKLOG, description, [replica_id], names))
        if self._oldest_check_age_s > MAX_CHECK_AGE_S:
            description = f"The oldest check has waited {self._oldest_check_age_s:.0f} s"
            if not any(problem.models for problem in problems):
                description += " for a member's evidence, or for its gateway"
            problems.append(Problem(Cause.CHECKS_DELAYED, description + "."))
        return problems + list_undecided_problems(registry)

    def _list_storage_problems(self) -> list[Problem]:
        reports, problems = self._coordinators.responses.values(), []
        manifests = sorted({manifest for report in reports for manifest in report.lost_manifests})
        names = sorted({name for name, _ in manifests})
        labels = [f"{name} (manifest {manifest_id[:12]})" for name, manifest_id in manifests]
        losses = [f"files of {_format_list(labels)}"] if labels else []
        if count := max((report.lost_segment_count for report in reports), default=0):
            losses.append(f"{count} segments of receipts")
        if count := max((report.lost_evidence_count for report in reports), default=0):
            losses.append(f"the evidence of {count} convictions")
        if losses:
            problems.append(Problem(Cause.DATA_LOST, f"No service has a copy of {'; '.join(losses)}.", models=names))
        addresses = [each for each, count in self._store_failure_counts.items() if count > MAX_FAILED_PROBE_COUNT]
        if addresses and self.is_store_readable:
            description = f"No answer from store node {_format_list(addresses)}, so stop no other; see its log."
            problems.append(Problem(Cause.STORE_NODE_UNRESPONSIVE, description))
        # An unresponsive service is the cause that the operator must act on, and has a problem of its own.
        if self.are_services_responsive and any(report.is_degraded for report in reports):
            description = "Some receipts, models or evidence lack a verified copy, so replace no disk yet."
            problems.append(Problem(Cause.COPIES_MISSING, description))
        return problems

    async def _update_metrics(self) -> None:
        await self._probe_store()
        self.assess_health()

    async def _probe_store_nodes(self) -> None:
        addresses = await self._node.store.find_unresponsive_nodes(PROBE_TIMEOUT_S)
        self._store_failure_counts = {each: self._store_failure_counts.get(each, 0) + 1 for each in addresses}

    async def _probe_store(self) -> None:
        try:
            ages = await self._overview.read_ages()
        except UnavailableError:
            self.is_store_readable = False
            return
        self.is_store_readable, self._settlement_stall_s = True, ages.settlement_stall_s
        self._oldest_check_age_s = ages.oldest_check_age_s


def list_undecided_problems(registry: Registry) -> list[Problem]:
    """Return one problem for each block of a current model with recent undecided jobs of unconvicted members."""
    manifests = {manifest.manifest_id: manifest.content for manifest in registry.list_current_manifests()}
    member_ids: dict[BlockId, list[str]] = collections.defaultdict(list)  # One per job.
    oldest_s, problems = time.time() - RECENT_UNDECIDED_AGE_S, []
    for key, row in registry.undecided_jobs.rows.items():
        is_recent = row.recorded_at_s > oldest_s and row.block.manifest_id in manifests
        if is_recent and (member_id := split_job_key(key)[0]) not in registry.convictions.rows:
            member_ids[row.block].append(member_id)
    for block, block_member_ids in sorted(member_ids.items()):
        manifest, node_ids = manifests[block.manifest_id], sorted(set(block_member_ids))
        description = (
            f"Checks of block {block.block_index} of {manifest.name} left {len(block_member_ids)} jobs of member "
            f"{_format_node_ids(node_ids)} undecided and unpaid."
        )
        if manifest.contract.is_kv_int16:
            description += f" Publish {manifest.name} again with --kv-dtype float32."
        problems.append(Problem(Cause.CHECKS_UNDECIDED, description, node_ids, [manifest.name]))
    return problems


def _describe_unavailable_models(models: list[dict[str, Any]]) -> Problem:
    descriptions = []
    if names := [model["id"] for model in models if not all(model["holder_counts"])]:
        descriptions.append(f"No complete chain of members holds {_format_list(names)}.")
    if names := [model["id"] for model in models if all(model["holder_counts"])]:
        faults = "do not answer, fail every request or await checks, or no replica has the memory to check them"
        descriptions.append(f"The holders of {_format_list(names)}, or their gateway, {faults}.")
    return Problem(Cause.MODEL_UNAVAILABLE, " ".join(descriptions), models=[model["id"] for model in models])


def _format_node_ids(node_ids: Collection[str]) -> str:
    return _format_list([node_id[:12] for node_id in node_ids])


def _format_list(names: list[str], max_count: int = 3) -> str:
    return ", ".join(names[:max_count]) + (f" and {len(names) - max_count} more" if len(names) > max_count else "")
