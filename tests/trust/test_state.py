from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.errors import LeaseExpiredError, RevokedError, VerificationError
from shardex.node.link import HEDGE_DELAY_S, RENEWAL_INTERVAL_S
from shardex.trust.identity import Identity
from shardex.trust.revocation import Revocation, RevocationKind, SignedRevocation, sign_revocation, verify_revocation
from shardex.trust.state import LEASE_DURATION_S, TrustState

AUTHORITY = Identity(bytes(32))
MANIFEST_ID, OTHER_MANIFEST_ID, SIGNER_ID, OTHER_SIGNER_ID = (digit * 64 for digit in "1234")


def create_manifest(manifest_id=MANIFEST_ID, signer_id=SIGNER_ID):
    return SimpleNamespace(manifest_id=manifest_id, content=SimpleNamespace(signer_id=signer_id))


def create_revocation(kind, subject_id):
    return sign_revocation(Revocation(kind, subject_id), AUTHORITY)


@pytest.fixture
def clock():
    return SimpleNamespace(now_s=1000.0)


@pytest.fixture
def trust(clock):
    state = TrustState(lambda: clock.now_s)
    state.extend_lease(clock.now_s)
    return state


def test_new_state_refuses_until_it_has_a_lease():
    with pytest.raises(LeaseExpiredError):
        TrustState().require(create_manifest())


def test_lease_expires_without_any_timer(trust, clock):
    clock.now_s += LEASE_DURATION_S - 0.001
    trust.require(create_manifest())
    clock.now_s += 0.002
    with pytest.raises(LeaseExpiredError):
        trust.require(create_manifest())


@pytest.mark.parametrize("step_s", [-86400, 86400])
def test_forward_clock_step_leaves_only_the_time_for_a_renewal(clock, monkeypatch, step_s):
    clock.unix_s = 1.8e9
    monkeypatch.setattr("shardex.clock.get_monotonic_s", lambda: clock.now_s)
    monkeypatch.setattr("shardex.clock.time", SimpleNamespace(time=lambda: clock.unix_s))
    trust = TrustState()
    trust.extend_lease(requested_at_s := trust.get_time_s())
    clock.unix_s += step_s  # Forward, as when a frozen virtual machine's time is corrected.
    trust.extend_lease(requested_at_s)  # A grant that was in flight.
    assert trust.lease_remaining_s == (LEASE_DURATION_S if step_s < 0 else 8)
    assert trust.lease_remaining_s > RENEWAL_INTERVAL_S + HEDGE_DELAY_S
    trust.extend_lease(trust.get_time_s())
    assert trust.lease_remaining_s == LEASE_DURATION_S
    clock.now_s += LEASE_DURATION_S
    assert not trust.has_lease


def test_delayed_grant_does_not_revive_a_paused_node(trust, clock):
    requested_at_s = clock.now_s
    clock.now_s += 60
    trust.extend_lease(requested_at_s)
    assert not trust.has_lease


def test_reordered_grant_does_not_shorten_the_lease(trust, clock):
    trust.extend_lease(clock.now_s - 15)
    assert trust.lease_remaining_s == LEASE_DURATION_S


def test_revoked_manifest_leaves_the_signers_other_manifests_usable(trust):
    trust.add_revocations([create_revocation(RevocationKind.MANIFEST, MANIFEST_ID)])
    with pytest.raises(RevokedError, match=MANIFEST_ID):
        trust.require(create_manifest())
    trust.require(create_manifest(OTHER_MANIFEST_ID))


def test_revoked_signer_covers_manifests_that_the_node_has_never_seen(trust):
    trust.add_revocations([create_revocation(RevocationKind.SIGNER, SIGNER_ID)])
    with pytest.raises(RevokedError, match=SIGNER_ID):
        trust.require(create_manifest(OTHER_MANIFEST_ID))
    trust.require(create_manifest(signer_id=OTHER_SIGNER_ID))


def test_conviction_does_not_revoke_a_signer_with_the_same_id(trust):
    trust.add_revocations([create_revocation(RevocationKind.MEMBER, SIGNER_ID)])
    assert trust.is_convicted(SIGNER_ID)
    trust.require(create_manifest())


def test_listeners_hear_each_change_once(trust, clock):
    events = []
    trust.add_listener(lambda: events.append(trust.has_lease))
    for _ in range(2):
        trust.add_revocations([create_revocation(RevocationKind.MANIFEST, MANIFEST_ID)])
        trust.announce_lease_loss()
    clock.now_s += LEASE_DURATION_S
    trust.announce_lease_loss()
    trust.announce_lease_loss()
    assert events == [True, False]


@settings(derandomize=True, deadline=None, max_examples=50)
@given(st.lists(st.integers(0, 5)), st.lists(st.integers(0, 5)))
def test_set_digests_are_equal_exactly_when_the_sets_are(first_numbers, second_numbers):
    digests = []
    for numbers in (first_numbers, second_numbers):
        state = TrustState()
        state.add_revocations(create_revocation(RevocationKind.MEMBER, f"{number:064x}") for number in numbers)
        digests.append(state.set_digest)
    assert (digests[0] == digests[1]) == (set(first_numbers) == set(second_numbers))


def test_signature_of_a_conviction_cannot_revoke_a_signer():
    conviction = create_revocation(RevocationKind.MEMBER, SIGNER_ID)
    verify_revocation(conviction, AUTHORITY.node_id)
    forged = SignedRevocation(Revocation(RevocationKind.SIGNER, SIGNER_ID), conviction.signature)
    with pytest.raises(VerificationError):
        verify_revocation(forged, AUTHORITY.node_id)
