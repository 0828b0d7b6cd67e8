# A system message's `tools` did not reach the template

**Found by** a model-run test of the clients. With Phi-4-mini's template, the prompt had 30 tokens instead of 71.

**Cause.** A message's unknown fields are ignored, and this is [that template's only way](phi-template-drops-tools.md) to take tools.

**Fix.** The field is passed on.

**Cost.** None.

**Test.** `test_tools_of_a_system_message_reach_the_template` in `tests/api/test_parameters.py`. The script on real processes passes.
