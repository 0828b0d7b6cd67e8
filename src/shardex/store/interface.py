"""The contract that every store implements."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

MAX_TRANSACTION_SIZE_BYTES = 8 << 20
MAX_TRANSACTION_OPERATION_COUNT = 1024


class Entry(NamedTuple):
    value: bytes
    revision: int  # The store revision that last wrote the key; positive.


class Selector(NamedTuple):
    """One key, or all keys with a prefix."""

    key: str
    is_prefix: bool = False
    min_revision: int = 0  # Omit entries written before this revision.
    limit: int = 0  # Return only the first `limit` keys; 0 for all.
    keys_only: bool = False  # Return empty values.


class Snapshot(NamedTuple):
    revision: int
    entries: dict[str, Entry]  # In key order within each selector.


class Store(Protocol):
    """A linearizable, durable key-value store. A timeout or a lost quorum raises UnavailableError."""

    async def read(self, *selectors: Selector) -> Snapshot:
        """Read all `selectors` at one revision that includes every write acknowledged before the call."""

    async def transact(
        self, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str] = ()
    ) -> int | None:
        """Atomically write if each key in `conditions` has the given revision (0: absent).

        Return the new revision, or None if a condition failed. A call that raised UnavailableError may have
        been applied, or may be applied later. None proves that this call had no effect.
        """

    async def close(self) -> None: ...
