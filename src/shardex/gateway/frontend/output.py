"""Turns the tokens of one generation into response bytes, and decides when it stops."""

from typing import Any

import msgspec

from shardex.errors import InvalidInputError
from shardex.gateway.frontend.logprobs import LogprobEncoder
from shardex.gateway.frontend.parameters import ChatParameters, Parameters
from shardex.gateway.frontend.responses import ResponseEncoder
from shardex.gateway.frontend.tool_calls import ToolCallParser
from shardex.gateway.request import GenerationRequest
from shardex.ledger.records import RequestRecord
from shardex.model.text.detokenizer import Detokenizer
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from shardex.model.text.tool_arguments import matches_schema

MAX_PART_TOKEN_COUNT = 32  # Whose log probabilities are encoded in one iteration of the event loop.
_PROMPT_SUFFIX_TOKEN_COUNT = 16  # Enough for a tag and its whitespace in byte tokens.


class OutputBuffer:
    def __init__(
        self,
        parameters: Parameters,
        request: GenerationRequest,
        tokenizer: IsolatedTokenizer,
        encoder: ResponseEncoder,
        choice_index: int,
        echo_text: str = "",
    ) -> None:
        self.token_ids: list[int] = []
        self.error: Exception | None = None  # Of the tokenizer; `end_output` raises it.
        self._parameters = parameters
        self._request = request
        self._tokenizer = tokenizer
        self._encoder = encoder
        self._choice_index = choice_index
        eos_token_ids = (*request.manifest.content.eos_token_ids, tokenizer.eos_token_id)
        self._stop_token_ids = {*(() if parameters.ignore_eos else eos_token_ids), *(parameters.stop_token_ids or ())}
        context_token_ids = () if isinstance(parameters, ChatParameters) else request.prompt_token_ids
        self._detokenizer = Detokenizer(tokenizer, parameters.get_stop_strings(), context_token_ids)
        tool_names = parameters.get_callable_tool_names()
        self._tool_call_parser: ToolCallParser | None = None
        if tool_names and parameters.is_constrained:  # A grammar writes neither a tag nor reasoning.
            self._tool_call_parser = ToolCallParser(tool_names)
        elif tool_names:
            suffix_ids: list[int] = []  # From the last special token, before which the text may be the user's.
            for token_id in request.prompt_token_ids[-_PROMPT_SUFFIX_TOKEN_COUNT:]:
                suffix_ids = [token_id] if token_id in tokenizer.special_texts else [*suffix_ids, token_id]
            prompt_suffix = tokenizer.special_texts.get(suffix_ids[0], "") + tokenizer.decode_tokens(suffix_ids)
            self._tool_call_parser = ToolCallParser(tool_names, tokenizer.has_tagged_tool_calls, prompt_suffix)
        self._special_texts = tokenizer.special_texts
        self._texts: list[str] = []  # One per token.
        self._last_text = ""  # From `end_output`, as is the next.
        self._calls: list[dict[str, Any]] = []
        self._taken_count = 0
        self._has_stop_token = False
        self._echo_text = echo_text
        self._logprobs: LogprobEncoder | None = None
        if request.selector and parameters.get_top_logprob_count() is not None:
            self._logprobs = LogprobEncoder(
                tokenizer,
                request.selector.tokens,
                isinstance(parameters, ChatParameters),
                len(request.prompt_token_ids),
                echo_text,
            )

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
        if self._tool_call_parser and (special_text := self._special_texts.get(token_id)):
            self._tool_call_parser.add_special_token(special_text, len(self._detokenizer.withheld_text))
        self.token_ids.append(token_id)
        return not (self._has_stop_token or self._detokenizer.is_stopped)

    @property
    def is_in_call(self) -> bool:
        """Whether the latest token's text is withheld, because it may be part of a tool call."""
        return bool(self._tool_call_parser and self._tool_call_parser.is_in_call)

    @property
    def is_withholding(self) -> bool:
        """Whether the latest token's event carries nothing of it: no text, token ID or log probability."""
        return self.is_in_call and not (self._logprobs or self._parameters.return_token_ids)

    def take_withheld_event(self) -> bytes:
        """Return the event of the withheld calls or text, after `end_output`."""
        event = self._encoder.encode_withheld_event(self._choice_index, self._last_text, self._calls)
        self._last_text, self._calls = "", []
        return event

    def report_failure(self, token_count: int, record: RequestRecord | None) -> None:
        self._encoder.report_charge(self._choice_index, token_count, self._request, record)

    def take_events(self) -> bytes:
        """Return the events of the tokens added since the last call."""
        start, self._taken_count = self._taken_count, len(self.token_ids)
        return self._encoder.take_opening() + self._encode_events(start, self._taken_count)

    async def end_output(self) -> None:
        """Decode the rest of the output. A failure here precedes the record, and so costs nothing."""
        if self.error:
            raise self.error
        text = self._detokenizer.flush_text()
        reason = "stop" if self._has_stop_token or self._detokenizer.is_stopped else "length"
        text, calls = self._tool_call_parser.finish_reply(text) if self._tool_call_parser else (text, [])
        if self._tool_call_parser and not await self._follow_strict_schemas(calls):
            text, calls = self._tool_call_parser.unparsed_text, []
        if calls and reason == "stop":
            reason = "tool_calls"
        if self._parameters.parallel_tool_calls is False:
            calls = calls[:1]
        self._last_text, self._finish_reason, self._calls = text, reason, calls

    async def _follow_strict_schemas(self, calls: list[dict[str, Any]]) -> bool:
        schemas, account_id = self._parameters.get_strict_schemas(), self._request.account_id
        try:
            for function in (call["function"] for call in calls):
                if (schema := schemas.get(function["name"])) and not await self._tokenizer.run_validation(
                    account_id, matches_schema, function["arguments"], schema
                ):
                    return False
        except InvalidInputError:  # The client chose the schema, so an error would give it the members' work for free.
            return False
        return True

    async def finish_output(self, record: RequestRecord) -> bytes:
        """Return what is left to send, after `end_output`."""
        events, text, token_ids, logprobs = [], self._last_text, self.token_ids, None
        if self._parameters.stream and token_ids:
            for start in range(self._taken_count, len(token_ids), MAX_PART_TOKEN_COUNT):
                if self._logprobs:
                    await self._encoder.wait_for_turn()
                if not start and self._parameters.echo:  # The first event also holds the prompt.
                    events.append(self._encode_event(0, await self._encode_first_logprobs(1)))
                stop = min(start + MAX_PART_TOKEN_COUNT, len(token_ids))
                events.append(self._encode_events(max(start, bool(self._parameters.echo)), stop))
            token_ids = []
        else:
            text, logprobs = "".join(self._texts) + text, await self._encode_first_logprobs(len(token_ids))
        choice = self._encoder.create_choice(
            self._choice_index, self._take_echo_text() + text, token_ids, self._finish_reason, self._calls, logprobs
        )
        last_bytes = self._encoder.finish_choice(choice, len(self.token_ids), self._request, record)
        return b"".join([self._encoder.take_opening(), *events, last_bytes])

    def _take_echo_text(self) -> str:
        text, self._echo_text = self._echo_text, ""
        return text

    def _encode_events(self, start: int, stop: int) -> bytes:
        logprobs, offset = self._logprobs, len(self._request.prompt_token_ids)
        return b"".join(
            self._encode_event(row, logprobs.encode_tokens(offset + row, [token_id]) if logprobs else None)
            for row, token_id in enumerate(self.token_ids[start:stop], start)
        )

    def _encode_event(self, row: int, logprobs: dict[str, Any] | None) -> bytes:
        text = self._take_echo_text() + self._texts[row]
        return self._encoder.encode_token_event(self._choice_index, text, self.token_ids[row], logprobs)

    async def _encode_first_logprobs(self, token_count: int) -> dict[str, Any] | None:
        """Encode the first `token_count` output tokens, after an echoed prompt, in parts."""
        if self._logprobs is None:
            return None
        prompt_ids = self._request.prompt_token_ids
        token_ids, result = prompt_ids + self.token_ids[:token_count], self._logprobs.encode_tokens(0, [])
        for start in range(0 if self._parameters.echo else len(prompt_ids), len(token_ids), MAX_PART_TOKEN_COUNT):
            await self._encoder.wait_for_turn()
            part = self._logprobs.encode_tokens(start, token_ids[start : start + MAX_PART_TOKEN_COUNT])
            for name, values in part.items():
                result[name].append(msgspec.Raw(msgspec.json.encode(values)[1:-1]))  # The elements of the array.
        return result
