# A gateway's slow clock made its jobs settle early

**Found by** a model-run test of clients' histories. A gateway recorded a request with its clock 25 hours slow. Once the clock was corrected,
the jobs settled within seconds, and a conviction refunded nothing.

**Cause.** The end of a job's 24 hours needed every clock, but their start came from the gateway's alone.

**Fix.** The start is the later of the record's time and the settler's clock when it applies the record.

**Cost.** Time during which no settler ran does not count for the jobs that it had not applied. If the gateway and the settler share one slow
clock, a correction still cannot be told from a day without power.

**Test.** `test_record_of_a_gateway_with_a_slow_clock_does_not_settle_early` in `tests/accounting/test_lost_credit.py`. The script on real
processes passes.
