"""What a request costs its requester, and what each of its jobs earns."""

import time

from shardex.gateway.request import GenerationRequest
from shardex.ledger.records import JobRecord, RequestRecord

# A fully verified request is computed twice, once on the scarce replicas.
FULL_VERIFICATION_PRICE_FACTOR = 4


def compute_max_credit(request: GenerationRequest) -> int:
    """Return the cost of `request` if it generates `max_tokens`."""
    content = request.manifest.content
    return _get_price_factor(request) * request.max_position_count * len(content.blocks) * content.credit_per_token


def price_request(
    request: GenerationRequest, jobs: list[JobRecord], is_tainted: bool, has_failed: bool
) -> RequestRecord:
    """Set the credit of the `jobs` that earn any, and return their record. `jobs` is in the order of the attempts.

    Each position of each block is paid once, so a failover costs the requester nothing. A fully verified
    request that `has_failed` released no token, so it costs nothing and its jobs earn nothing.

    The requester pays the treasury for positions that only forfeited jobs computed. Otherwise a member could make
    its owner's requests free by withholding its receipt.
    """
    content = request.manifest.content
    credit_per_token = 0 if request.is_fully_verified and has_failed else content.credit_per_token
    paid_counts = [0] * len(content.blocks)
    charged_counts = paid_counts.copy()
    for job in jobs:
        receipt = job.signed_receipt.receipt
        if job.credit or job.is_forfeited:
            charged_counts[receipt.block_index] = receipt.token_count
        if job.credit:
            job.credit = (receipt.token_count - paid_counts[receipt.block_index]) * credit_per_token
            paid_counts[receipt.block_index] = receipt.token_count
    fee = (_get_price_factor(request) * sum(charged_counts) - sum(paid_counts)) * credit_per_token
    is_tainted = is_tainted and (has_failed or not request.is_fully_verified)
    return RequestRecord(request.request_id, request.account_id, time.time(), jobs, is_tainted=is_tainted, fee=fee)


def _get_price_factor(request: GenerationRequest) -> int:
    return FULL_VERIFICATION_PRICE_FACTOR if request.is_fully_verified else 1
