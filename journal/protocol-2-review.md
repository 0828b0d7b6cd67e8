# Review of chain protocol 2

A reviewer who did not write the design looked for these weaknesses on paper, before it was built. The fixes are proposals;
[Protocol](../docs/protocol.md) and [Audits](../docs/audits.md) describe what was built.
The [second review](#second-review-of-the-code) read the code.

## A wrong answer escapes
1. **The draw leaks while the job runs.** An interim record makes the disposition durable at 25 s. A requester that owns a member
   reads it (request or receipt queries), or the member sees a FetchEdge, screen or release; it then fakes the rest of an undrawn job at no risk.
   Fix: no non-admin view shows a disposition or check state before the final record; no fetch, screen or release before `end_attempt`.
2. **The draw is weighted by the wrong size.** Credit at the first record is 0 (non-streaming), partial (interim) or one token (retry).
   Fix: weight the draw and the window by the ticket's maximum (the `open_attempt` credit), never by paid credit.
3. **EXCUSED must be out of a member's reach.** (a) Two colluders commit to NaN, out-of-range or wrong-size bytes on their edge, so the judge errs.
   Fix: bytes that match a commitment and are inadmissible convict the producer, and the consumer that tagged them. (b) A suspended first or last member waits for a gateway
   restart, which loses the outer edge. Fix: adoption never turns an existing suspension into EXCUSED. (c) A replica's timeout or refusal is retried, never excused.
4. **Trickled or wrong evidence.** Bytes that miss the digest count as not supplied, and the other end is asked; ask the other end without waiting for the first's full timeout.
   The window is per gateway, so divide it by the gateway count.
5. **Taint** covers every attempt that committed a token, credit 0 included, and is computed at read time, also after settlement. No record: 404, never `tainted: false`.
6. The released token must be read from the bytes inside the last edge's digest, and the gateway must require position count == its own count (no step ahead of its own input).

## An honest party loses
7. **Framing through metadata.** If an upstream member can alter anything that the honest member computes with and that its tag omits (sampling, seed, prompt length, which step is sampled, start position),
   the honest output is "wrong" and convicts. Fix: take all of it from the gateway's ticket; derive the tag key from the whole ticket; refuse a step whose position is not `computed_count`.
8. **Suspended for ever.** The spool is not fsynced: a power cut takes H's copy, and its cheating neighbour withholds the other. Fix: clear H as soon as both of ITS edges are available and pass, whatever the rest of the span does;
   clear the others when a member of the span is convicted (that costs a coalition an invitation); suspension holds credit and never voids it; document the operator's release as the remainder. Refetch on reconnect; NotFound is not final.
9. **Early release.** Release per ticket, only when every check and suspension of the route is closed: an undrawn neighbour holds the only honest copy.
10. **Framing through tags.** Any later member can flip an earlier member's tag, or report its link broken. Suspects are all members from the bad tag to the next witnessed edge; unwitnessed suspicion must only relay, or avoid briefly, and never empty a block (503).
11. Fault 6 survives if unrequested steps or late replies count against the peer that delivers them: an honest last member forwards them with valid tags. Drop them and cancel the ticket.
12. Full verification: a steering last member forces one retry per near tie and passes every check. Replace that member in the retry; a correction makes progress, so it must not use up the attempt limit; charge the fee once.
13. "Delivered" means sent to the client: tokens held back (stop string, partial UTF-8, full verification) before an error cost nothing.

## Limits to document
14. Followers of a convicted leader keep their credit: gain per invitation = (blocks - 1) x (jobs until the first draw + window), about 7 x 20 = 140 jobs plus the window at 8 blocks and a 5% draw. That exceeds 100.
15. A retry's members recompute the prefix unpaid, and a non-streaming client that disconnects gets work done for nothing. Neither gains credit.
16. Two neighbours that withhold their edge can cheat below the span tolerance until their first draw; they are then witnessed.

## Second review, of the code

Another reviewer read speculation, reused prefixes, resumed failover, selected tokens, int16 edges, routing digests, checks,
pricing and transfers, for faults between features. Both lists are in order of harm.

### Fixed

Each has a test in `tests/gateway/` that failed first. The tests use scripted members, not a running co-op.

| | Sequence | Fix | Test |
|---|---|---|---|
| 17 | While a replica selects a token, the first member commits to a position that the gateway has not issued. No copy of edge 0 then matches the receipt, so withholding its own copy gets a wrong job excused and paid. | A token needs an issued position. | `test_attempt.py` |
| 18 | An attempt fails between its first commitment and the selection, and the retry reuses the same prefix. Its credit was negative, so the ledger refused the record: a free stream, no pay and no checks. A member can cause the failure. | The discount applies only to the cached positions for which an attempt is paid. | `test_pricing.py` |
| 19 | In screen mode, the treasury paid for screens of jobs that cost nothing, so a requester that owns screeners earned credit by disconnecting. | A replica judges a job that was paid under a tenth of the screen's price. | `test_checks.py` |
| 20 | A handover prepared a member of the running route under the same ticket ID. If its job had ended, that replaced and then released its evidence, which risks a suspension. | Such a member rebuilds only after the handover. | `test_resumption.py` |
| 21 | A member that reports `NO_PREFIX` after each token was never avoided, and could use up a request's 500 attempts. | The exemption ends with the first commitment. | `test_attempt.py` |
| 22 | An abandoned, fully verified request freed its slot, but kept its replay running and forced every check. | An abort ends the replay, and an aborted attempt has ordinary draws. | `test_generation.py` |

### Left

These come from reading. Later work took up [23](self-dealing.md), [24](resumed-failover.md#spans) and [26](reused-prefixes.md#one-replay-per-conversation).

23. **A prefix pins a route.** A requester retries until the whole route is its own, and then keeps it. Its requests are free, build
    a stake that a conviction refunds, and in screen mode earn its screeners' share of the treasury's pay. A fix must charge
    requesters for screens, and keep part of a voided stake. The threat model states the gap.
24. **A span check of a resumed job scores the inherited rows.** If the replaced member cheated, or decided a near tie between
    experts differently, honest members are suspended until their edge arrives. It needs both ends of an edge to be absent, and never convicts.
25. A client that disconnects during the replay of full verification pays nothing, although its jobs' checks are already forced.
26. A check replays a whole reused prefix, which costs a tenth. Such requests buy ten times the replica work per credit.
27. With a cached prefix, the gateway cannot verify a relayed edge's digest. A sender that commits to other bytes gets its
    receiver avoided, until a retry recomputes everything. That costs time, not credit.
28. A failure during a token's selection is not resumed: every block recomputes.

### No fault found

Seven co-ops ran for 40 s each, at f26811b or shortly before it, with the draw rate raised to 90% and drift of 1e-6. Half of the members failed
0.4% of their steps. Two clients held four-turn conversations that mixed plain, `logprobs`, fully verified and abandoned streams.

| Model | Variation | Failovers (resumed) | Passed checks | Passed spans |
|---|---|---|---|---|
| Qwen3-MoE | | 98 (73) | 834 | |
| Gemma 3, window of 64 | | 133 (108) | 1,145 | |
| Mixtral, two near-identical router rows | | 175 (72) | 978 | |
| Qwen3-MoE | screen mode, 354 screens | 92 (76) | 721 | |
| All three | the failing members also withhold most edges | 166 (19) | 1,106 | 21 |

Nobody was convicted or suspended, no check was excused, and no request hung. One answer of the screened co-op had a token over 0.05 below
the best logit of transformers. A flipped expert would explain it; it was not investigated. Mixtral's answers were not compared.

On 100,000 extreme int16 rows, the compiled range check agreed with a float64 one. On 20,000 extreme logit vectors, selection never raised
or chose a masked token.
