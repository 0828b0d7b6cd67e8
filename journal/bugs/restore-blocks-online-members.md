# After a restore, one offline member stopped a model for minutes

**Found by** a model-run test of the operator's tools. Requests got 429 for 121 s, or for 286 s if the member returned after 60 s.

**Cause.** Restored checks have no edges left. Each kept the ends of every missing edge from work until its whole span had been connected for three rounds,
whose delays doubled.

**Fix.** A check that lacks an outer edge stops limiting windows after 7 s, and stays open. It blocks its member again when it reaches a replica. The three
final rounds are 1 s apart.

**Cost.** A member may work past such a check beyond its window. Only the loss or absence of a gateway causes that, and its new jobs are drawn as usual.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_checks_without_edges_pause_no_online_member_while_another_is_absent`. The script on real processes passes.
