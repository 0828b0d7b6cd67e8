# A client paid for a buffered answer that it never received

**Found by** reading, and reproduced by a model-run test of clients' histories. A client disconnected while its answer's record was in a
transaction. It received nothing, and paid 1,648 with the fee of full verification. Four other bugs share this cause and this fix:
`double-refund.md`, `gateway-crash-during-stall.md`, `forwarded-store-stall.md` and `disconnect-charges-some-choices.md`.

**Cause.** A buffered answer is sent after its record is durable, and the ledger could not undo a record.

**Fix.** That record is provisional. It charges as before, and the ledger state remembers it until the writer's next batch:

| The writer reports | Requester | Members | Treasury |
|---|---|---|---|
| Sent | Pays | Are paid | Keeps the fee |
| Not sent | Is refunded | Lose that pay | Returns the fee |
| Nothing, and it was fenced or closed; 30 s after the record | Is refunded | Are paid | Pays the members |

The third row is unavoidable: the answer may have named the credit, which must not be lost, or may have been an error, which must be free.

**Attacks on the design, and what each changed.**

| Attack | Answer |
|---|---|
| Time disconnects, and keep the members' pay | A reversal takes the pay back too. |
| Do so in screen mode, where the treasury pays the screens but the fee is refunded | Checks start once the result is known, with credit 0 after a reversal. A replica judges such a job. |
| Read slowly, to keep many charges provisional until some gateway crashes | Output counts as sent when it is handed to an open connection, whatever the client reads. |
| Cause a fence, by stalling a gateway for 4 s | The fence decides nothing. A gateway that resumes within the 30 s still confirms or reverses. |
| Send `Shardex-Forwarded`, and never report | The header counts only with a registered gateway's signature. |
| Let the credit settle before its reversal | A provisional charge holds its members' settlement. |
| Be refunded by the reversal and by a conviction | A reversal skips voided jobs, and removes the others from the payer index. |

What a coalition can still gain from a gateway's crash is the price of its answers in one commit interval, about 0.1 s.

**Rejected.** Charging after sending loses credit that a response has named. Booking the first record to the treasury needs no state, but a
balance would then lag its response.

**Cost.** Ledger format version 3. A confirmation adds 56 bytes per request, and one batch if the gateway is otherwise idle. The checkpoint
holds the charges in flight. A lookup of a buffered request reads the log up to the writer's last reversal.

**Tests.** `test_record_that_is_applied_late_is_reversed_unless_output_was_sent` in `tests/api/test_billing.py`, and
`tests/accounting/test_open_requests.py`. The script on real processes passes: four disconnects, no charge.
