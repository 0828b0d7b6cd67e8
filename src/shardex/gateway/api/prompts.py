"""Tokenizes prompts and checks them against a model's limits."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from shardex.errors import InvalidInputError
from shardex.gateway.api.parameters import (
    DEFAULT_CHAT_MAX_TOKENS,
    DEFAULT_COMPLETION_MAX_TOKENS,
    ChatParameters,
    CompletionParameters,
)
from shardex.gateway.request import MAX_FULLY_VERIFIED_TOKEN_COUNT
from shardex.manifest.schema import Architecture
from shardex.model.tokenizer import ContextLengthError, ModelTokenizer

MAX_INLINE_TEXT_LENGTH = 512  # Tokenizing this much costs about as much as handing it to a thread.
THREAD_COUNT = 2

ResultT = TypeVar("ResultT")


class PromptEncoder:
    """Runs slow tokenization in threads. An account gets one at a time, so its large prompts delay only itself."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "tokenizer")
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def encode_prompts(
        self,
        parameters: ChatParameters | CompletionParameters,
        tokenizer: ModelTokenizer,
        account_id: str,
        context_length: int,
    ) -> list[list[int]]:
        def encode_text(text: str) -> list[int]:
            tokenizer.check_length(text, context_length)
            return tokenizer.encode_text(text, add_special_tokens=isinstance(parameters, CompletionParameters))

        if isinstance(parameters, ChatParameters):
            messages = [message.convert_for_template() for message in parameters.messages]
            variables = {**(parameters.chat_template_kwargs or {}), "tools": parameters.tools or None}
            return await self.run_in_thread(
                account_id, lambda: [encode_text(tokenizer.render_chat(messages, **variables))]
            )
        prompts = parameters.get_prompts()

        def encode_all() -> list[list[int]]:
            return [encode_text(prompt) if isinstance(prompt, str) else prompt for prompt in prompts]

        if sum(len(prompt) for prompt in prompts if isinstance(prompt, str)) <= MAX_INLINE_TEXT_LENGTH:
            return encode_all()
        return await self.run_in_thread(account_id, encode_all)

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def run_in_thread(self, account_id: str, function: Callable[[], ResultT]) -> ResultT:
        async with self._locks[account_id]:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function)


def check_token_ids(token_ids: list[int], architecture: Architecture) -> None:
    if not token_ids:
        raise InvalidInputError("`prompt` is empty")
    for token_id in (min(token_ids), max(token_ids)):
        if not 0 <= token_id < architecture.vocabulary_size:
            raise InvalidInputError(f"`prompt` holds token ID {token_id}, outside [0, {architecture.vocabulary_size})")


def resolve_max_tokens(
    parameters: ChatParameters | CompletionParameters,
    prompt_token_count: int,
    architecture: Architecture,
    model_default: int | None = None,
) -> int:
    """Return `max_tokens`, or its default, after checking that it fits beside the prompt."""
    limit, limit_name = architecture.context_length, "the model's context length"
    if parameters.verification == "full" and limit > MAX_FULLY_VERIFIED_TOKEN_COUNT:
        limit, limit_name = MAX_FULLY_VERIFIED_TOKEN_COUNT, "the limit of full verification"
    default = DEFAULT_CHAT_MAX_TOKENS if isinstance(parameters, ChatParameters) else DEFAULT_COMPLETION_MAX_TOKENS
    if parameters.max_tokens == 0:  # One token is generated, and dropped.
        default = 1
    elif model_default:
        default = model_default
    max_tokens = parameters.max_tokens or max(1, min(default, limit - prompt_token_count))
    if prompt_token_count + max_tokens > limit:
        raise ContextLengthError(
            f"{prompt_token_count} prompt tokens and max_tokens={max_tokens} exceed {limit_name}, {limit} tokens"
        )
    return max_tokens
