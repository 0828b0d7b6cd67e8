# Prompts that fit failed after a large holder had left

**Found by** a model-run test of partitions and memory limits. For 5 minutes, requests with a generous `max_tokens` got 503, or failed after 512 tokens.

**Cause.** A whole step was planned for the absent member, and found no route.

**Fix.** A step is planned for the present members. At their limit, a request waits only until the member has been absent for 45 s.

**Test.** `test_steps_fit_the_present_members_while_a_larger_one_is_absent` in `tests/gateway/test_growth.py`.
