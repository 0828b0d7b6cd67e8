"""The generation routes. Responses and Messages are translated to chat parameters, and have their own encoders."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import (
    ConvictedOutputError,
    InsufficientCreditError,
    InvalidInputError,
    OverloadedError,
)
from shardex.gateway.frontend.access import FairShare, read_body
from shardex.gateway.frontend.batch import Batch
from shardex.gateway.frontend.delivery import Delivery
from shardex.gateway.frontend.delivery_reports import FORWARDED_HEADER, MANIFEST_HEADER
from shardex.gateway.frontend.dispatch import Dispatcher
from shardex.gateway.frontend.errors import ChatContextLengthError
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
from shardex.gateway.frontend.forwarding import ForwardedBody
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
from shardex.gateway.frontend.prompts import check_token_ids, encode_prompts, resolve_max_tokens
from shardex.gateway.frontend.responses import REQUEST_ID_KEY, create_json_response
from shardex.gateway.frontend.selectors import create_selector_factory, needs_selector
from shardex.gateway.frontend.sink import ChoiceSink
from shardex.gateway.frontend.streaming import EventStream
from shardex.gateway.frontend.tokenizer_cache import TokenizerCache
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.slots import NoSlotError
from shardex.gateway.scheduler.engine import Engine
from shardex.manifest.schema import VerifiedManifest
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
class _Completion:
    """A validated request on its way through the engine."""

    parameters: Parameters
    request: GenerationRequest
    tokenizer: IsolatedTokenizer
    received_at_s: float
    encoder: ResponseEncoder
    choice_index: int
    echo_text: str
    delivery: Delivery

    def create_output(self) -> OutputBuffer:
        return OutputBuffer(
            self.parameters, self.request, self.tokenizer, self.encoder, self.choice_index, self.echo_text
        )


class CompletionRoutes:
    def __init__(
        self,
        models: ModelRoutes,
        engine: Engine,
        tokenizers: TokenizerCache,
        dispatcher: Dispatcher,
        metrics: ApiMetrics,
        trust: TrustState,
    ) -> None:
        self._trust = trust
        self._models = models
        self._engine = engine
        self._tokenizers = tokenizers
        self._dispatcher = dispatcher
        self._metrics = metrics
        self._fair_share = FairShare()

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
        await self._models.wait_for_renewal()
        manifest = self._models.resolve_model(parameters.model)

        async def serve_locally() -> web.StreamResponse:
            with self._models.use_reporter.hold_manifest(manifest.manifest_id):
                try:
                    return await self._serve_locally(request, caller, parameters, manifest, received_at_s)
                except ConvictedOutputError:
                    if not parameters.stream:
                        request[REQUEST_ID_KEY] = self._engine.create_request_id()  # The first ID's record is final.
                        with contextlib.suppress(InsufficientCreditError):  # The first charge may not be reversed yet.
                            return await self._serve_locally(request, caller, parameters, manifest, received_at_s)
                    raise

        forwarded_body = ForwardedBody(body, manifest, parameters.is_buffered)
        try:
            return await self._dispatcher.dispatch_request(
                request, forwarded_body, caller.account_id, parameters, serve_locally
            )
        except ContextLengthError as error:
            if isinstance(parameters, ChatParameters):
                raise ChatContextLengthError(str(error)) from None
            raise

    async def _serve_locally(
        self,
        request: web.Request,
        caller: ApiKeyRecord,
        parameters: ChatParameters | CompletionParameters,
        manifest: VerifiedManifest,
        received_at_s: float,
    ) -> web.StreamResponse:
        if not self._engine.admission.recovery.get_remaining_s():  # Otherwise the engine waits for capacity.
            self._require_capacity(manifest.manifest_id, caller.account_id)
        tokenizer = await self._tokenizers.get_tokenizer(manifest)
        prompts = await self._encode_prompts(parameters, caller, manifest, tokenizer)
        selectors = None
        if needs_selector(parameters, tokenizer):
            selectors = await create_selector_factory(
                parameters, tokenizer, manifest.content, caller.account_id, prompts[0][0]
            )
        echo_texts = [""] * len(prompts)
        if parameters.echo and isinstance(parameters, CompletionParameters):
            echo_texts = [
                each if isinstance(each, str) else tokenizer.decode_tokens(each) for each in parameters.get_prompts()
            ]
        admitted = asyncio.get_running_loop().create_future()

        def handle_start() -> None:
            if not admitted.done():
                admitted.set_result(None)

        request_id, sample_count = request[REQUEST_ID_KEY], parameters.n or 1
        prompt_token_count = sum(len(token_ids) for token_ids, _ in prompts)
        encoder = _ENCODER_TYPES[type(parameters)](
            parameters, request_id, prompt_token_count, len(prompts) * sample_count
        )
        is_fully_verified = parameters.verification == "full"
        delivery = Delivery(request)

        def create_completion(index: int) -> _Completion:
            prompt_index, sample_index = divmod(index, sample_count)
            sampling = parameters.create_sampling(sample_index, tokenizer.sampling_defaults)
            generation_request = GenerationRequest(
                self._engine.create_request_id() if index else request_id,
                caller.account_id,
                manifest,
                *prompts[prompt_index],
                sampling,
                is_fully_verified,
                selectors and selectors.create_selector(prompts[prompt_index][0], sampling),
                handle_start,
            )
            echo_text = echo_texts[prompt_index]
            return _Completion(
                parameters, generation_request, tokenizer, received_at_s, encoder, index, echo_text, delivery
            )

        stream = EventStream(request) if parameters.stream else None
        if stream:
            stream.set_manifest_id(manifest.manifest_id)
        if encoder.choice_count == 1:
            generation = self._generate_choice(create_completion(0), stream, None)
        else:
            batch = Batch(encoder, stream)
            generation = batch.generate_choices(
                lambda index: self._generate_choice(create_completion(index), stream, batch)
            )
        if stream:
            return await stream.send_response(generation, admitted)
        with contextlib.closing(delivery):
            body = await generation
            self._trust.require(manifest)  # No abort reaches a choice once its record is sent to the store.
            delivery.confirm_choices()
        headers = {MANIFEST_HEADER: manifest.manifest_id} if FORWARDED_HEADER in request.headers else None
        return web.Response(body=body, content_type="application/json", headers=headers)

    def _require_capacity(self, manifest_id: str, account_id: str) -> None:
        """Refuse before the prompt is encoded, so that an overload costs the admitted requests little."""
        try:
            self._engine.admission.require_capacity(manifest_id, account_id)
        except OverloadedError:
            self._fair_share.acquire(manifest_id, account_id)
            self._fair_share.release(manifest_id, account_id, self._is_within_share(manifest_id, account_id))
            raise

    def _is_within_share(self, manifest_id: str, account_id: str) -> bool:
        """An account that its own few long prompts have overloaded gains nothing if others are held to their shares."""
        return not self._engine.admission.limit.is_above_share(manifest_id, account_id)

    async def _encode_prompts(
        self,
        parameters: ChatParameters | CompletionParameters,
        caller: ApiKeyRecord,
        manifest: VerifiedManifest,
        tokenizer: IsolatedTokenizer,
    ) -> list[tuple[list[int], int]]:
        """Return the token IDs and `max_tokens` of each prompt."""
        if parameters.stop:
            tokenizer.require_vocabulary()
        architecture = manifest.content.architecture
        prompts = []
        for token_ids in await encode_prompts(parameters, tokenizer, caller.account_id, architecture.context_length):
            prompts.append(
                (
                    token_ids,
                    resolve_max_tokens(
                        parameters, len(token_ids), architecture, tokenizer.sampling_defaults.max_new_tokens
                    ),
                )
            )
            check_token_ids(token_ids, architecture)
            self._engine.require_member_capacity(manifest, len(token_ids), prompts[-1][1])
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

    async def _generate_choice(self, completion: _Completion, stream: EventStream | None, batch: Batch | None) -> bytes:
        """Run one generation. Once its receipts are durable, return what is left to send."""
        request = completion.request
        token_stream = None if completion.parameters.is_buffered else stream
        has_share, is_refused = True, False

        def release_share() -> None:
            nonlocal has_share
            if has_share:
                self._fair_share.release(request.manifest.manifest_id, request.account_id, is_refused)
            has_share = False

        def handle_first_token() -> None:
            self._metrics.record_first_token(get_monotonic_s() - completion.received_at_s)
            if batch:
                batch.record_token(completion.choice_index)
            if batch and token_stream:
                batch.record_output(completion.choice_index)

        def handle_end() -> None:
            release_share()
            if batch:
                batch.record_output(completion.choice_index)
                if not stream:  # A streamed choice keeps its slot until the client has read it.
                    batch.end_choice(completion.choice_index)

        is_ready = stream.is_flushed if stream else batch.is_complete if batch else None
        sink = ChoiceSink(completion.create_output, token_stream, is_ready, handle_first_token, handle_end)
        self._fair_share.acquire(request.manifest.manifest_id, request.account_id)
        try:
            record = await self._engine.generate(request, sink)
            if stream and not token_stream:  # First, because `finish_output` reports the choice's charge.
                self._trust.require(request.manifest)
            last_bytes = await sink.output.finish_output(record)
        except BaseException as error:
            sink.is_sent.set_result(False)
            if isinstance(error, OverloadedError) and not isinstance(error, NoSlotError):
                is_refused = self._is_within_share(request.manifest.manifest_id, request.account_id)
            raise
        finally:
            release_share()
        duration_s = get_monotonic_s() - completion.received_at_s
        self._metrics.record_completion(len(request.prompt_token_ids), len(sink.output.token_ids), duration_s)
        completion.delivery.add_choice(sink.is_sent)
        if stream:
            completion.delivery.confirm_choices(stream.get_size_bytes())
        return last_bytes
