# A failed Retry removed an exchange from the chat's history

**Found by** a model-run test of the page in Chromium. After a failed Retry, the model no longer got the earlier exchange, which the page still showed.

**Cause.** The history was reset to before that exchange whether or not a new answer came. Retry also skipped the form's validation, since its
button does not submit.

**Fix.** An exchange is superseded, on the page and in the history together, only once the new answer has text. Retry validates the token limit.

**Cost.** None.

**Test.** `test_failed_retry_keeps_the_exchange_and_retry_validates_the_form` in `tests/e2e/test_status_page.py`. The bug has no script.
