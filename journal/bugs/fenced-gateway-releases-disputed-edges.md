# A fenced gateway deleted the edge that would clear an honest member

**Found by** a model-run test of the audits. An adopter suspended two members over a stream's provisional check. The paused gateway resumed, drew neither
job at the stream's end, and told all members to discard their edges.

**Cause.** A gateway released a ticket once its own checks had ended, although another gateway owned one too. Members obeyed a release even for the
ticket of a suspension.

**Fix.** Only a gateway that has owned every check of a ticket releases it: not an adopter, and not a gateway that was fenced after a draw. Such tickets
expire instead. `Spool.release_ticket` is now the only deletion, and it spares the tickets of suspensions and disputes.

Expiry had a similar hole: a provisional check did not hold it back, so a gateway that was down for over 15 minutes deleted the edges of the checks
that it was about to repeat. Expiry now counts from a stopped writer's last write, and its provisional checks are due from then. A check whose record waited
through a store outage counts from its draw (`RequestRecord.draw_age_s`).

**Cost.** Those tickets stay on disk for 15 minutes. A member that is stopped meanwhile may wait for them until its drain times out.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_fenced_gateway_does_not_release_the_edges_of_its_adopters_check`. Also
`test_expiry_and_release_spare_retained_and_running_tickets` and `test_provisional_check_keeps_its_edges_from_expiring_through_outages`. The script on
real processes passes, also in a form that requires the cheater's conviction.
