"""Signing and verification of manifests."""

from typing import TypeVar

import msgspec
from blake3 import blake3

from shardex.errors import InvalidInputError, TooLargeError, VerificationError
from shardex.manifest.limits import MAX_MANIFEST_SIZE_BYTES, check_manifest
from shardex.manifest.schema import MANIFEST_FORMAT_VERSION, Manifest, SignedManifest, VerifiedManifest
from shardex.trust.identity import Identity, verify_signature

_SIGNATURE_DOMAIN = b"shardex manifest 1"
StructT = TypeVar("StructT", bound=msgspec.Struct)


class _Envelope(msgspec.Struct):
    """The fields that every format version has."""

    format_version: int
    signer_id: str


def sign_manifest(manifest: Manifest, identity: Identity) -> VerifiedManifest:
    """Sign `manifest`, whose `signer_id` must be that of `identity`."""
    # The round trip turns an int in a float field into a float, as the canonical form requires.
    payload = msgspec.json.encode(_decode_payload(msgspec.json.encode(manifest), Manifest))
    return verify_manifest(SignedManifest(payload, identity.sign(_SIGNATURE_DOMAIN, payload)))


def verify_manifest(signed: SignedManifest) -> VerifiedManifest:
    """Check the signature, the canonical encoding and the limits. The caller decides whether it trusts the signer."""
    if len(signed.payload) > MAX_MANIFEST_SIZE_BYTES:
        raise TooLargeError(f"manifest size_bytes={len(signed.payload)} exceeds {MAX_MANIFEST_SIZE_BYTES}")
    envelope = _decode_payload(signed.payload, _Envelope)
    verify_signature(envelope.signer_id, _SIGNATURE_DOMAIN, signed.payload, signed.signature)
    if envelope.format_version != MANIFEST_FORMAT_VERSION:
        raise InvalidInputError(
            f"manifest format_version={envelope.format_version} is not supported; expected {MANIFEST_FORMAT_VERSION}"
        )
    manifest = _decode_payload(signed.payload, Manifest)
    if msgspec.json.encode(manifest) != signed.payload:
        raise VerificationError("manifest payload is not in canonical form")
    check_manifest(manifest)
    return VerifiedManifest(blake3(signed.payload).hexdigest(), manifest, signed)


def _decode_payload(payload: bytes, struct_type: type[StructT]) -> StructT:
    try:
        return msgspec.json.decode(payload, type=struct_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"malformed manifest: {error}") from None
