# A brief stall of the members refuses requests

**Found by** the [promise check](../promise-check.md), with 36 members, 25 requests/s and every node on 2 cores. While a replica or a gateway started again on
those cores, 0375b83 answered 429 to 15 of about 5,400 requests. With the same seed and cores, 066d9f5 refused none. Each ran once. The refusals cost nothing.

**Cause.** The starting process delays the members, whose priority is lower. Once a prompt had waited for 0.8 s, the scheduler's limit fell to the load of that moment, as it must in a sudden overload.
The stall's backlog then exceeded it. In the simulation, a stall of 1 s with 12 running streams refused 2 requests.

**Fix.** The delay looks the same in both cases, but an overload comes with more requests. Unless their rate has doubled, or the limit is already refusing, a delay now lowers the limit only after 2 s.
Of eight simulated stalls with 12 or 60 streams, seven refused requests before, and one does now, in which a random burst doubled the rate. The promise check was not repeated.

**Test.** `test_stall_within_the_first_token_deadline_refuses_nothing`.
