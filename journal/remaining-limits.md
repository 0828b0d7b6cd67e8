# Limits that remain

Why each of the README's limits stays.

| Limit | Why it stays |
|---|---|
| Wrong answers precede a conviction. | An answer that nobody recomputed before its release can be wrong. Recomputing all of them is `"verification": "full"`. |
| An error below the tolerance passes. | Honest drift produces the same bytes, so convicting them would break P4. Only bit-exact arithmetic on every machine avoids drift. |
| A convicted leader's followers keep their credit. | Their outputs are right for their inputs, as an honest follower's are. Voiding them would make honest members pay. |
| Abandoned work is free. | A disconnect cannot be told from a network fault, and an error must cost nothing. Paying members from the treasury would let a coalition farm it. Every [limit per account](abandoned-work.md) refuses an honest client, or bounds nothing. |
| Near ties differ between routes. | Routes differ in hardware and in the positions that are batched, so their rounding differs. |
| A restore loses later credit. | It replaces the only copy of the balances with an earlier one, and the archive [cannot rebuild them](#replaying-the-archive). |
| Two frozen clocks defeat a lease. | A node whose clocks did not advance cannot measure the pause without a round trip before each job. A [corrected wall clock](bugs/frozen-clock-extends-lease.md) now shortens the lease. |
| Members steer routing. | A slow link has two ends, and each can blame the other. A member can tell which jobs are timed. |
| Members make nodes dial private addresses. | Members on one private network must be reachable there, and [from outside](#dialling-a-private-member). |
| Services share the store's credentials. | Every service writes the ledger or the registry, so each is trusted. [Separate users](#one-store-user-per-service) would not change that. |

## Dialling a private member

Examined in the code, and not built. A member that connects from a public address is dialled only there. One on the operator's own network
reaches the services from a private address, while other members reach it through a router, at its `advertised_host`. Substituting the
connection's address would cut it off from them, and would make each of them dial that private address on its own network. Refusing loopback or
link-local literals would not help, because a name can resolve to either. The dial sends only a TLS handshake, and accepts only that member's
certificate.

## Replaying the archive

Examined in the code, and not built. The segments after a backup hold only part of what the restore loses:

- **Grants and transfers are not batches.** They are separate keys (`ledger/granted/`, `ledger/grant/`, `ledger/transfer/`), which are never
  archived. A later batch's `withdrawals` may spend a lost grant, so its replay overdraws the account, which `check_conservation` reports.
  Skipping that batch breaks its writer's sequence, and unpays every other request in it.
- **A lost transfer is spent twice.** The sender has the credit again, while the receiver's replayed requests still spend it.
- **The archive ends before the verdicts do.** `seal_segments` stops at the oldest batch that an adopter may need, so the newest batches are
  only in the store. A conviction's evidence, the suspensions and the disputes are registry rows. A replay would settle credit that those held.
- **The catalog is in the store.** Hosts also keep segments that no entry names, from a conflict or from the history before an earlier restore.
  Nothing in a segment says which history it belongs to.

A replay would therefore turn a consistent, older ledger into one that is newer and wrong. An exact one needs a second durable log of every
store write, which is what the three store nodes are. Frequent backups bound the loss.

## One store user per service

Examined in the code, and not built. etcd can map a certificate's name to a user, but that is neither small nor sufficient:

- `store init` discards the store authority's key, so that nobody can issue another certificate. Users per service need that key kept, and etcd's
  user table rebuilt by each restore and `reset-membership`; a backup has only keys and values.
- A gateway must write batches, withdrawals, grants and transfers, and a replica convictions. One that is compromised can thus create credit or
  convict a member before anyone revokes it, and removing its user undoes neither.
- The only gain is that a revocation would need no `rotate store-credentials`, which stops the co-op. That command already ends the access, and
  `revoke --service` names it.
