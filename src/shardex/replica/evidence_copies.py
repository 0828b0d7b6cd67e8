"""Keeps each evidence file that is too large for the store on two replicas."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Callable
from pathlib import Path

from blake3 import blake3

from shardex.cache.stored_shard import MAX_VERIFICATION_AGE_S
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError
from shardex.files import read_file_version, sync_descriptor, sync_directory
from shardex.node.evidence import CHUNK_SIZE_BYTES, create_evidence_directory, get_evidence_directory, stream_evidence
from shardex.node.runtime import Node
from shardex.registry.machines import Machines
from shardex.registry.replicas import select_replicas

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 10.0


class EvidenceCopies:
    """The replica that convicted keeps its file too. No verified file is ever deleted."""

    def __init__(self, node: Node, map_live_replicas: Callable[[], Machines]) -> None:
        self._node = node
        self._map_live_replicas = map_live_replicas
        self._verifications: dict[str, tuple[int, float]] = {}  # The file's version and the time, by blob ID.
        self._checked_ids: set[str] = set()
        self._retry_at_s: dict[str, float] = {}

    @property
    def verified_ids(self) -> frozenset[str]:
        return frozenset(self._verifications)

    @property
    def has_unchecked_files(self) -> bool:
        return not self._checked_ids.issuperset(self._node.registry.map_evidence_files())

    async def reconcile_files(self) -> None:
        """Hash the files that are new, changed or due, and fetch those of this replica's share that it lacks."""
        node, member_ids = self._node, self._node.registry.map_evidence_files()
        for blob_id in member_ids:
            await self._verify_file(blob_id)
        machines = self._map_live_replicas()
        for blob_id in member_ids.keys() - self._verifications.keys():
            is_due = get_monotonic_s() >= self._retry_at_s.get(blob_id, 0.0)
            if is_due and node.node_id in select_replicas(blob_id, 0, machines, machines):
                try:
                    await self._fetch_file(blob_id, member_ids[blob_id])
                except (ShardexError, OSError) as error:
                    logger.warning("cannot copy the evidence of member_id=%s: %s", member_ids[blob_id], error)
                    self._retry_at_s[blob_id] = get_monotonic_s() + RETRY_DELAY_S
                await self._verify_file(blob_id)

    async def _verify_file(self, blob_id: str) -> None:
        path = get_evidence_directory(self._node) / blob_id
        verified_version, verified_at_s = self._verifications.get(blob_id, (None, 0.0))
        try:
            version = await asyncio.to_thread(read_file_version, path)
            if version != verified_version or get_monotonic_s() - verified_at_s > MAX_VERIFICATION_AGE_S:
                if await asyncio.to_thread(_compute_digest, path) == blob_id:
                    self._verifications[blob_id] = version, get_monotonic_s()
                else:
                    logger.error("deleting %s, which is corrupt", path)
                    self._verifications.pop(blob_id, None)
                    await asyncio.to_thread(path.unlink)
        except OSError:  # An unreadable file stays until a copy replaces it, because the error may be temporary.
            self._verifications.pop(blob_id, None)
        self._checked_ids.add(blob_id)

    async def _fetch_file(self, blob_id: str, member_id: str) -> None:
        directory = await asyncio.to_thread(create_evidence_directory, self._node)
        partial_path = directory / f".{blob_id}.partial"
        try:
            with partial_path.open("wb") as file:
                async with contextlib.aclosing(stream_evidence(self._node, member_id)) as chunks:
                    async for chunk in chunks:
                        await asyncio.to_thread(file.write, chunk)
                file.flush()
                await asyncio.to_thread(sync_descriptor, file.fileno())
            os.replace(partial_path, directory / blob_id)
        finally:
            partial_path.unlink(missing_ok=True)
        await asyncio.to_thread(sync_directory, directory)


def _compute_digest(path: Path) -> str:
    hasher = blake3()
    with path.open("rb") as file:
        while chunk := file.read(CHUNK_SIZE_BYTES):
            hasher.update(chunk)
    return hasher.hexdigest()
