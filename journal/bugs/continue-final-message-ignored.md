# `continue_final_message` was ignored

**Found by** the model-run test of the API's clients. In `chat_template_kwargs` it got status 200, a closed assistant
turn and an empty reply.

**Cause.** transformers takes it as an option, and the gateway passed it to the template as a variable.

**Fix.** Each option of `apply_chat_template` that changes the prompt gets 400 by name, unless it is false or null.

**Cost.** Such requests are refused.

**Test.** `test_option_of_transformers_is_refused` in `tests/api/test_chat_formats.py`. The reproduction on separate
processes now passes.
