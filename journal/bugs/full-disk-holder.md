# A holder with a full disk was never replaced

**Found by** a model-run test of members. The disk of a block's only holder was 97% full. For 420 s every request got 429, no spare member
moved, health was "ok" and the member was `active`.

**Cause.** The member refused each job, and told only the gateway, which took it for load.

**Fix.** A member checks each second whether its spool has room for one job of 128 positions, while no job or retained prefix occupies it. If
not, it withdraws its blocks from the gateways, so that the model shows as not servable, and it reports a fault to its coordinator. Placement
treats it as [absent](suspended-holder-not-replaced.md). Its status names the directory and what to do.

Two other faults had the same gap, and are reported in the same way: a failed write to the spool, and an admitted block that a restarted member
has not loaded.

**Limit.** The member reports its own faults. One that claims to be able and refuses every job is avoided by routing, but is not replaced.

**Cost.** `ReportMember` has a new field, in protocol version 3. A restarted member shows as offline until its block is loaded.

**Tests.** `tests/member/test_faults.py`, and `test_member_is_offline_while_it_reports_a_fault` in `tests/coordinator/test_members.py`. The
script on real processes passes.
