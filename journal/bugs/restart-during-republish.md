# A member's short absence retired the serving manifest

**Found by** a model-run test of members. During a republish, a holder of the old version was away for 30 s. The coordinator retired that version, and
119 of 119 requests got 503 while all members downloaded the new one.

**Cause.** The previous manifest was retired 10 s after it lost its chain, whatever the reason.

**Fix.** If every block still has an admitted holder, and one is only absent, the delay is 10 minutes. A version that never had a chain is still
retired after 10 s.

**Rejected.** Without any timeout, a small co-op's members would stay on a chain whose holder never returns, and neither version would serve.

**Cost.** Such a co-op now waits 10 minutes before all its members move to the new version. `--immediate` skips that.

**Test.** `test_previous_version_waits_for_an_absent_holder` in `tests/coordinator/test_retirement.py`. The script on real processes passes.
