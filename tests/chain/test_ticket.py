import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from shardex.chain.ticket import REPLAY_WINDOW_SIZE, Ticket, TicketVerifier, seal_ticket
from shardex.errors import VerificationError
from shardex.model.job import Sampling

KEYS = [b"a" * 32, b"b" * 32]
TICKET = Ticket(b"t" * 16, "manifest", 3, 5, Sampling(), ["first", "second"], [1, 1], [True, False, True])
SEALED, MARKS = seal_ticket(TICKET, "gateway", KEYS)


def test_each_member_verifies_its_own_tag():
    tickets, marks = zip(
        *(TicketVerifier(key).verify_ticket(SEALED, index) for index, key in enumerate(KEYS)), strict=True
    )
    assert tickets == (TICKET, TICKET)
    expected = [TICKET.get_mark(MARKS[1], count) for count in (3, 4, 5)]
    assert [TICKET.get_mark(marks[0], count) ^ TICKET.get_mark(marks[1], count) for count in (3, 4, 5)] == expected
    assert len(set(expected)) == 3


def test_ticket_altered_by_an_upstream_member_is_refused():
    forged, _ = seal_ticket(replace(TICKET, max_token_count=9999), "gateway", KEYS[:1])
    with pytest.raises(VerificationError):
        TicketVerifier(KEYS[1]).verify_ticket(replace(forged, tags=forged.tags + SEALED.tags[16:]), 1)


@pytest.mark.parametrize("block_index", [0, 2, 1000])
def test_tag_of_another_block_is_refused(block_index):
    with pytest.raises(VerificationError):
        TicketVerifier(KEYS[1]).verify_ticket(SEALED, block_index)


@settings(derandomize=True)
@given(
    st.lists(st.integers(1, 8) | st.integers(REPLAY_WINDOW_SIZE - 2, REPLAY_WINDOW_SIZE + 8) | st.integers(1, 2**40))
)
def test_sequence_is_accepted_exactly_once_within_the_window(sequences):
    verifier, accepted = TicketVerifier(KEYS[0]), set()
    for sequence in sequences:
        if sequence in accepted or sequence <= max(accepted, default=0) - REPLAY_WINDOW_SIZE:
            with pytest.raises(VerificationError):
                verifier.consume_sequence(sequence)
        else:
            verifier.consume_sequence(sequence)
            accepted.add(sequence)
