"""Keeps a replica's share of every unrevoked model on its disk, and serves it."""

import asyncio
import contextlib
import logging
import shutil
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, RevokedError, UnauthorizedError, UnavailableError
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.manifest.signing import verify_manifest
from shardex.node.replication import ReplicateModel, ReplicationStatus
from shardex.node.runtime import Node
from shardex.registry.records import DeclinedBlocksRecord
from shardex.registry.replicas import REPLICAS_PER_BLOCK, list_candidates, select_replicas
from shardex.swarm.progress import Progress
from shardex.tasks import run_periodically, start_task
from shardex.transport.connection import Connection

logger = logging.getLogger(__name__)

MAX_UPLOAD_COUNT = 256  # Models that are being uploaded and are not yet registered.
UPLOAD_EXPIRY_S = 600.0
RECONCILE_INTERVAL_S = 0.5
MIN_FREE_DISK_BYTES = 1 << 30  # For the ledger archive and for evidence.
_RETRY_DELAY_S = 1.0
_REPLY_DELAY_S = 1.0


class _SeededFile:
    """Fetches one file until it is durable. From then on the swarm serves and repairs it."""

    def __init__(self, node: Node, manifest: VerifiedManifest, file: FileEntry) -> None:
        self.file = file
        self.verified_bytes = 0
        self.is_durable = asyncio.Event()
        self.overload_error: OverloadedError | None = None
        self.task = start_task(self._fetch_until_durable(node, manifest))

    async def _fetch_until_durable(self, node: Node, manifest: VerifiedManifest) -> None:
        while True:
            try:
                await node.swarm.fetch(manifest, [self.file], self._record_progress)
            except RevokedError:
                return
            except UnavailableError as error:
                logger.warning("cannot fetch %s of %s: %s", self.file.path, manifest.content.name, error)
                self.overload_error = error if isinstance(error, OverloadedError) else None
                await asyncio.sleep(_RETRY_DELAY_S)
            else:
                self.verified_bytes, self.overload_error = self.file.size_bytes, None
                self.is_durable.set()
                return

    def _record_progress(self, progress: Progress) -> None:
        self.verified_bytes = progress.verified_bytes


class _SeededModel:
    def __init__(self, manifest: VerifiedManifest) -> None:
        self.manifest = manifest
        self.files: dict[str, _SeededFile] = {}
        self.declined_indices: list[int] = []
        self.polled_at_s = get_monotonic_s()


class Seeder:
    """A file that leaves this replica's share stays seeded, because its new holders may fetch it from here."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._models: dict[str, _SeededModel] = {}

    async def run(self) -> NoReturn:
        try:
            await run_periodically(self._reconcile_models, RECONCILE_INTERVAL_S)
        finally:
            for model in list(self._models.values()):
                self._remove_model(model)

    async def answer_publisher(self, connection: Connection, request: ReplicateModel) -> ReplicationStatus:
        manifest = verify_manifest(request.signed)
        await self._authorize_upload(connection, manifest)
        model = self._seed_model(manifest)
        model.polled_at_s = get_monotonic_s()
        files = list(model.files.values())
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_REPLY_DELAY_S):
                for file in files:
                    await file.is_durable.wait()
        for file in files:
            if file.overload_error:
                raise OverloadedError(f"replica_id={self._node.node_id} cannot store the model: {file.overload_error}")
        durable_paths = [file.file.path for file in files if file.is_durable.is_set()]
        return ReplicationStatus(
            is_complete=len(durable_paths) == len(files),
            durable_paths=durable_paths,
            verified_bytes=sum(file.verified_bytes for file in files),
            total_bytes=sum(file.file.size_bytes for file in files),
        )

    async def _authorize_upload(self, connection: Connection, manifest: VerifiedManifest) -> None:
        registry, signer_id = self._node.registry, manifest.content.signer_id
        self._node.trust.require(manifest)
        if manifest.manifest_id in self._models:
            return
        # The share depends on the set of replicas, which the publisher has just read.
        await asyncio.gather(registry.publishers.refresh(), registry.services.refresh())
        if signer_id != connection.peer_id or signer_id not in registry.publishers.rows:
            raise UnauthorizedError(f"signer_id={signer_id} is not the caller, or is not an enrolled publisher")
        if len(self._models.keys() - registry.manifests.rows.keys()) >= MAX_UPLOAD_COUNT:
            raise OverloadedError(f"more than {MAX_UPLOAD_COUNT} models are being uploaded")

    async def _reconcile_models(self) -> None:
        registry, trust = self._node.registry, self._node.trust
        for manifest_id in registry.manifests.rows:
            if (manifest := registry.get_manifest(manifest_id)) and not trust.is_revoked(manifest):
                self._seed_model(manifest)
        for manifest_id, model in list(self._models.items()):
            is_expired = get_monotonic_s() - model.polled_at_s > UPLOAD_EXPIRY_S
            if trust.is_revoked(model.manifest) or (is_expired and manifest_id not in registry.manifests.rows):
                self._remove_model(model)
        blocks = frozenset((key, index) for key, model in self._models.items() for index in model.declined_indices)
        if blocks != registry.declined_blocks.rows.get(self._node.node_id, DeclinedBlocksRecord()).blocks:
            await registry.declined_blocks.put(self._node.node_id, DeclinedBlocksRecord(blocks))

    def _seed_model(self, manifest: VerifiedManifest) -> _SeededModel:
        """Seed this replica's share. Decline a block that does not fit, unless no other replica could take it."""
        node = self._node
        model = self._models.setdefault(manifest.manifest_id, _SeededModel(manifest))
        for file in manifest.content.gateway_files:
            if file.path not in model.files:
                model.files[file.path] = _SeededFile(node, manifest, file)
        model.declined_indices = []
        for block_index, block in enumerate(manifest.content.blocks):
            if block.file.path in model.files:
                continue
            replica_ids = {node.node_id, *list_candidates(node.registry, manifest.manifest_id, block_index)}
            if node.node_id not in select_replicas(manifest.manifest_id, block_index, replica_ids):
                continue
            if len(replica_ids) <= REPLICAS_PER_BLOCK or self._has_disk_space(block.file):
                model.files[block.file.path] = _SeededFile(node, manifest, block.file)
            else:
                model.declined_indices.append(block_index)
        return model

    def _has_disk_space(self, file: FileEntry) -> bool:
        node = self._node
        cached_roots = {key.root for key in node.cache.list_keys()}

        def count_uncached_bytes(entry: FileEntry) -> int:
            return sum(shard.size_bytes for shard in entry.shards if shard.root not in cached_roots)

        if not (size_bytes := count_uncached_bytes(file)):
            return True
        seeded_files = [seeded for model in self._models.values() for seeded in model.files.values()]
        cache_bytes = node.cache.used_bytes + sum(count_uncached_bytes(seeded.file) for seeded in seeded_files)
        if node.config.max_disk_bytes and cache_bytes + size_bytes > node.config.max_disk_bytes:
            return False
        unwritten_bytes = sum(seeded.file.size_bytes - seeded.verified_bytes for seeded in seeded_files)
        return unwritten_bytes + size_bytes + MIN_FREE_DISK_BYTES <= shutil.disk_usage(node.data_directory).free

    def _remove_model(self, model: _SeededModel) -> None:
        del self._models[model.manifest.manifest_id]
        for file in model.files.values():
            file.task.cancel()
        self._node.swarm.release(model.manifest.manifest_id, [file.file for file in model.files.values()])
