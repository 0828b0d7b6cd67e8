# One account took every slot for replica-sampled requests

**Found by** a model's design review, and reproduced by a model-run test. One account's 256 long streams with a penalty
made a gateway refuse every `logprobs` request of another account, for every model.

**Cause and fix.** As for [full verification](full-verification-starves-other-accounts.md).

**Cost.** Up to 512 such requests per gateway instead of 256, while shares change.

**Test.** `test_account_that_holds_every_slot_does_not_lock_out_another` in `tests/api/test_capacity.py`. The
reproduction on separate processes now passes.
