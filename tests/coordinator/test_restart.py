"""Members when every coordinator restarts at once."""

import asyncio
from unittest import mock

import pytest

from shardex.errors import UnavailableError
from shardex.node import link
from shardex.node.directory import SavedTrust
from shardex.registry.registry import Registry
from shardex.transport.messages import NodeAddress
from shardex.transport.tls import Credentials
from shardex.trust.identity import Identity
from shardex.trust.revocation import Revocation, RevocationKind, sign_revocation
from shardex.trust.signed_lease import sign_lease
from shardex.trust.state import LEASE_DURATION_S, TrustState
from tests.support import wait_until
from tests.virtual_time import run_in_virtual_time

MEMBER_COUNT = 6


class Restart:
    """After `restart_coordinators`, each handshake of a member waits for `admit_handshake`."""

    def __init__(self, plane, members):
        self.plane, self.members = plane, members
        self._handshake_slots = asyncio.Semaphore(0)

    def count_connections(self):
        return [len(member.link.pool.connections) for member in self.members]

    async def wait_for_connections(self, total_count):
        await wait_until(lambda: sum(self.count_connections()) == total_count)

    async def restart_coordinators(self):
        await self.wait_for_connections(2 * len(self.members))
        for member in self.members:

            async def connect_in_turn(*arguments, connect=member.endpoint.connect):
                await self._handshake_slots.acquire()
                return await connect(*arguments)

            member.endpoint.connect = connect_in_turn
        for index in range(2):
            await self.plane.stop_node(f"coordinator-{index}")
        await self.wait_for_connections(0)
        for index in range(2):
            await self.plane.start_coordinator(index)

    def release_handshakes(self, count):
        for _ in range(count):
            self._handshake_slots.release()

    async def admit_handshake(self):
        total_count = sum(self.count_connections()) + 1
        self.release_handshakes(1)
        await self.wait_for_connections(total_count)


@pytest.fixture
def start_restart(create_plane, monkeypatch):
    async def start(member_count, second_connection_delay_s=3600):
        monkeypatch.setattr(link, "SECOND_CONNECTION_DELAY_S", second_connection_delay_s)
        plane = await create_plane(2)
        restart = Restart(plane, [await plane.start_node(f"member-{index}") for index in range(member_count)])
        await restart.restart_coordinators()
        return restart

    return start


async def test_one_handshake_per_member_reconnects_every_member(start_restart, monkeypatch):
    monkeypatch.setattr(link, "HEDGE_DELAY_S", 3600)  # A late renewal would rightly dial the second coordinator.
    restart = await start_restart(MEMBER_COUNT)
    for _ in restart.members:
        await restart.admit_handshake()
    assert restart.count_connections() == [1] * MEMBER_COUNT


async def test_members_keep_leases_and_learn_revocations_without_any_handshake(start_restart):
    restart = await start_restart(12, link.SECOND_CONNECTION_DELAY_S)
    revocation = Revocation(RevocationKind.SIGNER, "0" * 64)
    await restart.plane.revoke(revocation)
    for member in restart.members:
        member.trust.get_time_s = lambda get_time_s=member.trust.get_time_s: get_time_s() + LEASE_DURATION_S
    await wait_until(lambda: all(member.trust.has_lease for member in restart.members))
    assert all(revocation in member.trust.revocations for member in restart.members)
    assert restart.count_connections() == [0] * 12


async def test_member_that_stays_unconnected_loses_its_lease(start_restart, monkeypatch):
    (member,) = (await start_restart(1)).members
    monkeypatch.setattr(link, "MAX_UNCONNECTED_S", 0)
    get_time_s = member.trust.get_time_s
    member.trust.get_time_s = lambda: get_time_s() + LEASE_DURATION_S
    await member.link._renew_with_any()
    assert not member.trust.has_lease


async def test_member_whose_two_coordinators_are_silent_gets_a_lease_from_the_third(create_plane, monkeypatch):
    member = await (await create_plane(3)).start_node("member")
    await wait_until(lambda: len(member.link.pool.connections) == 2 and member.trust.has_lease)
    monkeypatch.setattr(link, "HEDGE_DELAY_S", 0.01)
    for connection in member.link.pool.connections.values():
        monkeypatch.setattr(connection, "call", lambda *_: asyncio.Event().wait())
    get_time_s = member.trust.get_time_s
    member.trust.get_time_s = lambda: get_time_s() + LEASE_DURATION_S
    await member.link._renew_with_any()
    assert member.trust.has_lease


async def request_lease_after_expiry(member):
    get_time_s = member.trust.get_time_s
    member.trust.get_time_s = lambda: get_time_s() + LEASE_DURATION_S
    await member.link._try_signed_lease()
    return member.trust.has_lease


async def test_member_whose_grants_listed_no_coordinator_asks_a_seed(start_restart, monkeypatch):
    """A coordinator grants leases before a slow store has its row."""
    monkeypatch.setattr(Registry, "register_service", mock.AsyncMock())
    (member,) = (await start_restart(1)).members
    assert not member.link._coordinators
    get_time_s = member.trust.get_time_s
    member.trust.get_time_s = lambda: get_time_s() + LEASE_DURATION_S
    await wait_until(lambda: member.trust.has_lease)


async def test_coordinator_of_the_previous_authority_grants_no_lease(start_restart):
    restart = await start_restart(1)
    (member,) = restart.members
    assert await request_lease_after_expiry(member)
    restart.plane.operator.rotate_authority()
    authority_pem = (restart.plane.operator.path / "authority.pem").read_text()
    member.endpoint.set_credentials(Credentials(authority_pem, member.directory.certificate_path))
    assert not await request_lease_after_expiry(member)


async def test_listed_coordinator_without_the_authoritys_key_grants_no_lease(start_restart, monkeypatch):
    (member,), identity = (await start_restart(1)).members, Identity.generate()
    member.link._coordinators = [NodeAddress(identity.node_id, "127.0.0.1", 1)]
    call = mock.AsyncMock(side_effect=lambda host, port, request, timeout_s: sign_lease(request, [], identity))
    monkeypatch.setattr(link, "call_plainly", call)
    assert not await request_lease_after_expiry(member)
    assert call.called


async def test_delayed_signed_lease_counts_from_its_request(start_restart, monkeypatch):
    (member,), call_plainly = (await start_restart(1)).members, link.call_plainly

    async def call_with_delay(*arguments):
        answer, get_time_s = await call_plainly(*arguments), member.trust.get_time_s
        member.trust.get_time_s = lambda: get_time_s() + 4
        return answer

    monkeypatch.setattr(link, "call_plainly", call_with_delay)
    assert await request_lease_after_expiry(member)
    assert member.trust.lease_remaining_s <= LEASE_DURATION_S - 4


async def test_store_that_lacks_a_known_revocation_grants_no_signed_lease(start_restart):
    """The member must connect instead, and so returns the revocation to a restored store."""
    (member,) = (await start_restart(1)).members
    member.trust.add_revocations([sign_revocation(Revocation(RevocationKind.SIGNER, "0" * 64), Identity.generate())])
    assert not await request_lease_after_expiry(member)


async def test_second_connection_follows_after_its_delay(start_restart, monkeypatch):
    monkeypatch.setattr(link, "SELECTION_INTERVAL_S", 0.1)
    restart = await start_restart(1, second_connection_delay_s=0.2)
    for _ in range(2):
        await restart.admit_handshake()
    assert restart.count_connections() == [2]


@pytest.mark.parametrize("is_paused", [False, True])
async def test_member_dials_its_second_coordinator_when_the_first_fails(start_restart, monkeypatch, is_paused):
    restart = await start_restart(1)
    await restart.admit_handshake()
    (member,) = restart.members
    ((first_id, connection),) = member.link.pool.connections.items()
    restart.release_handshakes(1000)
    if is_paused:
        monkeypatch.setattr(link, "HEDGE_DELAY_S", 0.1)
        monkeypatch.setattr(connection, "call", lambda *_: asyncio.Event().wait())
        member.link._has_connected.set()  # Renew now.
    else:
        connect, (address,) = member.endpoint.connect, member.link.pool._connected_addresses
        member.endpoint.connect = lambda host, port, *rest: (
            asyncio.Event().wait() if port == address.port else connect(host, port, *rest)
        )
        connection.close()
    await wait_until(lambda: member.link.pool.connections.keys() - {first_id})


@run_in_virtual_time
async def test_flapping_coordinator_does_not_hide_the_third():
    """The first candidate closes each connection after 1 s, and the second is down."""
    dialled_ports = []

    async def connect(host, port, *_):
        dialled_ports.append(port)
        if port != dialled_ports[0]:
            raise UnavailableError("connection refused")
        closing = asyncio.create_task(asyncio.sleep(1))
        return mock.Mock(peer_id="flapping", on_close=closing.add_done_callback, wait_closed=lambda: closing)

    seeds = [NodeAddress("", "host", port) for port in (1, 2, 3)]
    directory = mock.Mock(load_trust=SavedTrust)
    member_link = link.CoordinatorLink(mock.Mock(connect=connect), TrustState(), directory, seeds, "member")
    member_link._is_connected_to_all = False
    task = asyncio.create_task(member_link._keep_connections())
    await asyncio.sleep(LEASE_DURATION_S)
    task.cancel()
    member_link.pool.close()
    assert set(dialled_ports) == {1, 2, 3}


async def test_lease_outlasts_a_queue_of_handshakes(start_restart):
    (member,) = (await start_restart(1)).members
    get_time_s = member.trust.get_time_s
    member.trust.get_time_s = lambda: get_time_s() + 25  # The handshakes of a large co-op take this long.
    await member.link._renew_with_any()
    assert member.trust.has_lease
