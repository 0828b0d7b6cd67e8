"""A member that serves corrupted chunks."""

import random
from pathlib import Path

from shardex.member.behavior import Behavior
from shardex.testing.behaviors import parse_share


class Tamperer(Behavior):
    """Flips one bit in a share of the chunks that it sends."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._share = parse_share(argument, 0.05)

    def alter_chunk(self, chunk: bytes) -> bytes:
        if random.random() >= self._share:
            return chunk
        corrupted = bytearray(chunk)
        corrupted[random.randrange(len(corrupted))] ^= 1 << random.randrange(8)
        return bytes(corrupted)
