# One member could use up a file's referrals to its origins

**Found by** a model-run reading of the tracker, and reproduced in a test with real sockets, not on separate processes. After 20 searches by one
member, convicted or not, the next member was given no origin.

**Cause.** All peers shared one limit of four referrals a second per file, and a member may search 20 times a second.

**Fix.** A node ID gets two referrals per file in 2 s, on any number of connections. A convicted member's searches are refused.

**Cost.** A downloader whose first two origins fail waits up to 2 s for the third. Four cooperating members can still compete for every referral.

**Test.** `test_one_member_cannot_use_up_the_referrals_to_an_origin` in `tests/swarm/test_attacks.py`.
