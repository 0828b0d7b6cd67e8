# A running service stayed unregistered after `reset-membership`

**Found by** a model-run test of the fixes to the store. A gateway whose first start the survivor had missed answered 503, with no member.

**Cause.** A service wrote its row only when it started.

**Fix.** It writes it again after each rollback.

**Cost.** A service that was removed, but still runs, registers again, as it would at a restart.

**Test.** `test_service_registers_again_after_a_rollback` in `tests/store/test_table.py`.
