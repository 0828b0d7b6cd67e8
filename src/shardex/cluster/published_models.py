"""The manifests that `shardex up` has published, with which it tells a changed directory from a republished name."""

import asyncio
from pathlib import Path

import msgspec

from shardex.files import write_atomically
from shardex.manifest.schema import VerifiedManifest
from shardex.model.checkpoints.packing import PackingOptions, pack_model
from shardex.node.runtime import Node
from shardex.registry.registry import Registry

FILE_NAME = "published-models.json"  # The ID of the latest manifest, by model name.


class PublishedModels:
    def __init__(self, data_directory: Path, registry: Registry, node: Node) -> None:
        self._path = data_directory / FILE_NAME
        self._registry = registry
        self._node = node
        encoded = self._path.read_bytes() if self._path.exists() else b"{}"
        self._manifest_ids = msgspec.json.decode(encoded, type=dict[str, str])

    def record_manifest(self, manifest: VerifiedManifest) -> None:
        self._manifest_ids[manifest.content.name] = manifest.manifest_id
        write_atomically(self._path, msgspec.json.encode(self._manifest_ids))

    async def find_skip_reason(self, name: str, directory: Path, options: PackingOptions) -> str | None:
        """Return the later command that publishing `directory` as `name` would undo, if there is one."""
        registry, revisions = self._registry, self._registry.manifests.revisions
        manifests = filter(None, map(registry.get_manifest, sorted(revisions, key=revisions.__getitem__)))
        versions = [manifest for manifest in manifests if manifest.content.name == name]
        if not versions:
            return None
        if (current := registry.get_model(name)) is None:
            return "it was unpublished"
        if current.content.signer_id != self._node.node_id:
            return f"the name now belongs to signer_id={current.content.signer_id}"
        # Earlier releases kept no record.
        own = registry.get_manifest(self._manifest_ids.get(name, "")) or versions[0]
        if own == current:
            return None
        options = options._replace(previous=own.content, wire_dtype=own.content.contract.wire_dtype)
        packed = await asyncio.to_thread(pack_model, directory, name, self._node.identity, options)
        # Only the weights are compared: another key or release gives the same files another manifest.
        is_unchanged = packed.manifest.content.blocks == own.content.blocks
        return f"manifest_id={current.manifest_id} has replaced it" if is_unchanged else None
