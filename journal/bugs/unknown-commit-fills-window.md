# A record with an unknown outcome filled its members' windows for good

**Found by** a model-run test of the ledger. After `reset-membership`, a gateway answered about 64 requests, and then 429 until it was restarted.

**Cause.** The store had lost the gateway's incarnation, so its unfinished batch ended with `CommitUnknownError`. To
[keep the edges](stop-in-stall-releases-edges.md), billing then told the auditor nothing. That was written for a gateway that stops. In a running one,
the drawn jobs stayed in their members' windows, with no check to end them.

**Fix.** Billing calls `Auditor.abandon_attempt`, which releases the windows and keeps the edges.

An adopted check of the gateway's own open ticket waits for the ticket's last record. Nothing started it if that record had an unknown outcome, or
was already written and did not draw the job. It now starts when the ticket ends, if the writer still owns it.

**Cost.** None.

**Tests.** `tests/gateway/test_late_commits.py`. The script on real processes passes.
