"""What a held stream's sink has sent, for the next front end."""

import array
from collections.abc import Mapping

from msgspec.structs import replace

from shardex.errors import UnavailableError
from shardex.gateway.request import Continuation
from shardex.gateway.streams import messages
from shardex.transport.messages import create_failure


class HoldLog:
    def __init__(self, opening: messages.OpenStream) -> None:
        self.token_count = len(opening.continuation.token_ids) if opening.continuation else 0  # With discarded ones.
        self._sampling, self._continuation = opening.sampling, opening.continuation
        self._prompt_token_ids, self._max_tokens = array.array("I", opening.prompt_token_ids), opening.max_tokens
        self._earlier_tokens = opening.earlier_tokens
        self._messages: list[messages.ReplayedMessage] = []
        self._token_ids: list[int] = []  # Those after the last of `_messages`.
        self._edge_digests = b""

    @property
    def has_result(self) -> bool:
        return bool(self._messages) and isinstance(self._messages[-1], messages.StreamResult)

    def add_token(self, token_id: int, edge_digests: bytes) -> None:
        self._token_ids.append(token_id)
        self._edge_digests = edge_digests
        self.token_count += 1

    def add_message(self, message: messages.ReplayedMessage) -> None:
        self._add_tokens_message()
        self._messages.append(message)

    def create_replay(
        self, stream_id: int, sent_count: int, queries: Mapping[int, messages.ReplayedMessage]
    ) -> messages.StreamAttached:
        self._add_tokens_message()
        replayed = [*self._messages, *queries.values()]
        return messages.StreamAttached(
            stream_id,
            self._prompt_token_ids.tolist(),
            self._max_tokens,
            self._sampling,
            self._continuation,
            self._earlier_tokens,
            sent_count,
            replayed,
        )

    def create_paid_replay(self, stream_id: int, paid_count: int) -> messages.StreamAttached:
        """Return the log of a continuation after `paid_count` tokens that was refused. Call it after the result.

        No attempt is left in it, so the next front end has no checkpoint, and cannot close the stream again.
        """
        result, earlier = self._messages[-1], self._continuation
        assert isinstance(result, messages.StreamResult)
        token_ids, member_ids = (list(earlier.token_ids), set(earlier.member_ids)) if earlier else ([], set())
        selected_tokens = dict(self._earlier_tokens)
        for message in self._messages:
            match message:
                case messages.LoggedTokens():
                    token_ids += message.token_ids
                case messages.DiscardTokens():
                    del token_ids[message.kept_count :]
                case messages.AttemptStarted():
                    member_ids.update(message.ticket.member_ids)
                case messages.SelectedTokens():
                    selected_tokens |= message.tokens
        first_id = earlier.first_request_id if earlier else result.request_id
        continuation = Continuation(first_id, token_ids[:paid_count], paid_count, 0, sorted(member_ids))
        failure = create_failure(0, UnavailableError("the stream was interrupted"))
        refusal = messages.StreamResult(0, result.request_id, None, failure, messages.FailureKind.TEMPORARY)
        replay = self.create_replay(stream_id, 0, {})
        return replace(replay, continuation=continuation, earlier_tokens=selected_tokens, messages=[refusal])

    def _add_tokens_message(self) -> None:
        if self._token_ids:
            self._messages.append(messages.LoggedTokens(0, self._token_ids, self._edge_digests))
            self._token_ids = []
