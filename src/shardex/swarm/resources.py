"""What all the transfers of a node share."""

import asyncio
import dataclasses
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from shardex.swarm.messages import MAX_WINDOW_COUNT
from shardex.swarm.stream import BufferPool
from shardex.swarm.workers import WorkerPool

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")

CHUNK_THREAD_COUNT = 3
FILE_THREAD_COUNT = 2
GUARANTEED_WINDOW_COUNT = 2
SHARED_WINDOW_COUNT = 16


def is_window_open(link_chunk_count: int, node_chunk_count: int) -> bool:
    """Return whether a link may have one more chunk in flight.

    Every link may have a few, so stalled peers cannot block the others; more only while the node has few in all.
    """
    limit = MAX_WINDOW_COUNT if node_chunk_count < SHARED_WINDOW_COUNT else GUARANTEED_WINDOW_COUNT
    return link_chunk_count < limit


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


class Trigger:
    """Runs `function` once, however many times it is requested before then."""

    def __init__(self, function: Callable[[], None]) -> None:
        self._function = function
        self._is_scheduled = False

    def schedule(self, delay_s: float = 0.0) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_later(delay_s, self._run)

    def _run(self) -> None:
        self._is_scheduled = False
        self._function()
