# Two requests that waited for credit closed their model

**Found by** the model-run test of the API's clients. While a stream at one gateway reserved an account's credit, two of
its requests waited for 8 s at another gateway, which refused 10 of 10 requests of other accounts.

**Cause.** A request was admitted before its credit was reserved, and admission counts the age of every admitted prompt
as the members' delay.

**Fix.** The engine reserves credit first. Until then a request holds no reservation, no load and no slot, and does not
count as demand for placement.

**Cost.** A request that lacks both credit and capacity gets 402 instead of 429, unless the gateway's own limit refuses
it before tokenization. A model's refusal follows an account's first withdrawal, and starts one task.

**Test.** `test_requests_that_wait_for_credit_hold_no_capacity` in `tests/api/test_capacity.py`. The reproduction on
separate processes now passes.
