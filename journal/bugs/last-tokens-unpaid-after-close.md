# The last tokens of a resumed stream were not paid

**Found by** `stream_faults.py starve-gateway`, once lagging front ends closed their clients' connections. Three of about 150 interrupted streams lacked 1 to 3 positions.

**Cause.** A write to a closed connection was dropped and not counted, but the response still counted as flushed. If the output ended before the handler was cancelled, the front end closed the stream as delivered, with
the lower count. That fixed the charge, and the hold then replayed all tokens. A slow event loop widens that window, and a client that resets its connection could have opened it too.

**Fix.** A dropped write clears `is_flushed`. The output then cannot end, and the cancellation leaves the stream held.

**Test.** `test_last_tokens_that_meet_a_closed_connection_are_paid_once_they_are_replayed` in `tests/api/test_holds.py`.
