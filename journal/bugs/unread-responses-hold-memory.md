# Unread responses stayed in memory

**Found by** the model-run test of the design review's leads. One account read only the headers of 16 responses. The
gateway grew past its memory limit, and still held them after 135 s.

**Cause.** aiohttp wrote a buffered response after the handler had released the account's limits, and without a timeout.
A stream's last events had no timeout either.

**Fix.** The handler writes a body above 16 KiB itself, in parts, and resets the connection after 120 s without
progress. Until then the body counts against the account's 128 MiB, beyond which its new requests get 429.

**Cost.** A client that pauses for 120 s loses a response that it paid for. Requests that were already admitted can take
an account past 128 MiB, since their answers must be delivered.

**Test.** `test_unread_response_counts_until_it_is_read_or_times_out` in `tests/api/test_access.py`. The reproduction on
separate processes now passes.
