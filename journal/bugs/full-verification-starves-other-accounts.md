# One account took every slot of full verification

**Found by** the model-run test of the API's clients. While one account scored batches of prompts, about two thirds of
another's fully verified requests got 429.

**Cause.** The 32 slots were first come, first served, and `FairShare` divides only a model.

**Fix.** `SlotPool` admits an account that holds less than an equal share even when the pool is full, up to twice its
size, and refuses the others until the excess has ended. A refusal for lack of a slot no longer limits other accounts'
plain requests, and a model's refusal of a fully verified request now does.

**Rejected.** Holding the large account to its share after a refusal, as `FairShare` does, frees nothing while its
requests run. Reserving half of the slots would halve what one account could do before.

**Cost.** Up to 64 replays per gateway instead of 32, while shares change. Four accounts that arrive in turn can fill
that bound until some of their requests end.

**Test.** `test_account_that_holds_every_slot_does_not_lock_out_another` in `tests/api/test_capacity.py`, and
`tests/gateway/test_slots.py`. The reproduction on separate processes now passes.
