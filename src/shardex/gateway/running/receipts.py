"""Collects and verifies the receipts of an attempt that has ended."""

import asyncio

from shardex.chain.messages import Commitment, EndJob
from shardex.errors import ShardexError, UnavailableError, VerificationError
from shardex.gateway.running.attempt import Attempt
from shardex.ledger.receipt import SignedReceipt, verify_receipt

RECEIPT_TIMEOUT_S = 0.5
RECEIPT_CALL_COUNT = 4  # The timeout doubles with each call.


async def collect_receipts(attempt: Attempt, should_retry_unresponsive: bool = False) -> list[SignedReceipt | None]:
    """Return each member's verified receipt for the positions that passed through the whole chain."""
    block_count = len(attempt.members)
    receipts: list[SignedReceipt | None] = [None] * block_count
    if attempt.completed_count == 0:
        return receipts
    for block_index, commitment in enumerate(attempt.commitments[:block_count]):
        if commitment:
            receipts[block_index] = _verify_commitment(attempt, block_index, commitment)
    # A commitment that arrived with the last step passed through other members, so its absence blames nobody.
    missing_indices = [index for index, receipt in enumerate(receipts) if receipt is None]
    if missing_indices:
        requests = [_request_receipt(attempt, index, should_retry_unresponsive) for index in missing_indices]
        requested = await asyncio.gather(*requests)
        for block_index, receipt in zip(missing_indices, requested, strict=True):
            receipts[block_index] = receipt
    return receipts


async def _request_receipt(attempt: Attempt, block_index: int, should_retry_unresponsive: bool) -> SignedReceipt | None:
    member = attempt.members[block_index]
    for call_index in range(RECEIPT_CALL_COUNT):
        try:
            request = EndJob(attempt.ticket.ticket_id, attempt.completed_count)
            commitment = await member.call(request, RECEIPT_TIMEOUT_S * 2**call_index)
        except UnavailableError:
            if member.is_unresponsive and not should_retry_unresponsive:
                break
        except ShardexError:
            break
        else:
            return _verify_commitment(attempt, block_index, commitment)
    return None


def _verify_commitment(attempt: Attempt, block_index: int, commitment: Commitment) -> SignedReceipt | None:
    receipt = attempt.ticket.create_receipt(
        block_index, attempt.completed_count, commitment.input_digest, commitment.output_digest
    )
    signed = SignedReceipt(receipt, commitment.signature)
    try:
        verify_receipt(signed)
    except VerificationError:
        return None
    return signed
