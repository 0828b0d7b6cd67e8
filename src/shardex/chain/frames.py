"""Frames: the batches that cross a chain's edges, in columns.

A **step** is consecutive positions of one job. Prompts, tokens and drafts differ only in their number of rows and their
branch. A **frame** has one column for each field of its steps, and one matrix with the rows of all of them:

    ticket_ids   [a,   b,  c  ]
    positions    [130, 57, 0  ]
    sizes_bytes  [272, 272, 816]
    rows         a's row, b's row, then the three rows of c's prompt

`check_columns` checks only that the columns and the matrix fit together, and otherwise closes the link. Whether a step
continues its job is for the receiver to check, and a wrong one fails that job alone.
"""

import asyncio
import collections
import math
from collections.abc import Iterator, Sequence
from typing import Annotated

from msgspec import Meta
from msgspec.structs import astuple

from shardex.chain.layout import ChainLayout
from shardex.chain.messages import Commitments, Count, Step
from shardex.chain.ticket import SealedTicket, TicketId
from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError
from shardex.transport.connection import Connection
from shardex.transport.messages import Message, Priority

# In multiplications: waking a member, and receiving, committing and sending a frame. See journal/frames.md.
HOP_COST = 32_000_000
MAX_FRAME_STEP_COUNT = 256
MAX_MATRIX_SIZE_BYTES = 1 << 20  # A sender exceeds this only with a frame of one step.
_PRIORITIES = Priority.DECODE, Priority.PREFILL  # By `is_prefill`.
_COLUMN = Meta(min_length=1, max_length=MAX_FRAME_STEP_COUNT)


class Frame(Message, gc=False):
    """The columns from `ticket_ids` on are the fields of `Step`."""

    edge_index: Count
    sent_at_s: Annotated[float, Meta(ge=0, le=1e12)]  # On the sender's monotonic clock.
    rows: bytes
    sizes_bytes: Annotated[Sequence[Count], _COLUMN]
    ticket_ids: Annotated[Sequence[TicketId], _COLUMN]
    positions: Annotated[Sequence[Count], _COLUMN]
    digests: Annotated[Sequence[Commitments], _COLUMN]
    tags: Annotated[Sequence[Commitments], _COLUMN]
    tickets: Annotated[Sequence[SealedTicket | None], _COLUMN]
    branches: Annotated[Sequence[Count], _COLUMN]
    rollback_tags: Annotated[Sequence[Commitments], _COLUMN]
    job_counts: Annotated[Sequence[Count], _COLUMN]
    stops_drafts: Annotated[Sequence[bool], _COLUMN]


def create_frame(edge_index: int, steps: Sequence[Step]) -> Frame:
    ticket_ids, positions, payloads, *columns = zip(*map(astuple, steps), strict=True)
    sizes_bytes = list(map(len, payloads))
    return Frame(edge_index, get_monotonic_s(), b"".join(payloads), sizes_bytes, ticket_ids, positions, *columns)


def check_columns(frame: Frame) -> None:
    """Raise ProtocolError if the columns differ in length, or do not divide the matrix."""
    lengths = set(map(len, astuple(frame)[3:]))
    if len(lengths) > 1 or sum(frame.sizes_bytes) != len(frame.rows):
        raise ProtocolError(
            f"a frame has columns of lengths {sorted(lengths)}, and {len(frame.rows)} bytes of rows "
            f"for sizes_bytes that add up to {sum(frame.sizes_bytes)}"
        )


def list_steps(frame: Frame) -> list[Step]:
    """Raise like `check_columns`."""
    check_columns(frame)
    (_, _, rows, sizes_bytes, ticket_ids, positions, *columns), offset = astuple(frame), 0
    payloads = [rows[offset : (offset := offset + size_bytes)] for size_bytes in sizes_bytes]
    return list(map(Step, ticket_ids, positions, payloads, *columns))


def has_whole_rows(frame: Frame, row_size_bytes: int) -> bool:
    """Return whether each step starts and ends with a row of the matrix, so that a check of the matrix covers it."""
    return math.gcd(*frame.sizes_bytes) % row_size_bytes == 0


def is_cheap_prompt(layout: ChainLayout, block_index: int, position: int, token_count: int) -> bool:
    """Return whether a prompt that is one step costs less than a hop, and so shares a frame and a pass with streams."""
    return layout.compute_step_cost(block_index, position, token_count) <= HOP_COST


class FrameOutbox:
    """Collects steps into one frame per connection, edge and priority, and writes to each connection once.

    Order is kept only within a priority, so all steps of one prompt must have the same `is_prefill`.
    """

    def __init__(self) -> None:
        self._steps = collections.defaultdict[tuple[Connection, int, bool], list[Step]](list)
        self._is_flush_due = False
        self._loop = asyncio.get_running_loop()

    def begin_batch(self) -> None:
        """Declare that the caller will `flush` before it returns to the event loop, which saves an iteration."""
        self._is_flush_due = True

    def add_step(self, connection: Connection, edge_index: int, step: Step, is_prefill: bool) -> None:
        """Send `step` at the next `flush`, or else in the next event loop iteration."""
        if not self._is_flush_due:
            self._is_flush_due = True
            self._loop.call_soon(self.flush)
        self._steps[connection, edge_index, is_prefill].append(step)

    def flush(self) -> None:
        batches, self._steps, self._is_flush_due = self._steps, collections.defaultdict(list), False
        for (connection, edge_index, is_prefill), steps in batches.items():
            frame = create_frame(edge_index, steps)
            if len(steps) <= MAX_FRAME_STEP_COUNT and len(frame.rows) <= MAX_MATRIX_SIZE_BYTES:
                connection.queue_message(frame, _PRIORITIES[is_prefill])
                continue
            for part in _divide_steps(steps):
                connection.queue_message(create_frame(edge_index, part), _PRIORITIES[is_prefill])
        for connection, _, _ in batches:
            connection.flush()


def _divide_steps(steps: list[Step]) -> Iterator[list[Step]]:
    start = size_bytes = 0
    for index, step in enumerate(steps):
        size_bytes += len(step.payload)
        if index > start and (index - start == MAX_FRAME_STEP_COUNT or size_bytes > MAX_MATRIX_SIZE_BYTES):
            yield steps[start:index]
            start, size_bytes = index, len(step.payload)
    yield steps[start:]
