# SQLite before 3.35 accepted no write

**Found by** a model-run test of the operator's tools, with SQLite 3.34.0 preloaded: `near "RETURNING": syntax error`.

**Cause.** The revision was incremented with `RETURNING`. A transaction of over 333 puts also exceeded the 999 parameters that SQLite allows before 3.32.

**Fix.** It reads the revision, which it must verify anyway, and then writes it. Statements take at most 249 rows.

**Cost.** One more statement per transaction.

**Test.** `test_statements_suit_sqlite_before_3_32`, which applies the old limit to the installed library.
