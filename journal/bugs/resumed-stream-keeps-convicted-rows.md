# A resumed stream kept a convicted member's rows in its caches

**Found by** a model-run test of clients' histories, from reading, and shown with a unit test only. A member left a stream, the failover resumed its job, and the member
was then convicted. The later blocks' KV caches still came from its outputs, so every further token could be wrong.

**Cause.** A conviction ended, and kept from being resumed, only the attempts that had the member in their own route.

**Fix.** A resumed attempt remembers the members of all attempts that it inherits from. The conviction of one ends it, and every block then recomputes from the tokens.

**Cost.** One recomputation per such stream. Tokens that were already sent stay in its context, and the request stays `tainted`.

**Test.** `test_conviction_of_a_predecessor_ends_the_attempts_that_inherited_its_rows` in `tests/gateway/test_resumption.py`.
