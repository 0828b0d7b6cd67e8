# Bursts of undecidable jobs were paid

**Found by** a model-run review of the judge, on de4456cf's int16 manifest of `tiny` with key biases of 300. A member sent noise in 60 consecutive jobs of every 540. It was paid for 250 wrong outputs in 3,240 jobs, and never convicted.
Until [honest jobs passed there](honest-jobs-end-undecided.md), they kept it fully drawn and hid this.

**Cause.** A burst ends within the member's window, before its first verdict. Any number of undecided checks then only reset its fully drawn jobs to 400.

**Fix.** Each undecided job adds 400, up to 8,000. At a rate of 8% it stands for 11.5 undrawn ones, so wrong outputs are about 3% of paid jobs. The limit is 20 times the largest window. The same member was paid for 52.

**Cost.** 20 undecided jobs at once cost up to 8,000 checks, as 20 spaced ones did before. Only a member's scheduler counts its jobs, so after a move its next one draws them again. `shardex lift-suspension` ends that.

**What remains.** The member is not convicted until the model is published again. A gateway that restarts counts only the last hour's rows.

**Test.** `test_each_undecided_job_of_a_burst_adds_fully_drawn_jobs` in `tests/gateway/test_undecided_checks.py`.
