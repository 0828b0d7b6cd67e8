"""POST /v1/completions and POST /v1/chat/completions."""

import dataclasses
import functools
from collections.abc import Callable

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.gateway.api.access import FairShare, read_body
from shardex.gateway.api.forwarding import Forwarder
from shardex.gateway.api.metrics import ApiMetrics
from shardex.gateway.api.model_routes import resolve_model
from shardex.gateway.api.output import OutputBuffer
from shardex.gateway.api.parameters import ChatParameters, CompletionParameters, Parameters, parse_body
from shardex.gateway.api.prompts import PromptEncoder, check_token_ids, resolve_max_tokens
from shardex.gateway.api.responses import STREAM_HEADERS
from shardex.gateway.api.streaming import stream_tokens
from shardex.gateway.api.tokenizer_cache import TokenizerCache
from shardex.gateway.engine import Engine
from shardex.gateway.request import GenerationRequest
from shardex.manifest.schema import VerifiedManifest
from shardex.model.tokenizer import ModelTokenizer
from shardex.node.runtime import Node
from shardex.registry.records import ApiKeyRecord


@dataclasses.dataclass(slots=True)
class _Completion:
    """A validated request on its way through the engine."""

    parameters: Parameters
    request: GenerationRequest
    tokenizer: ModelTokenizer
    received_at_s: float

    def create_output(self) -> OutputBuffer:
        return OutputBuffer(self.parameters, self.request, self.tokenizer)


class CompletionRoutes:
    def __init__(
        self, node: Node, engine: Engine, tokenizers: TokenizerCache, forwarder: Forwarder, metrics: ApiMetrics
    ) -> None:
        self._node = node
        self._engine = engine
        self._tokenizers = tokenizers
        self._forwarder = forwarder
        self._metrics = metrics
        self._prompt_encoder = PromptEncoder()
        self._fair_share = FairShare()

    async def create_completion(self, request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
        return await self._serve_request(request, caller, CompletionParameters)

    async def create_chat_completion(self, request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
        return await self._serve_request(request, caller, ChatParameters)

    def close(self) -> None:
        self._prompt_encoder.close()

    async def _serve_request(
        self, request: web.Request, caller: ApiKeyRecord, parameters_type: type[ChatParameters | CompletionParameters]
    ) -> web.StreamResponse:
        received_at_s = get_monotonic_s()
        body = await read_body(request)
        parameters = parse_body(body, parameters_type)
        manifest = resolve_model(self._node, parameters.model)
        if not self._engine.is_servable(manifest.manifest_id):
            forwarded = await self._forwarder.forward_request(request, body, manifest)
            if forwarded is not None:
                return forwarded
        self._require_capacity(manifest.manifest_id, caller.account_id)
        tokenizer = await self._tokenizers.get_tokenizer(manifest)
        generation_request = await self._create_generation_request(parameters, caller, manifest, tokenizer)
        completion = _Completion(parameters, generation_request, tokenizer, received_at_s)
        if parameters.stream and not generation_request.is_fully_verified:
            output = completion.create_output()
            return await stream_tokens(request, output, functools.partial(self._generate_output, completion, output))
        body = await self._generate_buffered(completion)
        if parameters.stream:
            return web.Response(body=body, headers=STREAM_HEADERS)
        return web.Response(body=body, content_type="application/json")

    def _require_capacity(self, manifest_id: str, account_id: str) -> None:
        """Refuse before the prompt is encoded, so that an overload costs the admitted requests little."""
        try:
            self._engine.admission.require_capacity()
        except OverloadedError:
            self._fair_share.acquire(manifest_id, account_id)
            self._fair_share.release(manifest_id, account_id, is_refused=True)
            raise

    async def _create_generation_request(
        self,
        parameters: ChatParameters | CompletionParameters,
        caller: ApiKeyRecord,
        manifest: VerifiedManifest,
        tokenizer: ModelTokenizer,
    ) -> GenerationRequest:
        if parameters.stop:
            tokenizer.require_vocabulary()
        token_ids = await self._prompt_encoder.encode_prompt(parameters, tokenizer, caller.account_id)
        max_tokens = resolve_max_tokens(parameters, len(token_ids), manifest.content.architecture)
        check_token_ids(token_ids, manifest.content.architecture)
        return GenerationRequest(
            self._engine.create_request_id(),
            caller.account_id,
            manifest,
            token_ids,
            max_tokens,
            parameters.create_sampling(),
            parameters.verification == "full",
        )

    async def _generate_buffered(self, completion: _Completion) -> bytes:
        """Return the whole output, which costs nothing unless it is complete."""
        return await self._generate_output(completion, completion.create_output())

    async def _generate_output(
        self, completion: _Completion, output: OutputBuffer, on_output: Callable[[], None] | None = None
    ) -> bytes:
        """Run one generation into `output`. Once its receipts are durable, return what is left to send."""
        request = completion.request

        def add_token(token_id: int) -> bool:
            if not output.token_ids:
                self._metrics.record_first_token(get_monotonic_s() - completion.received_at_s)
            is_continued = output.add_token(token_id)
            if on_output and output.error is None:
                on_output()
            return is_continued

        def discard_output() -> None:
            nonlocal output
            output = completion.create_output()

        is_refused = False
        self._fair_share.acquire(request.manifest.manifest_id, request.account_id)
        try:
            record = await self._engine.generate(request, add_token, None if on_output else discard_output)
        except OverloadedError:
            is_refused = not request.is_fully_verified  # Full verification has a separate cap.
            raise
        finally:
            self._fair_share.release(request.manifest.manifest_id, request.account_id, is_refused)
        duration_s = get_monotonic_s() - completion.received_at_s
        self._metrics.record_completion(len(request.prompt_token_ids), len(output.token_ids), duration_s)
        return output.finish_output(record)
