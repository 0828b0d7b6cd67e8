# Noise just inside the input range was blamed on the next block

**Found by** a model-run test of members. A member skipped 2,775 of 2,775 jobs and stayed active. The honest next block's output exceeded
the range, so no token was committed and nothing was drawn.

**Cause.** Only the sender of an inadmissible output was witnessed and judged, and a pass led nowhere.

**Fix.** After a pass, the gateway judges the previous block's job too, or witnesses its member if it lacks those edges.

**Cost.** A prompt whose honest states exceed the range gets the blocks before it witnessed for 200 jobs.

**Test.** `tests/gateway/test_rejected_jobs.py`. The script on real processes passes.
