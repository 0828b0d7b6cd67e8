# Stop before the response's headers showed no cost

**Found by** a model-run test of the fixes to answers. The request had been charged 68 to 356.

**Cause.** The first token was written, and so charged, while its headers were still on their way. The page then has no request ID to look
up.

**Fix.** The page says that the cost is unknown, and gives its bound. Showing the figure would need an ID that the client chooses, which is
a new feature. Delaying Stop until the headers arrive would make the user pay for a prompt that is otherwise free.

**Cost.** None.

**Test.** `test_stop_before_the_headers_does_not_imply_that_the_request_was_free` in `tests/e2e/test_status_page.py`. The script asks for
the figure, which the page still cannot show; `test_stop_before_the_headers_shows_the_cost` is the expected failure.
