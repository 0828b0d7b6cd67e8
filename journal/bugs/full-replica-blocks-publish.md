# One replica with a full disk failed every `publish`

**Found by** a model-run test of members and replicas: 3 of 3 runs failed, although two other replicas had space.

**Cause.** Every replica fetches the tokenizer and configuration. Its error for those aborted the publisher.

**Fix.** A replica reports a refusal per file. The publisher fails only if the other replicas cannot hold that file's copies. A replica also
declines a block whose download runs out of space, and not only one that it predicts will.

**Cost.** `ReplicationStatus` has a new field.

**Test.** `test_two_of_three_replicas_take_a_whole_model[full]` in `tests/replica/test_storage.py`.
The script on real processes passes.
