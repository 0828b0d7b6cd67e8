# `publish` succeeded with one copy if a replica was down

**Found by** a model-run review of the journal, and reproduced on real processes: one damaged shard then destroyed the model.

**Cause.** After 60 s the publisher accepted any copy, with a warning.

**Fix.** The name is registered only once each file is on two replicas and two machines, or on as many as are registered. After 60 s the publisher
names the unreachable replicas in `ReplicateModel`, and the others take their share. It no longer waits for one whose copies are not needed.

**Cost.** With one of two replicas down, `publish` fails after 120 s, until that replica returns or is removed.

**Test.** `test_model_is_not_published_with_one_of_two_copies` and `test_two_of_three_replicas_take_a_whole_model[unreachable]` in
`tests/replica/test_storage.py`.
The script on real processes passes.
