# An interrupted `api-key delete` left the key's credit in its account

**Found by** a model-run test of the operator's tools. The command was killed between the deletion and the transfer, and an unused key's
5,000 stayed.

**Cause.** The coordinator swept only the closed accounts that had received a refund or an allowance.

**Fix.** It also sweeps each closed account once, 10 s after it first sees it.

**Cost.** Two reads per closed account after a coordinator starts to settle.

**Test.** `test_owner_receives_the_credit_of_a_closed_account_that_was_never_used` in `tests/accounting/test_lost_credit.py`. The script on
real processes passes.
