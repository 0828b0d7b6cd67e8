"""The expected earnings of a request, position by position. It shares no code or constant with production pricing."""

import collections

from shardex.testing.audit_simulation.world import Attempt

CREDIT_PER_TOKEN = 3
MAX_UNPAID_DURATION_S = 30.0  # Of a stream whose gateway crashes.
_CACHED_POSITIONS_PER_PRICE = 10


def compute_earnings(attempts: list[Attempt], cached_token_count: int, until_s: float) -> collections.Counter[str]:
    """Return the credit, by member ID, for the tokens generated up to `until_s`. Bit `i` of a mask is position `i`."""
    earnings: collections.Counter[str] = collections.Counter()
    cached_mask, earned_mask = (1 << cached_token_count) - 1, 0
    for attempt in attempts:
        if generated_count := attempt.count_generated_tokens(min(until_s, attempt.ended_at_s)):
            # A token depends on every earlier position. The first attempt that needed a position earns it.
            mask = ((1 << attempt.prompt_count + generated_count - 1) - 1) & ~earned_mask
            earned_mask |= mask
            count = (mask & ~cached_mask).bit_count() + (mask & cached_mask).bit_count() // _CACHED_POSITIONS_PER_PRICE
            for member in attempt.members:
                earnings[member.member_id] += count * CREDIT_PER_TOKEN
    return earnings
