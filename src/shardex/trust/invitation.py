"""The text form of an invitation, which holds everything that a new node needs in order to enrol."""

import base64
import binascii
import ssl

import msgspec
from msgspec import Struct

from shardex.errors import InvalidInputError
from shardex.trust.identity import Role

_PREFIX = "shardex1-"


class Invitation(Struct, frozen=True, array_like=True):
    role: Role
    secret: str
    coordinators: tuple[str, ...]  # HOST:PORT.
    authority_der: bytes  # Authenticates the coordinator before it receives `secret`.

    @property
    def authority_pem(self) -> str:
        return ssl.DER_cert_to_PEM_cert(self.authority_der)


def encode_invitation(invitation: Invitation) -> str:
    return _PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(invitation)).decode().rstrip("=")


def decode_invitation(text: str) -> Invitation:
    text = text.strip()
    if not text.startswith(_PREFIX):
        raise InvalidInputError(f"an invitation starts with {_PREFIX!r}")
    if (line_count := sum(line.startswith(_PREFIX) for line in text.splitlines())) > 1:
        raise InvalidInputError(f"expected one invitation, but the text has {line_count}; give each member one line")
    try:
        invitation = msgspec.msgpack.decode(base64.urlsafe_b64decode(text[len(_PREFIX) :] + "=="), type=Invitation)
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=invitation.authority_der)
    except (binascii.Error, ValueError, msgspec.DecodeError, ssl.SSLError):
        raise InvalidInputError("the invitation is truncated or damaged") from None
    return invitation
