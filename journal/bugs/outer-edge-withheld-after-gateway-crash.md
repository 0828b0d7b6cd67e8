# A first or last member escaped its check after a gateway's crash

**Found by** an earlier design review, and reproduced by a model-run test of the audits. A last member that had sent noise refused its output edge after
the gateway restarted, and was paid.

**Cause.** The only other copy of an outer edge was in the gateway's process.

**Fix.** When a draw opens a check, provisional or final, the gateway appends its copies of the attempt's edges to a spool that outlives the process, and
serves them to any adopter. A job is excused only once every registered gateway has answered without the edge. The member under check may then be absent
for an hour instead of 120 s. A started gateway serves no copy for 6 s, because outer edges without members would cause span checks.

**What remains.** The copies are not synced, like members' spools: a sync would delay about half of all responses. If a gateway loses power or its disk
and the member supplies nothing, an honest job cannot be told from a wrong one. It is paid and counted in `excuses_lost_edge_total`. A member cannot
cause that alone.

**Cost.** Drawn jobs' prompts and last edges are on gateways' disks until their checks end, within a second `max_spool_bytes`.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_member_that_withholds_an_outer_edge_is_convicted_by_the_saved_copy` and
`test_check_waits_for_an_absent_gateways_copy_without_pausing_members`. The script on real processes passes.
