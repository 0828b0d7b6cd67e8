"""Collects what a scheduler sends to one front end during a tick."""

from shardex.gateway.streams import messages
from shardex.gateway.streams.messages import Channel
from shardex.gateway.streams.ticks import DELIVERY_TIME_S, MAX_BUSY_TICK_S, MAX_REPLY_DELAY_S, Ticker

_MAX_URGENT_SPARE_S = MAX_BUSY_TICK_S + DELIVERY_TIME_S  # It saves reading the clock for most tokens.


class TickOutbox:
    """A stream's messages stay in order. Only its tokens wait, and any other message sends them first."""

    def __init__(self, channel: Channel, ticker: Ticker) -> None:
        self.channel = channel
        self._ticker = ticker
        self._pending_tokens: dict[int, list[int]] = {}  # By stream ID.
        self._pending_digests: dict[int, bytes] = {}  # It has the same keys, in the same order.
        self._pending_reply: messages.HeartbeatReply | None = None
        self._is_flush_due = False

    def add_token(self, stream_id: int, token_id: int, edge_digests: bytes, spare_s: float) -> None:
        self._pending_digests[stream_id] = edge_digests
        if token_ids := self._pending_tokens.get(stream_id):
            token_ids.append(token_id)
        else:
            self._pending_tokens[stream_id] = [token_id]
        if not self._is_flush_due:
            self._schedule_flush()
        if 0 <= spare_s < _MAX_URGENT_SPARE_S and spare_s < self._ticker.get_remaining_s() + DELIVERY_TIME_S:
            self._send_tokens(stream_id)

    def add_reply(self, reply: messages.HeartbeatReply) -> None:
        if not self._is_flush_due:
            self._schedule_flush()
        if self._ticker.get_remaining_s() > MAX_REPLY_DELAY_S:
            self.channel.send(reply)
        else:
            self._pending_reply = reply

    def send(self, message: messages.StreamMessage) -> bool:
        self._send_tokens(message.stream_id)
        self.channel.send(message)
        return not self.channel.is_closed

    def _send_tokens(self, stream_id: int) -> None:
        if token_ids := self._pending_tokens.pop(stream_id, None):
            self.channel.send(messages.Tokens([stream_id], [token_ids], [self._pending_digests.pop(stream_id)]))

    def _schedule_flush(self) -> None:
        self._is_flush_due = True
        self._ticker.add_callback(self._flush)

    def _flush(self) -> None:
        self._is_flush_due = False
        if self._pending_reply:  # First, because it renews the lease under which the tokens are written.
            self.channel.send(self._pending_reply)
            self._pending_reply = None
        if pending := self._pending_tokens:
            digests, self._pending_tokens, self._pending_digests = self._pending_digests, {}, {}
            self.channel.send(messages.Tokens(list(pending), list(pending.values()), list(digests.values())))
