"""The limits and the result of a request with verification='full', whose every job a replica checks."""

import asyncio

from shardex.errors import OverloadedError, ShardexError, UnavailableError, VerificationError
from shardex.gateway.auditing.auditor import Auditor
from shardex.gateway.request import GenerationRequest
from shardex.gateway.running.failover import ClosedAttempt
from shardex.ledger.records import Outcome

MAX_FULLY_VERIFIED_TOKEN_COUNT = 2048
MAX_FULLY_VERIFIED_REQUEST_COUNT = 32  # Per gateway.
FULL_VERIFICATION_TIMEOUT_S = 120.0


def require_full_verification_capacity(running_count: int) -> None:
    """`running_count` is the number of this gateway's fully verified requests."""
    if running_count >= MAX_FULLY_VERIFIED_REQUEST_COUNT:
        raise OverloadedError(f"the gateway has {MAX_FULLY_VERIFIED_REQUEST_COUNT} requests with verification='full'")


async def verify_attempts(
    auditor: Auditor, request: GenerationRequest, closed_attempts: list[ClosedAttempt]
) -> ShardexError | None:
    """Check every job before its commit, and return the reason to withhold the answer, if there is one.

    The gateway relayed every edge, so a job with a missing or false receipt is checked on the gateway's copy.
    """
    checks = [auditor.start_early_check(attempt, job, jobs) for attempt, jobs, _ in closed_attempts for job in jobs]
    _, unfinished_checks = await asyncio.wait(checks, timeout=FULL_VERIFICATION_TIMEOUT_S)
    if unfinished_checks:
        return UnavailableError(f"the replicas gave no verdict in {FULL_VERIFICATION_TIMEOUT_S:g} s")
    if any(check.result() != Outcome.PASSED for check in checks):
        request_ids = ", ".join([*request.discarded_request_ids, request.request_id])
        return VerificationError(f"a job did not pass its check in each of the uncharged request_ids={request_ids}")
    return None
