"""Detects a paused or unreachable gateway among those that requests are forwarded to."""

import asyncio
import contextlib
import logging
import math
from collections.abc import AsyncIterator

import aiohttp

from shardex.clock import get_monotonic_s
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

PROBE_INTERVAL_S = 0.5
PROBE_TIMEOUT_S = 1.5
IDLE_PROBE_INTERVAL_S = 5.0
_IDLE_TIMEOUT_S = 10.0


class TargetHealth:
    """Probes `url` while it is in use or unhealthy, unless its responses show that it runs. TLS verifies `hostname`."""

    def __init__(self, session: aiohttp.ClientSession, url: str, hostname: str | None = None) -> None:
        self._session = session
        self.url = url
        self.hostname = hostname
        self._responded_at_s = -math.inf
        self.is_listening = True  # As of the latest probe.
        self._is_healthy = True
        self._used_at_s = 0.0
        self._timeouts: set[asyncio.Timeout] = set()
        self._prober: asyncio.Task[None] | None = None

    def check_health(self) -> bool:
        """Return the latest probe's result, and keep probing."""
        self._used_at_s = get_monotonic_s()
        if self._prober is None or self._prober.done():
            self._prober = start_task(self._probe_until_idle())
        return self._is_healthy

    @contextlib.asynccontextmanager
    async def guard_request(self) -> AsyncIterator[None]:
        """Raise TimeoutError if a probe fails before the body ends."""
        self.check_health()
        async with asyncio.timeout(None) as timeout:
            self._timeouts.add(timeout)
            try:
                yield
            finally:
                self._timeouts.discard(timeout)

    def record_response(self) -> None:
        self._responded_at_s, self.is_listening = get_monotonic_s(), True

    def abort_requests(self) -> None:
        while self._timeouts:
            self._timeouts.pop().reschedule(0)

    def close(self) -> None:
        if self._prober:
            self._prober.cancel()

    async def _probe_until_idle(self) -> None:
        # An unhealthy target gets no request, so only a probe can show that it has recovered.
        while self._timeouts or not self._is_healthy or get_monotonic_s() < self._used_at_s + _IDLE_TIMEOUT_S:
            await asyncio.sleep(PROBE_INTERVAL_S)
            interval_s = IDLE_PROBE_INTERVAL_S if self.is_listening and not self._timeouts else PROBE_INTERVAL_S
            if self._is_healthy and get_monotonic_s() < self._responded_at_s + interval_s:
                continue
            was_healthy, self._is_healthy = self._is_healthy, await self._probe_target()
            # One failure may be a delay of this process, so open requests are aborted on the second.
            if not (was_healthy or self._is_healthy):
                self.abort_requests()

    async def _probe_target(self) -> bool:
        try:
            async with (
                asyncio.timeout(PROBE_TIMEOUT_S),
                self._session.get(f"{self.url}/healthz", server_hostname=self.hostname) as response,
            ):
                self.record_response()
                return response.ok and bool((await response.json())["has_lease"])
        except aiohttp.ClientSSLError as error:
            logger.warning("cannot forward requests to api_url=%s: %s", self.url, error)
            return False
        except aiohttp.ClientConnectorError:
            self.is_listening = False
            return True  # A draining gateway still finishes its requests, and `forward_request` skips a closed port.
        except (aiohttp.ClientError, TimeoutError):
            return False
