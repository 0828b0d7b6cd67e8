"""Turns the tokens of one generation into response bytes, and decides when it stops."""

from shardex.gateway.api.parameters import ChatParameters, Parameters
from shardex.gateway.api.responses import ResponseEncoder
from shardex.gateway.request import GenerationRequest
from shardex.ledger.records import RequestRecord
from shardex.model.detokenizer import Detokenizer
from shardex.model.tokenizer import ModelTokenizer


class OutputBuffer:
    """Holds what has not been sent, so its size is bounded by `max_tokens` however slowly the client reads."""

    def __init__(self, parameters: Parameters, request: GenerationRequest, tokenizer: ModelTokenizer) -> None:
        self.token_ids: list[int] = []
        self.error: Exception | None = None  # Of the tokenizer; `finish_output` raises it.
        self._is_streamed = bool(parameters.stream)
        self._eos_token_ids = () if parameters.ignore_eos else request.manifest.content.eos_token_ids
        self._encoder = ResponseEncoder(parameters, request)
        context_token_ids = () if isinstance(parameters, ChatParameters) else request.prompt_token_ids
        self._detokenizer = Detokenizer(tokenizer, parameters.get_stop_strings(), context_token_ids)
        self._texts: list[str] = []  # One per token.
        self._sent_count = 0
        self._is_eos_reached = False

    def add_token(self, token_id: int) -> bool:
        """Return whether generation continues. It never raises: the caller is handling a member's message."""
        self._is_eos_reached = token_id in self._eos_token_ids
        try:
            self._texts.append("" if self._is_eos_reached else self._detokenizer.add_token(token_id))
        except Exception as error:
            self.error = error
            return False
        self.token_ids.append(token_id)
        return not (self._is_eos_reached or self._detokenizer.is_stopped)

    def take_events(self) -> bytes:
        """Return the events of the tokens added since the last call."""
        start, self._sent_count = self._sent_count, len(self.token_ids)
        if start == self._sent_count - 1:
            return self._encoder.encode_token_event(self._texts[start], self.token_ids[start])
        return b"".join(map(self._encoder.encode_token_event, self._texts[start:], self.token_ids[start:]))

    def finish_output(self, record: RequestRecord) -> bytes:
        """Return the rest of the stream, or the whole body."""
        if self.error:
            raise self.error
        text = self._detokenizer.flush_text()
        reason = "stop" if self._is_eos_reached or self._detokenizer.is_stopped else "length"
        if self._is_streamed:
            return self.take_events() + self._encoder.encode_last_events(text, len(self.token_ids), reason, record)
        return self._encoder.encode_body("".join(self._texts) + text, self.token_ids, reason, record)
