# A member could run over 400 jobs past an open check

**Found by** a model-run review of the journal, which admitted three ways. Each was reproduced with production auditors in virtual time.

**Fixed: a late claim, or a lagging mirror.** A scheduler that did not receive the claims kept starting jobs. A window now [counts the jobs](../window-reserve.md#late-claims) since they were last read.
The test is `test_scheduler_that_cannot_read_the_claims_stays_within_the_window`.

**Fixed: a closed stream's last member stalls the fetch of its edge.** Its check stopped limiting it after 7 s. Now only its neighbours are released.
The test is `test_last_member_that_stalls_the_fetch_of_its_edge_stays_within_its_window`.

**Open: the gateway with the saved edge is down, and the member does not supply its copy.** After 7 s that check limits no window. Keeping the limit would stop honest members after a restore, or
after a power cut that took a gateway and their spools, for as long as that gateway is down ([restore-blocks-online-members](restore-blocks-online-members.md)). The member's later credit stays pending
behind the check, and its new jobs are drawn as usual, so P4 holds through those. The expected failure is `test_check_that_awaits_an_absent_gateway_limits_its_member`.

A second attempt kept the limit while a gateway is absent, which takes one condition in `CheckPolicy._excuse_if_lost`. The expected failure then passed, and
`test_check_waits_for_an_absent_gateways_copy_without_pausing_members` failed: the member got no job. An adopter sees the same for a lost copy as for a withheld one, and any registered gateway's absence
counts, so no rule of the adopter can meet both. It was undone.

| Option | Why not |
|---|---|
| Keep the outer edges in the store, with the record | They take 114 kB for a `full` request on `tiny`. At 2,000 requests/s that is about 65 MB/s by calculation, beside 2.1 MB/s of records, and it puts prompts into backups. |
| Copy them to a second gateway | The same traffic, and the bug returns when both are down. |
| End the check in a dispute | It suspends honest members after a power cut, and settles a cheater's later credit, which the open check now holds. |
