"""The routes that describe the models."""

import asyncio
import contextlib
from typing import Any

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError
from shardex.gateway.frontend.context_limits import ContextLimits
from shardex.gateway.frontend.forwarding import Forwarder
from shardex.gateway.frontend.responses import create_json_response
from shardex.gateway.frontend.tokenizer_cache import TokenizerCache
from shardex.gateway.scheduler.engine import Engine
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.registry.manifest_use import ManifestUseReporter
from shardex.registry.records import ApiKeyRecord
from shardex.registry.replicas import list_holders

MAX_FAILURE_AGE_S = 10.0  # Only a request shows that a member has recovered, and clients may wait for `is_servable`.


class ModelRoutes:
    def __init__(
        self, node: Node, engine: Engine, tokenizers: TokenizerCache, coverage: Coverage, forwarder: Forwarder
    ) -> None:
        self.use_reporter = ManifestUseReporter(node.registry, node.node_id)
        self._node = node
        self._engine = engine
        self._tokenizers = tokenizers
        self._coverage = coverage
        self._context_limits = ContextLimits(node.registry, engine.auditor.judges.status)
        self._forwarder = forwarder

    async def list_models(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        return create_json_response({"object": "list", "data": self.describe_models()})

    async def get_model(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        return create_json_response(self._describe_model(self.resolve_model(request.match_info["name"])))

    def describe_models(self) -> list[dict[str, Any]]:
        return [self._describe_model(manifest) for manifest in self._list_manifests()]

    def summarize_models(self) -> list[dict[str, Any]]:
        """Like `describe_models`, without `context_length`, which takes a pass over all members."""
        return [self._summarize_model(manifest) for manifest in self._list_manifests()]

    def _describe_model(self, manifest: VerifiedManifest) -> dict[str, Any]:
        return self._summarize_model(manifest) | {"context_length": self._context_limits.get_context_length(manifest)}

    def _list_manifests(self) -> list[VerifiedManifest]:
        names = {manifest.content.name for manifest in self._node.registry.list_current_manifests()}
        manifests = filter(None, map(self._select_manifest, sorted(names)))
        return [manifest for manifest in manifests if not self._node.trust.is_revoked(manifest)]

    async def wait_for_renewal(self) -> None:
        """A lease that expired during a pause of this process is being renewed, so wait until the recovery ends."""
        if not self._node.trust.has_lease and (timeout_s := self._engine.admission.recovery.get_remaining_s()):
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
        """While a name moves, prefer the manifest that this gateway serves, since a request is forwarded only once."""
        registry, trust = self._node.registry, self._node.trust
        manifest = registry.get_model(name)
        previous = manifest and registry.get_previous_manifest(registry.models.rows[name])
        if not manifest or not previous or trust.is_revoked(previous):
            return manifest
        if trust.is_revoked(manifest):
            return previous
        return max(
            (manifest, previous),
            key=lambda candidate: (self._is_servable(candidate), self._engine.is_servable(candidate.manifest_id)),
        )

    def _is_servable(self, manifest: VerifiedManifest) -> bool:
        if self._engine.is_servable(manifest.manifest_id):
            return self._tokenizers.is_loaded(manifest)
        counts, outages = self._coverage.count_chains(manifest), self._node.registry.outages.rows
        return any(
            count and each not in outages and self._forwarder.is_reachable(each) for each, count in counts.items()
        )

    def _is_blocked(self, manifest: VerifiedManifest) -> bool:
        """Whether requests fail although the model has a chain. A full audit window is only load while checks run."""
        engine, manifest_id = self._engine, manifest.manifest_id
        if not self._node.trust.has_lease or engine.writer.get_failure_duration_s():
            return True
        if not engine.auditor.judges.status.can_check(manifest):
            return True
        unresponsive_ids = engine.auditor.replica_prober.unresponsive_ids
        last_holder_ids = list_holders(self._node.registry, manifest_id, len(manifest.content.blocks) - 1)
        if self._tokenizers.has_default_penalty(manifest) and unresponsive_ids.issuperset(last_holder_ids):
            return True
        block_indices = range(len(manifest.content.blocks))
        if not engine.is_servable(manifest_id):  # Another scheduler's windows are unknown, but fill without a replica.
            holder_lists = (list_holders(self._node.registry, manifest_id, index) for index in block_indices)
            return bool(unresponsive_ids) and any(map(unresponsive_ids.issuperset, holder_lists))
        failed_since_s = get_monotonic_s() - MAX_FAILURE_AGE_S
        for index in block_indices:
            members = [
                each
                for each in engine.directory.loaders[manifest_id, index]
                if not (each.is_unresponsive or each.failures.has_lasting_failures(failed_since_s))
            ]
            if not any(member.lag.has_room() for member in members) and (
                not members or unresponsive_ids.issuperset(list_holders(self._node.registry, manifest_id, index))
            ):
                return True
        return False

    def _summarize_model(self, manifest: VerifiedManifest) -> dict[str, Any]:
        content = manifest.content
        return {
            "id": content.name,
            "object": "model",
            "created": int(self._node.registry.models.rows[content.name].published_at_s),
            "owned_by": content.signer_id,
            "manifest_id": manifest.manifest_id,
            "is_servable": self._is_servable(manifest) and not self._is_blocked(manifest),
            "model_context_length": content.architecture.context_length,
            "kv_dtype": content.contract.get_kv_dtype(),
            "vocabulary_size": content.architecture.vocabulary_size,
            "credit_per_token": content.credit_per_token * len(content.blocks),
            "holder_counts": self._coverage.count_holders(manifest),
        }
