"""Chooses one attempt's drafts, and decides how many are worth sending. It does no I/O."""

import bisect
import collections
import dataclasses
import math
from collections.abc import Callable, Hashable
from typing import NamedTuple

from shardex.gateway.scheduler.drafting.draft_model import DraftStream
from shardex.gateway.scheduler.drafting.lookup import MATCH_PROBABILITIES, encode_sequence, find_match

# A draft is sent if it and all the drafts before it are accepted with this probability, times the number of jobs on the
# busiest member. Rejected positions are not paid, so they should only fill idle time.
MIN_ACCEPTANCE_PROBABILITY = 0.12
# A match this reliable is sent without waiting for the draft model, which is right more often than any other match.
_MIN_UNCHECKED_MATCH_PROBABILITY = 0.85
# The share of the draft model's tokens that is accepted, in the ranges of its confidence between these bounds.
_CONFIDENCE_BOUNDS = (0.25, 0.45, 0.65, 0.85, 0.95)
_CONFIDENCE_PROBABILITIES = (0.22, 0.42, 0.62, 0.79, 0.93, 0.99)
_PRIOR_WEIGHT = 6  # The number of outcomes that a prior probability counts as.
_MIN_OUTCOME_WEIGHT = 0.03


@dataclasses.dataclass(slots=True)
class DraftCounts:
    sent_count: int = 0
    accepted_count: int = 0


@dataclasses.dataclass(slots=True)
class _Estimate:
    """The acceptance rate of one kind of draft in this request."""

    probability: float
    outcome_count: int = _PRIOR_WEIGHT

    def record_outcome(self, is_accepted: bool) -> None:
        self.outcome_count += 1
        self.probability += max(1 / self.outcome_count, _MIN_OUTCOME_WEIGHT) * (is_accepted - self.probability)


class _Draft(NamedTuple):
    token_id: int
    estimate: _Estimate


class Drafter:
    def __init__(self, token_ids: list[int], counts: DraftCounts, stream: DraftStream | None = None) -> None:
        self._sequence = encode_sequence(token_ids)  # The confirmed tokens, then the sent drafts.
        self._counts = counts
        self._sent_drafts: collections.deque[_Draft] = collections.deque()
        self._next_draft: _Draft | None = None  # Its outcome counts even if it is never sent, so drafting can resume.
        self._estimates: dict[Hashable, _Estimate] = {}
        self._stream = stream
        if stream:
            stream.request_prediction(self._sequence)  # It computes the prompt while the chain does.

    def close(self) -> None:
        if self._stream:
            self._stream.close()

    def confirm_token(self, token_id: int) -> bool:
        """Take the chain's next token. Return whether it was the oldest sent draft; if not, forget them all."""
        drafts = self._sent_drafts
        if draft := drafts[0] if drafts else self._next_draft:
            draft.estimate.record_outcome(draft.token_id == token_id)
        if drafts and drafts[0].token_id == token_id:
            drafts.popleft()
            self._counts.accepted_count += 1
            return True
        self._sequence = self._sequence[: len(self._sequence) - len(drafts)] + chr(token_id)
        self._next_draft = None
        drafts.clear()
        return False

    def take_draft(self, job_count: int, on_ready: Callable[[], None]) -> int | None:
        """Return the next token to send, if one is worth it. If one is being computed, call `on_ready` later."""
        reach_probability = math.prod([draft.estimate.probability for draft in self._sent_drafts])
        min_probability = MIN_ACCEPTANCE_PROBABILITY * job_count
        if reach_probability <= min_probability:
            return None
        self._next_draft = draft = self._next_draft or self._create_draft(on_ready)
        if draft is None or reach_probability * draft.estimate.probability <= min_probability:
            return None
        self._sent_drafts.append(draft)
        self._sequence += chr(draft.token_id)
        self._next_draft = None
        self._counts.sent_count += 1
        return draft.token_id

    def _create_draft(self, on_ready: Callable[[], None]) -> _Draft | None:
        draft = None
        if match := find_match(self._sequence):
            draft = _Draft(match.token_id, self._get_estimate(match.length, MATCH_PROBABILITIES[match.length]))
        if self._stream is None or (draft and draft.estimate.probability >= _MIN_UNCHECKED_MATCH_PROBABILITY):
            return draft
        prediction = self._stream.request_prediction(self._sequence, on_ready)
        if prediction is None:
            return draft if self._stream.is_behind else None
        index = bisect.bisect(_CONFIDENCE_BOUNDS, prediction.confidence)
        estimate = self._get_estimate(("model", index), _CONFIDENCE_PROBABILITIES[index])
        return _Draft(prediction.token_id, estimate)

    def _get_estimate(self, kind: Hashable, prior_probability: float) -> _Estimate:
        return self._estimates.setdefault(kind, _Estimate(prior_probability))
