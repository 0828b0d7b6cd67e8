"""Tickets: a gateway's order to run one request along one route.

A ticket travels with the first step, so starting a job costs no message of its own. Each member authenticates
it with the key that the gateway sent over their connection, which costs 1 µs where a signature costs 50.

The same keyed hash yields the **job key**, with which the member authenticates its commitments.
"""

import hmac
from collections.abc import Iterable
from typing import Annotated

import msgspec
from blake3 import blake3
from msgspec import Meta, Struct

from shardex.errors import VerificationError
from shardex.ledger.receipt import Receipt
from shardex.model.job import Sampling

SESSION_KEY_SIZE_BYTES = 32
REPLAY_WINDOW_SIZE = 4096
_WINDOW_MASK = (1 << REPLAY_WINDOW_SIZE) - 1
_TAG_SIZE_BYTES = 16
_JOB_KEY_SIZE_BYTES = 32
_MAX_TICKET_SIZE_BYTES = 32768

TicketId = Annotated[bytes, Meta(max_length=16)]


class Ticket(Struct, frozen=True, array_like=True):
    ticket_id: bytes
    manifest_id: str
    prompt_token_count: int
    max_token_count: int  # The job ends by itself after this many positions.
    sampling: Sampling
    member_ids: list[str]  # By block index.
    sequences: list[int]  # By block index; each counts the tickets of one session.
    relayed_edges: list[bool]  # By edge index. The first and last edges end at the gateway, so they are True.
    batch_interval_s: float = 0.0  # The longest time between the frames of a paced route; 0 if it is not paced.
    # Draft positions that the gateway may roll back in all. If not 0, the job is speculative and only EndJob ends it.
    max_rejected_count: int = 0
    is_retained: bool = False  # The members keep their KV caches after the job, for a later one to extend.
    # The job starts after this many positions, which the members retained under `prefix_ticket_id`.
    cached_token_count: int = 0
    prefix_ticket_id: bytes = b""
    first_token_timeout_s: float = 0.0  # From the job's start. Members run the prompt with the earliest deadline.
    max_decode_wait_s: float = 0.0  # How long a member may compute prompts while a decode step of this job waits.
    prefix_digests: tuple[bytes, ...] = ()  # Of a resumed ticket: the last ones of `prefix_ticket_id`, by edge index.
    # The job starts with a reservation for this many positions fewer than `max_token_count`; see `ExtendJob`.
    unreserved_token_count: int = 0
    # The gateway copies this much of the trace, in whole parts, from the last edge of `prefix_ticket_id`. A last member
    # that had to rebuild those positions replaces the copy: it sends the whole trace, whose first step has position 0.
    copied_trace_size_bytes: int = 0

    @property
    def reserved_token_count(self) -> int:
        return self.max_token_count - self.unreserved_token_count

    @property
    def is_resumed(self) -> bool:
        """Whether the job continues the failed `prefix_ticket_id`. A member without that prefix rebuilds it."""
        return bool(self.prefix_digests)

    def create_receipt(self, block_index: int, token_count: int, input_digest: bytes, output_digest: bytes) -> Receipt:
        return Receipt(
            self.ticket_id,
            self.manifest_id,
            block_index,
            self.member_ids[block_index],
            token_count,
            min(self.prompt_token_count, token_count),
            self.sampling,
            input_digest,
            output_digest,
            self.ticket_id,
            self.prefix_digests[block_index] + self.prefix_ticket_id if self.prefix_digests else b"",
        )


class SealedTicket(Struct, frozen=True, array_like=True, gc=False):
    """A ticket and one authentication tag per block; not yet verified."""

    gateway_id: Annotated[str, Meta(max_length=64)]
    payload: Annotated[bytes, Meta(max_length=_MAX_TICKET_SIZE_BYTES)]
    tags: Annotated[bytes, Meta(max_length=_MAX_TICKET_SIZE_BYTES)]


_encoder = msgspec.msgpack.Encoder()
_decoder = msgspec.msgpack.Decoder(Ticket)


def seal_ticket(ticket: Ticket, gateway_id: str, session_keys: Iterable[bytes]) -> tuple[SealedTicket, list[bytes]]:
    """Return the sealed ticket and each block's job key."""
    payload = _encoder.encode(ticket)
    digests = [blake3(payload, key=key).digest(_TAG_SIZE_BYTES + _JOB_KEY_SIZE_BYTES) for key in session_keys]
    tags = b"".join([digest[:_TAG_SIZE_BYTES] for digest in digests])
    return SealedTicket(gateway_id, payload, tags), [digest[_TAG_SIZE_BYTES:] for digest in digests]


class TicketVerifier:
    """A member's side of one session with one gateway. It accepts each ticket once."""

    def __init__(self, session_key: bytes) -> None:
        self._session_key = session_key
        self._highest_sequence = 0
        self._seen_mask = 0  # Bit `i` is set if sequence `highest - i` was accepted.

    def verify_ticket(self, sealed: SealedTicket, block_index: int) -> tuple[Ticket, bytes]:
        """Return the ticket and this member's job key."""
        digest = blake3(sealed.payload, key=self._session_key).digest(_TAG_SIZE_BYTES + _JOB_KEY_SIZE_BYTES)
        tag = sealed.tags[block_index * _TAG_SIZE_BYTES : (block_index + 1) * _TAG_SIZE_BYTES]
        if not hmac.compare_digest(tag, digest[:_TAG_SIZE_BYTES]):
            raise VerificationError(f"invalid ticket tag for block_index={block_index}")
        return _decoder.decode(sealed.payload), digest[_TAG_SIZE_BYTES:]

    def consume_sequence(self, sequence: int) -> None:
        """Raise VerificationError if `sequence` was consumed before, or is too old to tell."""
        age = self._highest_sequence - sequence
        if age < 0:
            self._highest_sequence = sequence
            self._seen_mask = (self._seen_mask << min(-age, REPLAY_WINDOW_SIZE) | 1) & _WINDOW_MASK
        elif age >= REPLAY_WINDOW_SIZE or self._seen_mask >> age & 1:
            raise VerificationError(f"replayed ticket with sequence={sequence}")
        else:
            self._seen_mask |= 1 << age
