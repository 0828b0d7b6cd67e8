"""Properties of `CheckPolicy` under arbitrary sequences of available edges, with an exact judge."""

import random

import pytest

from shardex.audit import policy
from shardex.audit.verdict import Verdict
from shardex.ledger.records import Outcome

FAULTY_ROUND_COUNT = 12  # Afterwards every edge is available.


def run_check(generator):
    block_count = generator.randint(1, 8)
    indices = range(block_count)
    drawn_index, has_outer_edges = generator.choice(indices), generator.random() < 0.6
    wrong_indices = {index for index in indices if generator.random() < 0.25}
    ill_conditioned_indices, undecided = {index for index in indices if generator.random() < 0.1}, set()
    availability, unreachable_share, is_unreachable = generator.random(), generator.choice([0, 0.3]), False
    convicted, suspended, outcomes, loaded, round_index = set(), set(), [], [], 0
    actions, event = policy.CheckPolicy(drawn_index, block_count).run(), None
    for _ in range(1000):
        try:
            action, event = actions.send(event), None
        except StopIteration:
            break
        match action:
            case policy.LoadEdge(index):
                is_held = has_outer_edges and index in (0, block_count)
                is_loaded = is_held or round_index >= FAULTY_ROUND_COUNT or generator.random() < availability
                loaded = loaded[-1:] + [index] * is_loaded
                event = policy.EdgeState.LOADED if is_loaded else policy.EdgeState.MISSING
                if not is_loaded and generator.random() < unreachable_share:
                    event, is_unreachable = policy.EdgeState.UNREACHABLE, True
            case policy.JudgeBlocks(span):
                assert loaded == [span.start, span.stop] and not is_unreachable
                is_unverified = len(span) == 1 and span.start in ill_conditioned_indices
                event = Verdict(not is_unverified and not wrong_indices.isdisjoint(span), is_unverified, 0.0, "")
                convicted |= set(span) if len(span) == 1 and event.is_mismatch else set()
                last_span = span
            case policy.SetSuspension(block_indices, True):
                assert block_indices <= set(last_span) and not wrong_indices.isdisjoint(last_span)
                suspended |= block_indices
            case policy.SetSuspension(block_indices, False):
                suspended -= block_indices
            case policy.SetUndecided(index, True):
                assert index in ill_conditioned_indices
                undecided.add(index)
            case policy.SetUndecided(index, False):
                assert min(convicted) < index
                undecided.remove(index)
            case policy.ReadStatus():
                event = policy.RouteStatus(set(convicted), set(suspended), set(indices))
            case policy.ResolveJob(outcome, has_suspension_check):
                assert has_suspension_check == bool(suspended)
                assert (outcome == Outcome.SUSPENDED) == (drawn_index in suspended)
                assert (outcome == Outcome.UNDECIDED) == (drawn_index in undecided)
                assert outcome != Outcome.PASSED or drawn_index not in ill_conditioned_indices
                outcomes.append(outcome)
            case policy.WaitForChange(timeout_s):
                event, loaded, round_index, is_unreachable = timeout_s, [], round_index + 1, False
    else:
        pytest.fail("the check does not end")
    (outcome,) = outcomes
    assert not suspended
    if drawn_index not in wrong_indices:
        assert outcome != Outcome.CONVICTED
    elif has_outer_edges:
        assert convicted or drawn_index in undecided, "a wrong job ends without any conviction, and is paid"
    return outcome


def test_every_check_ends_and_only_wrong_jobs_convict():
    assert {run_check(random.Random(seed)) for seed in range(5000)} == set(Outcome)
