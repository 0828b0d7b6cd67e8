"""The routes that describe the models."""

import asyncio
import contextlib
from typing import Any

from aiohttp import web

from shardex.errors import NotFoundError
from shardex.gateway.frontend.responses import create_json_response
from shardex.gateway.frontend.scheduler_links import SchedulerLinks
from shardex.gateway.frontend.tokenizer_cache import TokenizerCache
from shardex.gateway.streams.local import LocalScheduler
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.registry.manifest_use import ManifestUseReporter
from shardex.registry.records import ApiKeyRecord


class ModelRoutes:
    def __init__(
        self,
        node: Node,
        scheduler: LocalScheduler,
        tokenizers: TokenizerCache,
        coverage: Coverage,
        links: SchedulerLinks,
    ) -> None:
        self.use_reporter = ManifestUseReporter(node.registry, node.node_id)
        self._node = node
        self._scheduler = scheduler
        self._tokenizers = tokenizers
        self._coverage = coverage
        self._links = links

    async def list_models(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        return create_json_response({"object": "list", "data": self.describe_models()})

    async def get_model(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        return create_json_response(self._describe_model(self.resolve_model(request.match_info["name"])))

    def describe_models(self) -> list[dict[str, Any]]:
        return [self._describe_model(manifest) for manifest in self._list_manifests()]

    def summarize_models(self) -> list[dict[str, Any]]:
        """Like `describe_models`, without `context_length`, which takes a search."""
        return [self._summarize_model(manifest) for manifest in self._list_manifests()]

    def _describe_model(self, manifest: VerifiedManifest) -> dict[str, Any]:
        return self._summarize_model(manifest) | {"context_length": self._scheduler.get_context_length(manifest)}

    def _list_manifests(self) -> list[VerifiedManifest]:
        names = {manifest.content.name for manifest in self._node.registry.list_current_manifests()}
        manifests = filter(None, map(self._select_manifest, sorted(names)))
        return [manifest for manifest in manifests if not self._node.trust.is_revoked(manifest)]

    async def wait_for_renewal(self) -> None:
        """A lease that expired during a pause of this process is being renewed, so wait until the recovery ends."""
        if not self._node.trust.has_lease and (timeout_s := self._scheduler.get_recovery_s()):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._node.link.wait_for_lease(), timeout_s)

    def resolve_model(self, name: str) -> VerifiedManifest:
        """Return the manifest of a model that may be used at this instant."""
        manifest = self._select_manifest(name)
        if manifest is None:
            raise NotFoundError(f"model={name!r} is not published; see GET /v1/models")
        self._node.trust.require(manifest)
        return manifest

    def _select_manifest(self, name: str) -> VerifiedManifest | None:
        """While a name moves, prefer the new manifest once it can be served."""
        registry, trust = self._node.registry, self._node.trust
        manifest = registry.get_model(name)
        previous = manifest and registry.get_previous_manifest(registry.models.rows[name])
        if not manifest or not previous or trust.is_revoked(previous):
            return manifest
        if trust.is_revoked(manifest):
            return previous
        return max((manifest, previous), key=self._is_servable)

    def _is_servable(self, manifest: VerifiedManifest) -> bool:
        return bool(self._list_scheduler_ids(manifest))

    def _list_scheduler_ids(self, manifest: VerifiedManifest) -> list[str]:
        """Return the schedulers with a chain to which this gateway can send a request of the model."""
        if not self._tokenizers.is_loaded(manifest):
            return []
        counts, outages = self._coverage.count_chains(manifest), self._node.registry.outages.rows
        other_ids = [each for each, count in counts.items() if count and each != self._node.node_id]
        own_ids = [self._node.node_id] if self._scheduler.is_servable(manifest.manifest_id) else []
        return own_ids + [
            each for each in other_ids if each not in outages and self._links.get_link(each).is_reachable()
        ]

    def _has_working_scheduler(self, manifest: VerifiedManifest) -> bool:
        def is_failing(scheduler_id: str) -> bool:
            if scheduler_id == self._node.node_id:
                return self._scheduler.is_failing(manifest.manifest_id)
            record = self._node.registry.failures.rows.get(scheduler_id)
            return record is not None and manifest.manifest_id in record.unservable_ids

        return not all(map(is_failing, self._list_scheduler_ids(manifest)))

    def _is_blocked(self, manifest: VerifiedManifest) -> bool:
        return self._scheduler.is_blocked(manifest, self._tokenizers.has_default_penalty(manifest))

    def _summarize_model(self, manifest: VerifiedManifest) -> dict[str, Any]:
        content = manifest.content
        return {
            "id": content.name,
            "object": "model",
            "created": int(self._node.registry.models.rows[content.name].published_at_s),
            "owned_by": content.signer_id,
            "manifest_id": manifest.manifest_id,
            "is_servable": self._has_working_scheduler(manifest) and not self._is_blocked(manifest),
            "model_context_length": content.architecture.context_length,
            "kv_dtype": content.contract.get_kv_dtype(),
            "vocabulary_size": content.architecture.vocabulary_size,
            "credit_per_token": content.credit_per_token * len(content.blocks),
            "holder_counts": self._coverage.count_holders(manifest),
        }
