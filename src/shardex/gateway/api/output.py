"""Turns the tokens of one generation into response bytes, and decides when it stops."""

import itertools
from typing import Any

from shardex.gateway.api.logprobs import LogprobEncoder
from shardex.gateway.api.parameters import ChatParameters, Parameters
from shardex.gateway.api.responses import ResponseEncoder
from shardex.gateway.api.tool_calls import ToolCallParser
from shardex.gateway.request import GenerationRequest
from shardex.ledger.records import RequestRecord
from shardex.model.detokenizer import Detokenizer
from shardex.model.vocabulary import Vocabulary


class OutputBuffer:
    def __init__(
        self,
        parameters: Parameters,
        request: GenerationRequest,
        tokenizer: Vocabulary,
        encoder: ResponseEncoder,
        choice_index: int,
        echo_text: str = "",
    ) -> None:
        self.token_ids: list[int] = []
        self.error: Exception | None = None  # Of the tokenizer; `end_output` raises it.
        self._parameters = parameters
        self._request = request
        self._encoder = encoder
        self._choice_index = choice_index
        eos_token_ids = (*request.manifest.content.eos_token_ids, tokenizer.eos_token_id)
        self._stop_token_ids = {*(() if parameters.ignore_eos else eos_token_ids), *(parameters.stop_token_ids or ())}
        context_token_ids = () if isinstance(parameters, ChatParameters) else request.prompt_token_ids
        self._detokenizer = Detokenizer(tokenizer, parameters.get_stop_strings(), context_token_ids)
        tool_names = parameters.get_callable_tool_names()
        self._tool_call_parser = ToolCallParser(tool_names) if tool_names else None
        self._texts: list[str] = []  # One per token.
        self._taken_count = 0
        self._has_stop_token = False
        self._echo_text = echo_text
        self._logprobs: LogprobEncoder | None = None
        if request.selector and parameters.get_top_logprob_count() is not None:
            self._logprobs = LogprobEncoder(tokenizer, request.selector.tokens, isinstance(parameters, ChatParameters))

    def add_token(self, token_id: int) -> bool:
        """Return whether generation continues. It never raises: the caller is handling a member's message."""
        if self._parameters.max_tokens == 0:
            return False
        self._has_stop_token = token_id in self._stop_token_ids
        try:
            text = "" if self._has_stop_token else self._detokenizer.add_token(token_id)
        except Exception as error:
            self.error = error
            return False
        self._texts.append(self._tool_call_parser.filter_text(text) if self._tool_call_parser else text)
        self.token_ids.append(token_id)
        return not (self._has_stop_token or self._detokenizer.is_stopped)

    def take_events(self) -> bytes:
        """Return the events of the tokens added since the last call."""
        start, self._taken_count = self._taken_count, len(self.token_ids)
        encode_event, index = self._encoder.encode_token_event, self._choice_index
        if self._logprobs or self._echo_text:
            return b"".join(
                encode_event(
                    index,
                    self._take_echo_text() + self._texts[row],
                    self.token_ids[row],
                    self._encode_logprobs(row, row + 1),
                )
                for row in range(start, self._taken_count)
            )
        if start == self._taken_count - 1:
            return encode_event(index, self._texts[start], self.token_ids[start])
        return b"".join(map(encode_event, itertools.repeat(index), self._texts[start:], self.token_ids[start:]))

    def end_output(self) -> None:
        """Decode the rest of the output. A failure here precedes the record, and so costs nothing."""
        if self.error:
            raise self.error
        text = self._detokenizer.flush_text()
        reason = "stop" if self._has_stop_token or self._detokenizer.is_stopped else "length"
        text, calls = self._tool_call_parser.finish_reply(text) if self._tool_call_parser else (text, [])
        if calls and reason == "stop":
            reason = "tool_calls"
        if self._parameters.parallel_tool_calls is False:
            calls = calls[:1]
        events, token_ids, logprobs = b"", self.token_ids, None
        if not (self._parameters.stream and token_ids):
            logprobs = self._encode_logprobs(0, len(token_ids))
        if self._parameters.stream:
            events, token_ids = self.take_events(), []
        else:
            text = "".join(self._texts) + text
        self._last_events = events
        self._choice = self._encoder.create_choice(
            self._choice_index, self._take_echo_text() + text, token_ids, reason, calls, logprobs
        )

    def finish_output(self, record: RequestRecord) -> bytes:
        """Return what is left to send, after `end_output`."""
        return self._last_events + self._encoder.finish_choice(self._choice, len(self.token_ids), self._request, record)

    def _take_echo_text(self) -> str:
        text, self._echo_text = self._echo_text, ""
        return text

    def _encode_logprobs(self, start: int, stop: int) -> dict[str, Any] | None:
        """Encode output tokens `start` to `stop`. An echoed prompt precedes the first."""
        if self._logprobs is None:
            return None
        prompt_ids = self._request.prompt_token_ids
        if self._parameters.echo and not start:
            return self._logprobs.encode_tokens(0, prompt_ids + self.token_ids[:stop])
        return self._logprobs.encode_tokens(len(prompt_ids) + start, self.token_ids[start:stop])
