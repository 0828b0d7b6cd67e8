"""Which results of requests show that a model fails."""

from unittest import mock

import pytest

from shardex.chain.layout import JobSize
from shardex.errors import (
    InadmissibleOutputError,
    InsufficientCreditError,
    InvalidInputError,
    NoRouteError,
    OverloadedError,
    UnavailableError,
)
from shardex.gateway.scheduler.engine import Engine
from shardex.gateway.scheduler.outcomes import MAX_FAILURE_AGE_S, MOVE_AFTER_S, OutcomeTracker
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import Router
from shardex.gateway.scheduler.serving.status import SchedulerStatus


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


def create_engine(attempts):
    """The model has one block. Only the second of its two members is large enough for the returned generation."""
    manifest = mock.Mock(manifest_id="model", content=mock.Mock(blocks=[None]))
    request = mock.Mock(manifest=manifest, is_fully_verified=False, selector=None, prompt_token_ids=[1])
    engine, generation, members = object.__new__(Engine), mock.Mock(request=request), []
    for size_bytes in (1, 2):
        members.append(member := MemberState(str(size_bytes)))
        member.max_job_size = JobSize(size_bytes, size_bytes)
    engine.directory = mock.Mock(loaders={("model", 0): members}, is_changing_owner=lambda *_: False)
    engine._router, engine._waiters, engine.outcomes = Router(engine.directory), {generation}, mock.Mock()
    engine._models = {"model": mock.Mock(layout=mock.Mock(list_job_sizes=lambda *_: [JobSize(2, 2)]))}
    engine.is_servable, engine.chains = lambda _: True, mock.Mock(attempts=dict(enumerate(attempts)))
    return engine, generation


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
    engine, generation = create_engine(attempts)
    engine._record_failure(generation, error, is_admitted)
    assert engine.outcomes.record_failure.called == is_counted


@pytest.mark.parametrize(("full_indices", "is_counted"), [([], True), ([1], False), ([0, 1], True)])
def test_full_window_counts_unless_a_smaller_request_has_a_route(full_indices, is_counted):
    engine, generation = create_engine([])
    for index in full_indices:
        engine.directory.loaders["model", 0][index].lag.block_until_resolved("check")
    engine._record_failure(generation, OverloadedError(), True)
    assert engine.outcomes.record_failure.called == is_counted


def test_only_failures_with_an_available_chain_move_a_model():
    tracker = OutcomeTracker()
    for now_s in range(60):
        tracker.record_failure("model", now_s, has_available_chain=now_s >= 30)
        assert tracker.should_relinquish("model", now_s) == (now_s >= 30 + MOVE_AFTER_S)


@pytest.mark.parametrize(("committed_count", "is_failing"), [(0, True), (5, False)])
def test_model_has_recovered_once_a_request_produces_tokens(committed_count, is_failing):
    engine, _ = create_engine([create_attempt(committed_count=committed_count)])
    engine.auditor = mock.Mock()
    assert SchedulerStatus(mock.Mock(), engine).is_failing("model") == is_failing
