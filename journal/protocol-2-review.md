# Review of chain protocol 2

A reviewer who did not write the design looked for these weaknesses on paper, before it was built. The fixes are proposals;
[Protocol](../docs/protocol.md) and [Audits](../docs/audits.md) describe what was built.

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
