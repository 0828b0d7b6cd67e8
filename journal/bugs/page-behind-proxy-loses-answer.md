# Behind the proxy, the status page lost its answer with its scheduler

**Found by** a model-run test of the page in a browser. With two gateways, killing the scheduler ended about every second answer with `hold_not_found`.

**Cause.** A client that sends its own `Shardex-Hold` resumes by itself, so `shardex proxy` adds no `Shardex-Redirect`. It also dropped the client's, so one gateway could be both halves of the stream.

**Fix.** The proxy forwards that header of such a client, which gets the 421. It selects a gateway again for the next try.

**Cost.** One round trip per 421.

**Test.** `test_client_that_resumes_by_itself_is_redirected_from_its_scheduler` in `tests/api/test_proxy.py`.
