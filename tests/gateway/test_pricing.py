import dataclasses
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.chain.ticket import Ticket
from shardex.gateway.request import Continuation, GenerationRequest
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.gateway.scheduler.pricing import (
    compute_fee,
    compute_max_credit,
    get_cached_token_count,
    price_added_tokens,
    price_attempts,
)
from shardex.model.job import Sampling

MANIFEST = SimpleNamespace(content=SimpleNamespace(blocks=[None, None], credit_per_token=3))
PROMPT_TOKEN_COUNT = 4


def create_request(max_tokens=7, is_fully_verified=False):
    prompt = [1] * PROMPT_TOKEN_COUNT
    return GenerationRequest("request", "account", MANIFEST, prompt, max_tokens, Sampling(), is_fully_verified)


def create_attempt(prompt_token_count, token_count, **options):
    ticket = Ticket(bytes(16), "manifest", prompt_token_count, 1000, Sampling(), [], [], [], **options)
    return CommittedAttempt(None, ticket, token_count, [], None)


@pytest.mark.parametrize(
    ("attempts", "delivered_count", "expected_credits"),
    [
        ([(4, 10)], 7, [30]),
        ([(4, 6), (7, 10)], 7, [18, 12]),
        ([(4, 6), (7, 10)], 0, [0, 0]),
        ([(4, 6), (7, 10)], 2, [15, 0]),
        ([(4, 10), (6, 10)], 7, [15, 15]),
        ([(4, 6), (7, 8), (4, 10)], 7, [0, 0, 30]),
        ([(4, 6), (7, 8), (7, 10)], 7, [18, 0, 12]),
    ],
    ids=[
        "one attempt",
        "failover",
        "nothing delivered",
        "partly delivered",
        "tokens replaced by full verification",
        "all tokens discarded",
        "later tokens discarded",
    ],
)
def test_delivered_positions_are_paid_to_the_attempt_that_produced_them(attempts, delivered_count, expected_credits):
    committed = [create_attempt(*counts) for counts in attempts]
    assert price_attempts(create_request(), committed, delivered_count) == expected_credits


@pytest.mark.parametrize(
    ("attempts", "delivered_count", "expected_credits"),
    [([(7, 10)], 7, [12]), ([(7, 10)], 3, [0]), ([(7, 8), (9, 10)], 6, [6, 3]), ([(7, 8), (6, 10)], 7, [0, 12])],
    ids=["rest", "nothing more", "failover", "a paid token is discarded"],
)
def test_continuation_pays_only_for_later_positions(attempts, delivered_count, expected_credits):
    request = dataclasses.replace(create_request(), continuation=Continuation("first", [0] * 3, 3, 3, []))
    committed = [create_attempt(*counts) for counts in attempts]
    assert price_attempts(request, committed, delivered_count) == expected_credits
    assert compute_max_credit(request) == 2 * 12


@settings(derandomize=True)
@given(st.lists(st.integers(1, 9), min_size=1, max_size=6), st.data())
def test_each_delivered_position_is_paid_once(generated_counts, data):
    attempts, token_count = [], PROMPT_TOKEN_COUNT
    for count in generated_counts:
        attempts.append(create_attempt(token_count, token_count + count - 1))
        token_count += count
    delivered_count = data.draw(st.integers(1, sum(generated_counts)))
    credits = price_attempts(create_request(sum(generated_counts)), attempts, delivered_count)
    assert min(credits) >= 0
    assert sum(credits) == 3 * (PROMPT_TOKEN_COUNT + delivered_count - 1)


@pytest.mark.parametrize(("is_fully_verified", "expected_fee"), [(False, 0), (True, 180)])
def test_reservation_covers_the_credit_and_the_fee(is_fully_verified, expected_fee):
    request = create_request(is_fully_verified=is_fully_verified)
    assert compute_fee(request, 30) == expected_fee
    assert compute_max_credit(request) == 60 + expected_fee


def test_prefix_is_discounted_once_if_the_first_token_was_committed_but_not_selected():
    request = dataclasses.replace(create_request(), prompt_token_ids=[1] * 100)
    attempts = [create_attempt(100, token_count, cached_token_count=90) for token_count in (100, 106)]
    assert price_attempts(request, attempts, 7) == [0, 3 * (9 + 9 + 7)]


def test_reused_prefix_is_that_of_the_attempt_that_is_paid_for_the_prompt():
    discarded, kept = create_attempt(4, 6, cached_token_count=3), create_attempt(4, 6, cached_token_count=2)
    resumed = create_attempt(7, 10, cached_token_count=6, prefix_digests=(b"digest",))
    assert get_cached_token_count(create_request(), [discarded, kept, resumed]) == 2


def test_resumed_attempt_is_paid_for_its_new_positions():
    attempts = [create_attempt(4, 30), create_attempt(31, 40, cached_token_count=30, prefix_digests=(b"digest",))]
    assert price_attempts(create_request(37), attempts, 37) == [90, 30]


@pytest.mark.parametrize("counts", [[(4, 10)], [(4, 6)], [(4, 5), (8, 8)], [(4, 10), (6, 7)]])
def test_fully_verified_answer_costs_the_same_whoever_computed_its_last_tokens(counts):
    request, attempts = create_request(is_fully_verified=True), [create_attempt(*each) for each in counts]
    block_credit = sum(price_attempts(request, attempts, 7))
    fee = compute_fee(request, block_credit) + price_added_tokens(request, attempts, 7)
    assert len(MANIFEST.content.blocks) * block_credit + fee == compute_max_credit(request)
    assert price_added_tokens(request, attempts, 0) == 0
