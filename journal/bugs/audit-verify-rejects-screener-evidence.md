# `audit verify` rejected the evidence against a screener

**Found by** a model-run test of clients' histories. A replica convicted a screener for the second token of a near tie, and `audit verify` exited 1 on that evidence.

**Cause.** A screen's receipt had no salt, which marks format version 1, whose rule allows either token.

**Fix.** Screens' digests have the salt `screen`, which the screener signs.

**Rejected.** A new version of the evidence file: it is not signed, so anyone could relabel an honest receipt of version 1.

**Cost.** Evidence against a screener from before this fix is still judged by the lenient rule.

**Tests.** `test_receipt_of_a_screen_has_a_salt_so_that_it_is_not_judged_as_format_version_1` in `tests/audit/test_evidence.py`. The script on real processes passes.
