"""The API's Prometheus metrics, and the recent history that the status page charts."""

import time
from collections import deque

import numpy as np
from msgspec import Struct
from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector

from shardex.clock import get_monotonic_s

HISTORY_LENGTH = 300
_BUCKETS_S = (0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10, 30, 120)


class HistoryPoint(Struct, gc=False):
    time_s: float  # Unix time of the end of the interval.
    requests_per_s: float
    output_tokens_per_s: float
    refusals_per_s: float
    first_token_p50_ms: float | None
    first_token_p99_ms: float | None


class ApiMetrics:
    def __init__(self) -> None:
        self.history: deque[HistoryPoint] = deque(maxlen=HISTORY_LENGTH)
        self.registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self.continued_streams = Counter("shardex_api_continued_streams", "Interrupted streams.", registry=registry)
        self._errors = Counter("shardex_api_errors", "Error responses.", ["status"], registry=registry)
        self._prompt_tokens = Counter("shardex_api_prompt_tokens", "Prompt tokens of completions.", registry=registry)
        self._output_tokens = Counter("shardex_api_output_tokens", "Output tokens of completions.", registry=registry)
        self._first_token = Histogram(
            "shardex_api_first_token_seconds", "Time to the first token.", buckets=_BUCKETS_S, registry=registry
        )
        self._duration = Histogram(
            "shardex_api_completion_seconds", "Time to durable receipts.", buckets=_BUCKETS_S, registry=registry
        )
        self._start_interval()

    def record_error(self, status: int) -> None:
        self._errors.labels(status).inc()
        self._refusal_count += status in (429, 503)

    def record_first_token(self, elapsed_s: float) -> None:
        self._first_token.observe(elapsed_s)
        self._first_token_times_s.append(elapsed_s)

    def record_completion(self, prompt_token_count: int, output_token_count: int, duration_s: float) -> None:
        self._duration.observe(duration_s)
        self._prompt_tokens.inc(prompt_token_count)
        self._output_tokens.inc(output_token_count)
        self._completion_count += 1
        self._output_token_count += output_token_count

    def append_history(self) -> None:
        """Add a point that covers the time since the last call."""
        interval_s = get_monotonic_s() - self._interval_start_s
        counts = (self._completion_count, self._output_token_count, self._refusal_count)
        request_rate, token_rate, refusal_rate = (round(count / interval_s, 1) for count in counts)
        times_s = self._first_token_times_s
        p50_ms, p99_ms = (1000 * np.percentile(times_s, (50, 99))).round(1).tolist() if times_s else (None, None)
        self.history.append(HistoryPoint(time.time(), request_rate, token_rate, refusal_rate, p50_ms, p99_ms))
        self._start_interval()

    def _start_interval(self) -> None:
        self._interval_start_s = get_monotonic_s()
        self._completion_count = self._output_token_count = self._refusal_count = 0
        self._first_token_times_s: list[float] = []
