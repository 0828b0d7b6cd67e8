# An abandoned request that waited at its scheduler was charged

**Found by** a model-run test of the core. A client that had received no byte paid 4,156.

**Cause.** [The probe](abandoned-request-is-charged.md) preceded only the opening, and a request can wait after that too.

**Fix.** The probe now also precedes the first charge: a stream's first token, or a whole answer, if the client's machine has been silent for 2 s. After four unanswered probes the output is sent, because a client that is still there must not lose it.

**Cost.** One round trip to the client for such an answer. A client whose partition outlasts the 8 s of probes still pays.

**Test.** `test_client_that_left_while_its_request_waited_at_the_scheduler_pays_nothing` in `tests/api/test_ownership.py`.
