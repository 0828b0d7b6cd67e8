"""The contract that every store implements."""

from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import NamedTuple, Protocol, TypeVar

from shardex.errors import InvalidInputError, TooLargeError

MAX_TRANSACTION_SIZE_BYTES = 8 << 20
MAX_TRANSACTION_OPERATION_COUNT = 1024  # Puts plus deletes; conditions have the same limit.
MAX_KEY_LENGTH = 1024
BATCH_KEY_COUNT = 1000
BATCH_SIZE_BYTES = 1 << 20
# Gets a new random value whenever the store may have lost writes: at a restore, and at `reset-membership`.
ROLLBACK_KEY = "rollback"
# Gets a new random value at a restore that has lost no write, because that renumbers the revisions too.
RENUMBERING_KEY = "renumbering"
ValueT = TypeVar("ValueT", bytes, memoryview)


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


class Export(NamedTuple):
    """Every entry of a store at one revision."""

    revision: int
    entries: Iterator[tuple[str, Entry]]  # In key order. It blocks, and holds one value at a time.


class Write(NamedTuple):
    """The changes of one transaction under one prefix."""

    puts: Snapshot
    put_counts: dict[str, int]  # For each key in `puts`, the number of its puts since its creation, with this one.
    deleted_keys: list[str]


class Store(Protocol):
    """A linearizable, durable key-value store. A timeout, a lost quorum or damage raises UnavailableError."""

    async def read(self, *selectors: Selector) -> Snapshot:
        """Read all `selectors` at one revision that includes every write acknowledged before the call."""

    async def transact(
        self, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str] = ()
    ) -> int | None:
        """Atomically write if each key in `conditions` has the given revision (0: absent).

        Return the new revision, or None if a condition failed. A call that raised UnavailableError may have
        been applied, or may be applied later. None proves that this call had no effect.
        """

    def watch_prefixes(self, prefixes: Sequence[str]) -> AsyncIterator[Write | None]:
        """Yield the writes under `prefixes` as they happen, and None when some may have been omitted.

        While a store node fails, writes may also be late or omitted without notice.
        """

    def export_entries(self, scratch_directory: Path) -> AbstractAsyncContextManager[Export]:
        """Like `read` of every key, in bounded memory. It may keep a copy of the store in `scratch_directory`."""

    async def find_unresponsive_nodes(self, timeout_s: float) -> list[str]:
        """Return the address of each store node that answers no read within `timeout_s`."""

    async def close(self) -> None: ...


def validate_transaction(conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str]) -> None:
    """Raise InvalidInputError for a transaction that some store would refuse."""
    operation_count = max(len(conditions), len(puts) + len(deletes))
    if operation_count > MAX_TRANSACTION_OPERATION_COUNT:
        raise TooLargeError(f"transaction operation_count={operation_count} exceeds {MAX_TRANSACTION_OPERATION_COUNT}")
    keys = [*conditions, *puts, *deletes]
    for key in keys:
        if not 0 < len(key) <= MAX_KEY_LENGTH or not key.isprintable():
            raise InvalidInputError(f"key={key[:80]!r} must have 1 to {MAX_KEY_LENGTH} printable characters")
    size_bytes = sum(map(len, keys)) + sum(map(len, puts.values()))
    if size_bytes > MAX_TRANSACTION_SIZE_BYTES:
        raise TooLargeError(f"transaction size_bytes={size_bytes} exceeds {MAX_TRANSACTION_SIZE_BYTES}")
    if conflicting_keys := puts.keys() & deletes:
        raise InvalidInputError(f"transaction both puts and deletes key={min(conflicting_keys)!r}")


def get_key_range(selector: Selector) -> tuple[str, str]:
    """Return the half-open range of keys that `selector` covers. Keys are printable, so they sort inside it."""
    if not selector.key.isprintable():
        raise InvalidInputError(f"key={selector.key[:80]!r} has unprintable characters")
    if selector.is_prefix:
        return selector.key or " ", selector.key + "\U0010ffff"
    return selector.key, selector.key + "\x01"


def split_into_batches(
    values: Mapping[str, ValueT], max_size_bytes: int = BATCH_SIZE_BYTES
) -> Iterator[dict[str, ValueT]]:
    """Yield parts of `values` that each fit a small transaction. A larger value is a part by itself."""
    batch: dict[str, ValueT] = {}
    size_bytes = 0
    for key, value in values.items():
        if batch and (len(batch) == BATCH_KEY_COUNT or size_bytes + len(value) > max_size_bytes):
            yield batch
            batch, size_bytes = {}, 0
        batch[key] = value
        size_bytes += len(value)
    if batch:
        yield batch
