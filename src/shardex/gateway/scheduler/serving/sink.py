"""The scheduler's end of a token stream.

- Only the tokens that the front end acknowledges are charged, and its close fixes their number.
- A front end that never closes is charged up to its last acknowledgement. Whether it sent a buffered output is then
  unknown, unless the result never left.
- The front end finds stop strings, so the generation may run past one. Those tokens are drawn, but not paid.
"""

import asyncio
import itertools
import math
from collections.abc import Callable
from typing import Protocol

from shardex.chain.ticket import Ticket
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.streams import messages
from shardex.gateway.streams.states import SCHEDULER_TRANSITIONS, Event, SchedulerState, StateMachine
from shardex.ledger.records import RequestRecord
from shardex.model.selection import SelectedToken
from shardex.transport.messages import create_failure

MAX_UNSENT_TOKEN_COUNT = 2048  # It bounds the front end's queue, and the members' unpaid work for a slow client.
_PROGRESS_QUERY_ID = 0


class Outbox(Protocol):
    def add_token(self, stream_id: int, token_id: int, edge_digests: bytes, spare_s: float) -> None:
        """`spare_s` is the time until the token's deadline. If it is 0, the token is sent at once."""

    def send(self, message: messages.StreamMessage) -> bool:
        """Send `message` after its stream's tokens. Return False if it certainly does not arrive."""


class MessageSink:
    """The `OutputSink` of one generation. It also gets the masks of a grammar, which need the front end's tokenizer."""

    def __init__(self, opening: messages.OpenStream, request_id: str, process_id: bytes, outbox: Outbox) -> None:
        loop = asyncio.get_running_loop()
        self.machine = StateMachine(SCHEDULER_TRANSITIONS, SchedulerState.GENERATING)
        self.stream_id = opening.stream_id
        self.is_buffered = opening.is_buffered
        self.is_local = False
        self.spare_s = math.inf
        self.sent_count = self.released_count = self.output_count = 0
        self.has_convicted_tokens: Callable[[], bool] | None = None
        self.is_ready = asyncio.Event() if self.is_buffered else None
        self.is_sent: asyncio.Future[bool | None] = loop.create_future()
        self.selected_tokens: dict[int, SelectedToken] | None = None  # The selector's, if it has log probabilities.
        self.on_end: Callable[[], None] | None = None
        self.cancel_generation: Callable[[], object] | None = None
        self.request_id = request_id
        self._process_id = process_id
        self._outbox = outbox
        self._prompt_token_count = len(opening.prompt_token_ids)
        self._stop_token_ids = frozenset(opening.stop_token_ids)
        self._may_withhold_tokens = opening.may_withhold_tokens
        self._token_count = self._written_count = self._discard_count = 0
        self.earlier_records: asyncio.Event | None = None
        if continuation := opening.continuation:
            self.earlier_records = None if continuation.is_recorded else asyncio.Event()
            self._token_count = self._written_count = self.sent_count = len(continuation.token_ids)
            self.released_count = continuation.released_count
        self._is_stopped = self._is_withholding_calls = self._is_result_sent = self._has_sent_tokens = False
        self._can_discard_tokens = True
        self._error: ShardexError | None = None
        self._failure_record: RequestRecord | None = None
        self._query_ids = itertools.count(_PROGRESS_QUERY_ID + 1)
        self._replies: dict[int, asyncio.Future[messages.StreamMessage | None]] = {}  # By query ID.
        # A mask is requested with the token before it, so its round trip overlaps with the members' step.
        prefetches_masks = opening.selector and opening.selector.is_constrained and not opening.is_fully_verified
        self._max_prefetched_count = opening.max_tokens - 1 if prefetches_masks else 0
        self._masked_ids: list[int] | None = None  # The output before the latest mask.
        self._prefetched_mask: asyncio.Future[messages.StreamMessage | None] | None = None

    @property
    def is_done(self) -> bool:
        return self.machine.state is SchedulerState.DONE

    def report_start(self) -> None:
        self._send(Event.START, messages.StreamStarted(self.stream_id, self.request_id, self._process_id))

    def start_attempt(self, ticket: Ticket) -> None:
        if not self.is_buffered:
            self._send(Event.OUTPUT, messages.AttemptStarted(self.stream_id, ticket))

    def add_token(self, token_id: int, edge_digests: bytes = b"") -> bool:
        if not (self._may_withhold_tokens or self.is_buffered):
            self.released_count += 1
        if self._is_stopped:
            return False
        if not self.machine.accepts_event(Event.OUTPUT):
            return True  # The generation is being cancelled, and must not succeed.
        may_complete_call = self._may_withhold_tokens and not self._is_withholding_calls
        if may_complete_call and self.has_convicted_tokens and self.has_convicted_tokens():
            self._is_withholding_calls = True
            self._outbox.send(messages.WithholdCalls(self.stream_id))
        if self.selected_tokens is not None and not self.is_buffered:
            position = self._prompt_token_count + self._token_count
            self._outbox.send(messages.SelectedTokens(self.stream_id, {position: self.selected_tokens[position]}))
        spare_s, self._has_sent_tokens = self.spare_s if self._has_sent_tokens else 0.0, True
        self._outbox.add_token(self.stream_id, token_id, b"" if self.is_buffered else edge_digests, spare_s)
        self._token_count += 1
        if self._token_count - self._written_count >= MAX_UNSENT_TOKEN_COUNT and not self.is_buffered:
            self.abort(UnavailableError(f"the client has not read the last {MAX_UNSENT_TOKEN_COUNT} tokens"))
            return False
        if token_id in self._stop_token_ids:
            return False
        if self._masked_ids is not None and self._token_count <= self._max_prefetched_count:
            self._masked_ids.append(token_id)
            self._prefetched_mask = self._query_mask(self._masked_ids)
        return True

    async def update_progress(self) -> None:
        if self._may_withhold_tokens:
            await self._query_progress(False)

    def can_discard_tokens(self) -> bool:
        return self._can_discard_tokens

    def discard_tokens(self, kept_count: int = 0) -> None:
        self._discard_count += 1
        self._token_count, self._is_stopped, self._is_withholding_calls = kept_count, False, False
        self._send(Event.OUTPUT, messages.DiscardTokens(self.stream_id, kept_count))

    async def compute_mask(self, output_ids: list[int]) -> bytes:
        prefetched = self._prefetched_mask if output_ids == self._masked_ids else None
        self._masked_ids, self._prefetched_mask = list(output_ids), None
        reply = await (prefetched or self._query_mask(output_ids))
        if not isinstance(reply, messages.TokenMask):
            raise self._get_error()
        return reply.mask

    async def end_output(self, is_rejected: Callable[[], bool]) -> bool:
        if self._may_withhold_tokens:
            if not await self._query_progress(True):
                raise self._get_error()
            if is_rejected():
                return False
        elif self._error:
            raise self._error
        if self.selected_tokens is not None and self.is_buffered:
            self._send(Event.OUTPUT, messages.SelectedTokens(self.stream_id, self.selected_tokens))
        self._send(Event.END, messages.EndOutput(self.stream_id, True))
        if self.on_end:
            self.on_end()
        return True

    def watch_sent_count(self) -> asyncio.Future[bool | None] | None:
        if self.is_buffered or self.is_sent.done() or not self._has_sent_tokens:
            return None
        self._send(Event.END, messages.EndOutput(self.stream_id, False))
        return self.is_sent

    def abort(self, error: ShardexError) -> None:
        if not self._error:
            self._error = error
            self._send(Event.ABORT, messages.AbortStream(self.stream_id, create_failure(0, error)))
        self._cancel_queries()

    def report_failure(self, record: RequestRecord | None) -> None:
        self._failure_record = record
        if record and not self.machine.accepts_event(Event.RESULT):
            self._outbox.send(messages.StreamRecorded(self.stream_id, record))

    def report_result(self, result: RequestRecord | ShardexError, kind: messages.FailureKind) -> None:
        if isinstance(result, RequestRecord):
            self._is_result_sent = self._send(
                Event.RESULT, messages.StreamResult(self.stream_id, self.request_id, result)
            )
        else:
            failure = create_failure(0, result)
            self._send(
                Event.RESULT,
                messages.StreamResult(self.stream_id, self.request_id, self._failure_record, failure, kind),
            )
        self.on_end = self.cancel_generation = None
        if not (self._is_result_sent or (self._has_sent_tokens and not self.is_buffered)):
            self._close(False)  # The front end has nothing that it could deliver.

    def acknowledge_tokens(self, written_count: int, sent_count: int, released_count: int) -> None:
        if self.machine.accepts_event(Event.CLOSE):
            self._written_count = written_count
            self.sent_count = max(self.sent_count, sent_count)
            self.released_count = max(self.released_count, released_count)

    def handle_message(self, message: messages.StreamMessage) -> None:
        match message:
            case messages.CloseStream() if self.machine.accepts_event(Event.CLOSE):
                self.sent_count = message.sent_count
                self._close(message.is_delivered)
            case messages.OutputReady() if self.is_ready:
                self.output_count = message.token_count
                self.is_ready.set()
            case messages.EarlierPartsRecorded() if self.earlier_records:
                self.earlier_records.set()
            case messages.StopStream():
                self._is_stopped |= message.discard_count == self._discard_count
            case messages.StreamProgress():
                self.released_count, self._can_discard_tokens = message.released_count, message.can_discard_tokens
                self._complete_query(_PROGRESS_QUERY_ID, message)
            case messages.TokenMask():
                self._complete_query(message.query_id, message)

    def handle_disconnect(self) -> None:
        """The front end has ended the stream too, and sends its close on the next connection."""
        if self.cancel_generation:
            self.cancel_generation()

    def expire(self) -> None:
        self._close(None if self._is_result_sent else False)

    def _close(self, is_delivered: bool | None) -> None:
        if not self.machine.apply_event(Event.CLOSE):
            return
        self.is_sent.set_result(is_delivered)
        self._cancel_queries()
        if not is_delivered and self.cancel_generation:
            self.cancel_generation()

    def _send(self, event: Event, message: messages.StreamMessage) -> bool:
        return self.machine.apply_event(event) and self._outbox.send(message)

    def _query_mask(self, output_ids: list[int]) -> asyncio.Future[messages.StreamMessage | None]:
        query_id = next(self._query_ids)
        return self._send_query(query_id, messages.QueryMask(self.stream_id, query_id, list(output_ids)))

    async def _query_progress(self, is_complete: bool) -> bool:
        """Return False if the stream ends first. What the front end has released is then unknown."""
        reply = await self._send_query(_PROGRESS_QUERY_ID, messages.QueryProgress(self.stream_id, is_complete))
        self._can_discard_tokens &= reply is not None
        return reply is not None

    def _send_query(
        self, query_id: int, query: messages.StreamMessage
    ) -> asyncio.Future[messages.StreamMessage | None]:
        """The result is None if the stream ends first."""
        self._replies[query_id] = reply = asyncio.get_running_loop().create_future()
        if self._error or not self._send(Event.OUTPUT, query):
            self._complete_query(query_id, None)
        return reply

    def _complete_query(self, query_id: int, reply: messages.StreamMessage | None) -> None:
        if (future := self._replies.pop(query_id, None)) and not future.done():
            future.set_result(reply)

    def _cancel_queries(self) -> None:
        for query_id in list(self._replies):
            self._complete_query(query_id, None)

    def _get_error(self) -> ShardexError:
        return self._error or UnavailableError("the front end has closed the stream, or is unreachable")
