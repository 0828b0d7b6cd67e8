"""Runs a store client on an event loop of its own, so that the caller's load does not multiply its latency.

A confirmed etcd call takes 10 to 20 iterations of the loop that runs it, and its resends and timeouts assume that they
are short. An overloaded gateway's iterations take up to a second. Through this thread, a call takes two of them.
"""

import asyncio
import concurrent.futures
import contextlib
import threading
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from pathlib import Path
from typing import TypeVar

import uvloop

from shardex.errors import UnavailableError
from shardex.store.interface import Export, Selector, Snapshot, Store, Write

ResultT = TypeVar("ResultT")


class ThreadedStore:
    """Implements Store. `open_store` runs in the thread, because a client belongs to the loop that created it."""

    def __init__(self, open_store: Callable[[], Store]) -> None:
        self._loop = uvloop.new_event_loop()
        self._is_closed = False
        self._stop_event = asyncio.Event()
        opened = concurrent.futures.Future[Store]()
        self._thread = threading.Thread(target=self._run_loop, args=(open_store, opened), name="store", daemon=True)
        self._thread.start()
        self._store = opened.result()

    async def read(self, *selectors: Selector) -> Snapshot:
        return await self._call_in_thread(lambda: self._store.read(*selectors))

    async def transact(
        self, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str] = ()
    ) -> int | None:
        arguments = dict(conditions), dict(puts), list(deletes)  # Other tasks run before the thread reads them.
        return await self._call_in_thread(lambda: self._store.transact(*arguments))

    async def watch_prefixes(self, prefixes: Sequence[str]) -> AsyncIterator[Write | None]:
        watch = self._store.watch_prefixes(prefixes)  # The thread's loop closes it once it is unreferenced.
        while True:
            yield await self._call_in_thread(lambda: anext(watch))

    @contextlib.asynccontextmanager
    async def export_entries(self, scratch_directory: Path) -> AsyncIterator[Export]:
        resources, export = contextlib.AsyncExitStack(), self._store.export_entries(scratch_directory)
        try:
            yield await self._call_in_thread(lambda: resources.enter_async_context(export))
        finally:
            await self._call_in_thread(resources.aclose)

    async def find_unresponsive_nodes(self, timeout_s: float) -> list[str]:
        return await self._call_in_thread(lambda: self._store.find_unresponsive_nodes(timeout_s))

    async def close(self) -> None:
        """Cancel the calls in progress, and end the thread."""
        if not self._is_closed:
            self._is_closed = True
            self._loop.call_soon_threadsafe(self._stop_event.set)
        await asyncio.to_thread(self._thread.join)

    def _run_loop(self, open_store: Callable[[], Store], opened: concurrent.futures.Future[Store]) -> None:
        async def serve_store() -> None:
            try:
                opened.set_result(open_store())
            except Exception as error:
                opened.set_exception(error)
                return
            await self._stop_event.wait()
            await opened.result().close()

        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(serve_store())

    async def _call_in_thread(self, function: Callable[[], Awaitable[ResultT]]) -> ResultT:
        async def call_function() -> ResultT:
            return await function()

        if self._is_closed:
            raise UnavailableError("the store client is closed")
        return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(call_function(), self._loop))
