"""Merges the watches of several store nodes into one, whose writes a damaged node cannot decide alone."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Sequence

import msgspec
from blake3 import blake3

from shardex.store.interface import Write
from shardex.tasks import start_task

# A write that a second node reports only after this many others is omitted.
MAX_UNCONFIRMED_WRITE_COUNT = 1024

# Besides writes, a node's watch yields True once it is established, False whenever it fails, and None for an omission.
NodeWatch = AsyncGenerator[Write | bool | None, None]


async def merge_watches(watches: Sequence[NodeWatch]) -> AsyncGenerator[Write | None, None]:
    """Yield each write that two of the three `watches`, or the only one, report. Yield None as Store.watch_prefixes."""
    required_count = min(2, len(watches))
    events: asyncio.Queue[tuple[int, Write | bool | None]] = asyncio.Queue(1)
    established_indexes: set[int] = set()
    reporting_indexes: dict[bytes, int] = {}  # By the digest of each write that one node has reported.

    async def forward_events(index: int) -> None:
        async with contextlib.aclosing(watches[index]) as watch:
            async for event in watch:
                await events.put((index, event))

    tasks = [start_task(forward_events(index)) for index in range(len(watches))]
    try:
        while True:
            index, event = await events.get()
            if event is None:
                yield None
            elif event is True:
                established_indexes.add(index)
                if len(established_indexes) == required_count:
                    yield None
            elif event is False:
                # With too few watches, each retry makes the caller read. Otherwise, only a watch's loss does.
                if index in established_indexes or len(established_indexes) < required_count:
                    established_indexes.discard(index)
                    yield None
            elif required_count == 1:
                yield event
            else:
                digest = blake3(msgspec.msgpack.encode(event)).digest()
                if reporting_indexes.setdefault(digest, index) != index:
                    del reporting_indexes[digest]
                    yield event
                elif len(reporting_indexes) > MAX_UNCONFIRMED_WRITE_COUNT:
                    del reporting_indexes[next(iter(reporting_indexes))]
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
