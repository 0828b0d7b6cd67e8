"""Ed25519 identities. A node's or publisher's ID is its public key in hexadecimal."""

import enum
import os
from typing import Annotated, Self

import msgspec
from nacl import bindings
from nacl.exceptions import BadSignatureError

from shardex.errors import VerificationError

NodeId = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]


class Role(enum.StrEnum):
    """The role in a certificate."""

    MEMBER = "member"
    GATEWAY = "gateway"
    COORDINATOR = "coordinator"
    REPLICA = "replica"
    STORE = "store"
    PUBLISHER = "publisher"
    OPERATOR = "operator"
    ANONYMOUS = "anonymous"  # A peer without a certificate; it can only enrol.


ORIGIN_ROLES = (Role.REPLICA, Role.PUBLISHER)  # The swarm's first sources of a shard.
SERVICE_ROLES = (Role.GATEWAY, Role.COORDINATOR, Role.REPLICA)  # Trusted, with access to the store.
ENROLLED_ROLES = tuple(role for role in Role if role != Role.ANONYMOUS)


class Identity:
    """A signing key."""

    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        public_key, self._secret_key = bindings.crypto_sign_seed_keypair(seed)
        self.node_id = public_key.hex()

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(bindings.crypto_sign_SEEDBYTES))

    def sign(self, domain: bytes, payload: bytes) -> bytes:
        """Sign `payload`. `domain` names its type, so that a signature is valid for one type only."""
        return bindings.crypto_sign(domain + b"\0" + payload, self._secret_key)[: bindings.crypto_sign_BYTES]


def verify_signature(signer_id: str, domain: bytes, payload: bytes, signature: bytes) -> None:
    """Raise VerificationError unless `signer_id` signed `payload` in `domain`."""
    try:
        public_key = bytes.fromhex(signer_id)
        if len(public_key) != bindings.crypto_sign_PUBLICKEYBYTES or len(signature) != bindings.crypto_sign_BYTES:
            raise BadSignatureError
        bindings.crypto_sign_open(signature + domain + b"\0" + payload, public_key)
    except (BadSignatureError, ValueError):
        raise VerificationError(f"invalid {domain.decode()} signature for signer_id={signer_id[:64]}") from None
