# A long non-streamed request failed because of a scheduler's earlier refusal

**Found by** `resumptions` of the promise check, once it excused a 503 only if both schedulers lacked a holder in the request's last 10 s. 2 of 375 requests got 503, at no charge.
Their scheduler had lost a block's last holder, and the other had been complete for 17 s.

**Cause.** The other scheduler had failed the request earlier. That refusal was final, and the 10 s in which tries may begin had started with it.

**Fix.** A try that lasts longer than those 10 s, and ends without a route, makes the earlier refusals temporary and restarts the 10 s, up to three times.

**Cost.** A request that no scheduler can finish is computed up to four times instead of twice.

**Second fix.** The time did not restart after the loss of a scheduler, so a long non-streamed request failed with its second one, which `compound-faults` then showed.
It now restarts there too, if that scheduler had admitted the request. A long wait for admission still counts as waiting. The limit of three restarts covers both causes.
The front end cannot tell such a try from one that only waited during a takeover, whose refusal would then take four times as long. `test_long_buffered_request_outlives_two_schedulers` is its expected failure.

**Tests.** `test_long_try_makes_earlier_refusals_stale_a_bounded_number_of_times` and `test_long_buffered_request_outlives_two_schedulers` in `tests/api/test_dispatch.py`, which failed before their fixes.
