# Two words hid a cheater on SmolLM2

**Found by** a model-run test of the audits. After the prompt `" asyncio relatively"`, block 0's member sent noise in 2,112 jobs, and its credit settled.

**Cause.** The flip noise of the int16 cache moved a norm at position 1 by 3.6 times its limit, so every later token was unverified. The policy counted that as a pass.

**Fix.** [An undecided check is no pass](../undecided-checks.md), and [`publish` uses float32](../kv-dtype-selection.md), with which this prompt convicts.

On a co-op that de4456cf had created, the model kept its manifest and its evidence verified. 27 of 30 such answers were tainted and unpaid; the others were not drawn. Health named the model, and after `publish` the cheater was convicted.

**Cost.** 1.9 times the KV memory. With float32, a `full` request on `tiny` takes 205 CPU ms instead of 167 (20 requests/s on 4 cores, two runs each). Edges are as large as before.

**Tests.** `test_two_words_hide_no_cheater_on_smollm2` in `tests/audit/test_auditability.py`, `tests/gateway/test_undecided_checks.py` and `tests/e2e/test_undecided_checks.py`.
