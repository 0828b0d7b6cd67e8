# The status page gave up a held answer during a store outage

**Found by** a model-run test of the page in a browser. Its gateway was killed during a store outage of 50 s, and the load balancer restarted 35 s later. The page gave up at the first refused connection.

**Cause.** The 30 s for reaching a gateway counted from the break, although gateways had answered 503 since then, and a hold outlasts an outage.

**Fix.** They count from the last 429 or 503. The total stays at 150 s.

**Cost.** None.

**Test.** `test_resume_timeout_restarts_at_each_refusal` in `tests/e2e/test_status_page.py`.
