# A model whose shards were lost kept a healthy model's spare members

**Found by** a model-run test of the operator's tools. Members waited for shards that no node had. After 300 s the healthy model's second holders
joined them. One member then stopped, and the healthy model was down beside 12 members that held nothing.

**Cause.** A member that was not admitted in time was left out of planning, but kept its assignment. Its block looked empty, and it was never spare.

**Fix.** Such a member takes another model's block that has fewer than two holders, if no spare member could. One stays on each
block, since a member whose download is only slow would otherwise start again and again.

**Rejected.** Sending no more members to a block on which several have stalled would let a few faulty members keep a sound model unservable.

**Cost.** Until the lost model is unpublished, members move between it and the others every 5 minutes plus a download.

**Test.** `test_unobtainable_model_does_not_keep_the_spare_members_of_another` in `tests/coordinator/test_placement.py`. The script on real
processes passes.
