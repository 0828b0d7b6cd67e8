# A suspension that returned to its job's gateway never ended

**Found by** a model-run test of clients' histories, from reading, and reproduced with the production auditor and ledger on a virtual clock. A gateway was fenced
during a stream. Its adopter suspended two members and crashed. The first gateway adopted that check before the stream's final record, and both stayed suspended.

**Cause.** A gateway starts no adopted check of its own open tickets, and a job's next record replaces its provisional check. Both rules also dropped a **remainder**,
the part of a resolved check that owns its suspensions.

**Fix.** A gateway runs every remainder that it adopts. Only the job's final check replaces one, because it takes over the suspensions.

**Cost.** None.

**Remainder.** If the adopter also crashes in the moment between a suspension and its next batch, there is no remainder yet. [The gateway then writes it](superseded-remainder-orphans-suspension.md).

**Test.** `test_suspension_that_returns_to_the_gateway_of_its_running_job_keeps_an_owner` in `tests/gateway/test_adopted_checks.py`.
