# A woken gateway replaced a live hold, and the client paid twice

**Found by** the `compound-faults` promise check, once in 1,184 answers. A response named jobs of 123 and 25 credit, and its request ID showed one of 95.

**Cause.** The client had sent its request to a paused gateway, given up, and started it at another. The first gateway woke ten seconds later, and opened the request before it saw the
closed connection. A new stream replaced any hold with its key. When the client next resumed, it therefore attached to a second generation, and paid for its first 47 tokens under both IDs.
The request was greedy; with unseeded sampling, the answer would have joined two different texts.

**Fix.** A stream that lacks tokens which a hold has sent runs without a hold, so it ends with its connection. A replacement can still precede the first acknowledgement, or happen at another scheduler. So a front end
also refuses to attach, with `hold_not_found`, to another request than the event IDs name. Those name only one request of a batch, so a batch has only the first rule.

**Tests.** `test_only_a_continuation_by_its_owner_replaces_a_hold` and `test_stream_is_not_resumed_from_another_generation_with_its_key`. Both failed before the fix.

**Superseded.** That left [batches](resumed-choice-joins-two-generations.md). No opening replaces a hold now, and the first test became `test_only_a_continuation_by_its_owner_replaces_a_hold`.
