# With Phi-4-mini's template, tools never reached the prompt

**Found by** a model-run test of clients. A request with `tools` got 200, and its prompt had none.

**Cause.** That template reads `tools` as a key of the system message, and the gateway looked only for the word.

**Fix.** The gateway asks Jinja whether the template reads the variable. If not, the request gets 400.

**Cost.** A second compilation of the template, once per worker.

**Test.** `test_template_that_does_not_read_tools_refuses_them` in `tests/api/test_tokenizer_differential.py`. The script on real processes passes.
