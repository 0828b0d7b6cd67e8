# Ledger format 4, and a settler that writes only what changed

## Problem

At 2,000 `full` requests/s the records were 14 MB/s, since each of a request's three records repeated the ticket, manifest, sampling and hexadecimal IDs in six receipts.
The checkpoint rewrote every member, which ended at 15,000 members. A balance query loaded the whole co-op on a gateway's event loop, and a fifth of all requests waited for an allowance.

## Method

`benchmarks/ledger_traffic.py` runs the production code on a virtual clock and counts bytes; [ledger-polls.md](ledger-polls.md) describes it. Each figure is from one run on one core of a
machine whose other cores were busy. CPU times of one build varied by 25%. The benchmark has no sockets, so it omits the store client's CPU, and the registry's traffic.

What etcd sends is modelled from those bytes. Three real nodes, at 150 requests/s with 10 gateways, reported 1.06 MB/s to clients and 1.47 to peers, where the model gave 1.3 and 1.7.

## Result

These are for 2,000 requests/s, 6,000 members (6,144 with 64 and 256 gateways) and 500 Zipf accounts. The short runs measure 21 s after 75 s, and the long one 30 s after 570 s.

| | 066d9f5 | Ring only | Format 4 | Long run | 64 gateways | 256 gateways |
|---|---|---|---|---|---|---|
| Gateways | 128 | 128 | 128 | 128 | 64 | 256 |
| Records, bytes per request | 7,089 | 7,093 | 1,393 | 1,429 | 1,498 | 1,309 |
| Written, MB/s | 16.6 | 16.6 | 4.0 | 4.3 | 4.1 | 3.9 |
| Read, MB/s | 66.2 | 40.2 | 6.5 | 7.5 | 7.0 | 7.9 |
| etcd to clients, and to peers, MB/s | 199, 50 | 121, 50 | 20, 12 | 15.6, 13.0 | 14.7, 12.2 | 17.1, 11.6 |
| Transactions per second | 1,286 | 1,288 | 708 | 523 | 596 | 858 |
| Requests that waited for an allowance | 22% | 23% | 11% | 0.3% | 4.6% | 18% |
| Writers' CPU, us per request | 960 | 766 | 449 | 421 | 359 | 563 |
| A balance query's CPU, ms | 525 | 462 | 4 | 6 | 3 | 8 |

The first three columns have three copies of each read, and the others two. In the long run the payer index had half of its final size; the rest should add about 1.3 MB/s to what etcd sends.

## Records

A final record alone takes 620 bytes, of which 192 are six member IDs and 224 are seven digests. Three of those per request would still be 4 MB/s. Three more changes close the gap:

- **A batch lists each member once.** A gateway now owns about 47 members, so this gains more with larger batches.
- **Commits are less frequent among many gateways,** 512 per second in all. That also gives a slow etcd follower 10 s instead of 4 before it is copied again. The end of a response
  waits 125 ms on average at 128 gateways instead of 50; no token does.
- **An interim record without a drawn job has no digests,** and takes 353 bytes alone. With a drawn job it keeps them all, because an adopter may have to replay a span of the route.

Open checks are carried after 30 s instead of 15. Otherwise nearly half of the streams' provisional checks would be written again between two records, an estimated 0.6 MB/s.

| Rejected | Why |
|---|---|
| Numbering members, or referring to the request's previous record | A batch could no longer be read alone, by an adopter, a lookup or the archive. The settler would need state for 100,000 streams. |
| Digests of 16 bytes | Two colluders could find a collision. |
| Compressing a batch as it was | Digests and IDs are random, and the archiver would still decode every receipt to index it. |
| Rewriting the archive at the migration | It is terabytes, and a segment's name is its digest. Earlier batches are converted when read. |

In memory a record is still a list of jobs, so auditing did not change. The stored unit is the attempt, with its ticket, credit and prior credit, and a request's ID is stored whole.
A later close of an attempt, or a continuation in another gateway's log, is therefore another record with trailing fields, in the same version.

## The checkpoint

In a busy co-op every member works in every round, so tracking changed members would gain nothing. What rarely changes is eight of a member's nine settlement batches, and 127 of an account's
128 allowances. Those became tables of their own, each with a base and an overlay, and large values are compressed. The members' part fell from 0.95 to 0.31 MB/s.

Changes are found by comparing with a decoded copy of the base, not by marking rows. That costs about 0.3 s per round at 20,000 members, but no rule of the ledger can forget a mark.
A row of version 3, which holds everything itself, is a valid row, so the migration only changes version bytes and drops two fields of each head.

## Allowances

An allowance returned after 30 s without use. But the 500th account reaches one of 128 gateways every 217 s, so the timeout now grows with the gateways. That alone would have kept a fifth of an idle
account from a transfer for 16 minutes. The settler sees every record, so it recalls the accounts that are idle everywhere for 30 s.

What remains is each account's first request at each gateway: 64,000 pairs, about 5% of a co-op's first ten minutes, for one commit each. With 10,000 accounts at 6,000 requests/s, 29% still waited after a minute,
and the limit of 1,024 idle allowances per gateway will keep that high. Only sending an account to few schedulers removes it.

## Settlement at 20,000 members

`python -m benchmarks.settlement --members 20000 --accounts 10000 --batches 120 --lease-rate 100` has two real coordinators catch up on 184,000 requests from 128 logs. They share three cores with three etcd nodes.

| | Settled, requests/s | Also archived | Settler's CPU, us per request | Archiver's |
|---|---|---|---|---|
| First version, once, with 80 batches | 5,578 | 3,980 | 173 | 75 |
| Now, three runs | 6,465, 6,112, 5,964 | 5,757, 5,612, 5,734 | 150, 160, 161 | 61, 63, 63 |

The archiver needs 0.4 cores at 6,000/s; its lower figure includes up to 5 s of waiting for its last round. **The settler reaches 6,000/s with no headroom.** On the virtual clock, where it shares its caches with the load, it took 1.3 cores.

| Change, timed alone on the settler's calls | us per request |
|---|---|
| Hoisting lookups out of the loop over jobs | 115 to between 74 and 96 |
| Applying packed attempts, without building receipts | Decoding 18 to 4; applying unchanged |
| Touching a batch's members in C loops first, to overlap cache misses; not kept | 84 to 77 |

I expected the second change to shorten the loop too. It did not, because the loop waits for memory: a job touches about 15 objects of a random member, and dictionary lookups were the largest cost after the interpreter.
The next gain is fewer interim records, which are two thirds of the loop, or dividing members among processes. The state before and after these changes was equal, batch by batch, on 60 random histories.

**Two faults that only the large runs showed.** Above 8,000 waiting batches every coordinator archived, and they raced; one other coordinator now takes the work and keeps it.
With 256 gateways the log reader's window was one batch per writer, so it made a round trip per batch and never finished a round.
