# A brief stall of the members refuses requests

**Found by** the [promise check](../promise-check.md), with 36 members, 25 requests/s and every node on 2 cores. While a replica or a gateway started again on
those cores, 0375b83 answered 429 to 15 of about 5,400 requests. With the same seed and cores, 066d9f5 refused none. Each ran once. The refusals cost nothing.

**Cause.** Not established. The starting process delays the members, whose priority is lower. Most refusals name the shared limit, and the others a chain's prediction.
In the simulation, a stall of 1 s with 12 running streams refuses 2 requests, one of them after the stall, although every admitted request is on time. Shorter stalls, or 4 streams, refuse none.

**Not fixed.** Nothing was tried. The `screened-faults` scenario of `tools/promise_check` fails on so few cores for this reason.

**Test.** `test_stall_within_the_first_token_deadline_refuses_nothing` is the expected failure.
