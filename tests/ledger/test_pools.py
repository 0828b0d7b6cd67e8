"""Writers with stale tables and late batches, each of which draws all that it may."""

import collections
import random

import pytest

from shardex.ledger.accounts import Account
from shardex.ledger.pools import PoolDraws, PoolTable, update_pools

ACCOUNT_ID = "account"


class Writer:
    def __init__(self, writer_id, sequence):
        self.writer_id, self.sequence = writer_id, sequence + 1
        self.draws = PoolDraws()
        self.draws.claim_sequence = self.sequence
        self.acknowledged_generation = self.reserved_credit = self.table_index = 0

    def append_batch(self):
        credit = self.draws.take_due_credit(ACCOUNT_ID, self.reserved_credit)
        self.sequence, self.acknowledged_generation = self.sequence + 1, self.draws.generation
        self.draws.add_logged_draws(self.sequence, {ACCOUNT_ID: credit} if credit else {})
        return credit


def run_schedule(seed, ignores_acknowledgements=False):
    generator, account, tables = random.Random(seed), Account(), [PoolTable()]
    writers, counts = [Writer("0", 0)], collections.Counter()
    for _ in range(4000):
        writer = generator.choice(writers)
        (action,) = generator.choices(["draw", "spend", "append", "read", "publish", "start"], [8, 2, 6, 4, 2, 0.1])
        if action == "draw" and writer.draws.draw_credit(ACCOUNT_ID, credit := generator.randrange(1, 60)):
            writer.reserved_credit += credit
            counts["draws"] += 1
        elif action == "spend":
            writer.draws.undo_draws(ACCOUNT_ID, generator.randrange(writer.reserved_credit // 4 + 1))
            writer.reserved_credit = 0
        elif action == "append":
            account.pool_credit -= writer.append_batch()
        elif action == "read":
            writer.table_index = generator.randrange(writer.table_index, len(tables))
            writer.draws.apply_table(tables[writer.table_index], writer.writer_id)
        elif action == "publish":
            account.pool_credit += 0 if account.has_pool else generator.randrange(3000)
            generations = [
                tables[-1].generation if ignores_acknowledgements else each.acknowledged_generation for each in writers
            ]
            sequences = {each.writer_id: each.sequence for each in writers}
            recalled_ids = [ACCOUNT_ID] * (generator.random() < 0.05)
            tables.append(update_pools(tables[-1], {ACCOUNT_ID: account}, sequences, min(generations), recalled_ids))
            counts["returns"] += not account.has_pool
        elif action == "start":
            writers.append(Writer(str(len(writers)), 0))
            if generator.random() < 0.7:  # The same writer's next incarnation.
                writers[-1] = Writer(writer.writer_id, writer.sequence)
                writers.remove(writer)
        unlogged_credit = sum(each.draws.unlogged_credits[ACCOUNT_ID] for each in writers)
        assert unlogged_credit <= account.pool_credit, "the pool is overdrawn"
    assert counts["draws"] > 100 and counts["returns"] > 5


@pytest.mark.parametrize("seed", range(20))
def test_no_pool_is_overdrawn(seed):
    run_schedule(seed)


def test_checker_detects_a_pool_that_returns_before_its_writers_know():
    with pytest.raises(AssertionError, match="overdrawn"):
        run_schedule(0, ignores_acknowledgements=True)
