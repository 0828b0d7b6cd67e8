from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shardex.gateway.request import GenerationRequest
from shardex.gateway.running.pricing import FULL_VERIFICATION_PRICE_FACTOR, compute_max_credit, price_request
from shardex.model.job import Sampling
from tests.ledger.builders import create_job

MANIFEST = SimpleNamespace(content=SimpleNamespace(blocks=[None, None], credit_per_token=3))


def create_request(is_fully_verified=False):
    """Return a request of at most 10 positions on each of 2 blocks."""
    return GenerationRequest("request", "account", MANIFEST, [1] * 4, 7, Sampling(), is_fully_verified)


def create_attempt_jobs(token_count, credits=(1, 1)):
    jobs = [create_job("member", credit, block_index=index) for index, credit in enumerate(credits)]
    for job in jobs:
        receipt = replace(job.signed_receipt.receipt, token_count=token_count)
        job.signed_receipt = replace(job.signed_receipt, receipt=receipt)
    return jobs


def test_each_position_is_paid_once_across_a_failover():
    jobs = create_attempt_jobs(6, credits=(1, 0)) + create_attempt_jobs(10)
    record = price_request(create_request(), jobs, is_tainted=False, has_failed=False)
    assert ([job.credit for job in record.jobs], record.fee) == ([18, 0, 12, 30], 0)
    assert compute_max_credit(create_request()) == 60


@pytest.mark.parametrize(
    ("forfeited_index", "expected_credits", "expected_fee"),
    [(0, [0, 0, 30, 30], 0), (1, [18, 18, 0, 0], 12)],
    ids=["before a retry", "in the last attempt"],
)
def test_forfeited_positions_are_paid_to_the_treasury_unless_a_retry_earns_them(
    forfeited_index, expected_credits, expected_fee
):
    attempts = [create_attempt_jobs(6), create_attempt_jobs(10)]
    unsigned, forfeited = attempts[forfeited_index]
    unsigned.credit, forfeited.credit, forfeited.is_forfeited = 0, 0, True
    record = price_request(create_request(), attempts[0] + attempts[1], is_tainted=False, has_failed=False)
    assert ([job.credit for job in record.jobs], record.fee) == (expected_credits, expected_fee)


def test_full_verification_surcharge_is_a_fee():
    request = create_request(is_fully_verified=True)
    record = price_request(request, create_attempt_jobs(10), is_tainted=False, has_failed=False)
    assert [job.credit for job in record.jobs] == [30, 30]
    assert 60 + record.fee == compute_max_credit(request) == 60 * FULL_VERIFICATION_PRICE_FACTOR


@pytest.mark.parametrize(("is_fully_verified", "expected_credit"), [(False, 30), (True, 0)])
def test_failed_request_pays_only_if_its_tokens_were_released(is_fully_verified, expected_credit):
    request = create_request(is_fully_verified)
    record = price_request(request, create_attempt_jobs(10), is_tainted=False, has_failed=True)
    assert ([job.credit for job in record.jobs], record.fee) == ([expected_credit] * 2, 0)
