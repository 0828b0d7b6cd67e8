"""A home router's port mappings, by UPnP's Internet Gateway Device protocol, versions 1 and 2."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any
from urllib.parse import urlsplit

import aiohttp
from async_upnp_client.client import UpnpRequester, UpnpService
from async_upnp_client.client_factory import UpnpFactory
from async_upnp_client.const import HttpRequest, HttpResponse
from async_upnp_client.search import async_search

from shardex.clock import get_monotonic_s
from shardex.errors import TooLargeError, UnauthorizedError, UnavailableError
from shardex.transport.addresses import Scope, get_scope

logger = logging.getLogger(__name__)

SEARCH_TIMEOUT_S = 2
LEASE_DURATION_S = 3600  # How long a mapping outlasts a crash. It is renewed after half of this.
MAX_ROUTER_COUNT = 4
REQUEST_TIMEOUT_S = 5.0
MAX_RESPONSE_SIZE_BYTES = 1 << 20  # Of an action, or of a description together with its services'.
_DEVICE_TYPE = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"  # Version 2 answers it too.


class BoundedRequester(UpnpRequester):
    """Any device on the network may answer a search, so it may neither exhaust the memory nor name another host."""

    def __init__(self, location: str) -> None:
        self._host = urlsplit(location).hostname
        self._description_size_bytes = 0

    async def async_http_request(self, http_request: HttpRequest) -> HttpResponse:
        method, url, body = http_request.method, http_request.url, bytearray()
        if urlsplit(url).hostname != self._host:
            raise UnauthorizedError(f"url={url} is not at host={self._host}")
        async with aiohttp.request(
            method,
            url,
            headers={**http_request.headers, "Accept-Encoding": "identity"},
            data=http_request.body,
            timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S),
            allow_redirects=False,
            auto_decompress=False,
        ) as response:
            async for part in response.content.iter_any():
                body += part
                self._description_size_bytes += len(part) if method == "GET" else 0
                if (self._description_size_bytes if method == "GET" else len(body)) > MAX_RESPONSE_SIZE_BYTES:
                    raise TooLargeError(f"the response exceeds {MAX_RESPONSE_SIZE_BYTES} bytes")
        return HttpResponse(response.status, response.headers, body.decode(response.charset or "utf-8"))


class Router:
    def __init__(self, service: UpnpService, local_host: str) -> None:
        self.local_host = local_host
        self._service = service
        self._renewed_at_s = -math.inf

    async def renew_mappings(self, ports: Sequence[int]) -> bool:
        """Forward each port to the same one on this machine. Return whether any was not forwarded before."""
        is_new = not all([await self._is_mapped(port) for port in ports])
        if is_new or get_monotonic_s() - self._renewed_at_s > LEASE_DURATION_S / 2:
            for port in ports:
                await self._call_action(
                    "AddPortMapping",
                    port,
                    NewInternalPort=port,
                    NewInternalClient=self.local_host,
                    NewEnabled=True,
                    NewPortMappingDescription="shardex",
                    NewLeaseDuration=LEASE_DURATION_S,
                )
            self._renewed_at_s = get_monotonic_s()
        return is_new

    async def remove_mappings(self, ports: Sequence[int]) -> None:
        await asyncio.gather(*map(self._remove_mapping, ports))

    async def _remove_mapping(self, port: int) -> None:
        if await self._is_mapped(port):  # Another machine's mapping of that port stays.
            try:
                await self._call_action("DeletePortMapping", port)
            except UnavailableError as error:
                logger.warning("port=%d stays forwarded for up to %d s: %s", port, LEASE_DURATION_S, error)

    async def _is_mapped(self, port: int) -> bool:
        with contextlib.suppress(UnavailableError):
            entry = await self._call_action("GetSpecificPortMappingEntry", port)
            return entry.get("NewInternalClient") == self.local_host
        return False

    async def _call_action(self, name: str, port: int, **arguments: Any) -> Mapping[str, Any]:
        with _convert_errors(f"the router refused {name}"):
            action = self._service.action(name)
            return await action.async_call(NewRemoteHost="", NewExternalPort=port, NewProtocol="TCP", **arguments)


async def find_router(local_host: str, public_host: str) -> Router:
    """Return the router on the network of `local_host` that has the address `public_host`."""
    locations: set[str] = set()

    async def add_location(headers: Mapping[str, Any]) -> None:
        with contextlib.suppress(ValueError):
            location, host = headers.get("location", ""), headers["_host"]
            if urlsplit(location).hostname == host and get_scope(host) == Scope.PRIVATE:
                locations.add(location)

    with _convert_errors("the search for a router failed"):
        await async_search(add_location, SEARCH_TIMEOUT_S, _DEVICE_TYPE, (local_host, 0))
    cause = "no router offers UPnP"
    for location in sorted(locations)[:MAX_ROUTER_COUNT]:
        try:
            with _convert_errors("the router's description is unusable"):
                device = await UpnpFactory(BoundedRequester(location), non_strict=True).async_create_device(location)
                services = [service for service in device.all_services if service.has_action("AddPortMapping")]
                calls = (service.action("GetExternalIPAddress").async_call() for service in services)
                results = await asyncio.gather(*calls, return_exceptions=True)  # An unused uplink may refuse.
        except UnavailableError as error:
            cause = str(error)
            continue
        for service, result in zip(services, results, strict=True):
            if isinstance(result, Mapping) and result.get("NewExternalIPAddress") == public_host:
                return Router(service, local_host)
        cause = f"the router does not have the address {public_host}, so it is behind another, such as the provider's"
    raise UnavailableError(cause)


@contextlib.contextmanager
def _convert_errors(description: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # Any device on the network may answer, and the library raises many types for that.
        raise UnavailableError(f"{description}: {' '.join(repr(error).split())[:200]}") from None
