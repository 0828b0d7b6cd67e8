# A request failed over to the same member until it failed

**Found by** a model-run test of peers' input. A member opened a new session after each token. A request failed over to it 499 times, and then got
503, although the block had a healthy holder.

**Cause.** Losing a session ended the member's attempts, but only its absence kept the retry away from it.

**Fix.** A member that loses its session with running jobs gets the same backoff as one that fails a job.

**Cost.** An honest member that reconnects at once is second choice for 1 s.

**Test.** `tests/gateway/test_sessions.py`. The script on real processes passes.
