"""Refuses requests, before their bodies are read, while this gateway's own computation saturates its event loop.

A scheduler's refusal costs two gateways nearly half as much as serving a short request, and a front end that goes on
accepting then delays every stream. Only CPU time counts here. A gateway that waits for a core therefore keeps its
clients, who have no other, while its scheduler's limit sends requests elsewhere.

Long streams' tokens arrive in bursts, which delay a loop that has time to spare. So the more of the open requests are
long, the more lag is allowed, and the scheduler's limit then acts first.
"""

import contextlib
import math
from collections.abc import Iterator

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.load_limit import LoadLimit

MAX_COMPUTE_LAG_S = 0.025  # A short request passes through the loop dozens of times, and was late at 0.04.
MAX_STREAMING_LAG_S = 0.045
SHORT_REQUEST_DURATION_S = 3.0
REQUEST_LOAD = 0.004  # The lowest limit is then about 60 requests.
OVERLOAD_MEMORY_S = 2.0
_ALL_MODELS = ""


class FrontendLimit:
    def __init__(self) -> None:
        self.refusal_count = 0
        self._limit = LoadLimit()
        self._saturated_at_s = self._refused_at_s = -math.inf
        self._open_count = 0
        self._recent_count = 0.0  # Of the requests that were admitted in about the last SHORT_REQUEST_DURATION_S.

    def record_lag(self, compute_lag_s: float, elapsed_s: float) -> None:
        self._recent_count *= math.exp(-elapsed_s / SHORT_REQUEST_DURATION_S)
        long_share = max(0.0, 1 - self._recent_count / self._open_count) if self._open_count else 0.0
        max_lag_s = MAX_COMPUTE_LAG_S + long_share * (MAX_STREAMING_LAG_S - MAX_COMPUTE_LAG_S)
        now_s, pressure = get_monotonic_s(), compute_lag_s / max_lag_s
        if pressure > 1:
            self._saturated_at_s = now_s
        self._limit.update_limit(pressure, elapsed_s, now_s < self._refused_at_s + OVERLOAD_MEMORY_S)

    @contextlib.contextmanager
    def hold_request(self, account_id: str, is_exempt: bool, may_redirect: bool = False) -> Iterator[None]:
        """Refuse at the limit, which the busiest account reaches first. After a 503, a client tries another gateway."""
        has_room, now_s = self._limit.has_room(_ALL_MODELS, account_id) or is_exempt, get_monotonic_s()
        if not has_room and now_s < self._saturated_at_s + OVERLOAD_MEMORY_S:
            self.refusal_count, self._refused_at_s = self.refusal_count + 1, now_s
            raise (UnavailableError if may_redirect else OverloadedError)("the gateway's CPU is saturated")
        self._limit.change_load(_ALL_MODELS, account_id, 0.0, REQUEST_LOAD)
        self._open_count += 1
        self._recent_count += 1
        try:
            yield
        finally:
            self._open_count -= 1
            self._limit.change_load(_ALL_MODELS, account_id, REQUEST_LOAD, 0.0)
