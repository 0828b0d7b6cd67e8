"""The limits and the result of a request with verification='full', whose every job a replica checks."""

import asyncio

from shardex.errors import OverloadedError, TooLargeError, UnavailableError, VerificationError
from shardex.gateway.request import GenerationRequest
from shardex.ledger.records import Disposition, Outcome, RequestRecord

MAX_FULLY_VERIFIED_TOKEN_COUNT = 2048
MAX_FULLY_VERIFIED_REQUEST_COUNT = 32  # Per gateway.
FULL_VERIFICATION_TIMEOUT_S = 120.0


def check_full_verification_limits(request: GenerationRequest, running_count: int) -> None:
    """`running_count` is the number of this gateway's fully verified requests."""
    if request.max_position_count > MAX_FULLY_VERIFIED_TOKEN_COUNT:
        raise TooLargeError(f"verification='full' allows {MAX_FULLY_VERIFIED_TOKEN_COUNT} prompt and output tokens")
    if running_count >= MAX_FULLY_VERIFIED_REQUEST_COUNT:
        raise OverloadedError(f"the gateway has {MAX_FULLY_VERIFIED_REQUEST_COUNT} requests with verification='full'")


async def require_passed_checks(
    request: GenerationRequest, record: RequestRecord, checks: list[asyncio.Task[Outcome]]
) -> None:
    """Wait for `checks`. Raise VerificationError unless every job of `record` was checked and passed."""
    _, unfinished_checks = await asyncio.wait(checks, timeout=FULL_VERIFICATION_TIMEOUT_S) if checks else ((), ())
    if unfinished_checks:
        raise UnavailableError(f"the replicas gave no verdict in {FULL_VERIFICATION_TIMEOUT_S:g} s")
    outcomes = [None if check.cancelled() else check.result() for check in checks]
    is_checked = all(job.disposition == Disposition.ESCALATION for job in record.jobs)
    if not is_checked or record.is_disputed or any(outcome != Outcome.PASSED for outcome in outcomes):
        request_ids = ", ".join([*request.discarded_request_ids, request.request_id])
        raise VerificationError(f"a job did not pass its check in each of the charged request_ids={request_ids}")
