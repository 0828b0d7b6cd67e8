"""The last edges of ended attempts on mixtures of experts, so that a member uploads the trace of a prefix only once.

A copy replaces only the upload. The member still hashes and spools its whole trace, and its commitment verifies only if
the copy has the same bytes.
"""

import collections
from collections.abc import Iterator
from typing import NamedTuple

from shardex.chain.ticket import Ticket
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.routing.prefixes import Prefix
from shardex.model.job import TOKEN_SIZE_BYTES, TRACE_PART_SIZE_BYTES, get_trace_size_bytes
from shardex.transport.file_buffer import FileBuffer

MAX_RETAINED_EDGE_COUNT = 128  # Each has an open file, and a tail in memory.
MAX_RETAINED_SIZE_BYTES = 256 << 20


class TraceCopy(NamedTuple):
    """The first `size_bytes` of a trace, in the `edge` of an earlier attempt with `prompt_token_count`."""

    edge: FileBuffer
    prompt_token_count: int
    size_bytes: int

    def iterate_parts(self, model: Model) -> Iterator[bytes]:
        """Yield that attempt's trace, and then the choices in its rows. Each part reads about TRACE_PART_SIZE_BYTES."""
        offset = min(self.size_bytes, get_trace_size_bytes(model.manifest.content, self.prompt_token_count))
        for start in range(0, offset, TRACE_PART_SIZE_BYTES):
            yield self.edge[start : min(offset, start + TRACE_PART_SIZE_BYTES)]
        row_size_bytes, missing_bytes = model.layout.row_sizes_bytes[-1], self.size_bytes - offset
        choices_size_bytes = get_trace_size_bytes(model.manifest.content, 2)
        stride = (TRACE_PART_SIZE_BYTES // row_size_bytes + 1) * row_size_bytes
        for start in range(offset, offset + -(-missing_bytes // choices_size_bytes) * row_size_bytes, stride):
            rows = self.edge[start : start + stride]
            stops = range(row_size_bytes - TOKEN_SIZE_BYTES, len(rows), row_size_bytes)
            part = b"".join([rows[stop - choices_size_bytes : stop] for stop in stops])[:missing_bytes]
            missing_bytes -= len(part)
            yield part


class _RetainedEdge(NamedTuple):
    edge: FileBuffer
    member_id: str
    prompt_token_count: int
    token_count: int


def _compute_copy_size_bytes(model: Model, token_count: int) -> int:
    """Return the size of the whole parts in the trace of `token_count` cached positions; 0 without experts."""
    size_bytes = get_trace_size_bytes(model.manifest.content, token_count + 1)
    return size_bytes - size_bytes % TRACE_PART_SIZE_BYTES


class RetainedTraces:
    """Keeps the most recently used edges. An evicted one only costs an upload."""

    def __init__(self) -> None:
        self._edges = collections.OrderedDict[bytes, _RetainedEdge]()  # By ticket ID.
        self._size_bytes = 0

    def add_edge(self, model: Model, ticket: Ticket, edge: FileBuffer, token_count: int) -> None:
        """`edge` is the last edge of `ticket`, which has ended with `token_count` committed positions."""
        if not _compute_copy_size_bytes(model, token_count) or len(edge) > MAX_RETAINED_SIZE_BYTES:
            return
        retained = _RetainedEdge(edge, ticket.member_ids[-1], ticket.prompt_token_count, token_count)
        self._edges[ticket.ticket_id] = retained
        self._size_bytes += len(edge)
        while len(self._edges) > MAX_RETAINED_EDGE_COUNT or self._size_bytes > MAX_RETAINED_SIZE_BYTES:
            self._size_bytes -= len(self._edges.popitem(last=False)[1].edge)

    def find_copy(self, model: Model, prefix: Prefix) -> TraceCopy | None:
        """A replacement of the last member has its own choices, so it gets no copy."""
        retained = self._edges.get(prefix.ticket_id)
        if retained is None or retained.member_id != prefix.members[-1].member_id:
            return None
        self._edges.move_to_end(prefix.ticket_id)
        size_bytes = _compute_copy_size_bytes(model, min(prefix.token_count, retained.token_count))
        return TraceCopy(retained.edge, retained.prompt_token_count, size_bytes) if size_bytes else None
