"""The quick form of benchmarks/audit_policy.py. The seeds are fixed, so the results are exact."""

import collections
import math
import statistics
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardex.audit import lag, policy
from shardex.audit.rates import JOB_HORIZON, MAX_COLLUDING_SHARE, MAX_LAG_JOB_COUNT, derive_rates
from shardex.gateway.scheduler.pricing import price_attempts
from shardex.gateway.scheduler.running import billing
from shardex.ledger.records import Outcome
from shardex.ledger.state import LedgerState
from shardex.testing.audit_simulation import checks
from shardex.testing.audit_simulation.scenario import STRATEGIES, Scenario
from shardex.testing.audit_simulation.simulation import simulate_cooperative

OUTAGES = Scenario(has_faults=True, slow_share=0.25, burst_count=200, burst_request_count=12, burst_interval_s=5400)
CHEATERS = Scenario(block_count=5, has_faults=True, slow_share=0.25, burst_count=2000, burst_request_count=60)
PAIR = replace(CHEATERS, strategy=STRATEGIES["pair withholds"], holder_count=4)
SUBTLE_PAIR = Scenario(STRATEGIES["pair withholds, below the span tolerance"], block_count=4, holder_count=1)
# A cheater whose honest neighbour is often absent when their edge is needed.
SLEEPERS = replace(PAIR, strategy=STRATEGIES["withholds"], burst_request_count=6, block_count=4, burst_interval_s=2400)
# Streams long enough for interim records.
LONG_STREAMS = replace(OUTAGES, block_count=4, burst_count=100, burst_request_count=6, token_interval_s=0.3)
MOVING_MEMBERS = Scenario(
    block_count=4, holder_count=1, gateway_count=3, burst_request_count=2000, move_interval_s=3, crash_interval_s=20
)
# Its stake allows the whole window, and a verdict takes longer than it stays with one scheduler.
MOVING_CHEATER = replace(
    MOVING_MEMBERS,
    strategy=STRATEGIES["skips 5%"],
    has_self_paid_stake=True,
    block_count=2,
    workload_name="short",
    requests_per_s=100,
    replica_tokens_per_s=10,
    burst_request_count=50_000,
)
SCREEN_MODE = {"rates": derive_rates(0.005), "colluding_share": MAX_COLLUDING_SHARE}


def run_scenario(scenario, run_count):
    """Return the results, and their violations including each cheater that was not stopped in time."""
    results = [simulate_cooperative(scenario, seed) for seed in range(run_count)]
    violations = sum((result.violations for result in results), collections.Counter())
    if scenario.strategy:
        violations["cheater escapes"] = sum(
            result.cheater_state == "active" or result.job_count > JOB_HORIZON for result in results
        )
    return results, +violations


def count_events(results, name):
    return sum(result.counts[name] for result in results)


def test_seed_determines_the_result():
    assert simulate_cooperative(PAIR, 1) == simulate_cooperative(PAIR, 1) != simulate_cooperative(PAIR, 2)


def test_outages_and_slow_members_cost_honest_members_nothing():
    results, violations = run_scenario(OUTAGES, 3)
    assert not violations
    assert count_events(results, "checks span_passed") >= 10
    assert count_events(results, "requests refused by a window") == 0


@pytest.mark.parametrize("mode", [{}, SCREEN_MODE], ids=["replica mode", "screen mode"])
def test_every_strategy_is_stopped_after_few_wrong_answers(mode):
    skip_counts = []
    for strategy in STRATEGIES.values():
        scenario = replace(CHEATERS, strategy=strategy, holder_count=1, has_faults=False, **mode)
        results, violations = run_scenario(scenario, 8)
        assert not violations, strategy
        assert not strategy.skips_relayed_jobs or all(result.cheater_state == "convicted" for result in results)
        skip_counts += [result.undrawn_skip_count for result in results]
    assert 2 < statistics.mean(skip_counts) <= 20


def test_withholding_pair_that_continues_is_convicted(monkeypatch):
    scenario = Scenario(STRATEGIES["pair withholds and persists, skips 5%"], block_count=3, holder_count=1)
    results, violations = run_scenario(scenario, 10)
    assert not violations and count_events(results, "checks suspended") >= 5
    assert all(result.cheater_state == "convicted" for result in results)
    assert max(result.late_job_count for result in results) <= MAX_LAG_JOB_COUNT  # It includes those after a dispute.
    monkeypatch.setattr(checks, "SUSPENSION_DURATION_S", math.inf)
    assert "cheater escapes" in run_scenario(replace(scenario, burst_request_count=3000), 3)[1]


def test_pair_below_the_span_tolerance_is_convicted_however_few_jobs_a_witness_period_has(monkeypatch):
    strategy = STRATEGIES["pair withholds, below the span tolerance, skips 5%"]
    scenario = Scenario(strategy, block_count=2, holder_count=1, requests_per_s=0.002)
    results, violations = run_scenario(scenario, 20)
    assert not violations and count_events(results, "checks span_passed") >= 20
    assert all(result.cheater_state == "convicted" for result in results)
    monkeypatch.setattr(checks, "WITNESSED_JOB_COUNT", 0)
    assert "cheater escapes" in run_scenario(scenario, 3)[1]


def test_honest_neighbour_of_a_withholder_is_cleared_when_it_returns():
    results, violations = run_scenario(SLEEPERS, 60)
    assert not violations
    assert count_events(results, "suspensions of honest members") >= 3


def test_draws_of_a_new_cooperative_cost_little_more_than_the_promise_needs():
    results, _ = run_scenario(Scenario(holder_count=3, gateway_count=12, burst_request_count=600), 3)
    assert count_events(results, "drawn positions") < 0.1 * count_events(results, "positions")


class ConvictsForMissingEdges(policy.CheckPolicy):
    def _judge_span(self, span):
        yield from super()._judge_span(span)
        if len(span) > 1:
            self._outcomes.update(dict.fromkeys(span, Outcome.CONVICTED))


class SuspendsWithoutVerdict(policy.CheckPolicy):
    def _judge_span(self, span):
        yield from self._suspend_members(span) if len(span) > 1 else super()._judge_span(span)


class ExcusesMismatchedSpans(policy.CheckPolicy):
    def _suspend_members(self, span):
        self._set_outcome(span, Outcome.EXCUSED)
        yield from ()


class NeverLiftsSuspensions(policy.CheckPolicy):
    def run(self):
        actions, event = super().run(), None
        while action := get_next_action(actions, event):
            is_lift = isinstance(action, policy.SetSuspension) and not action.is_suspended
            event = None if is_lift else (yield action)


class NeverWitnesses(policy.CheckPolicy):
    def _judge_span(self, span):
        actions, event = super()._judge_span(span), None
        while action := get_next_action(actions, event):
            event = None if isinstance(action, policy.WitnessMembers) else (yield action)


class WaitsForEveryEdge(policy.CheckPolicy):
    def _should_judge(self, span):
        return len(span) == 1 and super()._should_judge(span)


def get_next_action(actions, event):
    try:
        return actions.send(event)
    except StopIteration:
        return None


@pytest.mark.parametrize(
    ("policy_type", "scenario", "run_count", "expected_violation"),
    [
        (ConvictsForMissingEdges, OUTAGES, 1, "honest member convicted"),
        (SuspendsWithoutVerdict, OUTAGES, 1, "suspension without a cheater"),
        (WaitsForEveryEdge, OUTAGES, 3, "check unresolved"),
        (NeverLiftsSuspensions, SLEEPERS, 60, "honest member stays suspended"),
        (ExcusesMismatchedSpans, PAIR, 1, "cheater escapes"),
        (NeverWitnesses, SUBTLE_PAIR, 1, "cheater escapes"),
    ],
)
def test_simulation_detects_a_broken_policy(policy_type, scenario, run_count, expected_violation):
    assert expected_violation in run_scenario(replace(scenario, policy_type=policy_type), run_count)[1]


def test_simulation_detects_too_few_draws():
    rates = SimpleNamespace(replica_rate=0.005, total_rate=0.005, uses_screens=False)
    scenario = Scenario(replace(STRATEGIES["skips 5%"], honest_job_count=200), rates, block_count=2, holder_count=1)
    assert "cheater escapes" in run_scenario(scenario, 4)[1]


@pytest.mark.parametrize(("crash_interval_s", "run_count"), [(20, 12), (10, 6)])
def test_window_holds_through_moves_and_takeovers(monkeypatch, crash_interval_s, run_count):
    scenario = replace(MOVING_CHEATER, crash_interval_s=crash_interval_s)
    results, violations = run_scenario(scenario, run_count)
    assert not violations
    assert min(count_events(results, "moves"), count_events(results, "takeovers")) >= 10
    assert max(result.max_lag_job_count for result in results) > MAX_LAG_JOB_COUNT / 2
    monkeypatch.setattr(lag.LagWindow, "apply_claim", lambda *_: None)
    assert {"window exceeded", "stopped late"} <= set(run_scenario(scenario, 2)[1])


def test_stalled_check_limits_the_window_at_every_gateway(monkeypatch):
    strategy = replace(STRATEGIES["pair withholds, skips 5%"], block_index=0)
    scenario = Scenario(strategy, block_count=3, holder_count=1, gateway_count=4, workload_name="short")
    scenario = replace(scenario, requests_per_s=100, move_interval_s=3)
    assert not run_scenario(scenario, 6)[1]
    monkeypatch.setattr(lag.LagWindow, "apply_claim", lambda *_: None)
    assert "window exceeded" in run_scenario(scenario, 6)[1]


def test_member_between_schedulers_is_neither_witnessed_nor_excused(monkeypatch):
    def count_unjudged_checks():
        results, violations = run_scenario(MOVING_MEMBERS, 2)
        assert not violations and count_events(results, "fetches from a member between schedulers") >= 20
        return count_events(results, "checks span_passed") + count_events(results, "checks excused")

    assert count_unjudged_checks() == 0
    monkeypatch.setattr(checks.Check, "_load_edge", load_edge_without_cause)
    assert count_unjudged_checks() > 0


@pytest.mark.parametrize("name", ["withholds", "pair withholds", "pair withholds, below the span tolerance"])
def test_change_of_scheduler_excuses_no_withheld_edge(name):
    """A span's check may outlast the time between moves, and then its members get no job until the moves end."""
    results, _ = run_scenario(replace(MOVING_MEMBERS, strategy=STRATEGIES[name]), 8)
    assert not any(result.violations for result in results)
    assert all(result.cheater_state != "active" or result.job_count < lag.MIN_WINDOW_JOB_COUNT for result in results)
    assert count_events(results, "fetches from a member between schedulers") >= 5
    assert count_events(results, "checks excused") == 0


def load_edge_without_cause(check, edge_index, load_edge=checks.Check._load_edge):
    state = yield from load_edge(check, edge_index)
    return policy.EdgeState.MISSING if state is policy.EdgeState.UNREACHABLE else state


def test_simulation_detects_an_unbounded_window(monkeypatch):
    scenario = Scenario(STRATEGIES["skips all"], block_count=2, holder_count=1, workload_name="short")
    scenario = replace(scenario, requests_per_s=100, replica_tokens_per_s=5)
    assert not run_scenario(scenario, 4)[1]
    monkeypatch.setattr(lag.LagWindow, "has_room", lambda _: True)
    assert all("window exceeded" in result.violations for result in run_scenario(scenario, 4)[0])


def test_payments_match_the_tally_through_failovers_errors_and_gateway_crashes():
    results, violations = run_scenario(LONG_STREAMS, 2)
    assert not violations
    assert count_events(results, "requests that failed over with committed tokens") >= 100
    assert count_events(results, "errors without output, with committed tokens") >= 5
    assert count_events(results, "streams ended by a gateway crash, with output older than 30 s") >= 1
    assert count_events(results, "credit settled") > 0 == count_events(results, "credit pending")


def price_only_last_attempt(request, attempts, delivered_count):
    credits = price_attempts(request, attempts, delivered_count)
    return [0] * len(credits[:-1]) + credits[-1:]


def price_recomputed_positions(request, attempts, delivered_count):
    return [price_attempts(request, [attempt], delivered_count)[0] for attempt in attempts]


def price_undelivered_tokens(request, attempts, delivered_count):
    return price_attempts(request, attempts, request.max_tokens)


def price_one_token_less(request, attempts, delivered_count):
    return price_attempts(request, attempts, max(0, delivered_count - 1))


@pytest.mark.parametrize(
    ("price_function", "expected_violation"),
    [
        (price_only_last_attempt, "delivered position unpaid"),
        (price_one_token_less, "delivered position unpaid"),
        (price_recomputed_positions, "position paid twice or without output"),
        (price_undelivered_tokens, "error without output charged"),
    ],
)
def test_simulation_detects_broken_pricing(monkeypatch, price_function, expected_violation):
    monkeypatch.setattr(billing, "price_attempts", price_function)
    assert expected_violation in run_scenario(LONG_STREAMS, 1)[1]


def test_simulation_detects_too_few_interim_records(monkeypatch):
    monkeypatch.setattr("shardex.testing.audit_simulation.payments.INTERIM_RECORD_INTERVAL_S", 60.0)
    assert set(run_scenario(LONG_STREAMS, 2)[1]) == {"gateway crash left over 30 s unpaid"}


def test_simulation_detects_a_conviction_that_voids_honest_credit(monkeypatch):
    scenario = replace(CHEATERS, strategy=STRATEGIES["skips all after 12 jobs"])
    results, violations = run_scenario(scenario, 1)
    assert not violations
    assert count_events(results, "credit voided") > 0
    convict_members = LedgerState.convict_members

    def convict_all_members(state, member_ids):
        convict_members(state, list(state.members) if list(member_ids) else [])

    monkeypatch.setattr(LedgerState, "convict_members", convict_all_members)
    assert set(run_scenario(scenario, 1)[1]) == {"honest member lost credit"}
