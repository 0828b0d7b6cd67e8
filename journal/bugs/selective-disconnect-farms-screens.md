# A requester could pay only for the requests that it saw screened

**Found by** a model-run review of the fixes to credit. A coalition closed each buffered request unless its early choice had been screened. The treasury
received fees of 21,549 and paid 53,302 for screens.

**Cause.** [The fix for early choices](buffered-choices-bypass-screeners.md) screens them before delivery, but charged the mean pay over all draws.

**Fix.** Such an attempt's fee is the actual pay of its screens, so no choice of which answers to read changes the treasury's balance.

**Cost.** That fee is 0 for most jobs and the job's whole price for a screened one, and shows the requester which were screened.

**Tests.** `test_job_is_screened_at_once_and_its_screener_is_paid_only_with_its_fee` in `tests/gateway/test_undelivered_screens.py`. The script on real
processes passes.
