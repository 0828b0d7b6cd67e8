# Transfers and spending caps

A transfer moves `granted_credit` between two accounts in one transaction, so the treasury's side and the ledger's format do not change.
The difficulty is that gateways withdraw against a stale value of the deposits, which was safe because deposits only grew.

| Option | Result |
|---|---|
| A record in a gateway's log, paid from its allowance | Needs a new batch format, and a running gateway for `api-key create`. |
| Reduce the grant only | Overdraws: a withdrawal that was planned earlier still commits. |
| Reduce the grant, and rewrite all 16 withdrawal partitions | Chosen. Every planned withdrawal fails its condition, and is planned again. |

Each transfer can thus cost a gateway a ledger write, so an ordinary account gets one in 5 s. The latest 256 transfer IDs of an account share
one key; a key per transfer would let any user fill the store.

A key with a spending cap is an account of its own, funded by a transfer. A counter per key would have needed either a store write per request or
an overshoot per gateway. The cost is that the cap is set aside in advance.
