# A suspended holder was never replaced

**Found by** model-run tests of audits and of members. The only holders of two blocks were suspended, while two other blocks had spare
holders. No member moved, and 121 of 121 requests in 120 s got 503.

**Cause.** Gateways did not route to a suspended member, but placement and the coverage counts looked only at convictions and at lease requests.

**Fix.** A member counts as present only while it can serve. A suspended one therefore goes the way of an absent one: replaced after 12 s if it
was the only holder, and after 60 s otherwise. `is_online` in its row carries the result to forwarding, the catalog and `holder_counts`, which
also leave out a suspended member at once.

It keeps its cell, also when its chain is dropped, since it can supply its edges only through a gateway. If its cell is removed, it gets another.

**Rejected.** Replacing it at once would start a download of gigabytes for every suspension, although most end within seconds.

**Cost.** A suspension of over 12 s can move a spare member.

**Tests.** `test_suspended_holders_are_replaced_and_keep_a_scheduler` in `tests/coordinator/test_placement.py`, and
`test_coverage_omits_suspended_members` in `tests/coordinator/test_members.py`. The script on real processes passes.
