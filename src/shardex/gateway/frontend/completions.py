"""The generation routes. Responses and Messages are translated to chat parameters, and have their own encoders.

- A request is validated and encoded once, however many schedulers `Dispatcher` tries.
- Each choice is a generation of its own, with its own record.
- The manifest must still be trusted when a token or a finished answer is sent.
- A non-streamed answer whose member is convicted before it is sent is generated once more, under the same request
  ID, if the account can pay. So is each choice of a batch whose scheduler stops or is lost.
"""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Callable

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import (
    ConvictedOutputError,
    InsufficientCreditError,
    InvalidInputError,
    UnavailableError,
)
from shardex.gateway.frontend.access import OPEN_REQUEST_KEY, OpenRequest, read_body
from shardex.gateway.frontend.batch import Batch
from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.connections import MIN_KEEPALIVE_IDLE_S, probe_client, wait_for_silent_client
from shardex.gateway.frontend.continuation import ContinuedChoice, join_part_records
from shardex.gateway.frontend.delivery import Delivery
from shardex.gateway.frontend.dispatch import Dispatcher
from shardex.gateway.frontend.errors import ChatContextLengthError, StreamFencedError
from shardex.gateway.frontend.event_ids import ChoiceCursor, ResponseCursor
from shardex.gateway.frontend.formats.completions_encoder import CompletionsEncoder
from shardex.gateway.frontend.formats.encoder import ResponseEncoder
from shardex.gateway.frontend.formats.messages_encoder import MessagesEncoder
from shardex.gateway.frontend.formats.messages_request import (
    MessagesParameters,
    parse_count_request,
    parse_messages_request,
)
from shardex.gateway.frontend.formats.responses_encoder import ResponsesEncoder
from shardex.gateway.frontend.formats.responses_request import ResponsesParameters, parse_responses_request
from shardex.gateway.frontend.holds import HeldRequest, HoldFinder, parse_held_request
from shardex.gateway.frontend.metrics import ApiMetrics
from shardex.gateway.frontend.model_routes import ModelRoutes
from shardex.gateway.frontend.output import OutputBuffer
from shardex.gateway.frontend.parameters import (
    MAX_BATCH_OUTPUT_TOKEN_COUNT,
    MAX_SCORED_TOKEN_COUNT,
    ChatParameters,
    CompletionParameters,
    Parameters,
    parse_body,
)
from shardex.gateway.frontend.prompts import check_token_ids, create_echo_texts, encode_prompts, resolve_max_tokens
from shardex.gateway.frontend.responses import REQUEST_ID_KEY, create_json_response
from shardex.gateway.frontend.scheduler_links import SchedulerLink
from shardex.gateway.frontend.selectors import needs_selector, prepare_selector
from shardex.gateway.frontend.sink import ChoiceSink
from shardex.gateway.frontend.slow_answers import send_when_answered
from shardex.gateway.frontend.streaming import EventStream
from shardex.gateway.frontend.token_stream import StreamInterruptedError
from shardex.gateway.frontend.tokenizer_cache import TokenizerCache
from shardex.gateway.streams.local import LocalScheduler
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.model.selection import SelectorOptions
from shardex.model.text.grammar import Constraint
from shardex.model.text.isolated_tokenizer import MAX_REQUEST_TOKEN_COUNT, IsolatedTokenizer
from shardex.model.text.tokenizer import ContextLengthError
from shardex.registry.records import ApiKeyRecord
from shardex.trust.state import TrustState

_ParseParameters = Callable[[bytes], ChatParameters | CompletionParameters]
_ENCODER_TYPES: dict[type[Parameters], Callable[..., ResponseEncoder]] = {
    CompletionParameters: CompletionsEncoder,
    ChatParameters: CompletionsEncoder,
    ResponsesParameters: ResponsesEncoder,
    MessagesParameters: MessagesEncoder,
}


@dataclasses.dataclass(slots=True)
class _Input:
    """A validated request. It is prepared once, however many schedulers are tried."""

    parameters: ChatParameters | CompletionParameters
    account_id: str
    manifest: VerifiedManifest
    tokenizer: IsolatedTokenizer
    received_at_s: float
    prompts: list[tuple[list[int], int]]  # Token IDs and `max_tokens`.
    echo_texts: list[str]
    selector_options: SelectorOptions | None
    constraint: Constraint | None
    held: HeldRequest | None
    choices: dict[int, Choice] = dataclasses.field(default_factory=dict)  # The latest of each index.
    discarded_choices: dict[int, Choice] = dataclasses.field(default_factory=dict)  # Those that are repeated.

    @property
    def cursor(self) -> ResponseCursor | None:
        return self.held.cursor if self.held and self.parameters.stream else None

    def create_choice(self, index: int, is_convicted: Callable[[str], bool]) -> Choice:
        prompt_index, sample_index = divmod(index, self.parameters.n or 1)
        self.choices[index] = choice = Choice(
            self.account_id,
            self.manifest,
            *self.prompts[prompt_index],
            self.parameters.create_sampling(sample_index, self.tokenizer.sampling_defaults),
            self.parameters.verification == "full",
            self.selector_options,
            self.constraint and self.constraint.copy(),
            get_monotonic_s() if index else self.received_at_s,  # Later choices wait for the first.
            self.held.create_key(index) if self.held else None,
            self.held.holds[index].part if self.held and index in self.held.holds else None,
        )
        if discarded := self.discarded_choices.get(index):
            choice.repeat_choice(discarded, is_convicted)
        return choice


@dataclasses.dataclass(slots=True)
class _Response:
    """The try of a request at one scheduler."""

    request: web.Request
    link: SchedulerLink
    encoder: ResponseEncoder
    delivery: Delivery
    stream: EventStream | None
    batch: Batch | None
    started: asyncio.Future[None]
    cursor: ResponseCursor | None
    # The paid members of its finished choices. A fully verified choice adds none, because a replay has confirmed it.
    member_ids: set[str] = dataclasses.field(default_factory=set)

    def set_request_id(self, index: int, choice: Choice, request_id: str, has_started: bool) -> None:
        """The first choice names the response."""
        choice.request_id = choice.continuation.first_request_id if choice.continuation else request_id
        if not (index or self.started.done()):
            self.name_response(choice.request_id, has_started)

    def name_response(self, request_id: str, has_started: bool) -> None:
        self.request[REQUEST_ID_KEY] = request_id
        self.encoder.set_request_id(request_id)
        if self.cursor:
            self.cursor.set_request_id(request_id, self.encoder.created_at_s)
        if has_started:
            self.started.set_result(None)


class CompletionRoutes:
    def __init__(
        self,
        models: ModelRoutes,
        scheduler: LocalScheduler,
        tokenizers: TokenizerCache,
        dispatcher: Dispatcher,
        metrics: ApiMetrics,
        trust: TrustState,
        holds: HoldFinder,
    ) -> None:
        self._holds = holds
        self._trust = trust
        self._models = models
        self._scheduler = scheduler
        self._tokenizers = tokenizers
        self._dispatcher = dispatcher
        self._metrics = metrics

    async def create_completion(self, request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
        return await self._serve_request(request, caller, lambda body: parse_body(body, CompletionParameters))

    async def create_chat_completion(self, request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
        return await self._serve_request(request, caller, lambda body: parse_body(body, ChatParameters))

    async def create_response(self, request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
        return await self._serve_request(request, caller, parse_responses_request)

    async def create_message(self, request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
        return await self._serve_request(request, caller, parse_messages_request)

    async def count_message_tokens(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        """It needs no member, and counts beyond the context length, where a client decides what to cut."""
        parameters = parse_count_request(await read_body(request))
        tokenizer = await self._tokenizers.get_tokenizer(self._models.resolve_model(parameters.model))
        (token_ids,) = await encode_prompts(parameters, tokenizer, caller.account_id, MAX_REQUEST_TOKEN_COUNT)
        return create_json_response({"input_tokens": len(token_ids)})

    async def _serve_request(
        self, request: web.Request, caller: ApiKeyRecord, parse_parameters: _ParseParameters
    ) -> web.StreamResponse:
        received_at_s = get_monotonic_s()
        body = await read_body(request)
        parameters = parse_parameters(body)
        answer = self._answer_request(request, caller, parameters, body, received_at_s)
        return await (answer if parameters.stream else send_when_answered(request, answer))

    async def _answer_request(
        self,
        request: web.Request,
        caller: ApiKeyRecord,
        parameters: ChatParameters | CompletionParameters,
        body: bytes,
        received_at_s: float,
    ) -> web.StreamResponse:
        held = parse_held_request(request, caller.account_id, body)
        await self._models.wait_for_renewal()
        manifest = self._models.resolve_model(parameters.model)
        prepare_input = functools.partial(
            self._prepare_input, parameters, request[OPEN_REQUEST_KEY], manifest, received_at_s, held
        )
        prepared: _Input | None = None

        async def serve(link: SchedulerLink) -> web.StreamResponse:
            nonlocal prepared
            link.require_reachable(is_attaching=bool(held and held.holds))
            if held:
                self._holds.require_separation(held, link)
            if link.is_local and not prepared:  # An early refusal saves encoding the prompt.
                self._scheduler.require_capacity(manifest.manifest_id, caller.account_id)
            prepared = prepared or await prepare_input()
            if held and held.holds and held.is_contested:
                await asyncio.sleep(MIN_KEEPALIVE_IDLE_S)
            if get_monotonic_s() > received_at_s + MIN_KEEPALIVE_IDLE_S:  # The client may have left in a partition.
                await probe_client(request)
            try:
                return await self._send_response(request, prepared, link)
            except ConvictedOutputError:
                if held:
                    held.holds.clear()
                if not parameters.stream:
                    prepared.discarded_choices = dict(prepared.choices)
                    with contextlib.suppress(InsufficientCreditError):  # The first charge may not be reversed yet.
                        return await self._send_response(request, prepared, link)
                raise

        try:
            with self._models.use_reporter.hold_manifest(manifest.manifest_id):
                if held and held.is_resumed:
                    prepared = await prepare_input()
                    await self._holds.find_holds(held, manifest, received_at_s, parameters.is_buffered)
                    if link := next((each.link for each in held.holds.values()), None):
                        try:
                            return await serve(link)
                        except UnavailableError as error:  # If its scheduler is lost, an unseen answer starts again.
                            if held.cursor.has_events or (link.is_answering() and not error.is_during_takeover):
                                raise
                            held.holds.clear()
                return await self._dispatcher.dispatch_request(
                    manifest, caller.account_id, parameters, serve, bool(held)
                )
        except ContextLengthError as error:
            if isinstance(parameters, ChatParameters):
                raise ChatContextLengthError(str(error)) from None
            raise

    async def _prepare_input(
        self,
        parameters: ChatParameters | CompletionParameters,
        open_request: OpenRequest,
        manifest: VerifiedManifest,
        received_at_s: float,
        held: HeldRequest | None,
    ) -> _Input:
        account_id = open_request.account_id
        tokenizer = await self._tokenizers.get_tokenizer(manifest)
        prompts = await self._encode_prompts(parameters, account_id, manifest, tokenizer)
        options, constraint = None, None
        if needs_selector(parameters, tokenizer):
            options, constraint = await prepare_selector(
                parameters, tokenizer, manifest.content, account_id, prompts[0][0]
            )
        echo_texts = [""] * len(prompts)
        if parameters.echo and isinstance(parameters, CompletionParameters):
            echo_texts = create_echo_texts(parameters, tokenizer, open_request)
        if held:
            held.bind_manifest(manifest.manifest_id)
            held.cursor.set_choice_count(len(prompts) * (parameters.n or 1))
        return _Input(
            parameters, account_id, manifest, tokenizer, received_at_s, prompts, echo_texts, options, constraint, held
        )

    async def _send_response(self, request: web.Request, prepared: _Input, link: SchedulerLink) -> web.StreamResponse:
        parameters, prompts = prepared.parameters, prepared.prompts
        prompt_token_count = sum(len(token_ids) for token_ids, _ in prompts)
        encoder = _ENCODER_TYPES[type(parameters)](parameters, prompt_token_count, len(prompts) * (parameters.n or 1))

        def require_trust() -> None:
            self._trust.require(prepared.manifest)

        stream = EventStream(request, require_trust, link.is_paused) if parameters.stream else None
        batch = Batch(encoder, stream, prepared.cursor) if encoder.choice_count > 1 else None
        started = asyncio.get_running_loop().create_future()
        response = _Response(request, link, encoder, Delivery(request), stream, batch, started, prepared.cursor)
        if (cursor := prepared.cursor) and cursor.request_id and cursor.has_events:
            encoder.created_at_s = cursor.created_at_s
            response.name_response(cursor.request_id, True)
        generate_choice = functools.partial(self._dispatch_choice, prepared, response)
        generation = batch.generate_choices(generate_choice) if batch else generate_choice(0)
        if stream:
            return await stream.send_response(generation, started)
        with contextlib.closing(response.delivery):
            body = await generation
            await wait_for_silent_client(request)
            require_trust()  # No abort reaches a choice once its record is sent to the store.
            if any(map(self._trust.is_convicted, response.member_ids)):
                raise ConvictedOutputError("a member was convicted while its output waited to be sent")
            response.delivery.confirm_choices()
        return web.Response(body=body, content_type="application/json")

    async def _encode_prompts(
        self,
        parameters: ChatParameters | CompletionParameters,
        account_id: str,
        manifest: VerifiedManifest,
        tokenizer: IsolatedTokenizer,
    ) -> list[tuple[list[int], int]]:
        """Return the token IDs and `max_tokens` of each prompt."""
        if parameters.stop:
            tokenizer.require_vocabulary()
        architecture = manifest.content.architecture
        prompts = []
        for token_ids in await encode_prompts(parameters, tokenizer, account_id, architecture.context_length):
            prompts.append(
                (
                    token_ids,
                    resolve_max_tokens(
                        parameters, len(token_ids), architecture, tokenizer.sampling_defaults.max_new_tokens
                    ),
                )
            )
            check_token_ids(token_ids, architecture)
        output_counts = [max_tokens for _, max_tokens in prompts] * (parameters.n or 1)
        if len(output_counts) > 1 and sum(output_counts) > MAX_BATCH_OUTPUT_TOKEN_COUNT:
            raise InvalidInputError(f"`max_tokens` of all choices together exceeds {MAX_BATCH_OUTPUT_TOKEN_COUNT}")
        if (
            parameters.scores_prompt
            and sum(len(ids) for ids, _ in prompts) * (parameters.n or 1) > MAX_SCORED_TOKEN_COUNT
        ):
            raise InvalidInputError(
                f"the scored prompts of all choices together exceed {MAX_SCORED_TOKEN_COUNT} tokens"
            )
        return prompts

    async def _dispatch_choice(self, prepared: _Input, response: _Response, index: int) -> bytes:
        """Once a batch is admitted, it is too late to repeat the whole request at another scheduler."""
        held, batch = prepared.held, response.batch

        async def generate_choice(link: SchedulerLink) -> bytes:
            try:
                return await self._generate_choice(prepared, response, index, link)
            except UnavailableError as error:
                error.is_after_admission = prepared.choices[index].is_admitted
                if batch and not response.stream and error.is_after_admission:
                    prepared.discarded_choices[index] = prepared.choices[index]
                raise

        link = held.holds[index].link if held and index in held.holds else response.link
        try:
            return await generate_choice(link)
        except UnavailableError as error:
            is_lost = not isinstance(error, StreamFencedError) and (error.is_during_takeover or not link.is_reachable())
            is_repeatable = is_lost or isinstance(error, ConvictedOutputError)
            if response.stream or not (is_repeatable and batch and batch.is_admitted):
                raise
        if held:
            held.holds.pop(index, None)
        return await self._dispatcher.dispatch_request(
            prepared.manifest, prepared.account_id, prepared.parameters, generate_choice, bool(held)
        )

    async def _generate_choice(self, prepared: _Input, response: _Response, index: int, link: SchedulerLink) -> bytes:
        """Run one generation. Once its receipts are durable, return what is left to send."""
        parameters, stream, batch = prepared.parameters, response.stream, response.batch
        choice = prepared.create_choice(index, self._trust.is_convicted)
        if batch and not (stream or prepared.held):
            choice.batch_id = batch.batch_id
        echo_text = prepared.echo_texts[index // (parameters.n or 1)]
        token_stream = None if parameters.is_buffered else stream

        def create_output() -> OutputBuffer:
            received_count = response.cursor.positions.get(index, 0) if response.cursor and token_stream else 0
            return OutputBuffer(
                parameters, choice, prepared.tokenizer, response.encoder, index, echo_text, received_count
            )

        def handle_first_token() -> None:
            self._metrics.record_first_token(get_monotonic_s() - prepared.received_at_s)
            if batch:
                batch.record_token(index)
            if batch and token_stream:
                batch.record_output(index)

        def handle_end() -> None:
            if batch:
                batch.record_output(index)
                if not stream:  # A streamed choice keeps its slot until the client has read it.
                    batch.end_choice(index)

        is_ready = stream.is_flushed if stream else batch.is_complete if batch else None
        sink = ChoiceSink(create_output, token_stream, is_ready, handle_first_token, handle_end)
        if response.cursor and token_stream:
            sink.cursor = ChoiceCursor(response.cursor, index)
        if link is not response.link:
            sink.stop_pausing()  # As for any continuation.
        prompts = [] if index else prepared.prompts[1:]
        sizes = [(len(ids), max_tokens if choice.is_fully_verified else 1) for ids, max_tokens in prompts]
        was_attaching, transport = choice.is_attaching, response.request.transport
        if prepared.held and prepared.held.may_redirect and transport and not batch:  # Another choice may lack a hold.
            choice.move_client = transport.abort

        def separate_halves(started_link: SchedulerLink) -> None:
            if prepared.held and transport and self._holds.should_move_client(prepared.held, started_link):
                transport.abort()

        def set_request_id(request_id: str, has_started: bool) -> None:
            response.set_request_id(index, choice, request_id, has_started)
            if has_started and not was_attaching:
                separate_halves(link)

        try:
            try:
                record: RequestRecord | None = await link.generate(choice, sink, sizes, set_request_id)
                if record and choice.earlier_record:
                    record = await join_part_records(choice, [record])
            except StreamInterruptedError as interruption:
                is_resumed = response.cursor and response.cursor.has_events
                # Otherwise the whole request can still be repeated.
                if choice.is_attaching or not (token_stream and (token_stream.has_begun or is_resumed)):
                    raise interruption.cause from None
                dispatch = functools.partial(
                    self._dispatcher.dispatch_request,
                    prepared.manifest,
                    prepared.account_id,
                    parameters,
                    is_held=bool(prepared.held),
                )
                require_running = functools.partial(self._dispatcher.require_running, prepared.manifest)
                self._metrics.continued_streams.inc()
                continued = ContinuedChoice(
                    choice, sink, dispatch, require_running, separate_halves, self._dispatcher.list_unpaid_credits
                )
                record = await continued.generate(interruption)
            if stream and not token_stream:  # First, because `finish_output` reports the choice's charge.
                self._trust.require(prepared.manifest)
            last_bytes = await sink.output.finish_output(record)
        except BaseException as error:
            sink.is_sent.set_result(False)
            is_unattached = choice.is_attaching and isinstance(error, UnavailableError)
            if is_unattached and stream and stream.has_begun and (transport := response.request.transport):
                transport.abort()  # It is too late for a 503, and an error event would end the client's tries.
            raise
        duration_s = get_monotonic_s() - prepared.received_at_s
        self._metrics.record_completion(len(choice.prompt_token_ids), len(sink.output.token_ids), duration_s)
        response.delivery.add_choice(sink.is_sent)
        if record and not (stream or choice.is_fully_verified):
            response.member_ids.update(job.signed_receipt.receipt.member_id for job in record.jobs if job.credit)
        if stream:
            response.delivery.confirm_choices()
        return last_bytes
