# A member's reports of broken links failed concurrent requests

**Found by** a model-run reading of the scheduler, and reproduced on separate processes. A member that reported `LINK` for each job with a direct edge failed the ninth of 16 concurrent choices.

**Cause.** Such a report is held against nobody, because either end may be at fault. It only relays the member's next job. When many jobs fail together, one retry gets that relay per round, and a request has 8 rounds.

**Fix.** After three attempts without a token, a request relays all of its own edges. A member that then reports `LINK` is backed off, as before.

**Rejected.** Backing off at the first report, which a neighbour could aim at an honest member. Relaying one job per report, which would load the gateway whenever a busy member is lost.

**Cost.** The rest of such an attempt passes through the gateway, also if full members caused the three failures. The reporter can still cost each request three attempts.

**Test.** `tests/e2e/test_link_failures.py`.
