# A fence left a screen's check open for ever

**Found by** a model-run test of the ledger. In about one of 11 pauses of a gateway in screen mode, a check stayed open with no task, and its honest
screener's credit never settled.

**Cause.** The screen was judged by the task of the screened job's check. A fence cancels that task, but the screen's queued record is written by the
gateway's next incarnation, after it has listed its open checks.

**Fix.** A task of its own, which no fence cancels, records the screen and judges it.

**Cost.** After a fence, both the gateway and its adopter may judge a screen.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_screen_whose_record_is_written_after_a_fence_is_judged`. The script on real processes passes, with 60 pauses.
