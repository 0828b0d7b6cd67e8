from unittest import mock

import pytest

from shardex.accounting import layout
from shardex.coordinator import enrolment
from shardex.coordinator.starting_credit import grant_starting_credit
from shardex.registry.access import create_invitation_secrets, redeem_invitation
from shardex.registry.registry import Registry
from shardex.store.interface import Selector
from shardex.store.sqlite import SqliteStore
from shardex.trust.identity import Role


async def test_credit_is_granted_once_and_only_at_an_admission(tmp_path):
    registry = Registry(store := SqliteStore(tmp_path / "store"))
    key = layout.GRANTED_PREFIX + "member"
    (secret,) = await create_invitation_secrets(registry, Role.MEMBER, 1, 60, credit=500)
    for expected_credit in (0, 500):  # A member enrols again after a rotation.
        await redeem_invitation(registry, secret, "member")
        assert layout.decode_entry(await store.read(Selector(key)), key, int) == expected_credit
        for _ in range(2):
            await grant_starting_credit(registry, "member")
        assert layout.decode_entry(await store.read(Selector(key)), key, int) == 500
    await store.close()


@pytest.mark.parametrize(("admitted_blocks", "expected_credit"), [((), 0), (("block",), 500)])
async def test_admitted_member_gets_the_credit_at_its_enrolment(tmp_path, admitted_blocks, expected_credit):
    registry = Registry(store := SqliteStore(tmp_path / "store"))
    registry.members.rows["member"] = mock.Mock(admitted_blocks=admitted_blocks)
    (secret,) = await create_invitation_secrets(registry, Role.MEMBER, 1, 60, credit=500)
    service, key = enrolment.EnrolmentService(mock.Mock(), registry, mock.Mock(), ""), layout.GRANTED_PREFIX + "member"
    with mock.patch.object(enrolment, "verify_signature"), mock.patch.object(service, "_issue_certificate"):
        for _ in range(2):
            await service._enrol_node(mock.Mock(), mock.Mock(node_id="member", secret=secret))
            assert layout.decode_entry(await store.read(Selector(key)), key, int) == expected_credit
    await store.close()
