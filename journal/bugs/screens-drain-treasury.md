# A coalition could farm the treasury in screen mode

**Found by** [an earlier measurement](../self-dealing.md): a coalition with a third of the members gained 55 to 92 jobs per 1,000 requests to its own chain.

**Cause.** Its requests cost it nothing, and the treasury paid its screeners. The fee that cancels this was a setting of each gateway, and off by default.

**Fix.** Screen mode always charges the fee, and `charge_screens` is gone; a saved one is ignored. The fee could also be cut short: each attempt of a
request may be screened, but the reservation covers one price. Replicas now judge an attempt whose fee would exceed it. The promise check and the cheater
trials account for fees.

**Cost.** Requests in screen mode cost about 10% more, up to twice as much on members in probation, and reserve twice their price. A gateway's crash still
loses a running request's fee, which only its final record carries.

**Tests.** `test_screen_fee_covers_the_expected_pay_for_probation_and_for_cached_positions` and
`test_screens_that_the_reserved_fee_does_not_cover_go_to_replicas` in `tests/gateway/test_checks.py`. One run of `python -m benchmarks.self_dealing` in screen
mode gave, per 1,000 requests in uncached jobs: 785 spent, -7 paid by the treasury, and a gain of -328 for the coalition.
