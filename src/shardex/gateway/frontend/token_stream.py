"""The front end's end of a token stream. It closes the stream exactly once, and writes no token afterwards."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, Protocol

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.errors import NoRouteError, OutageError, UnavailableError
from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.errors import HoldNotFoundError, StreamFencedError
from shardex.gateway.frontend.sink import ChoiceSink
from shardex.gateway.request import OversizedRequestError
from shardex.gateway.streams import messages
from shardex.gateway.streams.checkpoint import AttemptCheckpoint, Checkpoint
from shardex.gateway.streams.messages import FailureKind
from shardex.gateway.streams.states import FRONTEND_TRANSITIONS, Event, FrontendState, StateMachine
from shardex.ledger.records import RequestRecord
from shardex.trust.state import TrustState

FLUSH_TIMEOUT_S = 10.0  # For the tokens of a lost scheduler. Their checks do not wait longer for a slow client.


class StreamInterruptedError(UnavailableError):
    """The scheduler is lost, is stopping or no longer has the model, or the store is lost. The stream may continue."""

    def __init__(self, cause: UnavailableError) -> None:
        super().__init__(str(cause))
        self.cause = cause
        self.is_during_takeover = cause.is_during_takeover
        self.is_complete = False  # The output has ended and was sent, and only its record is missing.
        self.member_ids: list[str] = []  # Of all attempts so far.


class Link(Protocol):
    def send(self, message: messages.StreamMessage) -> None: ...

    def send_close(self, message: messages.CloseStream) -> None: ...

    def watch_charge(self, record: RequestRecord, opened_at_s: float, unsent: Checkpoint | None) -> None: ...

    def expect_earlier_record(self, stream_id: int) -> asyncio.Future[RequestRecord | None]: ...


class TokenStream:
    def __init__(
        self,
        stream_id: int,
        choice: Choice,
        sink: ChoiceSink,
        link: Link,
        trust: TrustState,
        on_request_id: Callable[[str, bool], None],
    ) -> None:
        """`on_request_id` also gets whether the stream has started."""
        self.stream_id = stream_id
        self.choice = choice
        self.sink = sink
        self.record: RequestRecord | None = None  # From the result.
        self.has_scheduler_result = False
        self.opened_at_s = get_monotonic_s()
        # Whether another scheduler could take its place, and would repeat only the work since `opened_at_s`.
        self.is_repeatable = not (choice.is_attaching or choice.is_fully_verified)
        self._machine = StateMachine(FRONTEND_TRANSITIONS, FrontendState.OPENING)
        self._link = link
        self._trust = trust
        self._on_request_id = on_request_id
        self._result: asyncio.Future[RequestRecord | Exception] | None = asyncio.get_running_loop().create_future()
        self._tasks: set[asyncio.Task[None]] = set()
        self._ending: asyncio.Task[None] | None = None
        self._discard_count = self._inherited_count = 0  # The second counts the tokens that other front ends sent.
        self._request_id, self._process_id = "", b""
        self._attempts: list[AttemptCheckpoint] = []
        self._is_output_ready = self._has_lost_charge = False  # Of a buffered output.
        self._is_validated = self._is_complete = self._is_aborted = self._is_interrupted = False
        self._is_attached = self._has_lost_client = False

    @property
    def is_receiving(self) -> bool:
        """Whether it streams tokens to its client, and expects more."""
        return bool(self._attempts) and self._machine.accepts_event(Event.OUTPUT)

    @property
    def _has_replayed_tokens(self) -> bool:
        return self._is_attached and not self.sink.is_buffered and self.sink.accepted_count > 0

    async def run(self, sizes: list[tuple[int, int]]) -> RequestRecord:
        """Return once the record is durable. The caller must then resolve `is_sent` of a buffered sink."""
        sink = self.sink
        result: RequestRecord | Exception | None
        sink.create_call_guard = self._create_call_guard
        self._link.send(self._create_opening(sizes))
        try:
            assert self._result
            result = await self._result
            if isinstance(result, StreamInterruptedError):
                await self._flush_output()
                result.is_complete, result.member_ids = self._is_complete, self._list_member_ids()
            if isinstance(result, Exception):
                raise result
            record = result
            assert self._ending, "a successful result follows the end of its output"
            await self._ending
        except BaseException as error:
            self._has_lost_client = isinstance(error, asyncio.CancelledError)
            self._close(False)
            raise
        finally:
            for task in self._tasks:
                task.cancel()
            self._result = result = None  # An error's traceback refers to this frame.
            sink.create_call_guard = None
        if sink.is_buffered:
            sink.is_sent.add_done_callback(lambda is_sent: self._close(is_sent.result()))
        return record

    def _create_opening(self, sizes: list[tuple[int, int]]) -> messages.StreamMessage:
        choice, sink = self.choice, self.sink
        if choice.hold and (part := choice.held_part):
            return messages.AttachStream(self.stream_id, choice.hold, part.request_id, part.attachment_count)
        choice.count_opening()
        self._report_earlier_records()
        vocabulary_size = choice.manifest.content.architecture.vocabulary_size
        return messages.OpenStream(
            self.stream_id,
            choice.account_id,
            choice.manifest.manifest_id,
            choice.prompt_token_ids,
            choice.max_tokens,
            choice.sampling,
            choice.is_fully_verified,
            sink.is_buffered,
            sink.output.may_withhold_tokens,
            [each for each in sink.output.stop_token_ids if each in range(vocabulary_size)],
            choice.selector_options,
            sizes,
            choice.continuation,
            get_monotonic_s() - choice.arrived_at_s,
            choice.hold,
            dict(choice.selected_tokens) if choice.hold and choice.continuation else {},
            choice.prepaid_credit,
            choice.batch_id,
        )

    def fail(self, error: Exception) -> None:
        """End the stream without the scheduler's result."""
        if not self._machine.accepts_event(Event.RESULT):
            return
        self._close(False, error)
        self._machine.apply_event(Event.RESULT)
        self.sink.report_failure(None)
        self._set_result(error)

    def interrupt(self, error: StreamInterruptedError) -> None:
        """End the stream without the scheduler's result, once the tokens that it has received are sent."""
        if not (self._attempts or self._has_replayed_tokens):
            self._has_lost_charge = self._is_output_ready and self._machine.accepts_event(Event.RESULT)
            self.fail(error)
        elif self._machine.accepts_event(Event.RESULT):
            self.sink.stop_pausing()
            self._machine.apply_event(Event.RESULT)
            self._end_interrupted_output()
            self._set_result(error)

    def get_checkpoint(self) -> Checkpoint | None:
        """Call after `run`. Return None unless this stream has sent a token, or may be charged for an unsent output."""
        choice, attempts = self.choice, [attempt for attempt in self._attempts if attempt.token_ids]
        paid_count = choice.continuation.paid_count if choice.continuation else 0
        sent_count = max(self.sink.sent_count, self._inherited_count)
        if not (self._has_lost_charge or (attempts and sent_count > paid_count)):
            return None
        return self._create_checkpoint(attempts, sent_count)

    def _create_checkpoint(self, attempts: list[AttemptCheckpoint], sent_count: int) -> Checkpoint:
        choice = self.choice
        return Checkpoint(
            self._request_id,
            self._process_id,
            choice.account_id,
            choice.manifest,
            choice.prompt_token_ids,
            choice.max_tokens,
            attempts,
            sent_count,
            choice.continuation,
            choice.hold,
        )

    def add_tokens(self, token_ids: list[int], edge_digests: bytes) -> None:
        sink = self.sink
        if self._attempts:
            attempt = self._attempts[-1]
            attempt.token_ids += token_ids
            attempt.edge_digests = edge_digests
        if sink.is_stopped or not self._machine.accepts_event(Event.OUTPUT):
            return
        try:
            if not sink.is_buffered:  # That is tested before it is sent, so that its error follows its record.
                self._trust.require(self.choice.manifest)
            sink.add_tokens(token_ids)
        except OutageError as error:  # The continuation computes these tokens again.
            self.interrupt(StreamInterruptedError(error))
        except Exception as error:  # The caller also handles the tokens of other streams.
            self.fail(error)
        if sink.is_stopped and token_ids[-1] not in sink.output.stop_token_ids:
            self._link.send(messages.StopStream(self.stream_id, self._discard_count))

    def handle_message(self, message: messages.StreamMessage) -> None:
        machine, sink = self._machine, self.sink
        match message:
            case messages.StreamResult() if machine.apply_event(Event.RESULT):
                self._handle_result(message)
            case messages.StreamStarted() if machine.apply_event(Event.START):
                self._request_id, self._process_id = message.request_id, message.process_id
                self.choice.is_admitted = True
                self._report_start(message.request_id)
            case messages.StreamRecorded() | messages.StreamResult():  # It may arrive before `run` has returned.
                self.record, self.has_scheduler_result = message.record or self.record, True
            case messages.AttemptStarted():
                self._attempts.append(AttemptCheckpoint(message.ticket))
            case messages.EndOutput() if machine.apply_event(Event.END):
                self._ending = self._start_task(self._end_output(message.is_complete))
            case messages.AbortStream() if machine.apply_event(Event.ABORT):
                self._is_aborted = True
                cause = message.failure.create_error()
                if not isinstance(cause, OutageError):  # Otherwise the queued tokens wait for this gateway's lease.
                    sink.abort(cause)
            case messages.StreamAttached() if self.choice.is_attaching and machine.accepts_event(Event.START):
                try:
                    self._replay_stream(message)
                except Exception as failure:  # The caller also handles the messages of other streams.
                    self.fail(failure)
            case messages.LoggedTokens():
                self._replay_tokens(message.token_ids, message.edge_digests)
            case messages.FenceStream():
                error = StreamFencedError("the stream is no longer held for this connection")
                error.is_during_takeover = self.choice.is_attaching and message.is_reversed
                self.fail(error)
            case _ if not machine.accepts_event(Event.OUTPUT):
                pass
            case messages.SelectedTokens():
                self.choice.selected_tokens.update(message.tokens)
            case messages.WithholdCalls():
                sink.withhold_calls()
            case messages.DiscardTokens():
                self._discard_tokens(message.kept_count)
            case messages.QueryProgress():
                self._start_task(self._report_progress(message.is_complete))
        if isinstance(message, messages.QueryMask) and machine.accepts_event(Event.CLOSE):
            self._start_task(self._report_mask(message))  # The first one may precede the start.

    def _replay_stream(self, attached: messages.StreamAttached) -> None:
        choice = self.choice
        cursor, continuation = self.sink.cursor, attached.continuation
        has_attempt = any(isinstance(each, messages.AttemptStarted) for each in attached.messages)
        if cursor and continuation and not has_attempt and cursor.has_tokens_beyond(len(continuation.token_ids)):
            raise HoldNotFoundError("the stream has failed, and its last tokens are no longer held")
        assert choice.hold and choice.held_part
        choice.hold = replace(choice.hold, first_request_id=choice.held_part.first_request_id)
        choice.held_part, choice.sampling, choice.continuation = None, attached.sampling, continuation
        choice.may_be_sent, choice.max_tokens = attached.may_be_sent, attached.max_tokens
        if choice.prompt_token_ids != attached.prompt_token_ids:
            choice.prompt_token_ids = attached.prompt_token_ids
            self.sink.discard_tokens()
        self._is_attached, self._inherited_count = True, attached.sent_count
        tickets = (each.ticket for each in attached.messages if isinstance(each, messages.AttemptStarted))
        member_ids = [*self._list_member_ids(), *(member_id for each in tickets for member_id in each.member_ids)]
        if self.sink.output.may_withhold_tokens and any(map(self._trust.is_convicted, member_ids)):
            raise UnavailableError("a member was convicted before its tool call was sent")
        if continuation:
            if continuation.paid_count:
                choice.is_admitted = True
                choice.earlier_record = self._link.expect_earlier_record(self.stream_id)
                self._report_earlier_records()
            choice.selected_tokens.update(attached.earlier_tokens)
            self._report_start(continuation.first_request_id)
            self._trust.require(choice.manifest)
            for token_id in continuation.token_ids:
                self.sink.add_tokens([token_id])
        for message in attached.messages:
            self.handle_message(message)

    def _report_start(self, request_id: str) -> None:
        if cursor := self.sink.cursor:
            cursor.set_generation(self.choice.continuation.first_request_id if self.choice.continuation else request_id)
        self._on_request_id(request_id, True)

    def _report_earlier_records(self) -> None:
        if self.choice.continuation and not self.choice.continuation.is_recorded:
            link, message = self._link, messages.EarlierPartsRecorded(self.stream_id)
            asyncio.gather(*self.choice.list_part_records(), *self.choice.other_records).add_done_callback(
                lambda _: link.send(message)
            )

    def _replay_tokens(self, token_ids: list[int], edge_digests: bytes) -> None:
        """Add those that the client may have one by one, so that no write holds both old and new events."""
        cursor, index = self.sink.cursor, 0
        while cursor and cursor.is_skipping and index < len(token_ids) - 1:
            self.add_tokens(token_ids[index : index + 1], edge_digests)
            index += 1
        self.add_tokens(token_ids[index:], edge_digests)

    def _discard_tokens(self, kept_count: int) -> None:
        self._discard_count, self._is_validated = self._discard_count + 1, False
        self.sink.discard_tokens(kept_count)
        if self.sink.is_stopped:
            self._link.send(messages.StopStream(self.stream_id, self._discard_count))

    def _handle_result(self, result: messages.StreamResult) -> None:
        self._on_request_id(result.request_id, False)
        self.record = self.choice.result_record = result.record
        self.has_scheduler_result = True
        if result.failure is None:
            assert result.record
            self._set_result(result.record)
            return
        error: Exception = result.failure.create_error()
        if result.failure_kind is FailureKind.OVERSIZED:
            error = OversizedRequestError(str(error))
        elif isinstance(error, UnavailableError) and result.failure_kind is FailureKind.TEMPORARY:
            error.is_during_takeover = True
            error = StreamInterruptedError(error)
        elif isinstance(error, UnavailableError) and self._can_continue_after(error):
            error = StreamInterruptedError(error)
        elif result.failure_kind is FailureKind.INTERNAL:
            error = RuntimeError(f"request_id={result.request_id} failed at its scheduler")
        is_outage = isinstance(error, StreamInterruptedError) and isinstance(error.cause, OutageError)
        has_queued_tokens = is_outage and self._attempts and self._machine.accepts_event(Event.CLOSE)
        if isinstance(error, StreamInterruptedError) and (self._has_replayed_tokens or has_queued_tokens):
            self.sink.stop_pausing()
            self._end_interrupted_output()
        else:
            self._close(False, error)
        self.sink.report_failure(None if self.choice.continuation else result.record)  # It lacks the earlier jobs.
        self._set_result(error)

    def _can_continue_after(self, error: UnavailableError) -> bool:
        has_started = bool(self._request_id) and not self.sink.is_buffered  # Its client may have status 200.
        if isinstance(error, OutageError):
            return has_started
        if not self._attempts and self._has_replayed_tokens:
            return True  # A continuation was refused after this front end had attached to it.
        return has_started and isinstance(error, NoRouteError)  # Another partition may have the block.

    def _end_interrupted_output(self) -> None:
        """Close the stream once the tokens that it has received are sent."""
        self._is_interrupted = True
        if not self._ending:
            is_complete = self.sink.is_stopped or self.sink.accepted_count == self.choice.max_tokens
            self._ending = self._start_task(self._end_output(is_complete and not self._is_aborted, list(self._tasks)))

    async def _report_progress(self, is_complete: bool) -> None:
        if is_complete:
            await self._validate_output()
        sink = self.sink
        self._link.send(messages.StreamProgress(self.stream_id, sink.released_count, sink.can_discard_tokens()))

    async def _report_mask(self, query: messages.QueryMask) -> None:
        assert self.choice.constraint
        mask = await self.choice.constraint.compute_mask(query.output_ids)
        self._link.send(messages.TokenMask(self.stream_id, query.query_id, mask))

    async def _validate_output(self) -> None:
        if not self._is_validated:
            await self.sink.output.end_output()
            self._is_validated = True

    async def _flush_output(self) -> None:
        """The time without a lease does not count toward FLUSH_TIMEOUT_S."""
        while self._is_interrupted and self._ending:
            started_at_s = get_monotonic_s()
            if (await asyncio.wait([self._ending], timeout=FLUSH_TIMEOUT_S))[0]:
                self._ending.result()
                return
            if not self.sink.has_paused_since(started_at_s):
                raise UnavailableError(f"the client read too little in {FLUSH_TIMEOUT_S:g} s to continue")

    def _list_member_ids(self) -> list[str]:
        earlier_ids = self.choice.continuation.member_ids if self.choice.continuation else ()
        return sorted({*earlier_ids, *(each for attempt in self._attempts for each in attempt.ticket.member_ids)})

    def _create_call_guard(self) -> Callable[[], None]:
        """Return a test of the members behind the latest token. Those that an attempt has replaced do not count."""
        is_convicted = self._trust.is_convicted
        member_ids = [each for each in self._list_member_ids() if not is_convicted(each)]
        member_ids += self._attempts[-1].ticket.member_ids if self._attempts else ()

        def require_unconvicted() -> None:
            if any(map(is_convicted, member_ids)):
                raise UnavailableError("a member was convicted before its tool call was sent")

        return require_unconvicted

    async def _end_output(self, is_complete: bool, queries: Sequence[asyncio.Task[None]] = ()) -> None:
        """`queries` of a lost scheduler may still be validating the output."""
        sink = self.sink
        if queries:
            await asyncio.gather(*queries)
        if is_complete:
            await self._validate_output()
            if sink.is_withholding_output:
                self._trust.require(self.choice.manifest)
                if self._is_interrupted and any(map(self._trust.is_convicted, self._list_member_ids())):
                    raise UnavailableError("a member was convicted before its tool call was sent")
            sink.release_output()
        if sink.is_ready:
            await sink.is_ready.wait()
        if sink.is_buffered:
            self._is_output_ready = True
            self._link.send(messages.OutputReady(self.stream_id, sink.accepted_count))
        else:
            self._is_complete = is_complete
            self._close(True)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self.fail(error)

    def _set_result(self, result: RequestRecord | Exception) -> None:
        if self._result and not self._result.done():
            self._result.set_result(result)

    def _close(self, is_delivered: bool, error: Exception | None = None) -> None:
        if not self._machine.apply_event(Event.CLOSE):
            return
        if not is_delivered:
            self.sink.abort(error or UnavailableError("the stream was cancelled"))
        is_delivered &= not self._is_interrupted  # The scheduler may not know yet that it must stop generating.
        is_interrupted = self._is_interrupted or isinstance(error, StreamInterruptedError)
        close = messages.CloseStream(
            self.stream_id, self.sink.sent_count, is_delivered, self._has_lost_client, is_interrupted
        )
        self._link.send_close(close)
        if self.sink.is_buffered and (record := self.record):
            if is_delivered:
                self._link.watch_charge(record, self.opened_at_s, None)
            elif record.is_provisional and not self.choice.may_be_sent:
                self._link.watch_charge(record, self.opened_at_s, self._create_checkpoint([], 0))
