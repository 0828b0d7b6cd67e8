# A stream that resumed from before its continuation was paid twice

**Found by** a model-run test of recorded histories under faults. An answer of 2,016 credit cost 2,864 or more. It is the likeliest cause of the [position that was paid twice](two-continuations-pay-one-position.md) at full size.

**Cause.** The client's event ID named the first scheduler, which still had the first part. Only the client was told of the continuation, and it had not read that.

**Fix.** The [ownership rule](../ownership.md): a continuation ends the earlier part in the store, and nobody can attach to that afterwards.

**Test.** `test_hold_of_an_earlier_part_is_not_attached_to` in `tests/api/test_holds.py`, and `tests/gateway/test_credit_schedules.py`.
