# One schema killed a gateway

**Found by** the model-run test of the API's clients. A valid schema with a chain of 1,500 `$ref`s, from a key with no
credit, ended the gateway with SIGSEGV.

**Cause.** llguidance recurses once per reference, and ran on a thread of the gateway.

**Fix.** Schemas and masks run in a `WorkerPool`. Its server process indexes the vocabulary once and forks workers,
whose CPU time and memory the kernel limits. A crash gives 400 to that call, and costs the others one fork. Every call
carries its grammar and tokens, so any worker can answer it, and a worker's matchers are only a cache. Chat templates
and tokenizers use the same pool class.

**Cost.** One server and up to four workers per vocabulary in use. A mask takes a round trip to a worker: about 0.3 ms
in all for a small schema on SmolLM2. A schema that needs more than 2 s to compile gets 400: one object with 2,000
optional properties took 0.4 s, 5,000 required ones 0.4 s, and 5,000 optional ones are refused.

**Tried.** Not built: a trial compilation in a worker, with masks in the gateway. It would have left the masks
unbounded.

**Test.** `test_deep_reference_chain_gets_400` in `tests/api/test_isolation.py`, and `tests/model/test_worker_pool.py`.
The reproduction on separate processes now passes.
