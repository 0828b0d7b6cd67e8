"""Keeps one account from holding all of a scheduler's capacity for a model."""

from collections import Counter, defaultdict

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError

CONTENTION_DURATION_S = 3.0  # Longer than Retry-After.
MAX_DIVISOR = 3  # Among hundreds of accounts an equal share is one stream, which every busy one exceeds.


class FairShare:
    """Divides an overloaded model among accounts.

    When the engine refuses an account that holds less than an equal share of a model's running generations, every
    other account is held to that share for CONTENTION_DURATION_S, so the refused account's retry finds capacity.
    The share is at least 1 / MAX_DIVISOR of the generations, since only so large an account is the refusal's cause.
    """

    def __init__(self) -> None:
        self.refusal_count = 0
        self._running_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)  # By manifest ID and account.
        self._shares: dict[str, tuple[float, int, str]] = {}  # Expiry time, share and refused account, by manifest ID.

    def acquire(self, manifest_id: str, account_id: str, is_exempt: bool = False) -> None:
        counts = self._running_counts[manifest_id]
        if manifest_id in self._shares and not is_exempt:
            expiry_s, share, refused_id = self._shares[manifest_id]
            if get_monotonic_s() >= expiry_s:
                del self._shares[manifest_id]
            elif counts[account_id] >= share and account_id != refused_id:
                self.refusal_count += 1
                raise OverloadedError(f"the model is overloaded and account_id={account_id} is at its share of {share}")
        counts[account_id] += 1

    def release(self, manifest_id: str, account_id: str, is_refused: bool) -> None:
        counts = self._running_counts[manifest_id]
        if is_refused and len(counts) > 1 and counts[account_id] <= counts.total() // len(counts):
            share = counts.total() // min(len(counts), MAX_DIVISOR)
            self._shares[manifest_id] = (get_monotonic_s() + CONTENTION_DURATION_S, share, account_id)
        counts[account_id] -= 1
        if not counts[account_id]:
            del counts[account_id]
