"""Sends a request to a healthy gateway, and resumes it at another if its connection breaks.

The proxy, `shardex chat` and the load generator share this, and each brings its own HTTP connections.

- A gateway is probed while it has requests. One that fails a probe, is slow to answer it, or has just broken a
  connection, gets new requests only if all others have been tried.
- A lost machine closes no connection. So a gateway that has sent nothing for HANG_TICK_COUNT ticks, and owes a probe,
  loses its held requests to the others.
- A new request tries each gateway once, and gives up after MAX_REFUSAL_COUNT answers of 503. An interrupted one keeps
  trying for as long as its stream is held.
"""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterable
from http import HTTPStatus
from typing import Self

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.proxy.events import EventJoiner

PROBE_PATH = "/healthz"
TICK_S = 0.25  # Ticks are counted and not timed, so that a pause of this process moves no request.
PROBE_TICK_COUNT = 4  # Between probes.
IDLE_PROBE_TICK_COUNT = 20  # Between the probes of an unhealthy gateway without requests.
SLOW_TICK_COUNT = 4
HANG_TICK_COUNT = 12
PROBE_TIMEOUT_TICK_COUNT = 80  # The requests of a silent gateway then end, even if no other is healthy.
MAX_REFUSAL_COUNT = 3  # Most causes of a 503 are the same at every gateway.
MAX_INTERRUPTION_COUNT = 64
RESUME_TIMEOUT_S = 30.0
MIN_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 2.0


class ConnectError(UnavailableError):
    """No connection was established, so nothing was sent."""


class DisconnectedError(UnavailableError):
    """The connection closed, or fell silent, before the response was complete."""


class Gateway:
    __slots__ = ("idle_tick_count", "is_healthy", "probe", "request_count", "silent_tick_count", "timeouts", "url")

    def __init__(self, url: str) -> None:
        self.url = url
        self.is_healthy = True
        self.request_count = 0
        self.silent_tick_count = 0  # Whoever receives bytes from it sets this to 0.
        self.idle_tick_count = 0  # Since its last probe began.
        self.probe: asyncio.Task[None] | None = None
        self.timeouts: set[asyncio.Timeout] = set()  # Of its held requests.


class GatewayPool:
    """An async context manager. `probe_gateway` gets PROBE_PATH at a URL, and returns the status."""

    def __init__(self, urls: Iterable[str], probe_gateway: Callable[[str], Awaitable[int]]) -> None:
        self._gateways = [Gateway(url) for url in dict.fromkeys(urls)]
        self._probe_gateway = probe_gateway

    async def __aenter__(self) -> Self:
        self._timer = asyncio.get_running_loop().call_later(TICK_S, self._check_gateways)
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self._timer.cancel()
        probes = [gateway.probe for gateway in self._gateways if gateway.probe]
        for probe in probes:
            probe.cancel()
        await asyncio.gather(*probes, return_exceptions=True)

    def set_urls(self, urls: Iterable[str]) -> None:
        """A gateway that is not listed stays until it has no request."""
        new_urls = dict.fromkeys(urls)
        kept = [each for each in self._gateways if each.url in new_urls or each.request_count or each.probe]
        self._gateways = kept + [Gateway(url) for url in new_urls if url not in {each.url for each in kept}]

    async def send_request(
        self, send: Callable[[Gateway], Awaitable[int]], joiner: EventJoiner, seed: int | None = None
    ) -> int:
        """Return the status of the last response. Raise ConnectError or DisconnectedError if there is none.

        `send` makes one request with `joiner.get_headers()`, receives its whole response, and returns the status.
        Given `seed` and the gateways' health, the order of the gateways is fixed.
        """
        seed = random.getrandbits(63) if seed is None else seed
        tried: set[Gateway] = set()
        status = refusal_count = 0
        deadline_s, delay_s = 0.0, MIN_RETRY_DELAY_S
        while True:
            tried.add(gateway := self._select_gateway(seed, tried))
            is_last = tried.issuperset(self._gateways) if len(tried) >= len(self._gateways) else False
            try:
                status = await self._try_gateway(gateway, send, bool(joiner.hold_key))
            except ConnectError:
                if is_last and get_monotonic_s() >= deadline_s:
                    if status:
                        return status
                    raise
            except DisconnectedError:
                if not joiner.hold_key or joiner.interruption_count >= MAX_INTERRUPTION_COUNT:
                    raise
                joiner.interrupt_response()
                status = refusal_count = 0
                deadline_s, delay_s = get_monotonic_s() + RESUME_TIMEOUT_S, MIN_RETRY_DELAY_S
            else:
                refusal_count += 1
                if joiner.has_events:
                    is_busy = status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)
                    if not is_busy or get_monotonic_s() >= deadline_s:
                        return status
                    is_last = True
                elif status != HTTPStatus.SERVICE_UNAVAILABLE or is_last or refusal_count >= MAX_REFUSAL_COUNT:
                    return status
            if is_last:
                await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))
                delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
                if tried.issuperset(self._gateways):
                    tried.clear()

    def _select_gateway(self, seed: int, tried: set[Gateway]) -> Gateway:
        gateway = self._gateways[seed % len(self._gateways)]
        if gateway.is_healthy and gateway not in tried:
            return gateway
        candidates = [each for each in self._gateways if each not in tried] or self._gateways
        candidates = [each for each in candidates if each.is_healthy] or candidates
        return candidates[seed // len(self._gateways) % len(candidates)]

    async def _try_gateway(self, gateway: Gateway, send: Callable[[Gateway], Awaitable[int]], is_held: bool) -> int:
        gateway.request_count += 1
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                if is_held:
                    gateway.timeouts.add(timeout)
                return await send(gateway)
        except TimeoutError:
            raise DisconnectedError(f"{gateway.url} does not answer") from None
        except (ConnectError, DisconnectedError):
            gateway.is_healthy = False
            raise
        finally:
            gateway.request_count -= 1
            gateway.timeouts.discard(timeout)

    def _check_gateways(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TICK_S, self._check_gateways)
        for gateway in self._gateways:
            gateway.idle_tick_count += 1
            if gateway.probe:
                gateway.silent_tick_count += 1
                self._check_probe(gateway, gateway.probe)
            elif gateway.request_count or not gateway.is_healthy:
                gateway.silent_tick_count = min(gateway.silent_tick_count + 1, PROBE_TICK_COUNT)
                if gateway.idle_tick_count >= (PROBE_TICK_COUNT if gateway.request_count else IDLE_PROBE_TICK_COUNT):
                    gateway.idle_tick_count, gateway.probe = 0, asyncio.create_task(self._run_probe(gateway))

    def _check_probe(self, gateway: Gateway, probe: asyncio.Task[None]) -> None:
        gateway.is_healthy &= gateway.idle_tick_count < SLOW_TICK_COUNT
        if gateway.idle_tick_count >= PROBE_TIMEOUT_TICK_COUNT:
            probe.cancel()
        if gateway.silent_tick_count >= HANG_TICK_COUNT and (
            gateway.silent_tick_count >= PROBE_TIMEOUT_TICK_COUNT or any(each.is_healthy for each in self._gateways)
        ):
            while gateway.timeouts:
                gateway.timeouts.pop().reschedule(0)

    async def _run_probe(self, gateway: Gateway) -> None:
        try:
            status = await self._probe_gateway(gateway.url)
            gateway.is_healthy = status == HTTPStatus.OK and gateway.idle_tick_count < SLOW_TICK_COUNT
            gateway.silent_tick_count = 0
        except (ConnectError, DisconnectedError):  # A gateway that drains refuses connections, and keeps its streams.
            gateway.is_healthy = False
        finally:
            gateway.probe = None
