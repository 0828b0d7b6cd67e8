"""Turns the tokens of one generation into response bytes, and decides when it stops."""

from collections.abc import Iterable
from typing import Any

import msgspec

from shardex.errors import InvalidInputError
from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.formats.encoder import Ending, Output, ResponseEncoder
from shardex.gateway.frontend.logprobs import LogprobEncoder
from shardex.gateway.frontend.parameters import ChatParameters, Parameters
from shardex.ledger.records import RequestRecord
from shardex.model.text.call_syntax import CallSyntax
from shardex.model.text.detokenizer import Detokenizer
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from shardex.model.text.reply_deltas import Delta, DeltaKind
from shardex.model.text.reply_format import HarmonyTag
from shardex.model.text.reply_parser import ReplyParser, ToolOptions
from shardex.model.text.tool_arguments import matches_schema

MAX_PART_TOKEN_COUNT = 32  # Whose log probabilities are encoded in one iteration of the event loop.


def _create_tool_options(parameters: Parameters, tokenizer: IsolatedTokenizer) -> ToolOptions:
    schemas = parameters.get_tool_schemas()
    return ToolOptions(
        schemas,
        streamed_names=() if parameters.is_buffered else schemas.keys() - parameters.get_strict_schemas().keys(),
        allows_untagged_calls=parameters.is_constrained or tokenizer.call_syntax is not CallSyntax.TAGGED,
        is_constrained=parameters.is_constrained,
        is_required=parameters.is_tool_call_required,
        max_call_count=1 if parameters.parallel_tool_calls is False else None,
    )


def _list_deltas(parts: Iterable[str | list[Delta]]) -> list[Delta]:
    deltas = []
    for part in filter(None, parts):
        deltas += [Delta(DeltaKind.CONTENT, part)] if isinstance(part, str) else part
    return deltas


class OutputBuffer:
    def __init__(
        self,
        parameters: Parameters,
        choice: Choice,
        tokenizer: IsolatedTokenizer,
        encoder: ResponseEncoder,
        choice_index: int,
        echo_text: str = "",
        received_count: int = 0,
    ) -> None:
        """A resuming client has the events of the first `received_count` tokens."""
        self.token_ids: list[int] = []
        self.error: Exception | None = None  # Of the tokenizer; `end_output` raises it.
        self.may_withhold_tokens = self.streams_calls = False
        self.is_in_call = False  # A tool call may have begun, at or before the latest token.
        self.is_withholding = False  # The latest token's event carries nothing of it, because it may be part of a call.
        self.has_disclosed_call = False  # An event has carried a call's text, token IDs or log probabilities.
        self.has_call_end = False  # The latest token's event completes a call.
        self._parameters = parameters
        self._choice = choice
        self._tokenizer = tokenizer
        self._encoder = encoder
        self._choice_index = choice_index
        eos_token_ids = [*choice.manifest.content.eos_token_ids, tokenizer.eos_token_id]
        self._parser: ReplyParser | None = None
        if isinstance(parameters, ChatParameters):
            reply_format = tokenizer.reply_format
            state = reply_format.find_reasoning_state(tokenizer, choice.prompt_token_ids)
            tool_options = _create_tool_options(parameters, tokenizer)
            self._parser = ReplyParser(reply_format, state, tool_options)
            self.may_withhold_tokens = bool(tool_options.schemas) and not parameters.is_buffered
            self.streams_calls = bool(tool_options.streamed_names)
            self._detokenizer = Detokenizer(tokenizer, parameters.get_stop_strings(), (), tokenizer.marker_texts)
            eos_token_ids.append(reply_format.special_ids.get(HarmonyTag.CALL))
        else:
            self._detokenizer = Detokenizer(tokenizer, parameters.get_stop_strings(), choice.prompt_token_ids)
        stop_token_ids = [*(() if parameters.ignore_eos else eos_token_ids), *(parameters.stop_token_ids or ())]
        self.stop_token_ids = {each for each in stop_token_ids if each is not None}
        self._parts: list[str | list[Delta]] = []  # One per token. A string is content.
        self._last_deltas: list[Delta] = []  # From `end_output`.
        self._reasoning_token_count = 0
        self._taken_count = 0
        self._has_stop_token = False
        self._echo_text = echo_text
        self._logprobs: LogprobEncoder | None = None
        if parameters.get_top_logprob_count() is not None:
            self._logprobs = LogprobEncoder(
                tokenizer,
                choice.selected_tokens,
                isinstance(parameters, ChatParameters),
                len(choice.prompt_token_ids),
                echo_text,
                len(choice.prompt_token_ids) + received_count if received_count else 0,
            )

    def add_token(self, token_id: int) -> bool:
        """Return whether generation continues. It never raises: it sets `error` instead."""
        if self._parameters.max_tokens == 0:
            return False
        self._has_stop_token = token_id in self.stop_token_ids
        parser = self._parser
        try:
            text = "" if self._has_stop_token else self._detokenizer.add_token(token_id)
            if parser is None or (parser.is_transparent and token_id not in self._tokenizer.marker_texts):
                self._parts.append(text)
            else:
                self._parts.append(self._parse_text(parser, text))
        except Exception as error:
            self.error = error
            return False
        self.token_ids.append(token_id)
        return not (self._has_stop_token or self._detokenizer.is_stopped)

    def _parse_text(self, parser: ReplyParser, text: str) -> list[Delta]:
        deltas = parser.add_text(text)
        if deltas and deltas[0].kind is DeltaKind.REASONING:
            self._reasoning_token_count = len(self.token_ids) + 1
        has_token_details = bool(self._logprobs or self._parameters.return_token_ids)
        self.is_in_call = parser.is_in_call
        self.has_call_end = any(delta.kind is DeltaKind.CALL_END for delta in deltas)
        self.is_withholding = parser.is_in_call and not (deltas or has_token_details)
        self.has_disclosed_call = parser.has_streamed_call or (parser.is_in_call and has_token_details)
        return deltas

    def withhold_calls(self) -> None:
        """Neither complete nor begin a call before `take_last_events`."""
        assert self._parser
        self._parser.withhold_calls()

    def take_events(self) -> bytes:
        """Return the events of the latest token."""
        encoder, row, self._taken_count = self._encoder, self._taken_count, len(self.token_ids)
        part = self._parts[row]
        if isinstance(part, str) and not (encoder.needs_opening or self._logprobs or self._echo_text):
            return encoder.encode_text_event(self._choice_index, part, self.token_ids[row])
        return encoder.take_opening() + self._encode_events(row, row + 1)

    def skip_events(self) -> None:
        self._taken_count = len(self.token_ids)

    def take_last_events(self) -> bytes:
        """Return the events of the withheld calls or text, after `end_output`."""
        deltas, self._last_deltas = self._last_deltas, []
        return self._encoder.encode_events(self._choice_index, Output(deltas))

    def report_failure(self, token_count: int, record: RequestRecord | None) -> None:
        self._encoder.report_charge(self._choice_index, token_count, self._choice, record)

    async def end_output(self) -> None:
        """Decode the rest of the output. A failure here precedes the record, and so costs nothing."""
        if self.error:
            raise self.error
        text, call_count = self._detokenizer.flush_text(), 0
        if self._parser:
            are_calls_valid = await self._follow_strict_schemas(self._parser.end_text(text))
            self._last_deltas, call_count = self._parser.finish_reply(are_calls_valid)
            self.is_in_call |= call_count > 0
        else:
            self._last_deltas = _list_deltas([text])
        is_stopped = self._has_stop_token or self._detokenizer.is_stopped
        reason = "length" if not is_stopped else "tool_calls" if call_count else "stop"
        self._ending = Ending(reason, self._detokenizer.matched_stop_string, self._reasoning_token_count)

    async def _follow_strict_schemas(self, calls: list[tuple[str, str]]) -> bool:
        schemas, account_id = self._parameters.get_strict_schemas(), self._choice.account_id
        try:
            for name, arguments in calls:
                if (schema := schemas.get(name)) and not await self._tokenizer.run_validation(
                    account_id, matches_schema, arguments, schema
                ):
                    return False
        except InvalidInputError:  # The client chose the schema, so an error would give it the members' work for free.
            return False
        return True

    async def finish_output(self, record: RequestRecord | None) -> bytes:
        """Return what is left to send, after `end_output`."""
        encoder, token_ids = self._encoder, self.token_ids
        events = [] if self._logprobs else [encoder.take_opening()]  # Another choice may be sent during a wait.
        if self._parameters.stream and token_ids:
            for start in range(self._taken_count, len(token_ids), MAX_PART_TOKEN_COUNT):
                if self._logprobs:
                    await encoder.wait_for_turn()
                if not start and self._parameters.echo:  # The first event also holds the prompt.
                    events.append(self._encode_event(0, await self._encode_first_logprobs(1)))
                stop = min(start + MAX_PART_TOKEN_COUNT, len(token_ids))
                events.append(self._encode_events(max(start, bool(self._parameters.echo)), stop))
            output = Output(self._last_deltas)
        else:
            deltas = _list_deltas([self._take_echo_text(), *self._parts, self._last_deltas])
            output = Output(deltas, token_ids, await self._encode_first_logprobs(len(token_ids)))
        encoder.report_charge(self._choice_index, len(token_ids), self._choice, record)
        return b"".join(
            [encoder.take_opening(), *events, encoder.finish_choice(self._choice_index, output, self._ending)]
        )

    def _take_echo_text(self) -> str:
        text, self._echo_text = self._echo_text, ""
        return text

    def _encode_events(self, start: int, stop: int) -> bytes:
        logprobs, offset = self._logprobs, len(self._choice.prompt_token_ids)
        return b"".join(
            self._encode_event(row, logprobs.encode_tokens(offset + row, [token_id]) if logprobs else None)
            for row, token_id in enumerate(self.token_ids[start:stop], start)
        )

    def _encode_event(self, row: int, logprobs: dict[str, Any] | None) -> bytes:
        deltas = _list_deltas([self._take_echo_text(), self._parts[row]])
        return self._encoder.encode_events(self._choice_index, Output(deltas, [self.token_ids[row]], logprobs))

    async def _encode_first_logprobs(self, token_count: int) -> dict[str, Any] | None:
        """Encode the first `token_count` output tokens, after an echoed prompt, in parts."""
        if self._logprobs is None:
            return None
        prompt_ids = self._choice.prompt_token_ids
        token_ids, result = prompt_ids + self.token_ids[:token_count], self._logprobs.encode_tokens(0, [])
        for start in range(0 if self._parameters.echo else len(prompt_ids), len(token_ids), MAX_PART_TOKEN_COUNT):
            await self._encoder.wait_for_turn()
            part = self._logprobs.encode_tokens(start, token_ids[start : start + MAX_PART_TOKEN_COUNT])
            for name, values in part.items():
                result[name].append(msgspec.Raw(msgspec.json.encode(values)[1:-1]))  # The elements of the array.
        return result
