"""Revocations: permanent statements that a manifest, a signer or a node is no longer trusted."""

import enum

from blake3 import blake3
from msgspec import Struct

from shardex.trust.identity import Identity, NodeId, verify_signature

_SIGNATURE_DOMAIN = b"shardex revocation 1"
EMPTY_SET_DIGEST = bytes(32)


class RevocationKind(enum.StrEnum):
    MANIFEST = "manifest"
    SIGNER = "signer"
    MEMBER = "member"  # A conviction.
    SERVICE = "service"  # The certificates of a gateway or replica.


class Revocation(Struct, frozen=True, array_like=True, gc=False):
    kind: RevocationKind
    subject_id: NodeId  # Manifest IDs have the same form as node IDs.

    @property
    def key(self) -> str:
        return f"{self.kind}:{self.subject_id}"


class SignedRevocation(Struct, frozen=True, array_like=True, gc=False):
    """The authority's signature lets any node, trusted or not, return a revocation to a restored store."""

    revocation: Revocation
    signature: bytes


def sign_revocation(revocation: Revocation, authority: Identity) -> SignedRevocation:
    return SignedRevocation(revocation, authority.sign(_SIGNATURE_DOMAIN, revocation.key.encode()))


def verify_revocation(signed: SignedRevocation, authority_id: str) -> None:
    """Raise VerificationError unless the authority signed the revocation."""
    verify_signature(authority_id, _SIGNATURE_DOMAIN, signed.revocation.key.encode(), signed.signature)


def extend_set_digest(set_digest: bytes, revocation: Revocation) -> bytes:
    """Return the order-independent digest of a set of revocations after `revocation` is added to it."""
    element_digest = blake3(revocation.key.encode()).digest()
    return (int.from_bytes(set_digest) ^ int.from_bytes(element_digest)).to_bytes(len(EMPTY_SET_DIGEST))
