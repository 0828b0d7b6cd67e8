"""The swarm's public interface: fetch files, serve them, release them."""

import asyncio
import collections
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

from shardex.cache.layout import get_shard_keys, locate_shards
from shardex.cache.output_shard import OutputShard
from shardex.cache.shard_cache import ShardCache
from shardex.cache.source_shard import ReadInto, SourceShard
from shardex.clock import get_monotonic_s
from shardex.errors import InvalidInputError, UnavailableError
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.swarm.exchange import Exchange
from shardex.swarm.limits import TransferLimits
from shardex.swarm.messages import FileId
from shardex.swarm.progress import Progress, ProgressMeter
from shardex.swarm.resources import Resources
from shardex.swarm.transfer import Transfer
from shardex.tasks import start_task, wait_for_event
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.state import TrustState

STALL_TIMEOUT_S = 120.0
PROGRESS_INTERVAL_S = 0.25
_STALL_CHECK_INTERVAL_S = 2.0
_NO_LIMITS = TransferLimits()


class Swarm:
    """An origin (a replica or publisher) sends each chunk about once, and leaves the rest to the members."""

    def __init__(
        self,
        node_id: str,
        endpoint: Endpoint,
        trust: TrustState,
        cache: ShardCache,
        limits: TransferLimits = _NO_LIMITS,
        is_origin: bool = False,
    ) -> None:
        self._trust = trust
        self._cache = cache
        self._resources = Resources()
        self.exchange = Exchange(node_id, endpoint, trust, self._resources, limits, is_origin, self._wake_fetches)
        self.traversal = self.exchange.peers.traversal
        self.counters = self._resources.counters
        self.banned_ids = self.exchange.peers.banned_ids
        self._fetch_counts: collections.Counter[FileId] = collections.Counter()
        self._retained_ids: set[FileId] = set()  # Fetched and not released.
        self._unpinning_tasks: set[asyncio.Task[None]] = set()
        self._has_settled = asyncio.Event()
        trust.add_listener(self._enforce_trust)

    @property
    def alter_chunk(self) -> Callable[[bytes], bytes] | None:
        """Lets a test behavior change the chunks that this node uploads."""
        return self.exchange.uploader.alter_chunk

    @alter_chunk.setter
    def alter_chunk(self, function: Callable[[bytes], bytes] | None) -> None:
        self.exchange.uploader.alter_chunk = function

    async def listen(self, bind_host: str, address: NodeAddress | None, port: int = 0) -> int:
        """Accept links on `port`, and return it. Announce that peers reach this node's endpoint at `address`."""
        port = await self.exchange.peers.connector.listen(bind_host, port)
        if address:
            self.exchange.peers.tracker.set_address(address)
        return port

    async def fetch(
        self,
        manifest: VerifiedManifest,
        files: Iterable[FileEntry],
        on_progress: Callable[[Progress], None] | None = None,
        stall_timeout_s: float = STALL_TIMEOUT_S,
    ) -> None:
        """Return once `files` are durable in the cache. They are then pinned, served and repaired until `release`.

        Raises RevokedError, OverloadedError if the quota or the disk is full, and UnavailableError after
        `stall_timeout_s` without a chunk. Chunks that were verified before a failure are kept for the next call.
        """
        entries = {FileId(manifest.manifest_id, file.path): file for file in files}
        self._fetch_counts.update(entries.keys())
        try:
            self._check_revocation(manifest)
            # Shielded, so that a cancellation cannot lose track of shards that a thread has pinned.
            transfers = [await asyncio.shield(self._open_transfer(manifest, *item)) for item in entries.items()]
            await self._wait_until_durable(manifest, transfers, on_progress, stall_timeout_s)
            self._retained_ids.update(entries)
        finally:
            self._fetch_counts -= collections.Counter(entries.keys())
            self._close_unused(entries)

    async def export(
        self,
        manifest: VerifiedManifest,
        output_paths: Mapping[FileEntry, Path],
        on_progress: Callable[[Progress], None] | None = None,
    ) -> None:
        """Download each file into its existing, empty output path, bypassing the cache. Return once all are durable.

        Fails as `fetch` does, and leaves the files incomplete. Do not fetch or seed the same files meanwhile.
        """
        self._check_revocation(manifest)
        transfers = []
        for file, path in output_paths.items():
            if (file_id := FileId(manifest.manifest_id, file.path)) in self.exchange.transfers:
                raise InvalidInputError(f"path={file.path} cannot be exported while this node fetches or serves it")
            layout = self._cache.layout
            shards = [OutputShard(layout, key, path, offset) for key, offset in locate_shards(manifest, file)]
            transfers.append(Transfer(file_id, manifest, shards))
        try:
            for transfer in transfers:
                self.exchange.add_transfer(transfer)
            await self._wait_until_durable(manifest, transfers, on_progress, STALL_TIMEOUT_S)
        finally:
            self._close_unused(transfer.file_id for transfer in transfers)

    def seed(
        self, manifest: VerifiedManifest, file: FileEntry, leaves: Mapping[str, list[bytes]], read_into: ReadInto
    ) -> None:
        """Serve `file` from outside the cache until `release`. `leaves` has each shard's leaves, by root."""
        self._check_revocation(manifest)
        file_id = FileId(manifest.manifest_id, file.path)
        self._retained_ids.add(file_id)
        if file_id not in self.exchange.transfers:
            shards = [
                SourceShard(self._cache.layout, key, b"".join(leaves[key.root]), read_into, offset)
                for key, offset in locate_shards(manifest, file)
            ]
            self.exchange.add_transfer(Transfer(file_id, manifest, shards))

    def release(self, manifest_id: str, files: Iterable[FileEntry]) -> None:
        """Stop serving `files`. Their shards stay on disk until the quota needs the space."""
        file_ids = {FileId(manifest_id, file.path) for file in files}
        self._retained_ids -= file_ids
        self._close_unused(file_ids)

    def close(self) -> None:
        self.exchange.peers.connector.close()
        for transfer in list(self.exchange.transfers.values()):
            self.exchange.remove_transfer(transfer)
        self._resources.release_idle_resources()
        self._wake_fetches()

    async def _open_transfer(self, manifest: VerifiedManifest, file_id: FileId, file: FileEntry) -> Transfer:
        if transfer := self.exchange.transfers.get(file_id):
            self.exchange.refresh_transfer(transfer)
            return transfer
        if self._unpinning_tasks:
            await asyncio.wait(self._unpinning_tasks)  # Makes the space of released files available.
        shards = await self._resources.run_file_operation(self._cache.pin_shards, get_shard_keys(manifest, file))
        transfer = Transfer(file_id, manifest, shards)
        if file_id in self.exchange.transfers or file_id not in self._fetch_counts:
            self._start_unpinning(transfer)
            return self.exchange.transfers.get(file_id, transfer)
        self.exchange.add_transfer(transfer)
        return transfer

    async def _wait_until_durable(
        self,
        manifest: VerifiedManifest,
        transfers: list[Transfer],
        on_progress: Callable[[Progress], None] | None,
        stall_timeout_s: float,
    ) -> None:
        meter = ProgressMeter(transfers)
        started_at_s = get_monotonic_s()
        while True:
            self._check_revocation(manifest)
            pending = [transfer for transfer in transfers if not transfer.is_durable]
            if on_progress:
                on_progress(meter.measure_progress(self.banned_ids))
            if not pending:
                return
            for transfer in pending:
                if transfer.disk_error:
                    raise transfer.disk_error
                if transfer.is_closed:
                    raise UnavailableError("the node is stopping")
            idle_s = get_monotonic_s() - max(started_at_s, *(transfer.received_at_s for transfer in transfers))
            if idle_s > stall_timeout_s and not all(transfer.is_complete for transfer in pending):
                self._trust.require(manifest)
                raise UnavailableError(f"no peer has supplied {pending[0].file_id.path} for {stall_timeout_s:g} s")
            await wait_for_event(self._has_settled, PROGRESS_INTERVAL_S if on_progress else _STALL_CHECK_INTERVAL_S)

    def _wake_fetches(self) -> None:
        self._has_settled.set()
        self._has_settled.clear()

    def _check_revocation(self, manifest: VerifiedManifest) -> None:
        """Raise RevokedError. A missing lease only pauses a fetch, because every chunk is checked."""
        if self._trust.is_revoked(manifest):
            self._trust.require(manifest)

    def _close_unused(self, file_ids: Iterable[FileId]) -> None:
        for file_id in file_ids:
            is_used = file_id in self._retained_ids or file_id in self._fetch_counts
            if not is_used and (transfer := self.exchange.transfers.get(file_id)):
                self._close_transfer(transfer)

    def _close_transfer(self, transfer: Transfer) -> None:
        self._retained_ids.discard(transfer.file_id)
        self.exchange.remove_transfer(transfer)
        if not isinstance(transfer.shards[0], SourceShard | OutputShard):
            self._start_unpinning(transfer)

    def _start_unpinning(self, transfer: Transfer) -> None:
        task = start_task(self._unpin_shards(transfer))
        self._unpinning_tasks.add(task)
        task.add_done_callback(self._unpinning_tasks.remove)

    async def _unpin_shards(self, transfer: Transfer) -> None:
        await self._resources.run_file_operation(self._cache.unpin_shards, transfer.chunk_map.keys)
        if self._trust.is_revoked(transfer.manifest):
            await self._resources.run_file_operation(self._cache.delete_unpinned, transfer.chunk_map.keys)

    def _enforce_trust(self) -> None:
        self.exchange.peers.close_refused_links()
        for transfer in list(self.exchange.transfers.values()):
            if self._trust.is_revoked(transfer.manifest):
                self._close_transfer(transfer)
            elif not self._trust.has_lease:
                transfer.close_links("the trust lease has expired")
        self._wake_fetches()
