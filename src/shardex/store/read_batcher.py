"""Combines concurrent reads into one. A read costs etcd much more than a key does."""

import asyncio

from shardex.store.interface import Selector, Snapshot, Store

BATCH_SELECTOR_COUNT = 128  # A batch takes no further caller once it has this many.


class ReadBatcher:
    """It has one store call in progress at most, which begins after each of the reads that it answers."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._lock = asyncio.Lock()
        self._pending: dict[object, tuple[Selector, ...]] = {}  # By call, oldest first.
        self._snapshots: dict[object, Snapshot] = {}  # Likewise.

    async def read(self, *selectors: Selector) -> Snapshot:
        """Like `Store.read`, but the snapshot may also hold the entries of other callers' selectors."""
        call_id = object()
        self._pending[call_id] = selectors
        try:
            async with self._lock:
                while call_id in self._pending:
                    await self._read_next_batch()
            return self._snapshots[call_id]
        finally:
            self._pending.pop(call_id, None)
            self._snapshots.pop(call_id, None)

    async def _read_next_batch(self) -> None:
        """An error fails only the holder of the lock, and the next one reads again."""
        call_ids, selectors = [], dict[Selector, None]()
        for call_id, own_selectors in self._pending.items():
            if len(selectors) >= BATCH_SELECTOR_COUNT:
                break
            call_ids.append(call_id)
            selectors |= dict.fromkeys(own_selectors)
        snapshot = await self._store.read(*selectors)
        self._snapshots |= {each: snapshot for each in call_ids if self._pending.pop(each, None) is not None}
