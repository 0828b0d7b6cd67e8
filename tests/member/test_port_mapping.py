"""A member's port mappings, with a mock of the router, and its requests to a device on loopback."""

import asyncio
import subprocess
import sys
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer
from async_upnp_client.const import HttpRequest

from shardex.errors import TooLargeError, UnauthorizedError, UnavailableError
from shardex.member import upnp
from shardex.member.port_mapping import PortMapper
from shardex.node.reachability import Route
from tests.virtual_time import run_in_virtual_time

ROUTE = Route("203.0.113.1", "192.168.0.2", False)


class MockService:
    def __init__(self):
        self.clients, self.delay_s, self.refused_names = {}, 0.0, set()

    def action(self, name):
        async def call_action(**arguments):
            await asyncio.sleep(self.delay_s)
            port = arguments["NewExternalPort"]
            if name in self.refused_names:
                raise UnavailableError("refused")
            if name == "AddPortMapping":
                self.clients[port] = arguments["NewInternalClient"]
            elif name == "DeletePortMapping":
                del self.clients[port]
            return {"NewInternalClient": self.clients.get(port)}

        return mock.Mock(async_call=call_action)


@pytest.fixture
def service(monkeypatch):
    service = MockService()
    monkeypatch.setattr(upnp, "find_router", mock.AsyncMock(side_effect=lambda host, _: upnp.Router(service, host)))
    return service


@pytest.fixture
def node():
    return mock.Mock(listen_unadvertised=mock.AsyncMock())


async def test_member_listens_only_once_its_ports_are_mapped(service, node):
    mapper, service.refused_names = PortMapper(node), {"AddPortMapping"}
    await mapper._try_mapping(ROUTE)
    assert mapper.error and not node.listen_unadvertised.called
    service.refused_names = set()
    for _ in range(2):
        await mapper._try_mapping(ROUTE)
    node.listen_unadvertised.assert_awaited_once_with("0.0.0.0", tuple(service.clients))


async def test_ports_are_announced_again_after_a_failed_check(service, node):
    mapper = PortMapper(node)
    await mapper._try_mapping(ROUTE)
    service.refused_names = {"GetSpecificPortMappingEntry", "AddPortMapping", "DeletePortMapping"}
    await mapper._try_mapping(ROUTE)
    node.reachability.set_ports.assert_called_with(None)
    service.refused_names = {"DeletePortMapping"}
    await mapper._try_mapping(ROUTE)
    node.reachability.set_ports.assert_called_with(tuple(service.clients))


@run_in_virtual_time
async def test_mappings_are_removed_from_a_slow_router(service, node):
    mapper, service.delay_s = PortMapper(node), 4.0
    await mapper._try_mapping(ROUTE)
    assert len(service.clients) == 2
    await mapper._remove_mappings()
    assert not service.clients


def test_hangup_stops_a_node_gracefully():
    source = """
import asyncio, signal
from shardex.cli.node_main import run_until_signal
async def serve():
    try:
        signal.raise_signal(signal.SIGHUP)
        await asyncio.sleep(60)
    except asyncio.CancelledError:
        print("cancelled")
signal.signal(signal.SIGHUP, signal.SIG_DFL)
run_until_signal(serve())
"""
    result = subprocess.run([sys.executable, "-c", source], capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout) == (0, "cancelled\n")


async def test_device_can_neither_send_much_nor_name_another_host():
    async def send_description(request):
        if request.path == "/moved":
            raise web.HTTPFound("/")
        return web.Response(body=b"x" * (upnp.MAX_RESPONSE_SIZE_BYTES // 2))

    application = web.Application()
    application.add_routes([web.route("*", "/{path:.*}", send_description)])
    async with HttpServer(application) as server:
        url = str(server.make_url("/"))
        requester = upnp.BoundedRequester(url)

        async def get_status(method, url):
            return (await requester.async_http_request(HttpRequest(method, url, {}, None))).status_code

        assert [await get_status("GET", url), await get_status("GET", url + "moved")] == [200, 302]
        with pytest.raises(TooLargeError):
            await get_status("GET", url)
        assert [await get_status("POST", url) for _ in range(3)] == [200] * 3
        with pytest.raises(UnauthorizedError):
            await get_status("POST", url.replace("127.0.0.1", "localhost"))
