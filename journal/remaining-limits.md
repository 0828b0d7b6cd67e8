# Limits that remain

Which of the README's limits cannot be removed, and which have a change that is still untried.

| Limit | Why it stays | Untried |
|---|---|---|
| Wrong answers precede a conviction. | An answer that nobody recomputed before its release can be wrong. Recomputing all of them is `"verification": "full"`. | |
| An error below the tolerance passes. | Honest drift produces the same bytes, so convicting them would break P4. Only bit-exact arithmetic on every machine avoids drift. | |
| A convicted leader's followers keep their credit. | Their outputs are right for their inputs, as an honest follower's are. Voiding them would make honest members pay. | |
| Abandoned work is free. | A disconnect cannot be told from a network fault, and an error must cost nothing. Paying members from the treasury would let a coalition farm it. Every [limit per account](abandoned-work.md) refuses an honest client, or bounds nothing. | |
| Near ties differ between routes. | Routes differ in hardware and in the positions that are batched, so their rounding differs. | |
| A restore loses later credit. | It replaces the only copy of the balances with an earlier one. | Replaying the archive's later receipts. |
| A frozen clock defeats a lease. | A node whose clocks did not advance cannot measure the pause without a round trip before each job. | Also expiring a lease by the wall clock, which a hypervisor may correct. |
| Members steer routing. | A slow link has two ends, and each can blame the other. A member can tell which jobs are timed. | |
| Members make nodes dial private addresses. | Members on one private network must be reachable there. | Dialling such a member, like a public one, only at the address that it connected from. |
| Services share the store's credentials. | Every service writes the ledger or the registry, so each is trusted. | One etcd user per service, removed at its revocation. |
