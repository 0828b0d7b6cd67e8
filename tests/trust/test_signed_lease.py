import pytest

from shardex.errors import InvalidInputError, VerificationError
from shardex.trust.identity import Identity
from shardex.trust.revocation import EMPTY_SET_DIGEST, Revocation, RevocationKind, sign_revocation
from shardex.trust.signed_lease import create_lease_request, decode_set_digest, sign_lease, verify_lease

COORDINATOR = Identity.generate()
REVOCATIONS = [sign_revocation(Revocation(RevocationKind.MANIFEST, "0" * 64), Identity.generate())]
REQUEST = create_lease_request(EMPTY_SET_DIGEST)
ANSWER = sign_lease(REQUEST, REVOCATIONS, COORDINATOR)


def test_lease_carries_the_missing_revocations():
    assert verify_lease(REQUEST, ANSWER, COORDINATOR.node_id) == REVOCATIONS


@pytest.mark.parametrize(
    "answer",
    [
        pytest.param(sign_lease(create_lease_request(EMPTY_SET_DIGEST), [], COORDINATOR), id="replayed"),
        pytest.param(sign_lease(REQUEST[:16] + b"1" * 32, [], COORDINATOR), id="for_another_set"),
        pytest.param(ANSWER[:64] + sign_lease(REQUEST, [], COORDINATOR)[64:], id="revocation_removed"),
        pytest.param(sign_lease(REQUEST, [], Identity.generate()), id="another_signer"),
        pytest.param(b"", id="refusal"),
    ],
)
def test_other_answer_grants_no_lease(answer):
    with pytest.raises(VerificationError):
        verify_lease(REQUEST, answer, COORDINATOR.node_id)


def test_request_of_another_size_is_refused():
    with pytest.raises(InvalidInputError, match="size_bytes=49"):
        decode_set_digest(REQUEST + b"\x90")
