# One cancelling row shielded a whole job

**Found by** the [framing searches](../framing-searches.md). A neighbour's row that cancels left every later token unverified, and the job passed. Nothing measured whether a model's natural inputs did the same.

**Cause.** An unverified token counted as a pass.

**Fix.** The job is [undecided](../undecided-checks.md): tainted, unpaid, and its sender is checked. If that convicts the sender, the job is paid, because its member may be honest. `publish` [measures the margin](../kv-dtype-selection.md) of each block.

**Rejected.** Convicting a later row by a bound over every outcome at the unstable position. Such a bound admits any plausible state, so it would convict only a careless cheater.

**Tests.** `tests/gateway/test_undecided_checks.py`, `tests/audit/test_policy.py` and `test_framing_by_a_state_that_cancels`.
