"""Receipts: a member's signed commitment to the input and output of one job."""

import msgspec
from blake3 import blake3
from msgspec import Struct

from shardex.model.job import Sampling
from shardex.trust.identity import Identity, verify_signature

_SIGNATURE_DOMAIN = b"shardex receipt 1"
_encoder = msgspec.msgpack.Encoder()


class Receipt(Struct, frozen=True, array_like=True, gc=False):
    ticket_id: bytes
    manifest_id: str
    block_index: int
    member_id: str
    token_count: int  # Positions computed.
    prompt_token_count: int  # The last block samples from position `prompt_token_count - 1` onward.
    sampling: Sampling
    input_digest: bytes
    output_digest: bytes
    salt: bytes = b""  # Of both digests. Empty in a receipt of format version 1.
    # If the job resumes a failed one: that job's input digest, then its salt. The failed job's receipt vouches for the
    # outputs before position `prompt_token_count - 1`, and this one for having the same inputs there.
    prefix_commitment: bytes = b""


class SignedReceipt(Struct, frozen=True, array_like=True, gc=False):
    receipt: Receipt
    signature: bytes  # Empty if nobody signed.
    # The gateway that relayed both edges of the job and signed in place of the member.
    witness_id: str | None = None


def compute_digest(tensor_bytes: bytes, salt: bytes = b"") -> bytes:
    """Return the digest of the concatenated inputs, or outputs, of a job."""
    return blake3(salt).update(tensor_bytes).digest()


def sign_receipt(receipt: Receipt, identity: Identity) -> SignedReceipt:
    """Sign as the job's member or, with any other identity, as its witness."""
    signature = identity.sign(_SIGNATURE_DOMAIN, _encode_receipt(_trim_sampling(receipt)))
    return SignedReceipt(receipt, signature, None if identity.node_id == receipt.member_id else identity.node_id)


def _trim_sampling(receipt: Receipt) -> Receipt:
    """Drop `top_k` and `min_p` from the signed bytes if they are unused, because format version 1 lacks them."""
    fields = msgspec.structs.astuple(receipt.sampling)
    return msgspec.structs.replace(receipt, sampling=fields[:3]) if fields[3:] == (0, None) else receipt


def verify_receipt(signed: SignedReceipt) -> None:
    """Raise VerificationError unless the signature is valid. The caller decides whether it trusts the witness."""
    signer_id = signed.witness_id or signed.receipt.member_id
    verify_signature(signer_id, _SIGNATURE_DOMAIN, _encode_receipt(_trim_sampling(signed.receipt)), signed.signature)


def _encode_receipt(receipt: Receipt) -> bytes:
    """Return the signed bytes. Trailing defaults are omitted, because format version 1 has no such fields."""
    if receipt.prefix_commitment:
        return _encoder.encode(receipt)
    return _encoder.encode(msgspec.structs.astuple(receipt)[: -1 if receipt.salt else -2])
