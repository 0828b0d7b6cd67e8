"""Finds the members that may still hold the KV cache of a prompt's prefix."""

import array
import collections
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from blake3 import blake3

CHUNK_TOKEN_COUNT = 16  # Prefixes are matched in multiples of this.
MAX_INDEXED_CHUNK_COUNT = 1 << 20
_HASH_SIZE_BYTES = 16
_ENTRY_OVERHEAD_CHUNK_COUNT = 128  # An entry's objects take as much memory as this many hashes.


class RetainedPrefix(NamedTuple):
    """The members of an ended attempt were asked to keep its KV caches."""

    ticket_id: bytes
    member_ids: list[str]
    prompt_token_count: int
    hashes: bytes  # From `compute_prefix_hashes`.


def compute_prefix_hashes(account_id: str, manifest_id: str, token_ids: Sequence[int]) -> bytes:
    """Return one hash per complete chunk, of all tokens up to its end. Two accounts never have a hash in common."""
    hasher = blake3(f"{manifest_id}/{account_id}".encode()).update(len(account_id).to_bytes(4))
    tokens = memoryview(array.array("I", token_ids))
    starts = range(0, len(token_ids) - CHUNK_TOKEN_COUNT + 1, CHUNK_TOKEN_COUNT)
    return b"".join(
        hasher.update(tokens[start : start + CHUNK_TOKEN_COUNT].tobytes()).digest(_HASH_SIZE_BYTES) for start in starts
    )


class PrefixIndex:
    """Keeps the most recent entries, each under a few of its hashes."""

    def __init__(self) -> None:
        self._entries = collections.OrderedDict[bytes, RetainedPrefix]()  # By ticket ID, oldest first.
        self._entries_by_hash: dict[bytes, RetainedPrefix] = {}
        self._chunk_count = 0

    def add_entry(self, entry: RetainedPrefix) -> None:
        self.remove_entry(entry.ticket_id)
        self._entries[entry.ticket_id] = entry
        self._entries_by_hash.update(dict.fromkeys(_list_keys(entry), entry))
        self._chunk_count += _count_chunks(entry.hashes) + _ENTRY_OVERHEAD_CHUNK_COUNT
        while self._chunk_count > MAX_INDEXED_CHUNK_COUNT:
            self.remove_entry(next(iter(self._entries)))

    def remove_entry(self, ticket_id: bytes) -> None:
        if entry := self._entries.pop(ticket_id, None):
            self._chunk_count -= _count_chunks(entry.hashes) + _ENTRY_OVERHEAD_CHUNK_COUNT
            for key in _list_keys(entry):
                if self._entries_by_hash.get(key) is entry:
                    del self._entries_by_hash[key]

    def find_prefix(self, hashes: bytes) -> tuple[RetainedPrefix, int] | None:
        """Return the entry that is indexed under the latest of `hashes`, and the number of tokens in common."""
        for index in reversed(range(_count_chunks(hashes))):
            if entry := self._entries_by_hash.get(_get_hash(hashes, index)):
                count = index + 1
                while (value := _get_hash(hashes, count)) and value == _get_hash(entry.hashes, count):
                    count += 1
                return entry, count * CHUNK_TOKEN_COUNT
        return None


def _list_keys(entry: RetainedPrefix) -> Iterator[bytes]:
    """The next turn diverges near the end of the prompt or of the output; a shared system prompt may end anywhere."""
    chunk_count, prompt_chunk_count = _count_chunks(entry.hashes), entry.prompt_token_count // CHUNK_TOKEN_COUNT
    powers = (1 << exponent for exponent in range(chunk_count.bit_length()))
    for count in {*powers, prompt_chunk_count - 1, prompt_chunk_count, chunk_count}:
        if 0 < count <= chunk_count:
            yield _get_hash(entry.hashes, count - 1)


def _count_chunks(hashes: bytes) -> int:
    return len(hashes) // _HASH_SIZE_BYTES


def _get_hash(hashes: bytes, index: int) -> bytes:
    return hashes[index * _HASH_SIZE_BYTES : (index + 1) * _HASH_SIZE_BYTES]
