# A volunteer's `fetch` kept its stopped member online

**Found by** a model-run test of the operator's tools. A block's only holder was stopped while `shardex fetch` ran with its identity. It stayed
`active`, and the model was down until the download ended.

**Cause.** Any connection that asked for leases with a member's certificate made that member present.

**Fix.** The member's own process announces itself on each connection to a coordinator, and only those connections count. Using its reports instead
would not do: they go to one coordinator, whose pause would then make the member absent.

For the same reason, placement now merges a member's faults from all coordinators, not only from those that grant it leases.

**Cost.** One message per connection.

**Test.** `test_only_a_process_that_runs_jobs_makes_its_member_present` in `tests/coordinator/test_members.py`. The script on real processes passes.
