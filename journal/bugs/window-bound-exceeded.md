# A member could run over 400 jobs past an open check

**Found by** a model-run review of the journal, which admitted three ways. Each was reproduced with production auditors in virtual time.

**Fixed: a late claim, or a lagging mirror.** A scheduler that did not receive the claims kept starting jobs. A window now [counts the jobs](../window-reserve.md#late-claims) since they were last read.
The test is `test_scheduler_that_cannot_read_the_claims_stays_within_the_window`.

**Fixed: a closed stream's last member stalls the fetch of its edge.** Its check stopped limiting it after 7 s. Now only its neighbours are released.
The test is `test_last_member_that_stalls_the_fetch_of_its_edge_stays_within_its_window`.

**Open: the gateway with the saved edge is down, and the member does not supply its copy.** After 7 s that check limits no window. Keeping the limit would stop honest members after a restore, or
after a power cut that took a gateway and their spools, for as long as that gateway is down ([restore-blocks-online-members](restore-blocks-online-members.md)). The member's later credit stays pending
behind the check, and its new jobs are drawn as usual, so P4 holds through those. The expected failure is `test_check_that_awaits_an_absent_gateway_limits_its_member`.
