import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from shardex.errors import InvalidInputError, TooLargeError, VerificationError
from shardex.manifest.limits import MAX_MANIFEST_SIZE_BYTES
from shardex.manifest.schema import (
    Architecture,
    BlockEntry,
    FileEntry,
    Manifest,
    NumericContract,
    Shard,
    SignedManifest,
)
from shardex.trust.identity import Identity
from shardex.trust.manifest_signing import sign_manifest, verify_manifest

IDENTITY = Identity(bytes(32))
SHARD = Shard("ab" * 32, 100)
BLOCKS = tuple(BlockEntry(index, index + 1, FileEntry(f"block-{index}", (SHARD,))) for index in range(4))
ARCHITECTURE = Architecture(128, 352, 4, 4, 2, 32, 1024, 8192, 1e-5, 10_000)
MANIFEST = Manifest(1, "model", IDENTITY.node_id, ARCHITECTURE, NumericContract(), BLOCKS, (), (2,), 1)
SIGNED = sign_manifest(MANIFEST, IDENTITY).signed


def sign_payload(payload, identity=IDENTITY):
    return SignedManifest(payload, identity.sign(b"shardex manifest 1", payload))


def test_round_trip_preserves_the_content_and_the_id():
    verified = verify_manifest(SIGNED)
    assert verified.content == MANIFEST
    assert verified.manifest_id == sign_manifest(MANIFEST, IDENTITY).manifest_id
    assert verified.manifest_id != sign_manifest(replace(MANIFEST, name="other"), IDENTITY).manifest_id


def test_edited_payload_is_refused():
    with pytest.raises(VerificationError, match="signature"):
        verify_manifest(replace(SIGNED, payload=SIGNED.payload.replace(b"abab", b"abac")))


def test_signature_of_another_key_is_refused():
    with pytest.raises(VerificationError, match="signature"):
        verify_manifest(sign_payload(SIGNED.payload, Identity.generate()))


def test_signature_from_another_domain_is_refused():
    with pytest.raises(VerificationError, match="signature"):
        verify_manifest(replace(SIGNED, signature=IDENTITY.sign(b"shardex receipt 1", SIGNED.payload)))


@pytest.mark.parametrize("payload", [SIGNED.payload + b" ", b'{"name":"other",' + SIGNED.payload[1:]])
def test_second_encoding_that_would_evade_a_revocation_is_refused(payload):
    with pytest.raises(VerificationError, match="canonical"):
        verify_manifest(sign_payload(payload))


def test_uppercase_signer_id_that_would_evade_a_revocation_is_refused():
    with pytest.raises(InvalidInputError, match="signer_id"):
        sign_manifest(replace(MANIFEST, signer_id=IDENTITY.node_id.upper()), IDENTITY)


def test_later_format_version_is_named():
    payload = SIGNED.payload.replace(b'"format_version":1', b'"format_version":2,"new_field":0')
    with pytest.raises(InvalidInputError, match="format_version=2"):
        verify_manifest(sign_payload(payload))


def test_oversized_manifest_is_refused():
    with pytest.raises(TooLargeError):
        verify_manifest(sign_payload(SIGNED.payload + b" " * MAX_MANIFEST_SIZE_BYTES))


def test_deeply_nested_manifest_is_refused():
    with pytest.raises(InvalidInputError, match="malformed"):
        verify_manifest(sign_payload(b'{"x":' + b"[" * 400_000))


@pytest.mark.parametrize("path", ["../x", "/etc/x", "a/b", "a\\b", "..", ".hidden", "", "x\n", "x\0", "x" * 129])
def test_path_traversal_is_refused(path):
    with pytest.raises(InvalidInputError, match="path"):
        sign_manifest(replace(MANIFEST, metadata_files=(FileEntry(path, (SHARD,)),)), IDENTITY)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"blocks": BLOCKS[:3]}, "partition"),
        ({"blocks": BLOCKS[::-1]}, "partition"),
        ({"blocks": ()}, "block_count"),
        ({"name": "\x1b[2J"}, "name"),
        ({"credit_per_token": -1}, "credit_per_token"),
        ({"chunk_size_bytes": 0}, "chunk_size_bytes"),
        ({"eos_token_ids": (1024,)}, "eos_token_id"),
        ({"architecture": replace(ARCHITECTURE, kv_head_count=3)}, "kv_head_count"),
        ({"architecture": replace(ARCHITECTURE, hidden_size=1 << 40)}, "hidden_size"),
        ({"contract": NumericContract(tolerance_floor=0.0)}, "tolerance_floor"),
        ({"metadata_files": (BLOCKS[0].file,)}, "twice"),
        ({"metadata_files": (FileEntry("x", ()),)}, "shard_count"),
        ({"metadata_files": (FileEntry("x", (Shard("../" * 21 + "a", 1),)),)}, "root"),
        ({"metadata_files": (FileEntry("x", (Shard(SHARD.root, 99),)),)}, "two values"),
        ({"metadata_files": (FileEntry("x", (Shard("cd" * 32, 1 << 31),)),)}, "size_bytes"),
    ],
)
def test_field_outside_its_limit_is_named(changes, message):
    with pytest.raises(InvalidInputError, match=message):
        sign_manifest(replace(MANIFEST, **changes), IDENTITY)


@settings(derandomize=True, max_examples=500)
@given(st.integers(0, len(SIGNED.payload)), st.integers(0, 8), st.binary(max_size=4) | st.sampled_from([b"-", b"0"]))
def test_signed_mutation_is_refused_or_gets_another_id(offset, removed_count, inserted):
    payload = SIGNED.payload[:offset] + inserted + SIGNED.payload[offset + removed_count :]
    with contextlib.suppress(InvalidInputError, VerificationError):
        assert (verify_manifest(sign_payload(payload)).content == MANIFEST) == (payload == SIGNED.payload)
