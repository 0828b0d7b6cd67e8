"""A whole co-op as processes on this machine."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from pathlib import Path
from typing import Any, NoReturn

from msgspec import convert
from msgspec.structs import replace

from shardex.accounting.operations import grant_credit, has_grant
from shardex.clock import get_monotonic_s
from shardex.cluster.client import provision_publisher
from shardex.cluster.description import (
    CLUSTER_FILE_NAME,
    PUBLISHER_DIRECTORY_NAME,
    ClusterDescription,
    ModelDescription,
    NodeDescription,
    read_cluster_file,
    write_cluster_file,
)
from shardex.cluster.limits import compute_member_limits
from shardex.cluster.members import list_member_settings, needs_invitation, start_members
from shardex.cluster.operator import Operator
from shardex.cluster.options import LocalClusterOptions, save_options
from shardex.cluster.processes import NodeGroup, PortAllocator, open_node_group
from shardex.cluster.published_models import PublishedModels
from shardex.cluster.readiness import find_unmet_condition, find_unreached_service
from shardex.cluster.services import OPERATOR_DIRECTORY_NAME, provision_services, replace_revoked_services, start_store
from shardex.coordinator.placement.model import MIN_HOLDER_COUNT
from shardex.coordinator.placement.rosters import RosterPublisher
from shardex.errors import InvalidInputError, RevokedError, UnavailableError
from shardex.manifest.schema import DEFAULT_KV_DTYPE, STANDIN_KV_DTYPE
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.checkpoints.packing import PackingOptions
from shardex.model.kernels.launch import load_kernels
from shardex.model.standin import get_standin_name, write_standin
from shardex.node.publishing import publish_model
from shardex.node.runtime import Node, open_node
from shardex.registry.access import add_api_key, expire_uncertain_access, find_api_key, generate_api_key
from shardex.registry.records import ServiceRecord
from shardex.registry.registry import Registry
from shardex.tasks import run_together
from shardex.trust.identity import Role

__all__ = ["LocalCluster", "LocalClusterOptions", "start_local_cluster"]

logger = logging.getLogger(__name__)

USER_ACCOUNT_ID = "local"
ADMIN_ACCOUNT_ID = "admin"
INITIAL_CREDIT = 10**15
STORE_TIMEOUT_S = 60.0
STALL_TIMEOUT_S = 600.0
_POLL_INTERVAL_S = 0.1
_LOG_INTERVAL_S = 3.0
_INVITATION_VALIDITY_S = 3600.0


class LocalCluster:
    """Created by `start_local_cluster`."""

    def __init__(self, options: LocalClusterOptions, group: NodeGroup, operator: Operator, registry: Registry) -> None:
        self.options = options
        self.cluster_path = options.data_directory / CLUSTER_FILE_NAME
        self.registry = registry  # Call `refresh` before reading its mirrors.
        self.operator = operator
        self.description = _load_keys(operator)
        self.description.nodes = group.nodes
        self._group = group

    def list_nodes(self, role: Role) -> list[NodeDescription]:
        return [node for node in self.description.nodes if node.role == role]

    async def add_member(self, behavior: str = "", **settings: Any) -> NodeDescription:
        """Start one more member, with these configuration keys. Do not wait for it to become active."""
        index = len(self.list_nodes(Role.MEMBER))
        (node,) = await self._start_members({index: {**self._get_member_settings(), **settings, "behavior": behavior}})
        write_cluster_file(self.cluster_path, self.description)
        return node

    async def stop_node(self, node: NodeDescription) -> None:
        """Stop a node gracefully, unless it has already ended."""
        await self._group.stop_nodes([Path(node.data_dir)])

    async def restart_node(self, node: NodeDescription) -> None:
        await self.stop_node(node)
        self._group.spawn_process(node)
        write_cluster_file(self.cluster_path, self.description)

    async def wait_until_ready(self) -> None:
        """Wait until every model is servable and every member is active or convicted."""
        rosters = RosterPublisher(self.registry, lambda: None)
        await self._wait_for_conditions(lambda: find_unmet_condition(self.registry, rosters, self.description))

    async def _wait_for_conditions(self, find_condition: Callable[[], Awaitable[str | None]]) -> None:
        previous_condition = None
        logged_at_s = changed_at_s = get_monotonic_s()
        while True:
            started_at_s = get_monotonic_s()
            try:
                condition = await find_condition()
            except UnavailableError as error:
                condition = str(error)
            if condition is None:
                return
            now_s = get_monotonic_s()
            if condition != previous_condition:
                previous_condition, changed_at_s = condition, now_s
            elif now_s - changed_at_s > STALL_TIMEOUT_S:
                raise UnavailableError(f"no progress for {STALL_TIMEOUT_S:g} s: {condition}")
            if now_s - logged_at_s > _LOG_INTERVAL_S:
                logger.info("Waiting: %s", condition)
                logged_at_s = now_s
            await asyncio.sleep(max(_POLL_INTERVAL_S, now_s - started_at_s))

    async def _start(self, services: dict[Path, ServiceRecord], model_directories: dict[str, Path]) -> None:
        services = replace_revoked_services(self.operator, self.registry, services)
        await self._initialize_store(list(services.values()))
        for directory, service in services.items():
            self._group.start_node(service.address.node_id, service.role, directory)
        self.description.api_urls = [service.api_url for service in services.values() if service.api_url]
        if any(url.startswith("https:") for url in self.description.api_urls):
            self.description.api_authority_pem = self.operator.api_authority.create_root_pem()
        await asyncio.to_thread(load_kernels)  # A replica's first start compiles them, which no timeout may include.
        await self._publish_models(model_directories)
        options, member_count = self.options, self._count_members()
        logger.info("Starting %d members", member_count)
        settings = list_member_settings(
            member_count, options.outbound_only_count, options.behaviors, self._get_member_settings()
        )
        await self._start_members(dict(enumerate(settings)))
        await self.wait_until_ready()
        await self._wait_for_conditions(lambda: find_unreached_service(self.description))
        write_cluster_file(self.cluster_path, self.description)

    async def _initialize_store(self, services: list[ServiceRecord]) -> None:
        """Register the services before they start, so that the partition among replicas never changes."""
        registry, description = self.registry, self.description
        rows = {service.address.node_id: service for service in services}
        await registry.services.write(rows, registry.services.rows.keys() - rows.keys())
        if self.options.replica_budget is not None:
            await registry.save_settings(replace(registry.get_settings(), replica_budget=self.options.replica_budget))
        await expire_uncertain_access(registry)  # A coordinator would otherwise expire the keys after this check.
        await registry.refresh()
        description.api_key = await self._ensure_api_key(description.api_key, USER_ACCOUNT_ID)
        description.admin_key = await self._ensure_api_key(description.admin_key, ADMIN_ACCOUNT_ID)
        _save_keys(self.operator.path, description)
        for account_id in (USER_ACCOUNT_ID, ADMIN_ACCOUNT_ID):
            grant_id = f"initial-{account_id}"
            if not await has_grant(registry.store, grant_id):  # A repeated grant would wait for the ledger's migration.
                await grant_credit(registry.store, account_id, INITIAL_CREDIT, grant_id)

    async def _ensure_api_key(self, saved_key: str, account_id: str) -> str:
        """Return `saved_key` if the store accepts it, and otherwise a new key: it may have been deleted on purpose."""
        record = find_api_key(self.registry, saved_key)
        if record and (record.expires_at_s is None or time.time() < record.expires_at_s):
            return saved_key
        if saved_key:
            logger.warning("The saved key of account %s was deleted or has expired; creating a new one", account_id)
        api_key = generate_api_key()
        await add_api_key(self.registry, api_key, account_id, is_admin=account_id == ADMIN_ACCOUNT_ID)
        return api_key

    async def _publish_models(self, model_directories: dict[str, Path]) -> None:
        directory = self.operator.path / PUBLISHER_DIRECTORY_NAME
        async with open_node(await provision_publisher(self.operator, self.registry, directory), directory) as node:
            await self.registry.refresh()
            logger.info("Publishing %d model(s)", len(model_directories))
            published = PublishedModels(self.options.data_directory, self.registry, node)
            results = await asyncio.gather(
                *(self._publish_model(node, published, name, path) for name, path in model_directories.items())
            )
        self.description.models = [model for model in results if model]
        await self.registry.refresh()

    async def _publish_model(
        self, node: Node, published: PublishedModels, name: str, directory: Path
    ) -> ModelDescription | None:
        previous = self.registry.get_model(name)
        # Another contract would give another manifest.
        wire_dtype = previous.content.contract.wire_dtype if previous else None
        options = PackingOptions(
            quantization=self.options.quantization,
            wire_dtype=wire_dtype,
            kv_dtype=DEFAULT_KV_DTYPE if name in self.options.models else STANDIN_KV_DTYPE,
            previous=previous.content if previous else None,
        )
        if self.options.draft_model and name in self.options.models:
            draft_directory = await asyncio.to_thread(
                resolve_model_directory, self.options.get_model_source(self.options.draft_model)
            )
            options = options._replace(draft_directory=draft_directory)
        if reason := await published.find_skip_reason(name, directory, options):
            logger.warning("Not serving %s as %s: %s; `shardex publish` publishes it again", directory, name, reason)
            return None
        try:
            manifest = await publish_model(node, directory, name, options, is_immediate=True)
        except RevokedError as error:
            logger.warning("Not serving %s: %s", name, error)
            return None
        published.record_manifest(manifest)
        return ModelDescription(name, manifest.manifest_id, str(directory), manifest.content.signer_id)

    def _count_members(self) -> int:
        options = self.options
        manifests = [manifest.content for manifest in self.registry.list_current_manifests()]
        # Of a moving name's two manifests, only the earlier one must be held.
        block_count = sum({manifest.name: len(manifest.blocks) for manifest in reversed(manifests)}.values())
        if options.member_count is None:
            previous_count = len(self._group.list_directories(Role.MEMBER))
            return max(MIN_HOLDER_COUNT * block_count, previous_count)
        if options.member_count < block_count:
            raise InvalidInputError(f"--members {options.member_count} is less than the {block_count} blocks to hold")
        return options.member_count

    def _get_member_settings(self) -> dict[str, Any]:
        manifests = [manifest.content for manifest in self.registry.list_current_manifests()]
        max_cores = convert(self.options.node_settings.get("max_cores"), int | None, strict=False)
        return {
            **compute_member_limits(self._count_members(), manifests, max_cores),
            **self.options.node_settings,
            "coordinators": self.operator.config.coordinators,
            "drift": self.options.drift,
        }

    async def _start_members(self, settings_by_index: Mapping[int, Mapping[str, Any]]) -> list[NodeDescription]:
        indexes = [index for index in settings_by_index if needs_invitation(self._group, index)]
        invitations = await self.operator.create_invitations(
            self.registry, Role.MEMBER, len(indexes), _INVITATION_VALIDITY_S
        )
        return await start_members(self._group, settings_by_index, dict(zip(indexes, invitations, strict=True)))


@contextlib.asynccontextmanager
async def start_local_cluster(options: LocalClusterOptions) -> AsyncIterator[LocalCluster]:
    """Start or resume a co-op, wait until it is ready, and stop every node on exit."""
    options = replace(options, data_directory=options.data_directory.absolute())
    cluster_path = options.data_directory / CLUSTER_FILE_NAME
    async with contextlib.AsyncExitStack() as resources:
        group = await resources.enter_async_context(open_node_group(options.data_directory))
        _delete_cluster_file(cluster_path)  # Its presence means that this run is ready.
        resources.callback(_delete_cluster_file, cluster_path)
        ports = PortAllocator()
        operator, services = provision_services(group, options, ports, start_store(group, options, ports))
        model_directories = await _prepare_model_directories(options)
        registry = await _connect_to_store(operator, group, resources)
        cluster = LocalCluster(options, group, operator, registry)
        await run_together(cluster._start(services, model_directories), _watch_processes(group))
        save_options(options)
        yield cluster


async def _prepare_model_directories(options: LocalClusterOptions) -> dict[str, Path]:
    directories = {
        name: await asyncio.to_thread(resolve_model_directory, options.get_model_source(name))
        for name in options.models
    }
    for index in range(options.get_standin_count()):
        name = get_standin_name(index)
        directories[name] = options.data_directory / "models" / name
        await asyncio.to_thread(write_standin, directories[name], options.standin, index)
    return {name: directory.absolute() for name, directory in directories.items()}


async def _connect_to_store(operator: Operator, group: NodeGroup, resources: contextlib.AsyncExitStack) -> Registry:
    deadline_s = get_monotonic_s() + STORE_TIMEOUT_S
    while True:
        try:
            return await resources.enter_async_context(operator.open_registry(can_upgrade=True))
        except UnavailableError:
            group.require_running()
            if get_monotonic_s() > deadline_s:
                raise
            await asyncio.sleep(_POLL_INTERVAL_S)


async def _watch_processes(group: NodeGroup) -> NoReturn:
    while True:
        group.require_running()
        await asyncio.sleep(_POLL_INTERVAL_S)


def _delete_cluster_file(cluster_path: Path) -> None:
    """Keep its keys, which `api-key create --save` may have replaced."""
    operator_directory = cluster_path.parent / OPERATOR_DIRECTORY_NAME
    if cluster_path.exists() and operator_directory.exists():
        _save_keys(operator_directory, read_cluster_file(cluster_path))
    cluster_path.unlink(missing_ok=True)


def _save_keys(operator_directory: Path, description: ClusterDescription) -> None:
    """The API keys outlive a run in the operator's own cluster file."""
    keys = ClusterDescription(api_key=description.api_key, admin_key=description.admin_key)
    write_cluster_file(operator_directory / CLUSTER_FILE_NAME, keys)


def _load_keys(operator: Operator) -> ClusterDescription:
    path = operator.path / CLUSTER_FILE_NAME
    return replace(
        read_cluster_file(path) if path.exists() else ClusterDescription(),
        operator_dir=str(operator.path),
        publisher_dir=str(operator.path / PUBLISHER_DIRECTORY_NAME),
    )
