# The trace of a reused prefix delayed the first token

Found by a model-run review of [the new rows](../expert-routing.md#naming-the-experts), as the remainder of [a stall](reused-trace-stalls-last-member.md). After 8,000 cached tokens with 964 bytes of choices each,
a first token took 14.9 s on a last member's uplink of 4.4 Mbit/s. At de4456cf, it took 0.1 s.

**Cause.** The last edge starts with the choices of every prompt position, and the last member sent all of them again for each reused prefix and each resumption.

**Fix.** The scheduler keeps the last edges of recent attempts, and copies the prefix's whole parts from the earlier edge's trace and rows. The ticket names their size, and the member omits them. It still hashes and spools
its whole trace, so the edge, the receipt and the evidence are unchanged, and a copy that differs releases no token. The same request takes 0.3 s.

A replaced last member gets no copy. One that stays but has to rebuild its cache may flip other ties, and the gateway cannot know that in advance. So it sends its whole trace, and marks the first step with position 0.

**Cost.** A scheduler keeps up to 128 edges and 256 MiB in temporary files, with up to 256 KiB of each in memory. The ticket has one more field. Up to 256 KiB of a prefix's trace are still uploaded,
and all of it after an eviction or by a replacement. Admission predicts neither.

**Rejected.** Committing to the cached part by its digest alone: only the last member would hold those bytes, and could withhold an outer edge. Comparing digests before the job: that costs a round trip,
or hashing the copy before the ticket is sealed.

**Test.** `tests/gateway/test_traces.py`, and `test_last_member_uploads_the_trace_of_a_prefix_once` in `tests/e2e/test_expert_strategies.py`.
