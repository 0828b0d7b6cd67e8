# An ill-conditioned span suspended honest members

**Found by** a model-run review of the journal. If both ends lacked an edge of an ill-conditioned job, they were suspended for 30 s and disputed for good, and all their earlier requests were tainted.

**Cause.** The policy had only a pass and a mismatch, so it treated an unverified span as a mismatch.

**Fix.** The span's jobs are [undecided](../undecided-checks.md). Its members are witnessed, and keep their work and their other credit.

**Cost.** An edge that arrives later no longer clears those jobs.

**Not changed.** A prompt whose honest states exceed the input range still gets earlier blocks [witnessed](range-limit-blames-next-block.md) for 200 jobs. That relays their edges and draws half of their jobs, and costs them no work or credit.
Without it, noise just inside the range is never judged.

**Test.** `test_span_without_a_verdict_is_not_paid_and_suspends_nobody` in `tests/gateway/test_disputes.py`.
