"""P3 over real sockets: leases, pushes, and revocations that outlive a disk or the store."""

import asyncio
import shutil
import time

import pytest

from shardex.coordinator.leases import RevocationLog
from shardex.errors import UnauthorizedError, UnavailableError, VerificationError
from shardex.node import link
from shardex.node.messages import PushRevocations, RenewLease, RestoreRevocations
from shardex.registry.access import add_api_key, find_api_key
from shardex.store.interface import ROLLBACK_KEY
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.trust.identity import Identity
from shardex.trust.revocation import Revocation, RevocationKind, sign_revocation
from shardex.trust.state import LEASE_DURATION_S, TrustState
from tests.support import wait_until

REVOCATION = Revocation(RevocationKind.SIGNER, "a" * 64)
CONVICTION = Revocation(RevocationKind.MEMBER, "b" * 64)


async def fail_read(*_):
    raise UnavailableError("the store has no quorum")


async def wait_until_saved(node, revocation_count):
    await wait_until(lambda: len(node.directory.load_trust().revocations) == revocation_count)


def test_log_sends_only_what_a_node_lacks():
    log, trust = RevocationLog(Identity.generate()), TrustState()
    trust.add_revocations(log.extend([REVOCATION]))
    added = log.extend([REVOCATION, CONVICTION])
    assert [signed.revocation for signed in added] == [CONVICTION]
    assert log.get_missing(trust.set_digest) == added
    assert log.get_missing(b"unknown") is None


async def test_revocation_is_pushed_between_renewals(plane, monkeypatch):
    monkeypatch.setattr(link, "RENEWAL_INTERVAL_S", 3600.0)
    node = await plane.start_node("member")
    await plane.revoke(REVOCATION)
    await plane.revoke(CONVICTION)
    await wait_until(lambda: REVOCATION in node.trust.revocations and node.trust.is_convicted(CONVICTION.subject_id))


async def test_grant_includes_every_revocation_that_preceded_its_request(plane):
    node = await plane.start_node("member")
    for index in range(10):
        revocation = Revocation(RevocationKind.MANIFEST, f"{index:064x}")
        await plane.revoke(revocation)
        await wait_until(lambda: not node.link._renewing_connections)
        grant = await node.call_coordinator(RenewLease(bytes(32)))
        assert revocation in [signed.revocation for signed in grant.revocations]


async def test_partitioned_node_loses_its_lease_and_learns_the_revocation_before_the_next(short_leases, plane):
    node = await plane.start_node("member")
    has_lease_events = []
    node.trust.add_listener(lambda: has_lease_events.append(node.trust.has_lease))
    await plane.stop_node("coordinator-0")
    await plane.revoke(REVOCATION)
    await wait_until(lambda: has_lease_events)
    assert has_lease_events == [False]
    await plane.start_coordinator(0)
    await node.link.wait_for_lease()
    assert REVOCATION in node.trust.revocations


async def test_coordinator_cut_off_from_the_store_grants_nothing(short_leases, plane, monkeypatch):
    node = await plane.start_node("member")
    monkeypatch.setattr(plane.coordinators[0].store, "read", fail_read)
    await wait_until(lambda: not node.trust.has_lease)
    assert "cannot read the store" in node.link.last_error


async def test_member_renews_elsewhere_when_a_coordinator_stalls(short_leases, create_plane, monkeypatch):
    plane = await create_plane(2)
    node = await plane.start_node("member")
    for coordinator in plane.coordinators:
        with monkeypatch.context() as patch:
            coordinator_resumed = asyncio.Event()

            async def stall_read(*_, event=coordinator_resumed):
                await event.wait()
                raise UnavailableError("stalled")

            patch.setattr(coordinator.store, "read", stall_read)
            await asyncio.sleep(2.5)  # Any lease from before the stall has now expired.
            await wait_until(lambda: node.trust.has_lease, timeout_s=10)
        coordinator_resumed.set()


async def test_member_keeps_two_connections_and_finds_a_third_coordinator(short_leases, create_plane):
    plane = await create_plane(3)
    node = await plane.start_node("member")
    await wait_until(lambda: len(node.directory.load_trust().coordinators) == 3 and len(node.endpoint.connections) == 2)
    connected_ids = set(node.link.pool.connections)
    for index, coordinator in enumerate(plane.coordinators):
        if coordinator.node_id in connected_ids:
            await plane.stop_node(f"coordinator-{index}")
    await plane.revoke(REVOCATION)
    await wait_until(lambda: REVOCATION in node.trust.revocations and node.trust.has_lease)


async def test_member_that_lives_on_signed_leases_replaces_a_connected_coordinator(create_plane):
    plane = await create_plane(3)
    node = await plane.start_node("member")
    await wait_until(
        lambda: len(node.directory.load_trust().coordinators) == 3 and len(node.link.pool.connections) == 2
    )
    link = node.link
    link._order_candidates()
    dialled = set(link._candidates[:2])
    link._renewed_at_s -= 2 * LEASE_DURATION_S
    link._order_candidates()
    assert node.trust.has_lease and set(link._candidates[:2]) != dialled


@pytest.mark.parametrize("damage", ["rollback", "corruption"])
async def test_node_with_an_old_or_damaged_disk_has_the_revocation_by_its_first_lease(plane, damage):
    node = await plane.start_node("member")
    await wait_until(lambda: node.directory.load_trust().coordinators)  # No write is in progress during the copy.
    await plane.stop_node("member")
    shutil.copytree(node.data_directory, plane.directory / "snapshot")
    node = await plane.run_node("member")
    await plane.revoke(REVOCATION)
    await wait_until_saved(node, 1)
    await plane.stop_node("member")
    if damage == "corruption":
        (plane.directory / "snapshot" / node.directory.trust_path.name).write_bytes(b"\xc1")
    assert REVOCATION in (await plane.run_node("snapshot")).trust.revocations


@pytest.mark.parametrize("skew_s", [-86400, 86400])
async def test_lease_is_renewed_and_expires_after_a_wall_clock_step(short_leases, plane, monkeypatch, skew_s):
    node = await plane.start_node("member")
    get_time_s = time.time
    monkeypatch.setattr(time, "time", lambda: get_time_s() + skew_s)
    await wait_until(lambda: node.trust.has_lease)
    await plane.stop_node("coordinator-0")
    await wait_until(lambda: not node.trust.has_lease)


async def test_coordinator_returns_its_revocations_to_a_restored_store_before_any_lease(plane):
    await plane.revoke(REVOCATION)
    await plane.revoke(CONVICTION)
    await wait_until_saved(plane.coordinators[0], 2)
    await plane.stop_node("coordinator-0")
    plane.erase_store()
    await plane.start_coordinator(0)
    assert set((await plane.start_node("new-member")).trust.revocations) == {REVOCATION, CONVICTION}


async def test_one_member_returns_revocations_that_the_store_and_coordinators_have_lost(plane):
    witness = await plane.start_node("witness")
    await plane.revoke(REVOCATION)
    await plane.revoke(CONVICTION)
    await wait_until_saved(witness, 2)
    await plane.close()
    plane.erase_store()
    shutil.rmtree(plane.directory / "coordinator-0")
    await plane.start_coordinator(0)
    newcomer = await plane.start_node("newcomer")
    assert not newcomer.trust.revocations
    await plane.run_node("witness")
    await wait_until(lambda: set(newcomer.trust.revocations) == {REVOCATION, CONVICTION})
    assert await plane.is_stored(REVOCATION) and await plane.is_stored(CONVICTION)


async def test_forged_revocation_is_not_restored(plane):
    node = await plane.start_node("member")
    with pytest.raises(VerificationError):
        await node.call_coordinator(RestoreRevocations([sign_revocation(CONVICTION, node.identity)]))
    assert not await plane.is_stored(CONVICTION)


async def test_revocation_pushed_by_a_member_is_refused(plane):
    sender, receiver = await plane.start_node("sender"), await plane.start_node("receiver")
    connection = await sender.endpoint.connect(receiver.address.host, receiver.address.port)
    connection.send(PushRevocations([sign_revocation(CONVICTION, sender.identity)]))
    await connection.wait_closed()
    assert not receiver.trust.revocations


async def test_anonymous_peer_gets_no_lease(plane):
    endpoint = Endpoint(Credentials(plane.coordinators[0].directory.authority_path.read_text(), None))
    connection = await endpoint.connect("127.0.0.1", plane.ports[0])
    with pytest.raises(UnauthorizedError):
        await connection.call(RenewLease(bytes(32)), 60)
    endpoint.close()


async def test_running_coordinator_returns_lost_revocations_and_expires_older_keys(plane):
    await plane.revoke(CONVICTION)
    await wait_until_saved(plane.coordinators[0], 1)
    async with plane.operator.open_registry() as registry:
        await add_api_key(registry, "before", "alice")
        lost_key = registry.convictions.get_store_key(CONVICTION.subject_id)
        await registry.store.transact({}, {ROLLBACK_KEY: b"random"}, [lost_key])  # As `reset-membership` leaves it.
        await add_api_key(registry, "after", "alice")
        await wait_until(lambda: plane.is_stored(CONVICTION), 30)
        await registry.refresh()
        assert find_api_key(registry, "before").expires_at_s < time.time()
        assert find_api_key(registry, "after").expires_at_s is None


async def test_coordinator_returns_revocations_that_a_rotated_authority_signed(plane):
    await plane.revoke(REVOCATION)
    await wait_until_saved(plane.coordinators[0], 1)
    await plane.stop_node("coordinator-0")
    plane.operator.rotate_authority()
    plane.erase_store()
    await plane.start_coordinator(0)
    assert set((await plane.start_node("new-member")).trust.revocations) == {REVOCATION}
