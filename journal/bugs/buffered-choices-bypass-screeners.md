# Replicas judged the early choices of a buffered batch, and no fee was charged

**Found by** a model-run test of clients' histories. In screen mode, most of 128 non-streamed choices had fee 0, and their drawn jobs went to replicas.

**Cause.** A choice that waits for the others is recorded with credit 0, so that its checks need not wait. Its jobs then counted as unpaid, which the
treasury does not screen.

**Fix.** Such an attempt's checks use the credit that it earns if it is delivered. Its screens run at once, and are paid when the output and
the fee are. A screen that needs a check is recorded without credit meanwhile. The fee is [the screens' actual pay](selective-disconnect-farms-screens.md).

**Rejected.** Deferring the checks to the response fills the members' windows, so the remaining choices find no route. Paying the screens at once
lets a coalition earn them by disconnecting.

**Cost.** If the client disconnects, the screeners are unpaid, like the job's own members.

**Tests.** `tests/gateway/test_undelivered_screens.py`. The script on real processes passes, without its `charge_screens`.
