"""Stores the `Ownership` of interrupted choices, and changes it by compare-and-swap.

A lost machine interrupts thousands of choices at once, so concurrent updates share one read and one transaction.
"""

import asyncio
import itertools
from collections.abc import Callable
from typing import NamedTuple

from shardex.accounting import layout
from shardex.accounting.revisions import stamp_value, unstamp_entry
from shardex.errors import UnavailableError
from shardex.ledger.encoding import decode_value, encode_value
from shardex.ledger.ownership import Ownership
from shardex.store.interface import Entry, Selector, Store
from shardex.store.read_batcher import ReadBatcher
from shardex.tasks import start_task

MAX_UPDATE_COUNT = 400  # Per transaction.
UPDATE_TIMEOUT_S = 10.0  # Longer than a leader election of the store.
RETRY_DELAY_S = 0.1


class _Update(NamedTuple):
    key: str
    default: Ownership
    change: Callable[[Ownership], Ownership]
    result: asyncio.Future[Ownership]


def _decode_ownership(entry: Entry) -> Ownership:
    return decode_value(unstamp_entry(entry).value, Ownership)


class Owners:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._reads = ReadBatcher(store)
        self._pending: dict[asyncio.Future[Ownership], _Update] = {}  # Oldest first.
        self._task: asyncio.Task[None] | None = None

    async def read_ownerships(self, hold_id: bytes, request_digest: bytes) -> dict[str, Ownership]:
        """Return those of one request's choices, by first request ID."""
        prefix = layout.get_owner_prefix(hold_id, request_digest)
        entries = (await self._reads.read(Selector(prefix, is_prefix=True))).entries
        return {key[len(prefix) :]: _decode_ownership(each) for key, each in entries.items() if key.startswith(prefix)}

    async def update_ownership(
        self, hold_id: bytes, request_digest: bytes, default: Ownership, change: Callable[[Ownership], Ownership]
    ) -> Ownership:
        """Apply the idempotent `change` to the stored value, or else to `default`, and return the durable result.

        After an UnavailableError, it may or may not have been applied.
        """
        key = layout.get_owner_prefix(hold_id, request_digest) + default.parts[0].request_id
        result: asyncio.Future[Ownership] = asyncio.get_running_loop().create_future()
        self._pending[result] = _Update(key, default, change, result)
        if self._task is None or self._task.done():
            self._task = start_task(self._write_updates())
        try:
            async with asyncio.timeout(UPDATE_TIMEOUT_S):
                return await result
        except TimeoutError:
            raise UnavailableError(f"the store has not recorded a stream's owner in {UPDATE_TIMEOUT_S:g} s") from None
        finally:
            self._pending.pop(result, None)

    async def _write_updates(self) -> None:
        while updates := list(itertools.islice(self._pending.values(), MAX_UPDATE_COUNT)):
            try:
                await self._write_group(updates)
            except UnavailableError:
                await asyncio.sleep(RETRY_DELAY_S)

    async def _write_group(self, updates: list[_Update]) -> None:
        keys = {each.key for each in updates}
        snapshot = await self._store.read(*map(Selector, sorted({*keys, layout.REVISION_OFFSET_KEY})))
        offset = layout.decode_entry(snapshot, layout.REVISION_OFFSET_KEY, int)
        values = {key: _decode_ownership(snapshot.entries[key]) for key in keys & snapshot.entries.keys()}
        puts, results = {}, []
        for key, default, change, result in updates:
            if not result.done():
                previous = values.get(key, default)
                if (value := change(previous)) != previous:
                    values[key], puts[key] = value, stamp_value(encode_value(value), offset)
                results.append((result, value))
        if puts and not await self._store.transact({key: layout.get_revision(snapshot, key) for key in puts}, puts):
            return
        for update in updates:
            self._pending.pop(update.result, None)
        for result, value in results:
            if not result.done():
                result.set_result(value)
