"""Keeps a replica's share of every unrevoked model on its disk, and serves it."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Callable, Iterator
from typing import NoReturn

from shardex.cache.layout import ShardKey, get_shard_keys
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnauthorizedError
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.node.replication import ReplicateModel, ReplicationStatus
from shardex.node.runtime import Node
from shardex.registry.machines import Machines
from shardex.registry.replicas import REPLICAS_PER_BLOCK, has_declined, has_file, scale_interval_s, select_replicas
from shardex.replica.heartbeats import Heartbeats
from shardex.replica.seeded_file import SeededFile
from shardex.tasks import run_periodically
from shardex.transport.connection import Connection
from shardex.trust.manifest_signing import verify_manifest

# Of one publisher's models that are being uploaded, and are not yet registered.
MAX_UPLOAD_COUNT = 128
MAX_UPLOAD_SHARD_COUNT = 16_384
UPLOAD_EXPIRY_S = 60.0  # After the publisher's last poll. The chunks stay on disk, so a later upload resumes.
RECONCILE_INTERVAL_S = 0.5
MIN_FREE_DISK_BYTES = 1 << 30  # For the ledger archive and for evidence.
_REPLY_DELAY_S = 1.0


class _SeededModel:
    def __init__(self, manifest: VerifiedManifest) -> None:
        self.manifest = manifest
        self.keys = {file.path: get_shard_keys(manifest, file) for file in manifest.content.files}
        self.files: dict[str, SeededFile] = {}
        self.declined_indices: list[int] = []
        self.polled_at_s = -math.inf
        self.unreachable_ids: frozenset[str] = frozenset()  # The replicas that the publisher cannot reach.

    @property
    def is_polled(self) -> bool:
        return get_monotonic_s() - self.polled_at_s <= UPLOAD_EXPIRY_S


class Seeder:
    """A block outside this replica's share stays seeded until the replicas that should hold it do.

    The cache evicts no shard of a seeded file.
    """

    def __init__(self, node: Node, heartbeats: Heartbeats) -> None:
        self._node = node
        self._heartbeats = heartbeats
        self._models: dict[str, _SeededModel] = {}
        self._scrub_lock = asyncio.Lock()
        self._spare_bytes: int | None = None  # Measured once per reconciliation, and again after a file is added.
        self.is_stopped = False  # It then lists no files, although they are still on the disk.
        self._seed_models()  # Before anything is fetched, which could evict a last copy.

    async def run(self) -> NoReturn:
        try:
            await run_periodically(
                self._reconcile_models, lambda: scale_interval_s(self._node.registry, RECONCILE_INTERVAL_S)
            )
        finally:
            self.is_stopped = True
            for model in list(self._models.values()):
                self._remove_model(model)

    def list_paths(self, is_included: Callable[[SeededFile], bool]) -> dict[str, frozenset[str]]:
        """Return the paths of the seeded files for which `is_included` is true, by manifest ID."""
        return {
            manifest_id: paths
            for manifest_id, model in self._models.items()
            if (paths := frozenset(path for path, file in model.files.items() if is_included(file)))
        }

    def list_declined_blocks(self) -> frozenset[tuple[str, int]]:
        return frozenset((key, index) for key, model in self._models.items() for index in model.declined_indices)

    def release_spare_block(self, manifest: VerifiedManifest, block_index: int) -> None:
        """Let the cache evict a block that was fetched only to judge, and is not seeded."""
        file, model = manifest.content.blocks[block_index].file, self._models.get(manifest.manifest_id)
        if not (model and file.path in model.files):
            self._node.swarm.release(manifest.manifest_id, [file])

    async def answer_publisher(self, connection: Connection, request: ReplicateModel) -> ReplicationStatus:
        manifest = verify_manifest(request.signed)
        await self._authorize_upload(connection, manifest)
        model = self._get_or_add_model(manifest)
        model.polled_at_s, model.unreachable_ids = get_monotonic_s(), request.unreachable_ids
        self._seed_model(model, self._heartbeats.map_live_replicas())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_REPLY_DELAY_S):
                for file in [file for file in model.files.values() if not file.overload_error]:
                    await file.was_fetched.wait()
        files = model.files
        return ReplicationStatus(
            is_complete=all(file.is_durable or file.overload_error for file in files.values()),
            durable_paths=[path for path, file in files.items() if file.is_durable],
            verified_bytes=sum(file.verified_bytes for file in files.values()),
            total_bytes=sum(file.file.size_bytes for file in files.values()),
            refusals={path: str(file.overload_error) for path, file in files.items() if file.overload_error},
        )

    async def _authorize_upload(self, connection: Connection, manifest: VerifiedManifest) -> None:
        registry, signer_id = self._node.registry, manifest.content.signer_id
        self._node.trust.require(manifest)
        if signer_id == connection.peer_id and manifest.manifest_id in self._models:
            return
        # The share depends on the set of replicas, which the publisher has just read.
        await asyncio.gather(registry.publishers.refresh(), registry.services.refresh())
        if signer_id != connection.peer_id or signer_id not in registry.publishers.rows:
            raise UnauthorizedError(f"signer_id={signer_id} is not the caller, or is not an enrolled publisher")
        contents = {
            manifest_id: model.manifest.content
            for manifest_id, model in self._models.items()
            if model.manifest.content.signer_id == signer_id and manifest_id not in registry.manifests.rows
        } | {manifest.manifest_id: manifest.content}
        shard_count = sum(len(file.shards) for content in contents.values() for file in content.files)
        if len(contents) > MAX_UPLOAD_COUNT or shard_count > MAX_UPLOAD_SHARD_COUNT:
            raise OverloadedError(
                f"signer_id={signer_id} may upload {MAX_UPLOAD_COUNT} models with {MAX_UPLOAD_SHARD_COUNT} shards at "
                f"once; an interrupted upload counts for {UPLOAD_EXPIRY_S:g} s"
            )

    async def _reconcile_models(self) -> None:
        registry, trust = self._node.registry, self._node.trust
        revoked_keys: list[ShardKey] = []
        for manifest_id, model in list(self._models.items()):
            if trust.is_revoked(model.manifest):
                revoked_keys += itertools.chain(*model.keys.values())
                self._remove_model(model)
            elif not model.is_polled and manifest_id not in registry.manifests.rows:
                self._remove_model(model)
        self._seed_models()
        if revoked_keys:  # The swarm could not delete them while they were protected.
            await asyncio.to_thread(self._node.cache.delete_unpinned, revoked_keys)

    def _seed_models(self) -> None:
        registry, machines = self._node.registry, self._heartbeats.map_live_replicas()
        self._spare_bytes = None
        for manifest_id in registry.manifests.rows:
            if (manifest := registry.get_manifest(manifest_id)) and not self._node.trust.is_revoked(manifest):
                self._get_or_add_model(manifest)
        for model in self._models.values():
            self._seed_model(model, machines)
        self._node.cache.protected_keys = frozenset(self._iterate_seeded_keys())

    def _get_or_add_model(self, manifest: VerifiedManifest) -> _SeededModel:
        if manifest.manifest_id not in self._models:
            self._models[manifest.manifest_id] = _SeededModel(manifest)
        return self._models[manifest.manifest_id]

    def _iterate_seeded_keys(self) -> Iterator[ShardKey]:
        return (key for model in self._models.values() for file in model.files.values() for key in file.keys)

    def _seed_model(self, model: _SeededModel, machines: Machines) -> None:
        for file in model.manifest.content.gateway_files:
            self._add_file(model, file)
        model.declined_indices = []
        for block_index, block in enumerate(model.manifest.content.blocks):
            if self._claim_block(model, block_index, machines):
                self._add_file(model, block.file)
            elif block.file.path in model.files:
                self._remove_file(model, block.file)

    def _claim_block(self, model: _SeededModel, block_index: int, machines: Machines) -> bool:
        """Return whether to seed a block. Decline one that does not fit, unless no other replica could take it."""
        node, manifest_id = self._node, model.manifest.manifest_id
        path = model.manifest.content.blocks[block_index].file.path
        excluded_ids = {node.node_id, *(model.unreachable_ids if model.is_polled else ())}
        other_ids = [
            each
            for each in machines.keys() - excluded_ids
            if not has_declined(node.registry, each, manifest_id, block_index)
        ]
        if node.node_id in select_replicas(manifest_id, block_index, [node.node_id, *other_ids], machines):
            if len(other_ids) < REPLICAS_PER_BLOCK or self._can_store(model, path):
                return True
            model.declined_indices.append(block_index)
        if not any(map(node.cache.is_stored, model.keys[path])):
            return False
        # Only preferred replicas relieve this one, so two holders never both give up a block for each other.
        successor_ids = select_replicas(manifest_id, block_index, other_ids, machines)
        is_current = self._heartbeats.is_row_current  # A lost replica's row still lists its files.
        return not all(is_current(each) and has_file(node.registry, each, manifest_id, path) for each in successor_ids)

    def _can_store(self, model: _SeededModel, path: str) -> bool:
        cache, keys = self._node.cache, model.keys[path]
        if all(map(cache.is_stored, keys)):
            return True
        if path in model.files:
            return not model.files[path].overload_error
        if self._spare_bytes is None:
            self._spare_bytes = cache.measure_spare_bytes(self._iterate_seeded_keys(), MIN_FREE_DISK_BYTES)
        return sum(key.disk_size_bytes for key in keys) <= self._spare_bytes

    def _add_file(self, model: _SeededModel, file: FileEntry) -> None:
        if file.path not in model.files:
            model.files[file.path] = SeededFile(self._node, model.manifest, file, self._scrub_lock)
            self._spare_bytes = None

    def _remove_file(self, model: _SeededModel, file: FileEntry) -> None:
        model.files.pop(file.path).task.cancel()
        self._node.swarm.release(model.manifest.manifest_id, [file])

    def _remove_model(self, model: _SeededModel) -> None:
        del self._models[model.manifest.manifest_id]
        for seeded in list(model.files.values()):
            self._remove_file(model, seeded.file)
