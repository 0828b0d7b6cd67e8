from shardex.gateway.scheduler.running import first_token
from shardex.gateway.scheduler.running.first_token import FirstTokenTimer, FirstTokenTotals, Phase
from shardex.node.metrics import NodeMetrics


def test_slow_first_token_is_counted_under_its_longest_phase(monkeypatch):
    metrics = NodeMetrics()
    totals = FirstTokenTotals(metrics)
    for phase_ends in (
        [(Phase.CREDIT, 0.5), (Phase.CHAIN, 0.75)],
        [(Phase.ROUTE, 0.5), (Phase.FAILED_ATTEMPTS, 1.25), (Phase.ROUTE, 1.75), (Phase.CHAIN, 2.0)],
    ):
        timer = FirstTokenTimer(arrived_at_s=0.0)
        for phase, now_s in phase_ends:
            monkeypatch.setattr(first_token, "get_monotonic_s", lambda now_s=now_s: now_s)
            timer.end_phase(phase)
        totals.add_request(timer)

    samples = [sample for family in metrics.collect() for sample in family.samples]
    assert {sample.name: sample.value for sample in samples if sample.value} == {
        "shardex_first_tokens_total": 2,
        "shardex_first_token_credit_seconds_total": 0.5,
        "shardex_first_token_route_seconds_total": 1.0,
        "shardex_first_token_failed_attempts_seconds_total": 0.75,
        "shardex_first_token_chain_seconds_total": 0.5,
        "shardex_slow_first_tokens_route_total": 1,
    }
