# A long non-streamed request failed because of a scheduler's earlier refusal

**Found by** `resumptions` of the promise check, once it excused a 503 only if both schedulers lacked a holder in the request's last 10 s. 2 of 375 requests got 503, at no charge.
Their scheduler had lost a block's last holder, and the other had been complete for 17 s.

**Cause.** The other scheduler had failed the request earlier. That refusal was final, and the 10 s in which tries may begin had started with it.

**Fix.** A try that lasts longer than those 10 s, and ends without a route, makes the earlier refusals temporary and restarts the 10 s, up to three times.

**Cost.** A request that no scheduler can finish is computed up to four times instead of twice.

**Remainder.** The time does not restart after the loss of a scheduler, so a long non-streamed request still fails with its second one.
The front end cannot tell such a try from one that only waited during a takeover, whose refusal would then take four times as long. `test_long_buffered_request_outlives_two_schedulers` is its expected failure.

**Test.** `test_long_try_makes_earlier_refusals_stale_a_bounded_number_of_times` in `tests/api/test_dispatch.py`, which failed before the fix.
