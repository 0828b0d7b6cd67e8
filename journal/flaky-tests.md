# Flaky tests

About one test failed per CI run. The tests that start co-ops therefore ran 16 times, with 5 or 6 workers on 4 vCPUs.

| Test | Failed runs | Cause | Change |
|---|---|---|---|
| Replica outage | 6 of 8, then 0 of 8 | It counted the checks of an interim record twice. Two stored ledgers had 407 and 579 such jobs, but 404 and 577 checks, all resolved. | It counts as the ledger does. |
| Near ties under full verification | 3 of 8 | Placement gave none of the 4 cheaters the last block. | The first member to alter a token is the cheater. |
| Resumption | 2 of 16 | The set-up request failed over, because new members answered a ping late during their first job. | It counts only the stream's failovers. |
| Rotation | 1 of 8, then 0 of 8 | etcd could not bind its port, which was in the machine's ephemeral range from 16,384. | The launcher reads that range. |
| Store rebuilt from one disk | 1 of 16 | Unknown. The guess that two simultaneous joins deadlock was not confirmed in 36 forced trials. | It reserves its ports, and prints the logs. |
| Prefix reuse through two gateways | 1 of 16 | Unknown; a late turn found no prefix. It passed 32 repeats. | None. |
| Resumption of a mixture of experts | 2 of 2 CI runs on 2 cores | Members at niceness 10 missed pings while other tests used the cores; the tokens were right, but the failovers too many. Beside 12 busy loops, it failed 3 of 3 times, and 0 of 3 at niceness 0. | `start_cluster` keeps niceness 0, as before `28f7b07`. |
| Peak memory | 1 run | It needed 8 checks from 6 requests, which was likely only while each gateway ran its own probation. | It repeats its burst up to six times, which is slightly weaker. |
| Write that survives an old disk | 1 of 32 on 2 cores | It copied a running node's disk, the log before the database. A write in between gave a database newer than its log, which the guard rightly called damaged, not old. No crash leaves that state: 867 scans of nodes suspended under load found no damage. | The node is suspended during the copy. The inconsistent copy is now a case of its own, `short-log`. |
| Write read with its revision, on etcd | 1 CI run | The leader writes the store's ID after etcd first answers: up to 0.1 s later in 2 of 3 starts. That write followed the first test's last one. The product is right, because a read may be newer than a write. | The shared cluster waits for the ID. Its other writes are those of a full quota and of `reset-membership`, and no test with its own cluster needs a constant revision before the ID. |
| Name moves without a failed request | 1 CI run | [A product bug](bugs/republished-name-is-not-found.md). | The product. |
| Waiting choice without a route | 1 error in a fixture, then 0 of 6 | Unknown; the output was not kept. The harness released an ephemeral port before its gateway bound it, which any connection could take. | The API harness reserves the port. |
| Proxy's attempts during an outage of 140 s | Up to 161 attempts in 100 seeds, against a limit of 160 | The retry delays have unseeded jitter: the mean is 146, and the standard deviation 6.5. | It seeds the jitter, and its limits are no higher. |
| Build with one defect per checker | 1 run on overloaded cores | The defect that acknowledges early also delayed interim records past their successors. That removed a check whose resolution was queued, and the gateway exited. | It commits a delayed record before that request's next one. |

On two cores of a busy machine, with three test processes, `test_outages_of_chain_neighbours_cost_no_credit` failed because only 388 of 778 requests completed; the others
got 429, and every promise held. Beside one or two busy loops it passed 4 of 4 runs. `make test` now starts one process per core. The test is unchanged, and passed in the next such run,
which took 37 minutes and showed [another failure](bugs/rolling-restart-refuses-forwarded-requests.md).

## Tests that had been weakened

| Test | State | Reason |
|---|---|---|
| Peak memory | Kept | Random draws cannot ensure 8 checks in one burst. A further burst with full verification opened 24, and the replica peaked at 258 MiB, within its limit. But it ran into the test's timeout in 2 of 6 runs on two overloaded cores, so it was not kept. |
| Upgrade from a restored store | Restored | It is no longer marked slow. Run beside the unrestored case, both reserved the fixture's saved ports, and two tests of one run failed; each now gets new ports. |
| Missing etcd, Chromium, model or oracle | Restored earlier | CI sets `REQUIRE_TEST_DEPENDENCIES`, which makes the skip a failure. |
| Link utilization of 80% | Restored for one link of three | On the virtual clock, the links reach 74%, 84% and 66%, and must reach 70%, 80% and 60%. More needs another window control, which was not tried. |
| Fault commands with `--seed 0` | Kept | It passed with 12 random seeds. But it needs observations of each promise from about 30 requests, which a random seed cannot ensure. |
| P4 in screen mode at 99.5% | Kept | It is a computed value. 99.8% needs 12% of jobs screened instead of 10%; the promise is 99%. |
| Replica outage; full verification among cheaters | Kept | Each follows an intended change; see [protocol-2-testing.md](protocol-2-testing.md). Counting only new, finished draws corrected a double count. |
| Adoption's longer wait | Kept | A conviction now takes two verdicts, and the test delays each by 3 s. |
| 429 from a resumed gateway | Restored | It failed in some runs, because of [a product bug](bugs/resumed-gateway-refuses-requests.md). One run failed on 34 other 429s, while a browser and a second co-op shared its 3 cores. |
| 429 under `withhold-all` | Kept | 11 of 11 runs had none. But every holder withholds, and such a member gets no jobs meanwhile, so 429 is a correct answer. |
| `long-prompts` at 80 requests/s | Kept | At 20 it passed on 3 cores, with 124 refusals. It requires refusals, so a faster machine needs more load, and its other checks get no easier. |
| One failed full verification in the promise check | Restored | Replicas now add the tokens that failed attempts lack. None of 120 requests failed. |
| One resumption in the test of experts | Kept | A neighbour may report the broken link first, and the retry then reaches the dead member. Every failover must still resume. |
| Screen fees in both credit checkers | Recomputed | They had accepted any fee up to the price. The fault harness now derives it from the epochs: one value per job's rate for 3,539 of 4,747 requests, and a range during probation or a gateway's fault. The promise check requires the exact fee of 72 requests on an idle co-op. |
| The 50% screen rate in the fault harness | Tightened | It was accepted for any job. The history now has the store's witness periods, and only a job after its member's first may have it. It must end after 200 acknowledged jobs from one gateway, unless a period repeats or a gap of 25 s allows a dispute, which the history does not record. With a period written for each of 27 members, one real run passed, and a build that never lowers the count had 403 violations, against 0 with the earlier checker. |
| Taints in the cheater trial | Replaced | A disputed member was allowed as many untainted wrong answers as it had later skips. Now each one that began before its latest readmission must be tainted. At e11171c there were no later ones, because a suspension did not end. |
| Burst of store reads | Replaced | It counted reads, each of which now makes two calls. It counts the calls at each node, whose limit is still 16. |
| Watchdog's bound of 0.55 s | Replaced | It holds for a paced chain under load, and on every chain for when new requests avoid the member. Other attempts wait exactly 0.75 s more, or a busy volunteer would cause failovers. Each bound now runs paced and unpaced, idle and loaded. |
| Page's cost after an early Stop | Restored | Three cases compare the shown cost with the change in a real ledger's balance. |
| Subsidies in the promise check | Tightened | Only a buffered answer that was open within 2 s of a gateway's loss may have one. |
| Checks of a version 1 ledger | Restored | The real auditor must end them; the test had excused them itself. |
| The other tests marked slow | Still slow | They were not repeated enough to join CI. The strategies and simulations that were never tried remain so. |

## Tests that had not been seen to fail

The tests of 14 fixes to answers, `up`, placement and the store, and those of the two refused tokenizer keys, ran against the source without
their fix. Where only a changed signature failed them, the fix's lines were disabled instead. All failed. Three parts of fixes could still be
removed without a failure, and now have a test: a node's call of `keep_service_registered`, the record in `published-models.json`, and
the first `text_offset` of an output.

The same was done for the fixes of retries in backoff, untagged calls, heartbeat revisions, the age of gateways' rows, pattern escapes, a judge's
status without a lease, new API keys and reasoning opened by the prompt. All their tests failed. Two more parts had no test, and now do: that a
failed attempt's successor is routed as a retry, and the age of a demand report.

## The long answer of the families' test

`test_family_matches_transformers_with_drafts_a_prefix_and_a_failover[gpt_oss]` failed once, with a token 0.034 below the best logit. Its wait for a rejected draft had begun to change the prompt, so timing selected
the answer of 400 tokens. The long answer has its earlier, fixed prompt again, and passed three times for each family.

The cause is a near tie between experts. In one process, without drafts or a failover, 16 of 120 such prompts failed the same comparison, by 0.017 to 1.9. In 12, a router's last chosen and first rejected logits
differed by under 1e-4 at the first wrong token, where the median is 0.025. The other four had such a tie at most 28 positions earlier.
The test has since [confirmed that, and varies its prompt again](bugs/gpt-oss-token-differs.md).

## Two tests that assumed an idle machine

Each failed in one of three full runs beside a load average of about 45 on 32 cores.

- `test_streams_continue_when_their_partition_loses_every_holder_of_a_block` assumed that the first gateway schedules every stream, but dispatch follows measured speed. That cause is from reading; the logs were not kept. It now kills the holders of the partition that has the streams.
- `test_streams_that_outgrow_their_chain_together_all_complete` sent its reference request while the finished streams' evidence still filled a spool, and got 429. That request now waits for the release. The three streams' assertions are unchanged.
