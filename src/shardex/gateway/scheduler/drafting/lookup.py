"""Prompt lookup: a sequence tends to continue as it did the last time that it ended with the same tokens.

Sequences are strings with one code point per token, which makes the search a library call and needs no index.
"""

from collections.abc import Iterable
from typing import NamedTuple

# The share of matches that continue, by their minimum length, longest first. See journal/speculation.md.
MATCH_PROBABILITIES = {12: 0.9, 6: 0.7, 3: 0.5, 2: 0.3, 1: 0.12}
_MAX_SEARCHED_TOKEN_COUNT = 16384


class Match(NamedTuple):
    token_id: int
    length: int  # A key of MATCH_PROBABILITIES.


def encode_sequence(token_ids: Iterable[int]) -> str:
    return "".join(map(chr, token_ids))


def find_match(sequence: str) -> Match | None:
    """Return the token after the latest earlier occurrence of the longest suffix that has one."""
    start = max(0, len(sequence) - _MAX_SEARCHED_TOKEN_COUNT)
    for length in MATCH_PROBABILITIES:
        if length < len(sequence) and (index := sequence.rfind(sequence[-length:], start, -1)) >= 0:
            return Match(ord(sequence[index + length]), length)
    return None
