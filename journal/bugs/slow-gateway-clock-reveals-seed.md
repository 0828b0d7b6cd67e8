# A gateway's slow clock made the others publish its live seed

**Found by** a model-run test of members. With one gateway's clock 15 minutes slow, a member read the seed, computed its draws, skipped
2,389 of 3,001 jobs, and stayed active.

**Cause.** [A lost gateway's seed](lost-gateway-never-publishes-seed.md) was published by comparing the owner's timestamps with the
reader's clock. Placement ignored such a gateway's demand, failing members and running requests for the same reason.

**Fix.** Each reader notes when it first saw each store revision, on its monotonic clock, and measures a row's age from that
(`store/revision_clock.py`).

**Cost.** A restarted gateway shows a lost one's last seed after 11 more minutes. A new placement leader counts a stopped gateway's rows for
60 s.

**Test.** `test_seed_of_a_lost_gateway_is_published_only_once_it_can_draw_no_more` in `tests/gateway/test_epochs.py`, and
`test_unpublished_manifest_keeps_its_members_while_a_gateway_uses_it`. The script on real processes passes.
