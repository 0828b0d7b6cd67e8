# Stop before the response's headers showed no cost

**Found by** a model-run test of the fixes to answers. The request had been charged 68 to 356.

**Cause.** The first token was written, and so charged, while its headers were still on their way. The page then has no request ID to look
up.

**Fix.** The page reads the account's net spending before it sends a message. After such a Stop, it shows the change, and names it as the
account's, since another client may use the same account. If the first read fails, it says that the cost is unknown.

**Rejected.** An ID that the client chooses is a new feature. Delaying Stop until the headers arrive would make the user pay for a prompt
that is otherwise free.

**Cost.** Each message of the page waits for one query of the balance, at most 1 s.

**Tests.** The two `test_stop_before_the_headers` tests in `tests/e2e/test_status_page.py`. The script passes.
