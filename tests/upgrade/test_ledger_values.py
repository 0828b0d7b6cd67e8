"""Ledger values that commit 3452801 encoded, before a check recorded its later jobs.

Batch 1 has three requests, each with a drawn job and then one of `follower`, at 10 credits per job. Batch 2 resolves
the check of `convicted` and that of `fined`, and carries a second check of `convicted`.
"""

import io
from pathlib import Path

import msgspec
import pytest

from shardex.accounting.checkpoint import decode_books
from shardex.ledger.accounts import Funding
from shardex.ledger.batch import Batch
from shardex.ledger.books import Books
from shardex.ledger.conservation import check_conservation
from shardex.ledger.encoding import decode_value
from shardex.ledger.records import Outcome
from shardex.ledger.segment import RequestQuery, search_segment
from shardex.store.interface import Entry, Snapshot
from tests.ledger.builders import create_resolution

VALUES = msgspec.msgpack.decode(Path(__file__).with_name("ledger-3452801.msgpack").read_bytes())


def replay_batches():
    books = Books()
    for revision, encoded in enumerate(VALUES["batches"], 1):
        books.apply_batch(decode_value(encoded, Batch), "writer", revision, revision)
    return books


def load_checkpoint():
    entries = {key: Entry(value=value, revision=2) for key, value in VALUES["checkpoint"].items()}
    return decode_books(Snapshot(entries=entries, revision=2))


@pytest.mark.parametrize("load_books", [replay_batches, load_checkpoint])
def test_books_keep_their_balances_and_close_a_carried_check(load_books):
    books = load_books()
    (check,) = decode_value(VALUES["batches"][1], Batch).carried_checks
    closed = check.create_closed_check(create_resolution(check.job, Outcome.CONVICTED))
    books.apply_batch(Batch(closed_checks=[closed]), "writer", 3, 3)
    assert {
        member_id: (member.pending_credit, member.voided_credit, member.owed_credit)
        for member_id, member in books.members.items()
    } == {"convicted": (0, 20, 0), "fined": (0, 0, 250), "follower": (30, 0, 0)}
    assert check_conservation(books, {"requester": Funding(100, 100)}, 3).is_conserved


def test_pending_jobs_are_not_in_the_payer_index():
    books = load_checkpoint()
    books.start_recording_payments()
    assert not books.members["follower"].has_indexed_payers
    assert not books.members["convicted"].has_indexed_payers
    assert books.members["new"].has_indexed_payers


def test_segment_is_searchable():
    requests = search_segment(VALUES["segment_name"], io.BytesIO(VALUES["segment"]), RequestQuery(member_id="follower"))
    assert [[job.credit for job in request.record.jobs] for request in requests] == [[10, 10]] * 3
