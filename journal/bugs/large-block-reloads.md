# A replica reloads a large block while its other holder has it loaded

**Open.** **Found by** the [measurement of large blocks](../large-blocks.md), where checks waited 79 to 99 s. Reproduced on the virtual clock, with the real gateway client and judge queue and a
simulated pool of one block: 8 checks of two blocks caused 7 loads on one replica, although the other had one of those blocks loaded.

**Cause.** A gateway ranks holders by failures and backlog. It does not know their loaded blocks, and a large block's timeout outlasts its loading.

**Left to try.** Add the loaded blocks to `JudgeStatus`, and rank by them after the backlog. One of the holders must still get a block that neither has loaded, so it also needs a measurement at real size.

**Test.** `test_check_goes_to_the_holder_that_has_its_large_block_loaded` in `tests/gateway/test_replica_overload.py`, an expected failure.
