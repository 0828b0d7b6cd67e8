"""Evidence: a signed receipt with the tensors that it commits to. Anyone with the block can judge it."""

import msgspec
from blake3 import blake3
from msgspec import Struct

from shardex.errors import InvalidInputError, VerificationError
from shardex.ledger.receipt import SignedReceipt, compute_digest, verify_receipt
from shardex.manifest.schema import SignedManifest
from shardex.model.job import JobInput

# Version 1 differs for mixtures of experts (see `routing_digests.py`), and in the tolerance of `judge_jobs`.
EVIDENCE_FORMAT_VERSION = 2
_DIGEST_SIZE_BYTES = 32
_HASHED_PART_SIZE_BYTES = 1 << 20


class Evidence(Struct, frozen=True, array_like=True, gc=False):
    """Not yet verified; see `verify_evidence`."""

    signed_receipt: SignedReceipt
    input: bytes
    output: bytes

    def create_job_input(self) -> JobInput:
        receipt = self.signed_receipt.receipt
        return JobInput(self.input, receipt.prompt_token_count, receipt.sampling, receipt.prefix_commitment)


class _FileHeader(Struct):
    format_version: int


class EvidenceFile(_FileHeader, forbid_unknown_fields=True):
    """The stored form of a conviction's evidence: one MessagePack map."""

    signed_manifest: SignedManifest
    evidence: Evidence


def verify_evidence(evidence: Evidence) -> None:
    """Raise VerificationError unless the receipt's signature is valid and its digests are those of the tensors."""
    verify_receipt(evidence.signed_receipt)
    verify_digests(evidence)


def verify_digests(evidence: Evidence) -> None:
    """Raise VerificationError unless the receipt's digests are those of the tensors."""
    receipt = evidence.signed_receipt.receipt
    if compute_digest(evidence.input, receipt.salt) != receipt.input_digest:
        raise VerificationError(f"the input does not match input_digest={receipt.input_digest[:32].hex()}")
    if compute_digest(evidence.output, receipt.salt) != receipt.output_digest:
        raise VerificationError(f"the output does not match output_digest={receipt.output_digest[:32].hex()}")


def has_forged_prefix(job: JobInput, row_size_bytes: int) -> bool:
    """Return whether a resumed job's input starts with other rows than those committed under the failed ticket."""
    if not job.prefix_commitment:
        return False
    digest, salt = job.prefix_commitment[:_DIGEST_SIZE_BYTES], job.prefix_commitment[_DIGEST_SIZE_BYTES:]
    hasher, size_bytes = blake3(salt), min(len(job.payload), (job.prompt_token_count - 1) * row_size_bytes)
    for offset in range(0, size_bytes, _HASHED_PART_SIZE_BYTES):  # At a gateway, the payload may be a FileBuffer.
        hasher.update(job.payload[offset : min(size_bytes, offset + _HASHED_PART_SIZE_BYTES)])
    return hasher.digest() != digest


def encode_evidence_file(signed_manifest: SignedManifest, evidence: Evidence) -> bytes:
    return msgspec.msgpack.encode(EvidenceFile(EVIDENCE_FORMAT_VERSION, signed_manifest, evidence))


def decode_evidence_file(content: bytes) -> EvidenceFile:
    """Parse an evidence file. The caller verifies its manifest and its evidence."""
    try:
        format_version = msgspec.msgpack.decode(content, type=_FileHeader).format_version
        if not 1 <= format_version <= EVIDENCE_FORMAT_VERSION:
            raise InvalidInputError(
                f"the evidence file has format_version={format_version}; expected 1 to {EVIDENCE_FORMAT_VERSION}"
            )
        return msgspec.msgpack.decode(content, type=EvidenceFile)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"malformed evidence file: {error}") from None
