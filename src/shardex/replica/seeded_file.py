"""One file of a model on a replica's disk."""

import asyncio
import logging

from shardex.cache.layout import get_shard_keys
from shardex.errors import OverloadedError, RevokedError, UnavailableError
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.node.runtime import Node
from shardex.swarm.progress import Progress
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 5.0
_RETRY_DELAY_S = 1.0


class SeededFile:
    """Fetches the file, and does so again whenever a shard is found missing or corrupt.

    Files hash their shards in turn, under `scrub_lock`, so the swarm's threads stay free for checks' blocks.
    """

    def __init__(self, node: Node, manifest: VerifiedManifest, file: FileEntry, scrub_lock: asyncio.Lock) -> None:
        self.file = file
        self.keys = get_shard_keys(manifest, file)
        self.verified_bytes = 0
        self.was_fetched = asyncio.Event()
        self.overload_error: OverloadedError | None = None
        self._node = node
        self._manifest = manifest
        self._scrub_lock = scrub_lock
        self.task = start_task(self._keep_durable())

    @property
    def is_durable(self) -> bool:
        """Whether the file is verified, on disk and served."""
        return self.was_fetched.is_set() and all(map(self._node.cache.is_complete, self.keys))

    @property
    def is_stored(self) -> bool:
        """Whether the file is on disk, although it may not have been hashed since this node's start."""
        return all(map(self._node.cache.is_stored, self.keys))

    async def _keep_durable(self) -> None:
        while True:
            try:
                await self._scrub_shards()
                if not self.is_durable:
                    await self._node.swarm.fetch(self._manifest, [self.file], self._record_progress)
            except RevokedError:
                return
            except UnavailableError as error:
                if not (self.overload_error and isinstance(error, OverloadedError)):
                    logger.warning("cannot fetch %s of %s: %s", self.file.path, self._manifest.content.name, error)
                self.overload_error = error if isinstance(error, OverloadedError) else None
                await asyncio.sleep(_RETRY_DELAY_S)
            else:
                self.verified_bytes, self.overload_error = self.file.size_bytes, None
                self.was_fetched.set()
                await asyncio.sleep(CHECK_INTERVAL_S)

    async def _scrub_shards(self) -> None:
        cache = self._node.cache
        if keys := await asyncio.to_thread(cache.list_due_for_scrub, self.keys):
            async with self._scrub_lock:
                for key in keys:
                    await asyncio.to_thread(cache.scrub_shard, key)

    def _record_progress(self, progress: Progress) -> None:
        if progress.verified_bytes > self.verified_bytes:
            self.overload_error = None
        self.verified_bytes = progress.verified_bytes
