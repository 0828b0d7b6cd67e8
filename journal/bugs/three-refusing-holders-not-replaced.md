# Three refusing holders kept a model down

**Found by** a model-run test of members. The model answered 503 for the 100 s observed, beside three second holders.

**Cause.** [The limit of two replaced holders](failing-model-takes-other-models-holders.md) let the third count, so the block was
covered.

**Fix.** The limit is the number of holders that the block had at its first failure. A model-run test of this fix found that departed members counted,
which gave a block 9 holders; only online, admitted ones do.

**Cost.** A block that fails on every member may double its holders, from spare members. A new placement leader counts again.

**Test.** `test_block_whose_many_holders_all_refuse_gets_another` in `tests/coordinator/test_placement.py`. The script on real processes
passes.
