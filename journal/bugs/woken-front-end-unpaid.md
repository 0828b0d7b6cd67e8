# A front end that crashes just after it has lost its scheduler leaves its last tokens unpaid

**Found by** the `takeovers` promise check: 3 positions. It is still open.

**Cause.** After a pause, the front end writes the tokens that it has received, and pays for them with a close. A crash before that close loses the count. The scheduler has drawn them, so they are checked.

**Why it stays.** It is [the gap between a write and its record](gateway-crash-mid-stream.md). Dropping those tokens instead would narrow it, but a continuation must start after all that any front end may have written. Recording them first would charge for tokens that a crash then leaves unsent.

**Test.** The expected failure `test_tokens_are_paid_if_their_front_end_crashes_before_its_close` in `tests/api/test_lost_links.py`.
