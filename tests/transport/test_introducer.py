"""A service passes on only addresses that it has observed. The calls come from scripted connections."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from shardex.errors import NotFoundError, UnauthorizedError, UnavailableError
from shardex.transport import observation
from shardex.transport.introducer import Introducer
from shardex.transport.messages import NodeAddress
from shardex.transport.observation import Observation, Observer
from shardex.transport.traversal_messages import (
    Introduction,
    ReportRoute,
    RequestRendezvous,
    VerifyPorts,
    WithdrawRoute,
)
from shardex.trust.identity import Role
from tests.virtual_time import run_in_virtual_time

FIRST, SECOND, PRIVATE = "198.51.100.1", "198.51.100.2", "192.168.0.2"
FIRST_IPV6, SECOND_IPV6 = "2001:db8::1", "2001:db8::2"


class Service:
    def __init__(self):
        self._handlers, self._observer = {}, Observer()
        on_request = lambda request_type, handler, *_: self._handlers.update({request_type: handler})  # noqa: E731
        self.dialled_ports = []
        endpoint = SimpleNamespace(observer=self._observer, on_request=on_request, create_sibling=lambda: self)
        self.introducer = Introducer(endpoint)

    async def connect(self, host, port, *_):
        self.dialled_ports.append(port)
        if port != 8410:
            raise UnavailableError("another machine has the port")
        return mock.Mock()

    def observe(self, host, port=5000):
        return msgspec.json.decode(self._observer.create_answer(host, port), type=Observation)

    async def call(self, connection, request):
        return await self._handlers[type(request)](connection, request)

    async def add_member(self, name, kind, *hosts):
        connection = mock.Mock(peer_id=name, peer_role=Role.MEMBER, peer_host=hosts[0], is_closed=False)
        connection.call = mock.AsyncMock(return_value=self.observe(hosts[0], 6000))
        for host in hosts:
            await self.call(connection, ReportRoute(self.observe(host), kind != "random", 8410 * (kind == "public")))
        await asyncio.sleep(0)
        return connection

    def find_way(self, first, second):
        way = self.introducer.find_way(first, None, second, None)
        return way and (way.ip_version if isinstance(way, Introduction) else way.host)


@pytest.fixture
def service():
    return Service()


@pytest.mark.parametrize(
    ("first", "second", "expected_way"),
    [
        (("random", FIRST), ("public", SECOND), SECOND),
        (("public", FIRST), ("random", SECOND), FIRST),
        (("home", FIRST), ("home", SECOND), 4),
        (("home", FIRST), ("random", SECOND), None),
        (("home", FIRST, FIRST_IPV6), ("home", SECOND, SECOND_IPV6), 6),
        (("home", FIRST_IPV6), ("public", SECOND, SECOND_IPV6), SECOND_IPV6),
        (("home", FIRST), ("public", SECOND_IPV6), None),
        (("home", FIRST), ("public", PRIVATE), None),
        (("public", FIRST), ("public", PRIVATE), FIRST),
        (("home", "10.0.0.1"), ("public", PRIVATE), PRIVATE),
        (("home", PRIVATE), ("public", "127.0.0.1"), None),
    ],
)
async def test_way_between_two_members(service, first, second, expected_way):
    members = await service.add_member("first", *first), await service.add_member("second", *second)
    assert service.find_way(*members) == expected_way


async def test_advertised_port_is_not_used_until_it_has_been_dialled(service):
    first, second = await service.add_member("a", "random", FIRST), await service.add_member("b", "random", SECOND)
    assert service.introducer.find_way(first, None, second, NodeAddress("b", SECOND, 8410)) is None


@pytest.mark.parametrize("has_route", [False, True])
@pytest.mark.parametrize("port", [8410, 9000])
@run_in_virtual_time
async def test_public_port_is_passed_on_only_if_the_service_reached_the_member_there(has_route, port):
    service, address = Service(), NodeAddress("b", SECOND, port)
    first = await service.add_member("a", "random", FIRST)
    second = mock.Mock(peer_id="b", peer_role=Role.MEMBER, peer_host=SECOND, is_closed=False)
    if has_route:
        await service.call(second, ReportRoute(service.observe(SECOND), False, port))
    ways = []
    for _ in range(600):
        ways.append(service.introducer.find_way(first, None, second, address))
        await asyncio.sleep(1)
    assert ways == [None, *[address if port == 8410 else None] * 599]
    assert len(service.dialled_ports) <= (1 if port == 8410 else 10)
    second.is_closed = True
    await asyncio.sleep(300)


async def test_lost_ip_version_is_not_used(service):
    first = await service.add_member("first", "home", FIRST, FIRST_IPV6)
    second = await service.add_member("second", "home", SECOND, SECOND_IPV6)
    await service.call(second, WithdrawRoute(6))
    assert service.find_way(first, second) == 4


async def test_member_cannot_name_a_third_party_or_a_private_address(service, monkeypatch):
    first, second = await service.add_member("a", "home", FIRST), await service.add_member("b", "home", SECOND)
    token, own = service.introducer.find_way(first, None, second, None).token, service.observe(FIRST)
    rendezvous = await service.call(first, RequestRendezvous(token, own))
    offered = second.call.call_args.args[0].rendezvous
    assert (rendezvous.host, rendezvous.port, offered.host, offered.port) == (SECOND, 6000, FIRST, 5000)
    assert rendezvous.key == offered.key

    with monkeypatch.context() as patch:
        patch.setattr(observation, "VALIDITY_S", -1)
        expired = service.observe(FIRST)
    replace = msgspec.structs.replace
    forgeries = [replace(own, host="198.51.100.3"), replace(own, port=22), Service().observe(FIRST), expired]
    for forgery in forgeries:
        for request in (ReportRoute(forgery, True, 1), VerifyPorts(forgery, 1, 1)):
            with pytest.raises(UnauthorizedError):
                await service.call(first, request)
    for forgery in (*forgeries, service.observe(PRIVATE)):
        second.call.reset_mock()
        with pytest.raises(UnauthorizedError):
            await service.call(first, RequestRendezvous(token, forgery))
        second.call.assert_not_called()
        second.call.return_value = forgery
        with pytest.raises(UnauthorizedError):
            await service.call(first, RequestRendezvous(token, own))


async def test_member_meets_only_those_that_were_introduced(service):
    first, second = await service.add_member("a", "home", FIRST), await service.add_member("b", "home", SECOND)
    token = service.introducer.find_way(first, None, second, None).token
    second.on_close.call_args.args[0](second)
    for each in (bytes(16), token):
        with pytest.raises(NotFoundError):
            await service.call(first, RequestRendezvous(each, service.observe(FIRST)))
