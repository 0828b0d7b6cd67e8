import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from shardex.chain.ticket import REPLAY_WINDOW_SIZE, Ticket, TicketVerifier, seal_ticket
from shardex.errors import VerificationError
from shardex.model.job import Sampling

KEYS = [b"a" * 32, b"b" * 32]
TICKET = Ticket(b"t" * 16, "manifest", 3, 5, Sampling(), ["first", "second"], [1, 1], [True, False, True])
SEALED, JOB_KEYS = seal_ticket(TICKET, "gateway", KEYS)


def test_each_member_verifies_its_own_tag():
    results = [TicketVerifier(key).verify_ticket(SEALED, index) for index, key in enumerate(KEYS)]
    assert results == [(TICKET, job_key) for job_key in JOB_KEYS]


def test_job_keys_are_distinct_and_not_in_the_sealed_ticket():
    _, other_keys = seal_ticket(replace(TICKET, ticket_id=b"u" * 16), "gateway", KEYS)
    assert len({*JOB_KEYS, *other_keys}) == 4
    assert not any(job_key[:8] in SEALED.tags + SEALED.payload for job_key in JOB_KEYS)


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
