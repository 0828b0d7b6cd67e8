# A gateway's restart dropped the open check of a screen

**Found by** a model-run test of the audits. A screener that had answered with noise stayed active and paid, and no counter showed it.

**Cause.** A screen's receipt had no salt, so the writer took its check for one of format version 1 and excused it. Its edges were only in memory.

**Fix.** The gateway saves a checked screen's edges before its record, as it does [outer edges](outer-edge-withheld-after-gateway-crash.md). The
writer hands every check to the auditor, which fetches a screen's edges from the gateways and has a replica judge it. Checks of version 1 take
the same path, and are excused and counted once no gateway has their edges.

**Rejected.** Judging a screen before recording it: a crash would lose an honest screener's pay, and a liar's verdict.

**Cost.** A checked screen's edges stay on the gateway's disk for 15 minutes.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_open_check_of_a_screen_gets_its_verdict_after_a_restart` and `test_check_of_format_version_1_is_excused_and_pauses_nobody`.
The script on real processes passes.
