# A provisional check's suspensions lost their owner

**Found by** a model-run test of recent fixes. A provisional check suspended two members after the job's final check had started at another
gateway, which then adopted it. They stayed suspended, in one case even after both gateways restarted.

**Cause.** The adopter drops the provisional check in favor of the final one, which read the suspensions only when it started.

**Fix.** Such an adoption makes the final check schedule their readmission at once, and judge the route again when its policy ends.
Restarting it was tried first, but that lost an edge which a cheater had supplied only once, and so a conviction.

**Cost.** One more round of that check.

**A second cause.** A suspension also lost its owner if a provisional check returned to its running ticket before its resolution was durable, because
the ticket's next record closed it. A gateway that adopts such a check back now looks for its suspensions, and writes the resolution that was lost. That leaves a remainder,
which a later record spares. Starting the check at once was considered and not built: that record would still close it, and its dispute would then have no payer.
This was shown on the virtual clock only, by `test_suspension_ends_if_its_provisional_check_returns_without_a_resolution`.

**Test.** The two tests with `supersedes` in their names in `tests/gateway/test_late_commits.py`. The script on real processes passes in
both forms.
