"""A trust lease that needs no TLS connection, because the authority signs it. This module performs no I/O.

A request is a random nonce and the digest of the node's revocations. The coordinator reads the store after receiving
it, and signs the request together with the revocations that the node lacks. So an answer cannot be replayed, and
nobody on the path can remove a revocation from it.

The key is the authority's, which every coordinator holds. A coordinator's own ID is only a row in the store, which
any service can write and a restore can bring back, and a rotation would not end its use.
"""

import os

import msgspec

from shardex.errors import InvalidInputError, VerificationError
from shardex.trust.identity import Identity, verify_signature
from shardex.trust.revocation import EMPTY_SET_DIGEST, SignedRevocation

MAX_REVOCATION_COUNT = 64  # A node that lacks more needs a connection.
_NONCE_SIZE_BYTES = 16
_SIGNATURE_SIZE_BYTES = 64
_SIGNATURE_DOMAIN = b"shardex lease 1"


def create_lease_request(set_digest: bytes) -> bytes:
    return os.urandom(_NONCE_SIZE_BYTES) + set_digest


def decode_set_digest(request: bytes) -> bytes:
    if len(request) != (expected := _NONCE_SIZE_BYTES + len(EMPTY_SET_DIGEST)):
        raise InvalidInputError(f"the lease request has size_bytes={len(request)}; expected {expected}")
    return request[_NONCE_SIZE_BYTES:]


def sign_lease(request: bytes, revocations: list[SignedRevocation], authority: Identity) -> bytes:
    payload = msgspec.msgpack.encode(revocations)
    return authority.sign(_SIGNATURE_DOMAIN, request + payload) + payload


def verify_lease(request: bytes, answer: bytes, authority_id: str) -> list[SignedRevocation]:
    """Return the revocations to apply before the lease. Raise VerificationError unless `answer` grants `request`."""
    signature, payload = answer[:_SIGNATURE_SIZE_BYTES], answer[_SIGNATURE_SIZE_BYTES:]
    verify_signature(authority_id, _SIGNATURE_DOMAIN, request + payload, signature)
    try:
        return msgspec.msgpack.decode(payload, type=list[SignedRevocation])
    except msgspec.DecodeError as error:
        raise VerificationError(f"the lease of authority_id={authority_id} is malformed: {error}") from None
