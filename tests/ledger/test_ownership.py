import pytest

from shardex.ledger.ownership import Part, add_part, attach_frontend, create_ownership, raise_paid_count


@pytest.mark.parametrize(
    ("owner_id", "start_count", "opening_count", "is_added"),
    [(b"new", 100, 1, True), (b"old", 100, 1, False), (b"new", 99, 1, False), (b"new", 100, 0, False)],
    ids=["the owner", "an earlier owner", "before the paid position", "a delayed opening"],
)
def test_only_the_owner_continues_and_only_after_every_paid_token(owner_id, start_count, opening_count, is_added):
    ownership = attach_frontend(create_ownership("first", b"old", "scheduler"), "first", b"new", has_receipts=True)
    ownership = raise_paid_count(ownership, "first", 100)
    result = add_part(ownership, Part("second", "other", start_count, owner_id), opening_count)
    assert result.is_last_part("second") == is_added
    assert result.get_end_count("first") == 100
