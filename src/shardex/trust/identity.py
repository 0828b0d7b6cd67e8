"""Ed25519 identities. A node's or publisher's ID is its public key in hexadecimal."""

import enum
import os
import re
from collections.abc import Collection
from typing import Annotated, Self

import msgspec
from nacl import bindings
from nacl.exceptions import BadSignatureError

from shardex.errors import InvalidInputError, NotFoundError, VerificationError

NodeId = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
SHORT_ID_LENGTH = 12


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


def expand_id(text: str, known_ids: Collection[str]) -> str:
    """Return the one known ID that `text` abbreviates to SHORT_ID_LENGTH digits or more, or else `text`."""
    if text in known_ids or not re.fullmatch(f"[0-9a-f]{{{SHORT_ID_LENGTH},63}}", text):
        return text
    matches = sorted(each for each in known_ids if len(each) == 64 and each.startswith(text))
    if len(matches) > 1:
        raise InvalidInputError(f"ID {text} is ambiguous: it begins both {matches[0]} and {matches[1]}")
    return matches[0] if matches else text


def resolve_id(kind: str, text: str, known_ids: Collection[str]) -> str:
    """Like `expand_id`, but raise NotFoundError for an unknown ID."""
    if (full_id := expand_id(text, known_ids)) not in known_ids:
        raise NotFoundError(f"the co-op knows no {kind} with ID {text[:64]!r}")
    return full_id
