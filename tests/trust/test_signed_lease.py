import pytest

from shardex.errors import InvalidInputError, VerificationError
from shardex.transport.tls import Credentials
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity
from shardex.trust.revocation import EMPTY_SET_DIGEST, Revocation, RevocationKind, sign_revocation
from shardex.trust.signed_lease import create_lease_request, decode_set_digest, sign_lease, verify_lease

AUTHORITY = Identity.generate()
REVOCATIONS = [sign_revocation(Revocation(RevocationKind.MANIFEST, "0" * 64), Identity.generate())]
REQUEST = create_lease_request(EMPTY_SET_DIGEST)
ANSWER = sign_lease(REQUEST, REVOCATIONS, AUTHORITY)


def test_lease_carries_the_missing_revocations():
    assert verify_lease(REQUEST, ANSWER, AUTHORITY.node_id) == REVOCATIONS


@pytest.mark.parametrize(
    "answer",
    [
        pytest.param(sign_lease(create_lease_request(EMPTY_SET_DIGEST), [], AUTHORITY), id="replayed"),
        pytest.param(sign_lease(REQUEST[:16] + b"1" * 32, [], AUTHORITY), id="for_another_set"),
        pytest.param(ANSWER[:64] + sign_lease(REQUEST, [], AUTHORITY)[64:], id="revocation_removed"),
        pytest.param(sign_lease(REQUEST, [], Identity.generate()), id="another_signer"),
        pytest.param(b"", id="refusal"),
    ],
)
def test_other_answer_grants_no_lease(answer):
    with pytest.raises(VerificationError):
        verify_lease(REQUEST, answer, AUTHORITY.node_id)


def test_request_of_another_size_is_refused():
    with pytest.raises(InvalidInputError, match="size_bytes=49"):
        decode_set_digest(REQUEST + b"\x90")


def test_authority_id_is_decoded_from_its_certificate():
    assert Credentials(Authority(AUTHORITY).create_root_pem(), None).decode_authority_id() == AUTHORITY.node_id
