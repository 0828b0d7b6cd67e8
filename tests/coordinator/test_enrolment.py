import asyncio
import datetime
import shutil
import socket
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.cluster.operator import Operator
from shardex.errors import InvalidInputError, UnauthorizedError, UnavailableError, VerificationError
from shardex.node import enrolment, runtime
from shardex.node.config import load_config
from shardex.node.directory import NodeDirectory, load_key, save_key
from shardex.node.enrolment import accept_invitation, call_coordinator_once, enrol_node, replace_invitation
from shardex.node.messages import ENROLMENT_DOMAIN, Enrol, IssueAuditCertificate, RenewCertificate
from shardex.registry.records import ConvictionRecord
from shardex.transport.endpoint import Credentials
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity, Role
from shardex.trust.invitation import decode_invitation
from shardex.trust.revocation import Revocation, RevocationKind
from tests.support import wait_until


async def create_invitation(operator, role=Role.MEMBER, validity_s=600):
    async with operator.open_registry() as registry:
        return (await operator.create_invitations(registry, role, 1, validity_s))[0]


async def enrol_directory(path, invitation, role=Role.MEMBER):
    node_id = accept_invitation(path, role, invitation, {})
    await enrol_node(NodeDirectory(path), load_config(path))
    return node_id


def replace_certificate(plane, name, validity):
    directory = NodeDirectory(plane.directory / name)
    authority = Authority(load_key(NodeDirectory(plane.operator.path).authority_key_path))
    identity = directory.load_or_create_identity()
    directory.save_certificate(identity, *authority.issue_certificate(identity.node_id, Role.MEMBER, validity))


async def test_invitation_admits_one_identity_even_in_a_race(create_plane):
    plane = await create_plane(2)
    invitation = await create_invitation(plane.operator)
    attempts = (enrol_directory(plane.directory / f"member-{index}", invitation) for index in range(8))
    results = await asyncio.gather(*attempts, return_exceptions=True)
    assert sorted(type(result).__name__ for result in results) == ["UnauthorizedError"] * 7 + ["str"]


async def test_expired_invitation_is_refused(plane):
    with pytest.raises(UnauthorizedError, match="expired"):
        await enrol_directory(plane.directory / "member", await create_invitation(plane.operator, validity_s=-1))


async def test_invitation_of_another_authority_never_reaches_the_coordinator(plane, tmp_path):
    other = Operator.create(tmp_path / "other", plane.operator.config.coordinators, plane.operator.config.store_url)
    with pytest.raises(UnavailableError, match="certificate verify failed"):
        await enrol_directory(tmp_path / "member", await create_invitation(other))


async def test_enrolment_of_a_key_that_the_caller_does_not_hold_is_refused(plane):
    invitation = decode_invitation(await create_invitation(plane.operator))
    signature = Identity.generate().sign(ENROLMENT_DOMAIN, invitation.secret.encode())
    request = Enrol(invitation.secret, Identity.generate().node_id, signature)
    credentials = Credentials(invitation.authority_pem, None)
    with pytest.raises(VerificationError):
        await call_coordinator_once(NodeDirectory(plane.directory), plane.operator.config, credentials, request)


async def test_command_does_not_wait_for_the_handshake_of_a_paused_coordinator(plane, monkeypatch):
    monkeypatch.setattr("shardex.transport.tls.HANDSHAKE_TIMEOUT_S", 3600)
    member = await plane.start_node("member")
    with socket.create_server(("127.0.0.1", 0)) as paused:  # The kernel accepts connections, and nothing answers.
        port = paused.getsockname()[1]
        config = replace(member.config, coordinators=[f"127.0.0.1:{port}", *member.config.coordinators])
        generator = mock.Mock(
            sample=lambda addresses, _: sorted(addresses, key=lambda each: str(port) not in str(each))
        )
        monkeypatch.setattr(enrolment, "random", generator)
        call = call_coordinator_once(member.directory, config, member.directory.load_credentials(), RenewCertificate())
        assert (await asyncio.wait_for(call, 30)).certificate_pem


async def test_only_a_publisher_invitation_enrols_a_signer(plane):
    member_invitation = await create_invitation(plane.operator)
    with pytest.raises(InvalidInputError, match="role=member"):
        await enrol_directory(plane.directory / "member", member_invitation, Role.PUBLISHER)
    await enrol_directory(plane.directory / "member", member_invitation)
    publisher_invitation = await create_invitation(plane.operator, Role.PUBLISHER)
    signer_id = await enrol_directory(plane.directory / "publisher", publisher_invitation, Role.PUBLISHER)
    async with plane.operator.open_registry() as registry:
        assert list(registry.publishers.rows) == [signer_id]


async def test_member_cannot_create_identities(plane):
    node = await plane.start_node("member")
    with pytest.raises(UnauthorizedError):
        await node.call_coordinator(IssueAuditCertificate(Identity.generate().node_id))


async def test_convicted_member_gets_no_new_certificate(plane):
    node = await plane.start_node("member")
    await plane.revoke(Revocation(RevocationKind.MEMBER, node.node_id))
    await wait_until(lambda: node.trust.is_convicted(node.node_id))
    with pytest.raises(UnauthorizedError, match="convicted"):
        await node.call_coordinator(RenewCertificate())


async def test_certificate_is_renewed_without_closing_a_connection(plane):
    plane.operator.provision_node(plane.directory / "member", Role.MEMBER, {})
    replace_certificate(plane, "member", datetime.timedelta(days=1))
    node = await plane.run_node("member")
    connections = set(node.endpoint.connections)
    await wait_until(lambda: node.directory.read_certificate_expiry_s() > time.time() + 80 * 86400)
    assert connections and not any(connection.is_closed for connection in connections)
    peer = await plane.start_node("peer")
    assert (await peer.endpoint.connect(node.address.host, node.address.port)).peer_id == node.node_id


async def test_member_whose_certificate_expired_enrols_again_with_the_same_identity(plane):
    node_id = await enrol_directory(plane.directory / "member", await create_invitation(plane.operator))
    replace_certificate(plane, "member", datetime.timedelta(days=-1))
    assert (await plane.run_node("member")).node_id == node_id


async def test_member_whose_certificate_is_not_valid_yet_enrols_again(plane, monkeypatch):
    monkeypatch.setattr(runtime, "ROTATION_RETRY_DELAY_S", 0.2)
    await enrol_directory(plane.directory / "member", await create_invitation(plane.operator))
    with mock.patch("shardex.trust.certificates.MAX_CLOCK_SKEW", datetime.timedelta(days=-13)):
        replace_certificate(plane, "member", datetime.timedelta(days=110))
    node = await asyncio.wait_for(plane.run_node("member"), 30)
    await wait_until(lambda: node.trust.has_lease, 30)


@pytest.mark.parametrize(("start_days", "end_days"), [(-7, 90), (-7, 365_000), (13, 110), (20_000, 20_090)])
async def test_start_of_validity_is_read_from_the_certificate(plane, start_days, end_days):
    directory = NodeDirectory(plane.directory / "member")
    await enrol_directory(directory.path, await create_invitation(plane.operator))
    with mock.patch("shardex.trust.certificates.MAX_CLOCK_SKEW", datetime.timedelta(days=-start_days)):
        replace_certificate(plane, "member", datetime.timedelta(days=end_days))
    assert directory.read_certificate_start_s() == pytest.approx(time.time() + start_days * 86400, abs=600)


async def rotate_authority(plane):
    await plane.stop_node("coordinator-0")
    plane.operator.rotate_authority()
    await plane.start_coordinator(0)


async def test_running_member_enrols_again_once_its_certificate_has_expired(short_leases, plane, monkeypatch):
    monkeypatch.setattr(runtime, "ROTATION_RETRY_DELAY_S", 0.2)
    await enrol_directory(plane.directory / "member", await create_invitation(plane.operator))
    node = await plane.run_node("member")
    await plane.stop_node("coordinator-0")
    replace_certificate(plane, "member", datetime.timedelta(days=-1))
    node.endpoint.set_credentials(node.directory.load_credentials())
    await wait_until(lambda: not node.trust.has_lease)
    await plane.start_coordinator(0)
    await wait_until(lambda: node.trust.has_lease, 30)


@pytest.mark.parametrize("is_rotated", [False, True])
async def test_member_that_the_store_has_lost_takes_a_new_invitation(plane, is_rotated):
    path = plane.directory / "member"
    node_id = await enrol_directory(path, await create_invitation(plane.operator))
    await plane.stop_node("coordinator-0")
    plane.erase_store()
    await plane.start_coordinator(0)
    if is_rotated:
        await rotate_authority(plane)
        with pytest.raises(UnauthorizedError, match="ask for a new one"):
            await asyncio.wait_for(plane.run_node("member"), 30)
    await replace_invitation(path, Role.MEMBER, invitation := await create_invitation(plane.operator))
    assert await enrol_directory(path, invitation) == node_id


async def test_invitation_to_another_cooperative_changes_nothing(plane, tmp_path):
    path = plane.directory / "member"
    await enrol_directory(path, invitation := await create_invitation(plane.operator))
    other = Operator.create(tmp_path / "other", plane.operator.config.coordinators, f"sqlite://{tmp_path}/other.db")
    await replace_invitation(path, Role.MEMBER, other_invitation := await create_invitation(other))
    with pytest.raises(InvalidInputError, match="another co-op"):
        accept_invitation(path, Role.MEMBER, other_invitation, {})
    assert NodeDirectory(path).invitation_path.read_text() == invitation


async def test_convicted_member_follows_a_rotation_but_gains_no_time(plane):
    node_id = await enrol_directory(plane.directory / "member", await create_invitation(plane.operator))
    async with plane.operator.open_registry() as registry:
        await registry.convictions.put(node_id, ConvictionRecord("test", time.time() - 80 * 86400))
    await rotate_authority(plane)
    node = await asyncio.wait_for(plane.run_node("member"), 30)
    assert node.trust.is_convicted(node_id)
    assert node.directory.read_certificate_expiry_s() < time.time() + 10 * 86400 + 60


async def test_node_refuses_a_key_that_does_not_match_its_certificate(plane):
    await enrol_directory(plane.directory / "member", await create_invitation(plane.operator))
    save_key(NodeDirectory(plane.directory / "member").identity_path, Identity.generate())
    with pytest.raises(InvalidInputError, match=r"identity\.key is not the key of"):
        await plane.run_node("member")


async def test_saved_invitation_follows_the_coordinators(create_plane):
    plane = await create_plane(2)
    operator = plane.operator
    operator.config = replace(operator.config, coordinators=operator.config.coordinators[:1])
    node_id = await enrol_directory(plane.directory / "member", await create_invitation(operator))
    directory = (await plane.run_node("member")).directory
    await wait_until(lambda: len(directory.load_trust().coordinators) == 2)
    await plane.stop_node("member")
    await plane.stop_node("coordinator-0")
    (plane.directory / "moved").mkdir()
    shutil.copy(directory.identity_path, plane.directory / "moved")
    assert await enrol_directory(plane.directory / "moved", directory.invitation_path.read_text()) == node_id
