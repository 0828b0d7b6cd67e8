# A source of wrong chunks can escape conviction

**Open.** **Found by** a model-run review of the documents, and reproduced on real sockets. A source that sends each chunk's true hash with other bytes ends its audit with
"corrupted in transit", and is not convicted. No cache is poisoned, and a downloader avoids that source for 60 s. Stalling, and being honest only with replicas, were not run.

**Cause.** A link's MAC covers a chunk's hash and not its bytes, so such a source looks like a bad path. A replica's address is public.

**Rejected.** Convicting after many damaged chunks: whoever controls the path could then convict an honest member, and a MAC over the bytes would not tell the two apart either.

**Left to try.** Probes from members' addresses, against a source that is honest only with replicas.

**Test.** `test_audit_convicts_a_source_whose_every_chunk_differs_from_its_hash` in `tests/swarm/test_attacks.py`, an expected failure.
