import ssl

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.errors import InvalidInputError
from shardex.trust.certificates import Authority
from shardex.trust.identity import Role
from shardex.trust.invitation import Invitation, decode_invitation, encode_invitation

AUTHORITY_PEM = Authority.generate().create_root_pem()
INVITATION = Invitation(Role.MEMBER, "secret", ("127.0.0.1:8401",), ssl.PEM_cert_to_DER_cert(AUTHORITY_PEM))


def test_invitation_survives_surrounding_whitespace():
    decoded = decode_invitation(f" {encode_invitation(INVITATION)}\n")
    assert (decoded, decoded.authority_pem) == (INVITATION, AUTHORITY_PEM)


def test_every_truncation_is_refused():
    text = encode_invitation(INVITATION)
    for length in range(len(text)):
        with pytest.raises(InvalidInputError):
            decode_invitation(text[:length])


@settings(derandomize=True, deadline=None)
@given(st.text())
def test_arbitrary_text_is_refused(text):
    with pytest.raises(InvalidInputError):
        decode_invitation("shardex1-" + text)


def test_several_invitations_are_refused_with_their_count():
    with pytest.raises(InvalidInputError, match="the text has 2"):
        decode_invitation(f"{encode_invitation(INVITATION)}\n" * 2)
