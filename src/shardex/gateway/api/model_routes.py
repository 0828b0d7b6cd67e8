"""The routes that describe the models."""

from typing import Any

from aiohttp import web

from shardex.errors import NotFoundError
from shardex.gateway.api.coverage import Coverage
from shardex.gateway.api.forwarding import Forwarder
from shardex.gateway.api.responses import create_json_response
from shardex.gateway.api.tokenizer_cache import TokenizerCache
from shardex.gateway.engine import Engine
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.records import ApiKeyRecord


class ModelRoutes:
    def __init__(
        self, node: Node, engine: Engine, tokenizers: TokenizerCache, coverage: Coverage, forwarder: Forwarder
    ) -> None:
        self._node = node
        self._engine = engine
        self._tokenizers = tokenizers
        self._coverage = coverage
        self._forwarder = forwarder

    async def list_models(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        return create_json_response({"object": "list", "data": self.describe_models()})

    async def get_model(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        return create_json_response(self._describe_model(resolve_model(self._node, request.match_info["name"])))

    def describe_models(self) -> list[dict[str, Any]]:
        manifests = sorted(self._node.registry.list_current_manifests(), key=lambda manifest: manifest.content.name)
        return [self._describe_model(manifest) for manifest in manifests if not self._node.trust.is_revoked(manifest)]

    def _describe_model(self, manifest: VerifiedManifest) -> dict[str, Any]:
        content = manifest.content
        if self._engine.is_servable(manifest.manifest_id):
            is_servable = self._tokenizers.is_loaded(manifest)
        else:
            is_servable = bool(self._forwarder.list_target_urls(manifest))
        return {
            "id": content.name,
            "object": "model",
            "created": int(self._node.registry.models.rows[content.name].published_at_s),
            "owned_by": content.signer_id,
            "manifest_id": manifest.manifest_id,
            "is_servable": is_servable,
            "context_length": content.architecture.context_length,
            "vocabulary_size": content.architecture.vocabulary_size,
            "credit_per_token": content.credit_per_token * len(content.blocks),
            "holder_counts": self._coverage.count_holders(manifest),
        }


def resolve_model(node: Node, name: str) -> VerifiedManifest:
    """Return the manifest of a model that may be used at this instant."""
    manifest = node.registry.get_model(name)
    if manifest is None:
        raise NotFoundError(f"model={name!r} is not published; see GET /v1/models")
    node.trust.require(manifest)
    return manifest
