# Prompts equal to those of transformers, at a bounded cost

The gateway read only `tokenizer.json` and four token names, so turn markers declared elsewhere gave 52 prompt tokens
instead of 21. `tests/api/test_tokenizer_differential.py` now compares each setting and template feature with
transformers. Its source showed two unexpected rules: `added_tokens_decoder` disables `special_tokens_map.json`, and
`add_bos_token` is ignored beside a `tokenizer.json`.

vLLM matches stop strings without special tokens, and transformers with them. The gateway stops on either match.

A trace function bounded a template's time but not its memory: one `ljust` call allocates gigabytes while it holds the
GIL. Intercepting operators also refused valid templates (`2 ** 3`). A worker process with `RLIMIT_DATA` and
`ITIMER_PROF` bounds both without a list of operations.

An all-zero state is admissible, because a zero embedding produces it and every backend computes it exactly. Other
states below `min_input_rms` stay inadmissible, because hardware differs on subnormal values.
