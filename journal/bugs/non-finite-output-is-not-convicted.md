# A member that sent NaN was never convicted

**Found by** a model-run test of cheaters. A member that sent NaN from an inner block on 5% of its jobs was still active after 7,425 jobs. It caused no wrong
answer and earned nothing for those jobs.

**Cause.** The next member or the gateway refuses such an output, so the attempt fails before that position is committed and drawn.

**Fix.** A refusal already made the gateway relay the suspects' edges. When it then receives an inadmissible output itself, it witnesses the sender for 200
jobs. At the next one it has both edges, signs as their witness, and has a replica judge them. An honest output that exceeds the range because its input was
near the limit matches the replay, and passes.

**Cost.** One escalation per such output, and at most one at a time per member. A member that refuses or drops a job still cannot be convicted, since an
honest one that crashes looks the same.

**Tests.** `test_inadmissible_output_makes_its_member_witnessed_and_the_next_one_is_evidence` in `tests/gateway/test_attempt.py`, and
`test_chain_of_cheaters_loses_a_member[nan]`, which replaces a test that required no conviction.
