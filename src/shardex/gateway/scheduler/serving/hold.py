"""A stream that outlives its front end. It stands between the stream's sink and its front ends, and does no I/O.

- It logs what the sink sends. A front end that attaches gets the log in one message, and then the later messages.
- A front end gets the log only once it owns the choice in the store; see `ledger.ownership`. Only the latest one is
  sent tokens, and only it answers queries. The one before it is fenced.
- A fenced or lost front end may still write the tokens that it has. So the stream is charged for the largest count of
  all front ends, and is closed only when no open one could exceed that. A replayed token is thus paid once.
- A stream that has failed or was closed may have tokens that nobody will pay for. If another scheduler could continue
  it, the hold replays exactly the paid tokens, until a continuation replaces it.

For example, A was given 120 tokens and has acknowledged 100. The client attaches at B and leaves after 90. The record
waits for A's close, which may say 120. Had B delivered all 200 tokens, it would not wait.
"""

from collections.abc import Callable

from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.errors import OutageError, UnavailableError
from shardex.gateway.scheduler.serving.hold_log import HoldLog
from shardex.gateway.scheduler.serving.sink import MessageSink, Outbox
from shardex.gateway.streams import messages
from shardex.gateway.streams.checkpoint import get_first_request_id, merge_part_records
from shardex.gateway.streams.states import HOLD_TRANSITIONS, Event, HoldState, StateMachine
from shardex.ledger.ownership import Ownership
from shardex.ledger.records import RequestRecord

MAX_ATTACHMENT_COUNT = 64  # It bounds a stream's replays and writes to the store, and how long it can be held.
_PROGRESS_QUERY_KEY = -1


class Attachment:
    """One front end's part in a held stream. It takes that front end's messages, as a sink would."""

    __slots__ = ("given_count", "has_result", "hold", "is_done", "outbox", "stream_id")

    def __init__(self, hold: "Hold", outbox: Outbox, stream_id: int) -> None:
        self.hold = hold
        self.outbox = outbox
        self.stream_id = stream_id
        self.given_count: int | None = 0  # The most that it can write, or None while it gets further tokens.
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
        self.request_id = self.sink.request_id
        self.first_request_id = get_first_request_id(self.key, opening.continuation, self.request_id)
        self.start_count = opening.continuation.paid_count if opening.continuation else 0  # Paid by earlier parts.
        self.may_be_last_part = False  # Of a continuation: the store may have it, and so no earlier hold is usable.
        self.latest = Attachment(self, outbox, opening.stream_id)
        self.latest.given_count = None
        self._paid_count = self.start_count  # Once it is interrupted, this part's tokens count too.
        self._on_change, self._on_done = on_change, on_done
        self._earlier_record: RequestRecord | None = None
        self._record: RequestRecord | None = None
        self._closing_record: RequestRecord | None = None
        self._is_closed = False  # By a front end, whose record replaces that of this scheduler.
        self._is_continued = False  # The latest front end attached after the interruption.
        self._is_buffered = opening.is_buffered
        self._receiver: Outbox | None = outbox  # That of `latest`, until it is detached.
        self._attached_at_s = get_monotonic_s()
        self._open_attachments = [self.latest]
        self._closers = [(outbox, opening.stream_id)]  # The front ends that may have a checkpoint.
        self._attachment_count = 1
        self._log = HoldLog(opening)
        self._queries: dict[int, messages.QueryMask | messages.QueryProgress] = {}  # Those without an answer.
        self._is_delivered: bool | None = False  # None if a lost front end may have sent a buffered output.

    @property
    def is_attachable(self) -> bool:
        """Whether a front end may attach, now or once the sent tokens are counted."""
        return self.machine.state is not HoldState.RELEASED and self._attachment_count < MAX_ATTACHMENT_COUNT

    @property
    def is_reversed(self) -> bool:
        return self._is_buffered and self._is_closed

    def describe_part(self) -> messages.HeldPart:
        sent_count = self.sink.sent_count if self.sink and not self._log.has_result else self._log.token_count
        return messages.HeldPart(
            self.key.choice_index,
            self.first_request_id,
            self.request_id,
            self.start_count,
            int(self._log.has_result) if self._is_buffered else sent_count,
            self._attachment_count,
            get_monotonic_s() - self._attached_at_s if self._receiver else None,
        )

    def replace_hold(self, previous: "Hold") -> None:
        if previous._paid_count == self.start_count:
            self._earlier_record = self._earlier_record or previous._merge_records()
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
            if self.machine.state is not HoldState.ENDING:  # Otherwise this hold has cancelled the generation.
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

    def add_attachment(self, outbox: Outbox, message: messages.AttachStream) -> Attachment | None:
        """Return one that has been sent nothing, or None if another front end came after that of `message` looked."""
        if not self.is_attachable or message.attachment_count != self._attachment_count:
            return None
        self._attachment_count += 1
        self._open_attachments.append(attachment := Attachment(self, outbox, message.stream_id))
        return attachment

    def apply_ownership(self, ownership: Ownership) -> None:
        """End the generation if nobody would pay for its further tokens."""
        if not ownership.is_last_part(self.request_id):
            self.may_be_last_part = False
            self.fence_frontend()
            self.release()
            return
        self._paid_count = max(self._paid_count, ownership.paid_count)
        if ownership.is_closed and not self._is_closed:
            self._is_closed = True
            self.fence_frontend()
            self._end_generation(True)
            self.close_sink_if_due()

    def attach_frontend(self, attachment: Attachment, is_local: bool) -> None:
        """Replay the log to the choice's new owner, which may have left while the store recorded it."""
        self.fence_frontend()
        self.latest, self._receiver, self._attached_at_s = attachment, attachment.outbox, get_monotonic_s()
        stream_id, attachment.given_count = attachment.stream_id, None
        if self.machine.state is HoldState.INTERRUPTED:
            self._is_continued = True
            replay = self._log.create_paid_replay(stream_id, self._paid_count)
        else:
            replay = self._log.create_replay(stream_id, self.sink.sent_count if self.sink else 0, self._queries)
            replay = replace(replay, may_be_sent=self._may_be_sent())
            self._closers.append((attachment.outbox, stream_id))
        if self.sink:
            self.sink.stream_id, self.sink.is_local = stream_id, is_local
        is_sent = not attachment.is_done and attachment.outbox.send(replay)
        attachment.has_result = is_sent and self._log.has_result
        self._send_earlier_record()
        self._apply_event(Event.ATTACH)
        if not is_sent:
            self.detach_frontend(attachment)

    def fence_frontend(self) -> None:
        self._stop_sending()
        self.latest.outbox.send(messages.FenceStream(self.latest.stream_id))

    def keep_record(self, message: messages.KeepEarlierRecord | messages.KeepClosingRecord) -> None:
        record = message.record
        if isinstance(message, messages.KeepClosingRecord):
            if record.request_id == self.request_id:
                self._closing_record = record
                self._send_earlier_record()
        elif (message.paid_count, record.client_request_id) == (self.start_count, self.first_request_id):
            self._earlier_record = record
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
        elif self.sink:
            self.sink.sent_count = max(self.sink.sent_count, close.sent_count)
        if close and close.is_delivered:
            self._is_delivered = True
            self._apply_event(Event.DELIVER)
        elif attachment is self.latest:
            self._stop_sending()
            self._apply_event(self._select_close_event(close))
        if self._is_buffered and self._log.has_result and not (self._receiver or self._may_be_sent()):
            self._apply_event(Event.CLOSE)  # A client that leaves cannot keep a charge provisional.
        self.close_sink_if_due()

    def handle_reply(self, message: messages.StreamMessage) -> None:
        if isinstance(message, messages.TokenMask):
            self._queries.pop(message.query_id, None)
        elif isinstance(message, messages.StreamProgress):
            self._queries.pop(_PROGRESS_QUERY_KEY, None)
        if self.sink:
            self.sink.handle_message(message)

    def restart_timeout(self) -> None:
        self._apply_event(Event.RETRY)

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
            may_rise = any(self._can_raise_charge(each, sink.sent_count) for each in self._open_attachments)
            if self._is_closed or not may_rise:
                if self._is_delivered is None:
                    sink.expire()
                else:
                    sink.handle_message(messages.CloseStream(sink.stream_id, sink.sent_count, self._is_delivered))
        if self.sink and sink.is_done:
            self.sink = None
            self._on_done()
            if self.machine.state is HoldState.ENDING:
                self._paid_count = max(self._paid_count, sink.sent_count)
                # Each continuation is unpaid work, so a refusal adds no hold.
                is_kept = self._paid_count > self.start_count or self.may_be_last_part
                self._apply_event(Event.RESULT if is_kept else Event.RELEASE)

    def _select_close_event(self, close: messages.CloseStream | None) -> Event:
        """For the latest front end, which has not delivered the output."""
        if close is None or self._is_continued:
            return Event.DETACH
        if self._is_buffered:  # If its charge may stand, a new generation would be charged again.
            return Event.DETACH if close.is_held or self._may_be_sent() else Event.CLOSE
        if close.is_interrupted and self.sink:
            return Event.ABORT
        return Event.DETACH if close.is_held else Event.CLOSE

    def _may_be_sent(self) -> bool:
        """Of a buffered output."""
        return self._is_delivered is not False or any(each.has_result for each in self._open_attachments)

    def _end_generation(self, can_continue: bool) -> None:
        self._apply_event(Event.ABORT if can_continue and not self._is_buffered else Event.RELEASE)

    def _can_raise_charge(self, attachment: Attachment, sent_count: int) -> bool:
        if attachment.given_count is None:
            return True
        return attachment.has_result if self._is_buffered else attachment.given_count > sent_count

    def _send_outcome(self, message: messages.StreamResult | messages.StreamRecorded) -> bool:
        """Each front end that has detached learns it too, because it would otherwise write the record itself."""
        self._record = message.record or self._record
        for outbox, stream_id in self._closers if self._is_continued else self._closers[:-1]:
            outbox.send(messages.StreamRecorded(stream_id, message.record))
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
        """Return the record of the paid tokens, once those of all parts are known."""
        own_record = self._closing_record if self._is_closed else self._record
        records = [self._earlier_record] if self.start_count else []
        records += [own_record] if self._paid_count > self.start_count else []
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
