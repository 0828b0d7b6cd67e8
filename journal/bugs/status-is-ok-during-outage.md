# The status said "ok" and "servable" during an outage

**Found by** a model-run test of the page in Chromium. With two cells and one cell's gateway stopped, the other gateway showed its models as
servable while their requests got 503. The same held with the only replica down.

**Cause.** `is_servable` meant only that a chain existed in some cell.

**Fix.** A model of another cell is servable only while one of that cell's gateways accepts connections and has a lease. A model of this cell is not
servable if a block's members are all unresponsive, or are all waiting for checks while the block's replicas do not answer. No model is servable
without a lease, or while the store refuses writes. Health follows, and tells a missing holder from one that cannot work.
[Suspended members](suspended-holder-not-replaced.md) no longer count as coverage.

**Limit.** For another cell's model, a gateway does not know whether its members wait for checks. Health names the replica in that case.

**Cost.** A gateway probes the gateways that it would forward to twice per second, also while it forwards nothing.

**Tests.** `tests/api/test_servable.py`. The bug has no script.
