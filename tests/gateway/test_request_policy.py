import random

import pytest

from shardex.errors import RevokedError, UnavailableError, VerificationError
from shardex.gateway.scheduler.running.policy import MAX_ATTEMPT_COUNT, MAX_FAILURE_COUNT, RequestPolicy, RequestState

LOSS, ABORT, REVOCATION = UnavailableError("lost"), UnavailableError("aborted"), RevokedError("revoked")


def run_random_request(generator, is_buffered, is_fully_verified):
    """Return the policy and its events. An attempt is represented by its event's index."""
    policy, events, latest_with_tokens = RequestPolicy(is_buffered, is_fully_verified), [], None
    while policy.state not in (RequestState.SUCCEEDED, RequestState.FAILED):
        assert policy.is_output_delivered != is_buffered
        if generator.random() < 0.03:
            policy.abort(ABORT)
            events.append(ABORT)
        elif policy.state is RequestState.READY:
            assert ABORT not in events
            assert REVOCATION not in events
            assert policy.source in ({None} if is_fully_verified else {None, latest_with_tokens})
            policy.start_attempt()
        elif policy.state is RequestState.RUNNING:
            (error,) = generator.choices([None, LOSS, REVOCATION], [5, 25, 1])
            if has_tokens := error is None or generator.random() < 0.3:
                latest_with_tokens = len(events)
            policy.end_attempt(error, has_tokens, len(events) if has_tokens and generator.random() < 0.5 else None)
            events.append(error or "completed")
        else:
            policy.end_replay(error := generator.choice([None, VerificationError("differs")]))
            events.append(error or "verified")
    return policy, events


@pytest.mark.parametrize(("is_buffered", "is_fully_verified"), [(False, False), (True, False), (True, True)])
def test_random_events_end_in_a_complete_answer_or_an_error(is_buffered, is_fully_verified):
    errors = set()
    for seed in range(2000):
        policy, events = run_random_request(random.Random(seed), is_buffered, is_fully_verified)
        errors.add(policy.error)
        assert (policy.error is None) == (policy.state is RequestState.SUCCEEDED)
        assert policy.is_output_delivered == (policy.error is None or not is_buffered)
        if policy.error is None:
            assert events[-1] == ("verified" if is_fully_verified else "completed")
            assert not (is_buffered and ABORT in events)
        elif ABORT in events:
            assert policy.error is ABORT
    assert errors == {None, LOSS, ABORT, REVOCATION}


@pytest.mark.parametrize(("has_tokens", "expected_count"), [(False, MAX_FAILURE_COUNT), (True, MAX_ATTEMPT_COUNT)])
def test_attempt_count_is_bounded(has_tokens, expected_count):
    policy = RequestPolicy(False)
    for _ in range(expected_count):
        policy.start_attempt()
        policy.end_attempt(LOSS, has_tokens, None)
    assert (policy.state, policy.error) == (RequestState.FAILED, LOSS)


def test_resumption_is_retried_once():
    policy, sources = RequestPolicy(False), []
    for attempt in ("first", None, None):
        policy.start_attempt()
        policy.end_attempt(LOSS, attempt is not None, attempt)
        sources.append(policy.source)
    assert sources == ["first", "first", None]
