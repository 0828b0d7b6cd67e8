"""A stream that outlives its front end. It stands between the stream's sink and its front ends, and does no I/O.

- It logs what the sink sends. A front end that attaches gets the log in one message, and then the later messages.
- Only the latest front end is sent anything, and only it answers queries. The one before it is fenced.
- A fenced or lost front end may still write the tokens that it has. So the stream is charged for the largest count of
  all front ends, and is closed only when no open one could exceed that. A replayed token is thus paid once.
- A stream that has failed may have tokens that nobody will pay for. If another scheduler could continue it, its front
  end may be lost before it does. So the hold keeps exactly the paid tokens, for one more front end.

For example, A was given 120 tokens and has acknowledged 100. The client attaches at B and leaves after 90. The record
waits for A's close, which may say 120. Had B delivered all 200 tokens, it would not wait.
"""

from collections.abc import Callable

from shardex.errors import OutageError, UnavailableError
from shardex.gateway.scheduler.serving.hold_log import HoldLog
from shardex.gateway.scheduler.serving.sink import MessageSink, Outbox
from shardex.gateway.streams import messages
from shardex.gateway.streams.checkpoint import merge_part_records
from shardex.gateway.streams.states import HOLD_TRANSITIONS, Event, HoldState, StateMachine
from shardex.ledger.records import RequestRecord

MAX_ATTACHMENT_COUNT = 64  # It bounds a stream's replays, and how long it can be held.
_PROGRESS_QUERY_KEY = -1


class Attachment:
    """One front end's part in a held stream. It takes that front end's messages, as a sink would."""

    __slots__ = ("given_count", "has_result", "hold", "is_done", "outbox", "stream_id")

    def __init__(self, hold: "Hold", outbox: Outbox, stream_id: int) -> None:
        self.hold = hold
        self.outbox = outbox
        self.stream_id = stream_id
        self.given_count: int | None = None  # Once it gets no further token, the most that it can write.
        self.has_result = False
        self.is_done = False  # It is closed, and takes no further message.

    def acknowledge_tokens(self, written_count: int, sent_count: int, released_count: int) -> None:
        if sink := self.hold.sink:
            sink.acknowledge_tokens(written_count, sent_count, released_count)

    def handle_message(self, message: messages.StreamMessage) -> None:
        if isinstance(message, messages.CloseStream):
            self.hold.close_attachment(self, message)
        elif self.given_count is None:
            self.hold.handle_reply(message)

    def handle_disconnect(self) -> None:
        self.hold.detach_frontend(self)

    def expire(self) -> None:
        self.hold.close_attachment(self, None)


class Hold:
    """The `Outbox` of `sink`. `on_change` follows each event, and is given the state before it."""

    def __init__(
        self,
        opening: messages.OpenStream,
        outbox: Outbox,
        create_sink: Callable[[Outbox], MessageSink],
        on_change: Callable[["Hold", HoldState], None],
        on_done: Callable[[], None],
    ) -> None:
        assert opening.hold
        self.key = opening.hold
        self.account_id, self.manifest_id = opening.account_id, opening.manifest_id
        self.machine = StateMachine(HOLD_TRANSITIONS, HoldState.ATTACHED)
        self.sink: MessageSink | None = create_sink(self)  # Until the stream is both closed and recorded.
        self._earlier_count = opening.continuation.paid_count if opening.continuation else 0  # Paid by earlier parts.
        self.paid_count = self._earlier_count  # Once it is interrupted, this part's tokens count too.
        self.latest = Attachment(self, outbox, opening.stream_id)
        self._on_change, self._on_done = on_change, on_done
        self._earlier_record: RequestRecord | None = None
        self._record: RequestRecord | None = None
        self._replaces_interrupted_hold = False
        self._is_continued = False  # The latest front end attached after the interruption.
        self._max_lost_count = 0  # The most that a front end which was given up may have written.
        self._is_buffered = opening.is_buffered
        self._receiver: Outbox | None = outbox  # That of `latest`, until it is detached.
        self._open_attachments = [self.latest]
        self._attachment_count = 1
        self._log = HoldLog(opening)
        self._queries: dict[int, messages.QueryMask | messages.QueryProgress] = {}  # Those without an answer.
        self._is_delivered: bool | None = False  # None if a lost front end may have sent a buffered output.

    @property
    def is_attachable(self) -> bool:
        return self.machine.accepts_event(Event.ATTACH) and self._attachment_count < MAX_ATTACHMENT_COUNT

    @property
    def sent_count(self) -> int:
        if self.is_interrupted:
            return self.paid_count
        return self.sink.sent_count if self.sink else self._log.token_count

    @property
    def is_interrupted(self) -> bool:
        return self.machine.state is HoldState.INTERRUPTED

    def replace_hold(self, previous: "Hold") -> None:
        """If this continuation is refused, the tokens that `previous` has kept must stay."""
        if previous.machine.state in (HoldState.ENDING, HoldState.INTERRUPTED) and self.paid_count:
            self._replaces_interrupted_hold = True
            if previous.paid_count == self.paid_count:
                self._earlier_record = previous._merge_records()
        previous.release()

    def add_token(self, stream_id: int, token_id: int, edge_digests: bytes, spare_s: float) -> None:
        self._log.add_token(token_id, edge_digests)
        if self._receiver:
            self._receiver.add_token(stream_id, token_id, edge_digests, spare_s)

    def send(self, message: messages.StreamMessage) -> bool:
        if isinstance(message, messages.StreamResult | messages.StreamRecorded):
            return self._send_outcome(message)
        if self._receiver:
            self._receiver.send(message)
        if isinstance(message, messages.AbortStream):
            self._end_generation(isinstance(message.failure.create_error(), OutageError))
            self.close_sink_if_due()
        elif isinstance(message, messages.QueryMask):
            self._queries[message.query_id] = message
        elif isinstance(message, messages.QueryProgress):
            self._queries[_PROGRESS_QUERY_KEY] = message
        else:
            assert isinstance(message, messages.ReplayedMessage)
            self._log.add_message(message)
        return True

    def attach_frontend(self, outbox: Outbox, stream_id: int) -> Attachment:
        assert self.is_attachable
        self._stop_sending()
        self.latest.outbox.send(messages.FenceStream(self.latest.stream_id))
        if self.is_interrupted:
            self._is_continued = True
            self._log.keep_paid_tokens(self.paid_count)
            self._queries.clear()
        self.latest, self._receiver = Attachment(self, outbox, stream_id), outbox
        self.latest.has_result = self._log.has_result
        self._open_attachments.append(self.latest)
        self._attachment_count += 1
        if self.sink:
            self.sink.stream_id = stream_id
        outbox.send(
            self._log.create_replay(stream_id, self.sink.sent_count if self.sink else 0, [*self._queries.values()])
        )
        self._send_earlier_record()
        self._apply_event(Event.ATTACH)
        return self.latest

    def keep_earlier_record(self, message: messages.KeepEarlierRecord) -> None:
        if message.paid_count == self._earlier_count:
            self._earlier_record = message.record
            self._send_earlier_record()

    def detach_frontend(self, attachment: Attachment) -> None:
        if attachment is self.latest:
            self._stop_sending()
            self._apply_event(Event.DETACH)

    def close_attachment(self, attachment: Attachment, close: messages.CloseStream | None) -> None:
        """`close` is None if the front end was given up. Its last acknowledgement then stands."""
        attachment.is_done = True
        del attachment.hold  # It would form a cycle with `latest`.
        self._open_attachments.remove(attachment)
        if close is None:
            if self._is_buffered and attachment.has_result and not self._is_delivered:
                self._is_delivered = None
            given_count = self._log.token_count if attachment.given_count is None else attachment.given_count
            self._max_lost_count = max(self._max_lost_count, given_count)
        elif self.sink:
            self.sink.sent_count = max(self.sink.sent_count, close.sent_count)
        if close and close.is_delivered:
            self._is_delivered = True
            self._apply_event(Event.DELIVER)
        elif attachment is self.latest:
            # A client that leaves cannot keep a buffered output's charge provisional.
            is_held = close is None or (close.is_held and not (self._is_buffered and attachment.has_result))
            self._stop_sending()
            if close and close.is_interrupted and self.sink and not self._is_buffered:
                self._apply_event(Event.ABORT)
            else:
                self._apply_event(Event.DETACH if is_held else Event.CLOSE)
        self.close_sink_if_due()

    def handle_reply(self, message: messages.StreamMessage) -> None:
        if isinstance(message, messages.TokenMask):
            self._queries.pop(message.query_id, None)
        elif isinstance(message, messages.StreamProgress):
            self._queries.pop(_PROGRESS_QUERY_KEY, None)
        if self.sink:
            self.sink.handle_message(message)

    def release(self) -> None:
        """Refuse further front ends. An attached one continues, as if it had not asked for a hold."""
        self._apply_event(Event.RELEASE)
        self.close_sink_if_due()

    def close_sink_if_due(self) -> None:
        """Call this also after the sink's result."""
        if (sink := self.sink) is None:
            return
        if self.machine.state is HoldState.DELIVERED:
            sink.handle_message(messages.CloseStream(sink.stream_id, sink.sent_count, True))
        elif self.machine.state in (HoldState.ENDING, HoldState.RELEASED):
            if not (self._receiver or self._is_delivered):
                sink.handle_disconnect()
            if not any(self._can_raise_charge(each, sink.sent_count) for each in self._open_attachments):
                if self._is_delivered is None:
                    sink.expire()
                else:
                    sink.handle_message(messages.CloseStream(sink.stream_id, sink.sent_count, self._is_delivered))
        if self.sink and sink.is_done:
            self.sink = None
            self._on_done()
            if self.machine.state is HoldState.ENDING:
                self._keep_paid_tokens(sink.sent_count)

    def _end_generation(self, can_continue: bool) -> None:
        self._apply_event(Event.ABORT if can_continue and not self._is_buffered else Event.RELEASE)

    def _keep_paid_tokens(self, sent_count: int) -> None:
        """Each continuation is unpaid work, so a refusal adds no hold. A lost front end may still pay for more."""
        is_worth_keeping = sent_count > self._earlier_count or self._replaces_interrupted_hold
        if is_worth_keeping and self._max_lost_count <= sent_count:
            self.paid_count = sent_count
            self._apply_event(Event.RESULT)
        else:
            self._apply_event(Event.RELEASE)

    def _can_raise_charge(self, attachment: Attachment, sent_count: int) -> bool:
        if attachment.given_count is None:
            return True
        return attachment.has_result if self._is_buffered else attachment.given_count > sent_count

    def _send_outcome(self, message: messages.StreamResult | messages.StreamRecorded) -> bool:
        """A front end that has detached gets it too, because it would otherwise write the record itself."""
        self._record = message.record or self._record
        if self._is_continued:
            self._send_earlier_record()
            return False
        is_sent = self.latest.outbox.send(message) and self._receiver is not None
        if isinstance(message, messages.StreamResult):
            self.latest.has_result = is_sent
            self._log.add_message(message)
            if message.failure:
                self._end_generation(isinstance(message.failure.create_error(), UnavailableError))
            elif self._is_buffered and not is_sent:
                self._apply_event(Event.RELEASE)
        return is_sent

    def _merge_records(self) -> RequestRecord | None:
        """Return the record of `paid_count` tokens, once those of all parts are known."""
        records = [self._earlier_record] if self._earlier_count else []
        records += [self._record] if self.paid_count > self._earlier_count else []
        return merge_part_records(list(filter(None, records))) if records and all(records) else None

    def _send_earlier_record(self) -> None:
        if record := self._merge_records() if self._is_continued else self._earlier_record:
            self.latest.outbox.send(messages.EarlierRecord(self.latest.stream_id, record))

    def _stop_sending(self) -> None:
        if self._receiver:
            self.latest.given_count, self._receiver = self._log.token_count, None

    def _apply_event(self, event: Event) -> None:
        previous_state = self.machine.state
        if self.machine.apply_event(event):
            self._on_change(self, previous_state)
