"""Sends a request to a healthy gateway, and resumes it at another if its connection breaks.

The proxy, `shardex chat` and the load generator share this, and each brings its own HTTP connections.

- A gateway is probed while it has requests. One that is slow to answer, or has just broken a connection, is unhealthy,
  and gets a new request only once all others were tried. So does one that says it is not ready, unless most say so:
  the rest could not take their load.
- A lost machine closes no connection. So a gateway that has sent nothing for HANG_TICK_COUNT ticks, and owes a probe,
  loses its held requests to the others. Young requests have no slack for that wait, and leave sooner.
- A rebooted machine answers probes, so each client enables TCP keepalive, which resets its former connections.
- The other gateways of its site may be lost too. So an interrupted request prefers one that has just sent something.
- A new request tries each gateway once, and gives up after MAX_REFUSAL_COUNT answers of 503. An interrupted one keeps
  trying for as long as its stream is held.
- A stream survives the loss of its front end or of its scheduler, but not of both. So a gateway that would share its
  site with the scheduler may send a held request on, with 421, while another gateway is healthy.
"""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable, Iterable
from http import HTTPStatus
from typing import Self

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.frontend.event_ids import REDIRECT_HEADER
from shardex.proxy.events import EventJoiner

PROBE_PATH = "/readyz"
TICK_S = 0.25  # Ticks are counted and not timed, so that a pause of this process moves no request.
PROBE_TICK_COUNT = 4  # Between probes.
IDLE_PROBE_TICK_COUNT = 20  # Between the probes of an unhealthy gateway without requests.
SLOW_TICK_COUNT = 3
MIN_HANG_TICK_COUNT = 5
MAX_AGE_PER_SILENT_TICK = 8  # In ticks, of a request that leaves before HANG_TICK_COUNT.
HANG_TICK_COUNT = 12
PROBE_TIMEOUT_TICK_COUNT = 80  # The requests of a silent gateway then end, even if no other is healthy.
MAX_REFUSAL_COUNT = 3  # Most causes of a 503 are the same at every gateway.
MAX_REDIRECT_COUNT = 16  # With two sites, one request in 65,536 then stays at its scheduler's.
MAX_INTERRUPTION_COUNT = 64
RESUME_TIMEOUT_S = 30.0
OUTAGE_TIMEOUT_S = 120.0  # Added while the gateways refuse, because holds do not expire while leases have.
MIN_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 2.0
_BUSY_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)


# It makes one request with the given further headers, receives its whole response, and returns the status.
Send = Callable[["Gateway", dict[str, str]], Awaitable[int]]


class ConnectError(UnavailableError):
    """No connection was established, so nothing was sent."""


class DisconnectedError(UnavailableError):
    """The connection closed, or fell silent, before the response was complete."""


class Gateway:
    __slots__ = (
        "idle_tick_count",
        "is_healthy",
        "is_ready",
        "probe",
        "request_count",
        "silent_tick_count",
        "timeouts",
        "url",
    )

    def __init__(self, url: str) -> None:
        self.url = url
        self.is_healthy = self.is_ready = True
        self.request_count = 0
        self.silent_tick_count = 0  # Whoever receives bytes from it sets this to 0.
        self.idle_tick_count = 0  # Since its last probe began.
        self.probe: asyncio.Task[None] | None = None
        self.timeouts: dict[asyncio.Timeout, int] = {}  # Of its held requests, with the tick at which each began.


class GatewayPool:
    """An async context manager. `probe_gateway` gets PROBE_PATH at a URL, and returns the status."""

    def __init__(self, urls: Iterable[str], probe_gateway: Callable[[str], Awaitable[int]]) -> None:
        self._gateways = [Gateway(url) for url in dict.fromkeys(urls)]
        self._probe_gateway = probe_gateway
        self._tick_count = 0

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
        """A new gateway is avoided until it answers a probe. One that is not listed stays until it has no request."""
        new_urls = dict.fromkeys(urls)
        kept = [each for each in self._gateways if each.url in new_urls or each.request_count or each.probe]
        added = [Gateway(url) for url in new_urls.keys() - {each.url for each in kept}]
        for gateway in added:
            gateway.is_healthy, gateway.idle_tick_count = False, IDLE_PROBE_TICK_COUNT
        self._gateways = kept + added

    async def send_request(
        self, send: Send, joiner: EventJoiner, seed: int | None = None, is_repeatable: bool = True
    ) -> int:
        """Return the status of the last response. Raise ConnectError or DisconnectedError if there is none.

        `seed` and the gateways' health determine their order. Without `is_repeatable`, a 503 is final.
        """
        seed = random.getrandbits(63) if seed is None else seed
        deadline_s, delay_s = -math.inf, MIN_RETRY_DELAY_S
        while True:
            try:
                status = await self._try_gateways(send, joiner, seed, MAX_REFUSAL_COUNT if is_repeatable else 1)
                is_held = joiner.has_events and get_monotonic_s() < deadline_s + OUTAGE_TIMEOUT_S
                if not (is_held and status in _BUSY_STATUSES):
                    return status
            except ConnectError:
                if get_monotonic_s() >= deadline_s:
                    raise
            except DisconnectedError:
                if not joiner.hold_key or joiner.interruption_count >= MAX_INTERRUPTION_COUNT:
                    raise
                joiner.interrupt_response()
                if get_monotonic_s() >= deadline_s:
                    delay_s = MIN_RETRY_DELAY_S
                deadline_s = get_monotonic_s() + RESUME_TIMEOUT_S
            await asyncio.sleep(delay_s * random.random())
            seed, delay_s = random.Random(seed).getrandbits(63), min(2 * delay_s, MAX_RETRY_DELAY_S)

    async def _try_gateways(self, send: Send, joiner: EventJoiner, seed: int, max_refusal_count: int) -> int:
        """Try each gateway once, until one answers or breaks the connection."""
        is_held, refusal_count = bool(joiner.hold_key), 0
        tried: set[Gateway] = set()
        redirected: list[Gateway] = []  # They may be tried again, without REDIRECT_HEADER.
        error: ConnectError | None = None
        while gateway := self._select_gateway(seed, tried, redirected, bool(joiner.interruption_count)):
            headers = joiner.get_headers()
            if (
                is_held
                and gateway not in redirected
                and len(redirected) < MAX_REDIRECT_COUNT
                and len(self._gateways) > 1
            ):
                headers[REDIRECT_HEADER] = "1"
            try:
                status = await self._try_gateway(gateway, send, headers, is_held)
            except ConnectError as cause:
                error = cause
            else:
                if status == HTTPStatus.MISDIRECTED_REQUEST and REDIRECT_HEADER in headers:
                    redirected.append(gateway)
                    continue
                refusal_count += 1
                if status != HTTPStatus.SERVICE_UNAVAILABLE or refusal_count >= max_refusal_count:
                    return status
            tried.add(gateway)
        if error and not refusal_count:
            raise ConnectError(f"no gateway is reachable: {error}")
        return HTTPStatus.SERVICE_UNAVAILABLE

    def _select_gateway(
        self, seed: int, tried: set[Gateway], redirected: list[Gateway], is_interrupted: bool
    ) -> Gateway | None:
        gateway = self._gateways[seed % len(self._gateways)]
        if gateway.is_healthy and gateway.is_ready and not (tried or redirected or is_interrupted):
            return gateway
        candidates = [each for each in self._gateways if each not in tried]
        healthy = [each for each in candidates if each.is_healthy]
        if 2 * len(ready := [each for each in healthy if each.is_ready]) >= len(healthy):
            healthy = ready
        candidates = [each for each in healthy if each not in redirected] or healthy or candidates
        if is_interrupted:
            candidates = [each for each in candidates if each.silent_tick_count < PROBE_TICK_COUNT] or candidates
        # Each further try draws again, because neighbours in the list often share a site.
        number = hash((seed, len(tried), len(redirected))) if tried or redirected else seed // len(self._gateways)
        return candidates[number % len(candidates)] if candidates else None

    async def _try_gateway(self, gateway: Gateway, send: Send, headers: dict[str, str], is_held: bool) -> int:
        gateway.request_count += 1
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                if is_held:
                    gateway.timeouts[timeout] = self._tick_count
                return await send(gateway, headers)
        except TimeoutError:
            raise DisconnectedError(f"{gateway.url} does not answer") from None
        except (ConnectError, DisconnectedError):
            gateway.is_healthy = False
            raise
        finally:
            gateway.request_count -= 1
            gateway.timeouts.pop(timeout, None)

    def _check_gateways(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TICK_S, self._check_gateways)
        self._tick_count += 1
        for gateway in self._gateways:
            gateway.idle_tick_count += 1
            if gateway.probe:
                gateway.silent_tick_count += 1
                self._check_probe(gateway, gateway.probe)
                continue
            gateway.silent_tick_count = min(gateway.silent_tick_count + 1, PROBE_TICK_COUNT)
            is_probed = gateway.request_count or not (gateway.is_healthy and gateway.is_ready)
            if is_probed and gateway.idle_tick_count >= (
                PROBE_TICK_COUNT if gateway.request_count else IDLE_PROBE_TICK_COUNT
            ):
                self._start_probe(gateway)

    def _start_probe(self, gateway: Gateway) -> None:
        gateway.idle_tick_count, gateway.probe = 0, asyncio.create_task(self._run_probe(gateway))

    def _check_probe(self, gateway: Gateway, probe: asyncio.Task[None]) -> None:
        if gateway.idle_tick_count == SLOW_TICK_COUNT - 1 and gateway.is_healthy and gateway.timeouts:
            for other in self._gateways:  # Its requests may need one of them soon.
                if not (other.probe or other.request_count) and other.silent_tick_count >= PROBE_TICK_COUNT:
                    self._start_probe(other)
        if gateway.idle_tick_count < SLOW_TICK_COUNT:
            return
        gateway.is_healthy, silent_count = False, gateway.silent_tick_count
        if gateway.idle_tick_count >= PROBE_TIMEOUT_TICK_COUNT:
            probe.cancel()
        if silent_count >= MIN_HANG_TICK_COUNT and (
            silent_count >= PROBE_TIMEOUT_TICK_COUNT or any(each.is_healthy for each in self._gateways)
        ):
            for timeout, start_tick in list(gateway.timeouts.items()):
                if (
                    silent_count >= HANG_TICK_COUNT
                    or self._tick_count - start_tick < MAX_AGE_PER_SILENT_TICK * silent_count
                ):
                    del gateway.timeouts[timeout]
                    timeout.reschedule(0)

    async def _run_probe(self, gateway: Gateway) -> None:
        try:
            status = await self._probe_gateway(gateway.url)
            gateway.is_healthy, gateway.is_ready = gateway.idle_tick_count < SLOW_TICK_COUNT, status == HTTPStatus.OK
            gateway.silent_tick_count = 0
        except (ConnectError, DisconnectedError):  # A gateway that drains refuses connections, and keeps its streams.
            gateway.is_healthy = False
        finally:
            gateway.probe = None
