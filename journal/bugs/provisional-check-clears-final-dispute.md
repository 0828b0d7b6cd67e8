# A provisional check ended the dispute of its job's final check

**Found by** a model-run test of recent fixes. Two colluders faked only a stream's last positions, and withheld their edge. An adopter still
held the job's provisional check. After its restart, that check passed the honest prefix, and the wrong job was paid and lost its taint.

**Cause.** Both checks had one key in the suspension, so the provisional one took it for its own. An adoption also let it replace the final
check's remainder in the log, since neither holds credit.

**Fix.** A final check's suspensions have a key of their own. It may also end a provisional check's, or an earlier release's, but a
provisional check cannot end its. No provisional check replaces a final one.

**Cost.** Two more store reads per readmission or lifted suspension. Two provisional checks of one job, at two adopters, still share a key.

**Test.** The two tests with `final_checks` in their names in `tests/gateway/test_late_commits.py`; each part of the fix has one. The script
on real processes passes, with a rolling restart and with a crash.
