# A gateway's slow clock untainted a disputed request

**Found by** a model-run review of the audits, and reproduced on separate processes. A gateway whose clock was 15 minutes slow adopted a
suspension. Once that became a dispute, the request with the wrong answer had `tainted: false`.

**Cause.** A dispute taints the requests whose ID has a time before the readmission. The two times came from different clocks.

**Fix.** The readmission takes the latest time in any gateway's log head. A recorded request began before its own gateway's last write.

**Rejected.** Tainting the disputed ticket alone misses the member's earlier requests.

**Cost.** One read per readmission. If clocks differ, requests that begin within that difference after a readmission are tainted too.

**Test.** `test_adopter_with_a_slow_clock_leaves_the_disputed_request_tainted` in `tests/gateway/test_disputes.py`. The script passes.
