# Charging only for what was sent

**Partly superseded** by [token-messages](token-messages.md).

## Problem

A stream was charged for its generated tokens, and a buffered answer as soon as it was complete. `tests/api/test_billing.py` runs the real
server, engine and ledger, and emits the tokens itself. At `cf87353`:

| Case | Tokens charged | Now |
|---|---|---|
| The client stops reading, then disconnects or the gateway stops | All 999, or 2,998 with `n=3` | Those in the socket; after a stop, exactly those received |
| 10 tokens arrive between a reset and the handler's cancellation | 11 | 1 |
| A disconnect while a buffered answer's record is queued | 1,000, and the fee of full verification | 0 |
| A disconnect before the last choice of a buffered batch | 1,000 | 0 |
| The tokenizer cannot decode the output, and the answer is 400 | Up to 1,000 | 0 |

## Options for a client that does not read

| Option | Result |
|---|---|
| Pause the generation | Not built. A client could hold members' KV memory and an admission slot for as long as it trickles. |
| Charge written tokens, and generate to the end | Not built. Members would compute up to `max_tokens` unpaid. |
| Charge written tokens, and end the stream 2,048 tokens or 120 s behind | Chosen. The last record waits for the client; the checks and the admission slot do not. |

A transport's write buffer cannot say what was sent. Under TLS, `get_write_buffer_size` omits the 64 KiB of the underlying transport, which
are lost when the process exits. The stream therefore polls the socket itself once per 8 KiB, and `TCP_NOTSENT_LOWAT` keeps the kernel from
accepting megabytes. A token counts when its write begins: counting at the end would give away an echoed prompt's scores to a client that
skips the last bytes.

| `python -m benchmarks.http_layer`, server CPU ms per request, alternated on 4 vCPUs | `69e1267` | `2f58e7e` |
|---|---|---|
| `--workload medium --rate 150` | 2.93, 2.67, 3.19 | 2.92, 2.87, 3.00 |
| `--workload short --rate 1000` | 0.568, 0.559, 0.565 | 0.518, 0.542, 0.544 |

That benchmark has a scripted engine, so it omits the engine's new exit stack per request.

## What remains

A buffered answer follows its durable record. If the client leaves while that record's transaction is in flight, it is charged.
The ledger has no negative record, and a refund from the treasury could be farmed by timing disconnects.

A store that stalls for 20 s is not the client's doing, so that 503 is refunded by an idempotent grant once the record is applied.
Sending the answer instead would confirm a record that is not durable, and waiting would hang the request. The refund is lost if the
gateway also stops during the stall, and its transaction is still applied. The treasury bears its cost: the members keep their pay,
and a conviction would refund that job again.

`cf87353` aborted requests a second before their connections closed. That hid one case of this fault. It stays, because it gives clients
an error event.
