# A published tokenizer stalled the gateway

**Found by** the model-run test of members' and publishers' input. A normalizer of repeated `Replace` steps stopped all
answers for 36 s, or took 2.2 GiB.

**Cause.** Loading held the GIL, short prompts were encoded on the event loop, and neither had a limit.

**Fix.** `IsolatedTokenizer` loads and runs each distinct tokenizer, with its chat template, in its own `WorkerPool`.
`publish` loads it under the same limits. The gateway keeps only the tokens' spellings and the decoder, since it decodes
every token; a decoder with a regular expression or an expanding `Replace`, and a token above 1,024 characters, are
refused. A gateway loads one tokenizer per publisher at a time.

**Cost.** Two to five processes per tokenizer, which share its pages; their memory is outside `max_memory_bytes`.
Loading took 0.45 s for SmolLM2 and 1.8 s for XLM-R's 250,000 tokens. A short prompt takes about 1 ms, and 2,000
concurrent ones of one account took 0.06 s, because calls are batched. A prompt of 1 MiB took at most 2.8 s of its 5 s.

With the tests' scripted engine and 100 concurrent one-token requests of one account, client and server on one event
loop, three runs gave 1,795 to 2,174 text completions/s, against 2,251 to 2,765 at e11171c. Chats rose from 814 to 1,018
per second to 1,581 to 1,713.

**Tried.** Deriving the skipped tokens from their `special` flag differed from transformers: the library keeps skipping
a token that is declared again as not special. The table now asks the library.

**Test.** `test_expanding_normalizer_is_limited` and `test_tokenizer_that_is_slow_to_decode_is_refused` in
`tests/api/test_isolation.py`. The reproduction on separate processes now passes.
