# One idle member's reports stopped the co-op

**Found by** a model-run test of peers' input. With a model of 48 layers and 128 experts published, a member without a block sent its true
report 200 times per second. Leases expired after 20 s, and every request got 503.

**Cause.** To tell an idle member which size it needs, the coordinator estimated the cost of every block of every model, for each report and on
its event loop. The estimate listed every tensor.

**Fix.** The coordinator keeps the costs until a model is published, unpublished or revoked, and keeps only the blocks that no other undercuts in
both memory and disk. The estimate itself no longer lists tensors; see [the manifests' bug](manifest-stalls-coordinator.md). That alone would
have left work for 320 blocks in each report, at 40 models.

**Cost.** None.

**Test.** `test_reports_of_an_idle_member_estimate_block_costs_once_per_change` in `tests/coordinator/test_members.py`. The script on real
processes passes.
