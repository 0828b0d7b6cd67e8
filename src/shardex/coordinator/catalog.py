"""Accepts and hands out manifests."""

import asyncio

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, UnauthorizedError
from shardex.manifest.schema import SignedManifest, VerifiedManifest
from shardex.node.messages import (
    GetManifest,
    GetModelCommandId,
    ListReplicas,
    PublishManifest,
    ResolveModel,
    UnpublishModel,
)
from shardex.registry.coverage import Coverage
from shardex.registry.records import BlockId, ModelRecord
from shardex.registry.registry import Registry
from shardex.store.table import refresh_tables
from shardex.tasks import run_periodically
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import ENROLLED_ROLES, Role, expand_id
from shardex.trust.manifest_signing import verify_manifest

RETIREMENT_POLL_INTERVAL_S = 1.0
RETIREMENT_DELAY_S = 10.0  # For every gateway to learn of the new chain, and to load its tokenizer.
# For a holder to return. Without a limit, a small co-op's members would wait for ever on a chain that lacks one.
ABSENCE_TIMEOUT_S = 600.0


class CatalogService:
    def __init__(self, endpoint: Endpoint, registry: Registry) -> None:
        self._registry = registry
        self._coverage = Coverage(registry)
        self._replaceable_since_s: dict[tuple[ModelRecord, float], float] = {}  # By row and delay.
        endpoint.on_request(GetManifest, self._get_manifest, *ENROLLED_ROLES)
        endpoint.on_request(ResolveModel, self._resolve_model, *ENROLLED_ROLES)
        endpoint.on_request(ListReplicas, self._list_replicas, Role.PUBLISHER)
        endpoint.on_request(GetModelCommandId, self._read_command_id, Role.PUBLISHER)
        endpoint.on_request(PublishManifest, self._publish_manifest, Role.PUBLISHER)
        endpoint.on_request(UnpublishModel, self._unpublish_model, Role.PUBLISHER)

    async def run(self) -> None:
        await run_periodically(self._retire_previous_manifests, RETIREMENT_POLL_INTERVAL_S)

    async def _retire_previous_manifests(self) -> None:
        models, now_s = self._registry.models, get_monotonic_s()
        replaceable = {
            name: (model, delay_s) for name, model in models.rows.items() if (delay_s := self._select_delay_s(model))
        }
        since_s = {key: self._replaceable_since_s.get(key, now_s) for key in replaceable.values()}
        self._replaceable_since_s = since_s
        revisions = dict(models.revisions)
        for name, (model, delay_s) in replaceable.items():
            if now_s - since_s[model, delay_s] >= delay_s:
                await models.compare_and_swap(name, revisions[name], replace(model, previous_manifest_id=""))

    def _select_delay_s(self, model: ModelRecord) -> float | None:
        """Return how long the present state must last before the previous manifest is retired; None to keep it."""
        registry = self._registry
        if not model.previous_manifest_id or not (manifest := registry.get_unrevoked_manifest(model.manifest_id)):
            return None
        if not (previous := registry.get_previous_manifest(model)) or self._is_servable(manifest):
            return RETIREMENT_DELAY_S
        if self._is_servable(previous):
            return None
        blocks = {member.block for member in registry.members.rows.values() if member.is_admitted}
        has_holders = all(
            BlockId(previous.manifest_id, index) in blocks for index in range(len(previous.content.blocks))
        )
        return ABSENCE_TIMEOUT_S if has_holders else RETIREMENT_DELAY_S

    async def _get_manifest(self, connection: Connection, request: GetManifest) -> SignedManifest:
        manifests = self._registry.manifests
        if request.manifest_id not in manifests.rows:
            await manifests.refresh()
        if request.manifest_id not in manifests.rows:
            raise NotFoundError(f"manifest_id={request.manifest_id} is not published")
        return manifests.rows[request.manifest_id]

    async def _resolve_model(self, connection: Connection, request: ResolveModel) -> str:
        tables = self._registry.models, self._registry.manifests, self._registry.revocations
        await asyncio.gather(*(table.refresh() for table in tables))
        # An ID comes first, so that a model's name cannot impersonate it.
        if (manifest_id := expand_id(request.name, self._registry.manifests.rows)) in self._registry.manifests.rows:
            return manifest_id
        if model := self._registry.models.rows.get(request.name):
            previous = self._registry.get_previous_manifest(model)
            return previous.manifest_id if previous and self._registry.is_revoked(model) else model.manifest_id
        raise NotFoundError(f"model={request.name!r} is not published")

    async def _list_replicas(self, connection: Connection, request: ListReplicas) -> list[NodeAddress]:
        await self._registry.services.refresh()
        return [service.address for service in self._registry.list_services(Role.REPLICA)]

    async def _read_command_id(self, connection: Connection, request: GetModelCommandId) -> str:
        return await self._registry.model_commands.read_last_id(request.name, connection.peer_id)

    async def _publish_manifest(self, connection: Connection, request: PublishManifest) -> str:
        manifest = verify_manifest(request.signed)
        if manifest.content.signer_id != connection.peer_id:
            raise UnauthorizedError(f"signer_id={manifest.content.signer_id} is not the caller {connection.peer_id}")
        await refresh_tables(self._registry.store, [self._registry.partitions, self._registry.coverage])
        return await self._registry.publish(manifest, request.is_immediate, self._is_servable, request.command)

    def _is_servable(self, manifest: VerifiedManifest) -> bool:
        return any(self._coverage.count_chains(manifest).values())

    async def _unpublish_model(self, connection: Connection, request: UnpublishModel) -> None:
        await self._registry.unpublish(request.name, connection.peer_id, request.command)
