"""The share of each model's recent requests that a scheduler refused, whatever the cause. No I/O and no clock."""

import collections

_DECAY_FACTOR = 0.5  # Per call of `decay_counts`.
_PRIOR_COUNT = 2.0  # Of admitted requests, so that a share falls to 0 without any.
_MIN_COUNT = 0.05


class RefusalShares:
    def __init__(self) -> None:
        self.total_count = 0
        self._request_counts = collections.defaultdict[str, float](float)  # By manifest ID, as is the next.
        self._refusal_counts = collections.defaultdict[str, float](float)

    def add_request(self, manifest_id: str) -> None:
        self._request_counts[manifest_id] += 1

    def add_refusal(self, manifest_id: str) -> None:
        self._refusal_counts[manifest_id] += 1
        self.total_count += 1

    def compute_shares(self) -> dict[str, float]:
        counts = self._request_counts
        return {key: count / (_PRIOR_COUNT + max(count, counts[key])) for key, count in self._refusal_counts.items()}

    def decay_counts(self) -> None:
        for counts in self._request_counts, self._refusal_counts:
            for key, count in list(counts.items()):
                counts[key] = _DECAY_FACTOR * count
                if count < _MIN_COUNT:
                    del counts[key]
