# A gateway that was fenced during a commit overwrote its adopter's dispute

**Found by** a model-run test of the ledger. The store applied a stream's final record, the response was lost, and another gateway adopted the
check. The first gateway returned, ran the same check, and rewrote the dispute with the treasury as its payer. A conviction then refunded the treasury.

**Cause.** A fence drops the running checks, but the commit completes afterwards, and `start_checks` assumed that its gateway owned the record's checks.
The [fence conditions](fenced-gateway-suspends-member.md) passed, because the gateway had become a new incarnation.

**Fix.** `start_checks` starts only the checks that the writer owns, and releases the windows of the others. The edges are not released, and the adopter
reads the gateway's saved copies. A check that stays in the gateway's log starts when the next incarnation claims it.

The writer also listed its log's checks before that claim was confirmed, although an adopter could still precede it. It now owns none until then.

**Cost.** Such a check waits for its adopter, and depends on the saved edges, like any other check that a fence drops.

**Tests.** `tests/gateway/test_late_commits.py`. The script on real processes passes.
