# One publisher's unfinished uploads blocked every other publisher

**Found by** a model-run test of peers' input. 256 small manifests took all upload slots for 10 minutes; 200 with 4,096 shards each took a whole core.

**Cause.** All publishers shared one limit, which counted manifests and not their shards.

**Fix.** Each publisher may upload 128 models with 16,384 shards in all. An upload ends 60 s after its last poll, and only its signer may poll it.

**Cost.** An interrupted upload's chunks are idle after 60 s instead of 600 s. A second run still resumes, unless their space was needed.

**Test.** `test_unfinished_uploads_block_only_their_publisher` in `tests/replica/test_storage.py`.
The script on real processes passes; so does its variant with large manifests.
