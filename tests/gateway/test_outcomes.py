"""Which results of requests show that a model fails."""

from unittest import mock

import pytest

from shardex.errors import (
    InadmissibleOutputError,
    InsufficientCreditError,
    InvalidInputError,
    NoRouteError,
    OverloadedError,
    UnavailableError,
)
from shardex.gateway.scheduler.engine import Engine
from shardex.gateway.scheduler.outcomes import MAX_FAILURE_AGE_S, OutcomeTracker


@pytest.mark.parametrize(
    ("failure_times_s", "expected"), [((0, 1, 3), True), ((0, 60, 120), True), ((0, 9), False), ((0, 1, 1, 2), False)]
)
def test_model_fails_after_several_failures_over_some_time(failure_times_s, expected):
    tracker = OutcomeTracker()
    for now_s in failure_times_s:
        tracker.record_failure("model", now_s)
    assert (tracker.is_failing("model", now_s), tracker.is_failing("other", now_s)) == (expected, False)
    assert not tracker.is_failing("model", now_s + MAX_FAILURE_AGE_S + 1)
    tracker.record_success("model")
    tracker.record_failure("model", now_s)
    assert not tracker.is_failing("model", now_s)


def create_attempt(manifest_id="model", committed_count=0, is_paused=False):
    ended, ticket = mock.Mock(done=lambda: False), mock.Mock(manifest_id=manifest_id)
    return mock.Mock(ended=ended, ticket=ticket, committed_count=committed_count, is_paused=is_paused)


@pytest.mark.parametrize(
    ("error", "is_admitted", "attempts", "is_counted"),
    [
        (RuntimeError(), True, [], True),
        (UnavailableError(), True, [create_attempt(), create_attempt("other", 5)], True),
        (UnavailableError(), True, [create_attempt(committed_count=5)], False),
        (OverloadedError(), True, [create_attempt("other", 5)], True),
        (OverloadedError(), True, [create_attempt()], False),
        (OverloadedError(), False, [create_attempt("other")], False),
        (OverloadedError(), False, [create_attempt(committed_count=5, is_paused=True)], True),
        (InvalidInputError(), True, [], False),
        (InsufficientCreditError(), True, [], False),
        (InadmissibleOutputError(), True, [], False),
        (NoRouteError(), True, [], False),  # A smaller request has a route.
    ],
)
def test_overload_and_errors_of_the_request_do_not_count(error, is_admitted, attempts, is_counted):
    request = mock.Mock(manifest=mock.Mock(manifest_id="model"), is_fully_verified=False, selector=None)
    generation = mock.Mock(request=request)
    engine = mock.Mock(_waiters={generation}, is_changing_owner=lambda _: False)
    engine.chains.attempts = dict(enumerate(attempts))
    Engine._record_failure(engine, generation, error, is_admitted)
    assert engine.outcomes.record_failure.called == is_counted
