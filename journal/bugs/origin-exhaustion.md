# Cooperating members can keep others from a file's origin

**Open.** **Found by** a model-run review of the journal, and reproduced on real sockets. Five members that each took their two referrals left none for a sixth.
With the limit lowered to 4 links, four members with one new link each made the origin refuse a fifth. Other members still serve a file that they have.

**Cause.** Referrals and links are limited per node, and otherwise go to the first caller. Enough nodes within their limits use all of them.

**Rejected.** Replacing any link for a newcomer: in a storm, every joiner is one, and behind a low upload limit no chunk would finish.

**Left to try.** A queue in which the node that was served least recently goes first. It needs state per file and node, and a new measurement of the storm.

**Tests.** `test_several_members_cannot_use_up_the_referrals_to_an_origin` and `test_members_with_one_new_link_each_cannot_fill_an_origin` in `tests/swarm/test_attacks.py`, expected failures.
