import msgspec
import pytest
from msgspec.structs import replace

from shardex.errors import VerificationError
from shardex.ledger.receipt import Receipt, SignedReceipt, verify_receipt
from shardex.trust.identity import Identity


@pytest.mark.parametrize("changes", [{"top_k": 1}, {"min_p": 0.5}])
def test_version_1_signature_verifies_and_covers_no_cut_off(changes):
    identity = Identity.generate()
    payload = msgspec.msgpack.encode([b"t", "m", 0, identity.node_id, 2, 1, [1.0, 0.9, 7], b"i", b"o"])
    receipt, signature = msgspec.msgpack.decode(payload, type=Receipt), identity.sign(b"shardex receipt 1", payload)
    verify_receipt(SignedReceipt(receipt, signature))
    with pytest.raises(VerificationError):
        verify_receipt(SignedReceipt(replace(receipt, sampling=replace(receipt.sampling, **changes)), signature))
