# A nearly idle co-op refused short prompts while a long one was checked

**Partly fixed.** Found by earlier [measurements](scheduling.md), and reproduced by a model-run test of members: beside
8,000-token prompts, with one holder per block and a one-core replica, 1,623 of 4,539 sequential short requests got 429.

| Cause | Fix |
|---|---|
| A long job's check waited up to 4 s for a batch, which used up much of its member's window before the replay began. | A check of 1,000 positions or more starts at once, with the model's waiting checks. |
| A request waited 0.5 s for a full window, although an idle chain could spare three times that. | It waits for as long as its first token is predicted within 85% of the deadline. |
| When an account's third long prompt was refused, `FairShare` counted requests, and limited the account with the short ones. | A refusal limits others only if the refused account has at most an equal share of the model's load. |

**Result.** Two runs refused 0 of 2,089 and 230 of 2,358 requests, and one beside another co-op 438 of 1,780. So the
reproduction still fails in most runs.

**What remains.** A member may run 400 jobs past an unresolved check, which the conviction promise needs, and a new one
64. If its block has no other holder and the check outlasts the window by more than the deadline, a request can only be
refused or late. More holders or replica cores avoid it.

A gateway also still refuses one account's third concurrent 8,000-token prompt of a model. Admitting more made more
requests [late](admission.md#options), which is the worse fault.

**Cost.** The first refusal of a full window or a silent block takes up to 1.7 s instead of 0.5 s. Long prompts start more batches.

**Tests.** `test_check_of_a_long_job_starts_at_once_with_the_waiting_batch` in `tests/gateway/test_checks.py`;
`test_refused_long_prompt_does_not_limit_another_account` in `tests/api/test_capacity.py`;
`test_request_on_an_idle_chain_waits_for_a_full_window` in `tests/gateway/test_chains.py`, whose 5 s case is an expected failure.
