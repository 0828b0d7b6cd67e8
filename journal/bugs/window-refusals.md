# A nearly idle co-op refused short prompts while a long one was checked

**Found by** earlier [measurements](../scheduling.md), and reproduced by a model-run test of members: beside
8,000-token prompts, with one holder per block and a one-core replica, 1,623 of 4,539 sequential short requests got 429.

| Cause | Fix |
|---|---|
| A long job's check waited up to 4 s for a batch, which used up much of its member's window before the replay began. | A check of 1,000 positions or more starts at once, with the model's waiting checks. |
| A request waited 0.5 s for a full window, although an idle chain could spare three times that. | It waits for as long as its first token is predicted within 85% of the deadline. |
| When an account's third long prompt was refused, `FairShare` counted requests, and limited the account with the short ones. | A refusal limits others only if the refused account has at most an equal share of the model's load. |

**These were not enough.** Later runs refused 0 of 2,089, 230 of 2,358 and 405 of 2,679 requests. A member may run 400 jobs past an unresolved
check, which the conviction promise needs, and a new one 64. If its block has no other holder and the check outlasts the window by more than
the deadline, a request can only be refused or late.

**Last fix.** On a gateway with at most 16 running requests, it is late: it waits for up to 30 s, and so does a failover. The window is unchanged.
The request's deadlines start after the wait, or two waiting requests would close their model. The wait ends with an abort, with more load,
or when no replica of some block answers. Two runs of the reproduction refused 0 of 2,290 and 0 of 2,452 requests.

**Cost.** Up to 16 requests per gateway get their first token late instead of a quick 429, also if slow replicas are the lasting bottleneck.
A check that fills the window for over 30 s still causes 429. On a loaded gateway, the first refusal of a full window or a silent block
takes up to 1.7 s instead of 0.5 s. Long prompts start more batches.

A gateway still refuses one account's third concurrent 8,000-token prompt of a model. That load exists, and admitting more made more
requests [late](../admission.md#options).

**Tests.** `test_check_of_a_long_job_starts_at_once_with_the_waiting_batch` in `tests/gateway/test_checks.py`;
`test_refused_long_prompt_does_not_limit_another_account` in `tests/api/test_capacity.py`;
`test_request_on_an_idle_chain_waits_for_a_full_window` and the three tests after it in `tests/gateway/test_chains.py`.
