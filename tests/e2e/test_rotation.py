"""`shardex rotate` keeps members, models and credit, and shuts out whoever holds the old secrets."""

import asyncio
import shutil

import pytest

from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.cluster.operator import Operator
from shardex.errors import UnavailableError
from shardex.node.directory import NodeDirectory
from shardex.node.enrolment import accept_invitation, call_coordinator_once
from shardex.node.messages import RenewCertificate
from shardex.store.connect import StoreCredentials, load_store_credentials, open_store
from shardex.store.interface import Selector
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind, verify_revocation
from tests.coordinator.harness import ControlPlane
from tests.store.etcd_cluster import require_etcd
from tests.support import run_shardex, wait_until

BODY = {"model": "standin-0", "prompt": [1, 2, 3], "max_tokens": 2, "temperature": 0}


async def test_cooperative_resumes_after_both_rotations(tmp_path):
    require_etcd()
    options = LocalClusterOptions(
        tmp_path / "co-op", store="etcd", member_count=4, coordinator_count=1, replica_count=1
    )
    operator_directory, lost_directory = options.data_directory / "operator", tmp_path / "lost"
    async with start_local_cluster(options) as cluster:
        description = cluster.description
        async with ApiClient(description.api_urls, description.admin_key) as client:
            expected_choices = (await client.post_json("/v1/completions", BODY))["choices"]
            expected_balances = await client.get_json("/v1/balances")
        member_ids = set(cluster.registry.members.rows)
    shutil.copytree(operator_directory, lost_directory)
    (tmp_path / "cluster.json").write_text('{"operator_dir": "co-op/operator"}')
    for secret in ("store-credentials", "authority"):
        run_shardex("rotate", secret, "--cluster", tmp_path)

    async with start_local_cluster(options) as cluster:
        async with ApiClient(cluster.description.api_urls, description.admin_key) as client:
            assert await client.get_json("/v1/balances") == expected_balances
            assert (await client.post_json("/v1/completions", BODY))["choices"] == expected_choices
            assert {member["id"] for member in (await client.get_json("/v1/members"))["data"]} == member_ids
        # The holder of the old secrets knows the new public certificates.
        lost_credentials = load_store_credentials(lost_directory)
        authority_pem = load_store_credentials(operator_directory).authority_pem
        store = open_store(
            cluster.operator.config.store_url, StoreCredentials(authority_pem, lost_credentials.certificate_pem), 1
        )
        with pytest.raises(UnavailableError):
            await store.read(Selector("key"))
        await store.close()
        forged = NodeDirectory(tmp_path / "forged")
        Operator(lost_directory).provision_node(forged.path, Role.GATEWAY, {})
        with pytest.raises(UnavailableError, match=r"authority was rotated|UNKNOWN_CA|closed by the peer"):
            await call_coordinator_once(forged, cluster.operator.config, forged.load_credentials(), RenewCertificate())


@pytest.fixture
async def enrolment(tmp_path):
    """A control plane with one coordinator, a running member, and that member's invitation."""
    plane = ControlPlane(tmp_path, 1)
    try:
        await plane.start_coordinator(0)
        async with plane.operator.open_registry() as registry:
            (invitation,) = await plane.operator.create_invitations(registry, Role.MEMBER, 1, 600)
        accept_invitation(tmp_path / "member", Role.MEMBER, invitation, {})
        yield plane, await plane.run_node("member"), invitation
    finally:
        await plane.close()


async def test_running_member_follows_two_rotations_and_refuses_the_old_authority(tmp_path, enrolment):
    plane, member, invitation = enrolment
    await plane.revoke(revocation := Revocation(RevocationKind.MANIFEST, "ab" * 32))
    await wait_until(lambda: member.directory.load_trust().revocations)
    old_signature = member.trust.revocations[revocation].signature
    plane.operator.provision_node(tmp_path / "lost", Role.GATEWAY, {})
    lost = Endpoint(NodeDirectory(tmp_path / "lost").load_credentials())
    lost_port = await lost.listen("127.0.0.1", 0)
    connection = await member.endpoint.connect("127.0.0.1", lost_port)

    await plane.stop_node("coordinator-0")
    plane.operator.rotate_authority()
    plane.operator.rotate_authority()
    coordinator = await plane.start_coordinator(0)
    await wait_until(lambda: member.directory.load_trust().revocations[0].signature != old_signature, 30)
    authority_id = coordinator.directory.load_authority().identity.node_id
    verify_revocation(member.directory.load_trust().revocations[0], authority_id)
    assert connection.is_closed
    with pytest.raises(UnavailableError, match="certificate verify failed"):
        await member.endpoint.connect("127.0.0.1", lost_port)
    lost.close()

    # Joining with the saved invitation does not bring back the authority that it names.
    accept_invitation(tmp_path / "member", Role.MEMBER, invitation, {})
    assert member.directory.authority_path.read_text() == coordinator.directory.authority_path.read_text()


async def test_status_of_a_stopped_member_names_a_rotation_and_a_conviction(tmp_path, enrolment):
    plane, member, _ = enrolment
    await plane.revoke(Revocation(RevocationKind.MEMBER, member.node_id))
    await wait_until(lambda: member.directory.load_trust().revocations)
    await plane.stop_node("member")
    await plane.stop_node("coordinator-0")
    plane.operator.rotate_authority()
    await plane.start_coordinator(0)

    output = await asyncio.to_thread(run_shardex, "status", "--data-dir", tmp_path / "member")
    assert "State      convicted" in output
    assert "Check a conviction" in output
    assert "authority was rotated; a member enrols again when `shardex join` runs" in output
