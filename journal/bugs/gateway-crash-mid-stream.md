# A gateway's crash left up to 25 s of delivered tokens unrecorded

**Found by** the audit simulation, and reproduced by a model-run test of clients' histories. A gateway was killed 500 tokens into a stream. The
members earned 0 of 6,008, no job was drawn, and the request could never be tainted.

**Cause.** A stream's first record came after 25 s, and so did each later one.

**Fix.** The first record follows the first token by 1 s. Later ones have an interval of 1 s per 20 requests that the gateway runs, from 1 to
25 s. A stream that produces no token is still recorded every 25 s.

**Cost.** Every stream that outlasts its first token by 1 s has one more record, in the store and the archive. The shorter interval adds
at most 20 records per second and gateway.

**Second fix.** A front end that survives its scheduler pays for the rest with a [close](../closes.md).

**The first fix was then removed,** because its records were a third of all: 2.89 per `full` request instead of 1.92. A stream is recorded every 25 s again. Its cost is that a gateway
which is both halves of a stream, as in a co-op with one gateway, again leaves up to 25 s unpaid, where release 066d9f5 left 1 s at an idle gateway.

**Remainder, and why it cannot be closed.** If the front end is lost, so is the knowledge of what it sent since its last acknowledgement, or, with its scheduler, since the last record. Sending and recording are two writes, and a
crash can fall between them:

| Order | Result |
|---|---|
| Send, then record | Delivered tokens are unpaid. |
| Record, then send | Unsent tokens are paid, and each token waits for a commit of up to 100 ms. |
| Let members claim the rest | They cannot prove delivery, so a coalition could claim work that nobody received. |

So this is a limit of the design, which [the manual](../../docs/credit.md#what-a-crash-leaves-unpaid) states. The cause is gone wherever one half survives.
The expected failure demanded a record before the first token is sent, and was removed.

**Tests.** `test_stream_is_recorded_once_per_interval` in `tests/api/test_billing.py` and `test_tokens_that_never_arrive_cost_nothing` in `tests/api/test_lost_links.py` hold the two bounds.
On [real processes](../site-loss.md#measurements), the loss of one gateway or one site left at most one token of a stock client's stream unpaid.

**With closes,** a stream's other half pays for its tokens, and every running request is recorded only every 25 s. So a stream that has both halves in the killed gateway loses more than at 066d9f5, whose interval shrank to 1 s at an idle gateway.
With two gateways on one machine and 5 `full` requests/s from stock clients, 4,121 of the 4,816 tokens of 40 open streams were unpaid and unchecked, where 066d9f5 left up to 32%. Giving the gateways two sites did not help, because each model had one scheduler.
The shorter interval could return for those streams alone. That is not built, and would add up to 20 records per second at each gateway of a one-machine co-op.

**The remainder's size with two gateways.** One gateway had every stock client, and was killed after 50 s of 5 `full` requests/s on 10 models of hidden size 64, with 80 members on 5 shared cores.
At `43a90083`, 5,014 of the 14,341 tokens that its open streams had delivered were unpaid. A second run, at `7fe0df0b`, separated the streams, and overcharged none:

| The killed gateway was | Streams | Without a record | Delivered tokens | Unpaid |
|---|---|---|---|---|
| Only the front end | 20 | 0 | 4,211 | 14 |
| Both halves | 30 | 27 | 6,091 | 4,925 |

Each model had one scheduler, so no front end could prefer another, and stock clients are not redirected.

The shorter interval [has since returned](single-gateway-unpaid-25-s.md) for those streams, with the expected failure.
