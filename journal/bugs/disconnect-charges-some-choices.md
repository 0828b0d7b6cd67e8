# A disconnect between two choices' commits charged one of them

**Found by** a model-run test of suspected losses: 6,008 of 12,016 was charged, and the client received nothing.

**Cause.** Each choice has a record of its own, and a disconnect could withdraw only those that were not yet in a transaction.

**Fix.** All are provisional until the body is handed to the connection, and then share one result. `disconnect-during-commit.md` has the
design and its cost.

**Test.** `test_disconnect_between_the_commits_of_two_choices_costs_nothing` in `tests/api/test_billing.py` forces the order. The script on
real processes passes: seven disconnects, no charge.
