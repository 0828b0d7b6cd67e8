# Crafted states convicted an honest member

**Found by** a [directed search](../framing-searches.md) against a member whose drift it knew. 066d9f5 convicted in 29 of 32 jobs.

**Cause.** A small error of a state moved an attention score by 5 to 10, so the softmax was a threshold that the member crossed and no noisy run did.
Separately, attention over repeated rows averaged the judge's noise away, but not the member's error.

**Fix.** No token convicts from the first position at which noise moves a score by 0.2. Part of the noise is equal at all positions.

**Cost.** A check keeps the reference's queries and keys, and each noisy run computes the scores twice more.

**Test.** `test_framing_by_a_softmax_threshold` and `test_framing_by_repeated_rows` in `tests/audit/test_honest_members.py`.
