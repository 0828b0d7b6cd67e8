import collections
import contextlib
import random

from shardex.gateway.scheduler.admission.slots import MAX_OVERCOMMIT_FACTOR, NoSlotError, SlotPool

SLOT_COUNT = 32


def fill_pool(pool, slots, account_id):
    with contextlib.suppress(NoSlotError):
        while True:
            stack = contextlib.ExitStack()
            stack.enter_context(pool.hold_slot(account_id))
            slots.append((account_id, stack))


def test_accounts_that_arrive_in_turn_cannot_exceed_the_bound():
    pool, slots = SlotPool(SLOT_COUNT, "requests"), []
    for index in range(100):
        fill_pool(pool, slots, str(index))
    assert len(slots) == MAX_OVERCOMMIT_FACTOR * SLOT_COUNT


def test_greedy_accounts_converge_to_equal_shares_of_the_slots():
    pool, slots, generator = SlotPool(SLOT_COUNT, "requests"), [], random.Random(0)
    for _ in range(1000):
        for account_id in "abcd":
            fill_pool(pool, slots, account_id)
        slots.pop(generator.randrange(len(slots)))[1].close()
    for account_id in "abcd":
        fill_pool(pool, slots, account_id)
    counts = collections.Counter(account_id for account_id, _ in slots)
    assert all(counts[account_id] >= SLOT_COUNT // 4 for account_id in "abcd")
    assert len(slots) <= SLOT_COUNT + 1  # An account may take a free slot just before the one whose share it is.
