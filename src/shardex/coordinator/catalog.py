"""Accepts and hands out manifests."""

import asyncio

from shardex.errors import NotFoundError, UnauthorizedError
from shardex.manifest.schema import SignedManifest
from shardex.manifest.signing import verify_manifest
from shardex.node.messages import GetManifest, ListReplicas, PublishManifest, ResolveModel
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import ENROLLED_ROLES, Role


class CatalogService:
    def __init__(self, endpoint: Endpoint, registry: Registry) -> None:
        self._registry = registry
        endpoint.on_request(GetManifest, self._get_manifest, *ENROLLED_ROLES)
        endpoint.on_request(ResolveModel, self._resolve_model, *ENROLLED_ROLES)
        endpoint.on_request(ListReplicas, self._list_replicas, Role.PUBLISHER)
        endpoint.on_request(PublishManifest, self._publish_manifest, Role.PUBLISHER)

    async def _get_manifest(self, connection: Connection, request: GetManifest) -> SignedManifest:
        manifests = self._registry.manifests
        if request.manifest_id not in manifests.rows:
            await manifests.refresh()
        if request.manifest_id not in manifests.rows:
            raise NotFoundError(f"manifest_id={request.manifest_id} is not published")
        return manifests.rows[request.manifest_id]

    async def _resolve_model(self, connection: Connection, request: ResolveModel) -> str:
        await asyncio.gather(self._registry.models.refresh(), self._registry.manifests.refresh())
        if request.name in self._registry.manifests.rows:
            return request.name
        if model := self._registry.models.rows.get(request.name):
            return model.manifest_id
        raise NotFoundError(f"model={request.name!r} is not published")

    async def _list_replicas(self, connection: Connection, request: ListReplicas) -> list[NodeAddress]:
        await self._registry.services.refresh()
        return [service.address for service in self._registry.list_services(Role.REPLICA)]

    async def _publish_manifest(self, connection: Connection, request: PublishManifest) -> None:
        manifest = verify_manifest(request.signed)
        if manifest.content.signer_id != connection.peer_id:
            raise UnauthorizedError(f"signer_id={manifest.content.signer_id} is not the caller {connection.peer_id}")
        await self._registry.publish(manifest)
