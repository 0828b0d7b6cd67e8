from shardex.accounting import layout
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
