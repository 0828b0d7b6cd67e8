# After a model's revocation, a gateway's restart freed a suspended cheater

**Found by** a model-run test of clients' histories. Two members stayed suspended after their model was revoked. A restart of the gateway then lifted both, and untainted the wrong answer.

**Cause.** A check noticed a revocation only when it called a replica, as an adopter does. It then excused all of its members.

**Fix.** A waiting check notices the revocation at once, and excuses only the jobs that no span has failed. A failed span's jobs stay
[disputed](suspension-after-lost-spool.md) until a conviction or `lift-suspension`, whichever gateway owns the check.

**Rejected.** Ending the suspensions with the revocation pays a job whose check failed, and lets a cheater that publishes the model free itself.

**Cost.** No edge can clear an honest member of such a dispute, because no replica may run the model.

**Tests.** `test_revocation_does_not_pay_a_job_whose_span_has_failed` in `tests/gateway/test_disputes.py`. The script on real processes passes.
