"""What a request costs its requester, and what each of its jobs earns."""

import dataclasses
import itertools
from collections.abc import Sequence

from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.ledger.records import JobRecord

# A fully verified request is computed twice, once on the scarce replicas.
FULL_VERIFICATION_PRICE_FACTOR = 4
CACHED_POSITIONS_PER_PRICE = 10  # This many cached positions cost as much as a computed one.


def compute_max_credit(request: GenerationRequest, has_screen_fee: bool = False) -> int:
    """Return the cost of `request` if it generates `reserved_tokens`. A member's first job is always screened."""
    content, factor = request.manifest.content, max(_get_price_factor(request), 1 + has_screen_fee)
    return (
        factor
        * (request.reserved_position_count - _count_paid_positions(request))
        * len(content.blocks)
        * content.credit_per_token
    )


def compute_earlier_credit(request: GenerationRequest, has_screen_fee: bool) -> int:
    """Return the most that a continuation's earlier parts, and its account's other interrupted streams, cost."""
    assert request.continuation
    paid_count, other_credit = request.continuation.paid_count, request.continuation.other_credit
    earlier = dataclasses.replace(request, continuation=None, reserved_tokens=paid_count)
    return (compute_max_credit(earlier, has_screen_fee) if paid_count else 0) + (1 + has_screen_fee) * other_credit


def price_attempts(request: GenerationRequest, attempts: Sequence[CommittedAttempt], delivered_count: int) -> list[int]:
    """Return the credit of one job of each attempt, once `delivered_count` tokens were sent to the client.

    Each position behind those tokens is paid once, to the attempt whose output was kept. No other position is paid.
    """
    delivered_position_count = _count_delivered_positions(request, delivered_count)
    kept_counts = []
    for attempt in reversed(attempts):
        kept_counts.append(min(attempt.token_count, delivered_position_count))
        inherited_count = attempt.ticket.prompt_token_count - len(request.prompt_token_ids)  # Of output tokens.
        delivered_position_count = min(delivered_position_count, _count_delivered_positions(request, inherited_count))
    credit_per_token = request.manifest.content.credit_per_token
    paid_count = _count_paid_positions(request)
    ranges = itertools.pairwise([paid_count, *(max(paid_count, count) for count in reversed(kept_counts))])
    return [
        count_billed_positions(start, stop, attempt.ticket.cached_token_count) * credit_per_token
        for attempt, (start, stop) in zip(attempts, ranges, strict=True)
    ]


def get_cached_token_count(request: GenerationRequest, attempts: Sequence[CommittedAttempt]) -> int:
    """Return the length of the prefix that the attempt that is paid for the prompt has reused."""
    tickets = (attempt.ticket for attempt in reversed(attempts))
    prompt_token_count = len(request.prompt_token_ids)
    return next((each.cached_token_count for each in tickets if each.prompt_token_count == prompt_token_count), 0)


def count_billed_positions(start: int, stop: int, cached_token_count: int) -> int:
    """Count positions `start` to `stop`, with a discount for those below `cached_token_count`."""
    cached_count = max(0, min(stop, cached_token_count) - start)
    return stop - start - cached_count + cached_count // CACHED_POSITIONS_PER_PRICE


def compute_fee(request: GenerationRequest, block_credit: int) -> int:
    """Return the surcharge for the treasury, if the jobs of each block earn `block_credit` in total."""
    return (_get_price_factor(request) - 1) * len(request.manifest.content.blocks) * block_credit


def price_added_tokens(request: GenerationRequest, attempts: Sequence[CommittedAttempt], delivered_count: int) -> int:
    """Return the fee for the delivered positions past the last attempt, which only replicas computed."""
    if not (request.is_fully_verified and attempts):
        return 0
    position_count = max(0, _count_delivered_positions(request, delivered_count) - attempts[-1].token_count)
    content = request.manifest.content
    return FULL_VERIFICATION_PRICE_FACTOR * position_count * len(content.blocks) * content.credit_per_token


def compute_screen_credit(job: JobRecord, credit_per_token: int) -> int:
    """Return the pay for a screen of `job`, or 0 if a replica must judge it: it is resumed, or was hardly paid."""
    receipt = job.signed_receipt.receipt
    credit = receipt.token_count * credit_per_token
    return 0 if receipt.prefix_commitment or CACHED_POSITIONS_PER_PRICE * job.credit < credit else credit


def _count_delivered_positions(request: GenerationRequest, delivered_count: int) -> int:
    return len(request.prompt_token_ids) + delivered_count - 1 if delivered_count else 0


def _count_paid_positions(request: GenerationRequest) -> int:
    """Those that the records of earlier schedulers pay for."""
    return _count_delivered_positions(request, request.continuation.paid_count if request.continuation else 0)


def _get_price_factor(request: GenerationRequest) -> int:
    return FULL_VERIFICATION_PRICE_FACTOR if request.is_fully_verified else 1
