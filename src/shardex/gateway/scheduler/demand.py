"""Measures the demand for each model at this scheduler, which placement follows. No I/O and no clock."""

import collections

SAMPLE_INTERVAL_S = 1.0
SAMPLE_COUNT = 5  # Of a report, and between two reports while no model surges.
SURGE_SAMPLE_COUNT = 2
SURGE_FACTOR = 2.0
MIN_SURGE_TOKENS_PER_S = 5000.0  # Above the last report. Less is the noise of a few long prompts.
# A refused request is counted by every scheduler that it tries. So refusals add at most this to a model's demand, or as
# much as was admitted, and an overload of all models moves no member.
MAX_REFUSED_TOKENS_PER_S = 15_000.0
_MEAN_WEIGHT = 0.05


class DemandMeter:
    def __init__(self) -> None:
        self._token_counts = collections.defaultdict[str, float](float)  # Since the last sample, by manifest ID.
        self._refused_counts = collections.defaultdict[str, float](float)  # Likewise.
        self._samples = collections.deque[dict[str, float]](maxlen=SAMPLE_COUNT)
        self._mean_token_counts: dict[str, float] = {}  # Of the recent admitted prompts.
        self._reported: dict[str, float] = {}
        self._unreported_count = SAMPLE_COUNT

    def add_request(self, manifest_id: str, token_count: int) -> None:
        """Count the prompt of an admitted request."""
        self._token_counts[manifest_id] += token_count
        mean = self._mean_token_counts.get(manifest_id, token_count)
        self._mean_token_counts[manifest_id] = mean + _MEAN_WEIGHT * (token_count - mean)

    def add_refusal(self, manifest_id: str) -> None:
        """Most requests are refused before their prompt is encoded, so each counts as a mean prompt."""
        self._refused_counts[manifest_id] += self._mean_token_counts.get(manifest_id, 0.0)

    def add_tokens(self, manifest_id: str, token_count: int) -> None:
        self._token_counts[manifest_id] += token_count

    def take_report(self) -> dict[str, float] | None:
        """Call every SAMPLE_INTERVAL_S. Return tokens per second by manifest ID, if a report is due."""
        for manifest_id, token_count in self._refused_counts.items():
            max_count = max(self._token_counts[manifest_id], MAX_REFUSED_TOKENS_PER_S * SAMPLE_INTERVAL_S)
            self._token_counts[manifest_id] += min(token_count, max_count)
        self._refused_counts.clear()
        self._samples.append(dict(self._token_counts))
        self._token_counts.clear()
        self._unreported_count += 1
        surges = {  # The earlier sample may precede the surge, and would halve its first report.
            manifest_id: max(rate, self._samples[-1].get(manifest_id, 0.0) / SAMPLE_INTERVAL_S)
            for manifest_id, rate in self._compute_rates(SURGE_SAMPLE_COUNT).items()
            if rate > SURGE_FACTOR * self._reported.get(manifest_id, 0.0) + MIN_SURGE_TOKENS_PER_S
        }
        if not surges and self._unreported_count < SAMPLE_COUNT:
            return None
        self._reported, self._unreported_count = self._compute_rates(SAMPLE_COUNT) | surges, 0
        return self._reported

    def _compute_rates(self, sample_count: int) -> dict[str, float]:
        rates = collections.defaultdict[str, float](float)
        for sample in list(self._samples)[-sample_count:]:
            for manifest_id, token_count in sample.items():
                rates[manifest_id] += token_count / (sample_count * SAMPLE_INTERVAL_S)
        return dict(rates)
