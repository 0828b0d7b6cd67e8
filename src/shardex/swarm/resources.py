"""What all the transfers of a node share."""

import asyncio
import dataclasses
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from shardex.swarm.buffers import BufferPool
from shardex.swarm.workers import WorkerPool

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")

CHUNK_THREAD_COUNT = 3
FILE_THREAD_COUNT = 2


@dataclasses.dataclass
class TransferCounters:
    uploaded_bytes: int = 0
    downloaded_bytes: int = 0
    corrupted_chunk_count: int = 0  # Chunks that did not match the hash that their source sent.


class Resources:
    """Hashing and disk I/O run in these threads, never on the event loop."""

    def __init__(self) -> None:
        self.buffers = BufferPool()
        self.counters = TransferCounters()
        self.chunk_workers = WorkerPool(CHUNK_THREAD_COUNT)
        self._file_executor = ThreadPoolExecutor(FILE_THREAD_COUNT, "swarm-file")

    def release_idle_resources(self) -> None:
        self.buffers.clear()
        self.chunk_workers.stop_threads()

    def run_file_operation(
        self, function: Callable[[*ArgumentTs], ResultT], *arguments: *ArgumentTs
    ) -> asyncio.Future[ResultT]:
        """Run an operation that may take seconds, such as fsync, without delaying chunks."""
        return asyncio.get_running_loop().run_in_executor(self._file_executor, function, *arguments)
