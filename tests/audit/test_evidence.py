"""Evidence binds tensors to a signer, and survives storage."""

import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from shardex.audit.evidence import Evidence, decode_evidence_file, encode_evidence_file, verify_digests, verify_evidence
from shardex.chain.checks import SCREEN_SALT, RunScreen
from shardex.errors import InvalidInputError, VerificationError
from shardex.ledger.receipt import Receipt, SignedReceipt, compute_digest, sign_receipt
from shardex.manifest.schema import SignedManifest
from shardex.model.job import JobInput, Sampling
from shardex.trust.identity import Identity

MEMBER = Identity(bytes(32))
RECEIPT = Receipt(
    b"ticket", "a" * 64, 0, MEMBER.node_id, 1, 1, Sampling(), compute_digest(b"in"), compute_digest(b"out")
)
EVIDENCE = Evidence(sign_receipt(RECEIPT, MEMBER), b"in", b"out")
CONTENT = encode_evidence_file(SignedManifest(b"payload", b"signature"), EVIDENCE)


def test_stored_evidence_verifies():
    evidence = decode_evidence_file(CONTENT).evidence
    verify_evidence(evidence)
    assert evidence.create_job_input() == JobInput(b"in", 1, Sampling())


def test_salted_receipt_of_a_chain_job_verifies():
    input_digest, output_digest = (compute_digest(tensor, b"ticket") for tensor in (b"in", b"out"))
    receipt = replace(RECEIPT, input_digest=input_digest, output_digest=output_digest, salt=b"ticket")
    verify_evidence(Evidence(sign_receipt(receipt, MEMBER), b"in", b"out"))


@pytest.mark.parametrize("field", ["input", "output"])
def test_framing_by_substituted_tensor(field):
    with pytest.raises(VerificationError, match=f"{field}_digest"):
        verify_evidence(replace(EVIDENCE, **{field: b"other"}))


@pytest.mark.parametrize("change", [{"sampling": Sampling(1.0)}, {"prompt_token_count": 2}, {"block_index": 1}])
def test_framing_by_altered_receipt(change):
    signed = replace(EVIDENCE.signed_receipt, receipt=replace(RECEIPT, **change))
    with pytest.raises(VerificationError, match="signature"):
        verify_evidence(replace(EVIDENCE, signed_receipt=signed))


def test_unknown_format_version_is_named():
    with pytest.raises(InvalidInputError, match="format_version=3"):
        decode_evidence_file(msgspec.msgpack.encode({"format_version": 3, "future_field": 1}))


@settings(derandomize=True, max_examples=500)
@given(st.integers(0, len(CONTENT) - 1), st.binary(max_size=3))
def test_damaged_file_never_verifies_as_other_evidence(offset, replacement):
    with contextlib.suppress(InvalidInputError, VerificationError):
        evidence = decode_evidence_file(CONTENT[:offset] + replacement + CONTENT[offset + 1 :]).evidence
        verify_evidence(evidence)
        assert evidence == EVIDENCE


def test_receipt_of_a_screen_has_a_salt_so_that_it_is_not_judged_as_format_version_1():
    request = RunScreen(bytes(16), "0" * 64, 0, JobInput(b"rows", 1, Sampling()))
    layout, input_digest = SimpleNamespace(row_sizes_bytes=[4]), compute_digest(b"rows", SCREEN_SALT)
    receipt = request.create_receipt("screener", layout, input_digest, compute_digest(b"output", SCREEN_SALT))
    verify_digests(Evidence(SignedReceipt(receipt, b""), b"rows", b"output"))
    assert receipt.salt
