"""A `ModelTokenizer` in a `WorkerPool`. A publisher's files choose how much time and memory it takes."""

import asyncio
import functools
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from shardex.errors import InvalidInputError
from shardex.model.text.call_syntax import CallSyntax, detect_call_syntax
from shardex.model.text.chat_prompt import ReasoningEffort, render_chat_prompt
from shardex.model.text.reply_format import ReplyFormat
from shardex.model.text.sampling_defaults import SamplingDefaults
from shardex.model.text.tokenizer import ContextLengthError, ModelTokenizer, select_tokenizer_files
from shardex.model.text.vocabulary import TokenTable, Vocabulary
from shardex.model.text.worker import Limits
from shardex.model.text.worker_pool import WorkerPool

LOAD_LIMITS = Limits("loading the model's tokenizer", 20.0, 256 << 20)
LOAD_MEMORY_BYTES_PER_FILE_BYTE = 48  # In addition to `LOAD_LIMITS.memory_bytes`.
RENDER_LIMITS = Limits("the model's chat template", 1.0, 256 << 20)
ENCODE_LIMITS = Limits("tokenizing the prompt", 5.0, 512 << 20)
VALIDATION_LIMITS = Limits("the schema of a strict tool", 5.0, 256 << 20)
MAX_REQUEST_TOKEN_COUNT = 1 << 21  # Of all prompts of a request. It exceeds the size of any body in bytes.


class IsolatedTokenizer(Vocabulary):
    """Create it with `load_files`. Its processes end when it is collected."""

    def __init__(
        self, pool: WorkerPool, table: TokenTable, sampling_defaults: SamplingDefaults, reply_format: ReplyFormat
    ) -> None:
        super().__init__(table)
        self.sampling_defaults = sampling_defaults
        self.reply_format = reply_format
        self.marker_texts = reply_format.get_marker_texts()
        self.call_syntax: CallSyntax | None = None  # Set by `require_known_call_syntax`.
        self._pool = pool

    @classmethod
    async def load_files(cls, files: Mapping[str, bytes]) -> "IsolatedTokenizer":
        """`files` is as for `ModelTokenizer`."""
        memory_bytes = LOAD_LIMITS.memory_bytes + LOAD_MEMORY_BYTES_PER_FILE_BYTE * sum(map(len, files.values()))
        pool = WorkerPool(LOAD_LIMITS._replace(memory_bytes=memory_bytes), _create_tokenizer, files)
        return cls(pool, *await pool.start_server())

    async def render_chat(
        self,
        account_id: str,
        messages: Sequence[Mapping[str, object]],
        variables: Mapping[str, object],
        reasoning_effort: ReasoningEffort | None = None,
    ) -> str:
        arguments = messages, variables, reasoning_effort
        return await self._pool.run_function(account_id, RENDER_LIMITS, render_chat_prompt, *arguments)

    async def check_chat_template(self) -> None:
        await self._pool.run_function("", RENDER_LIMITS, ModelTokenizer.check_chat_template)

    async def require_known_call_syntax(self, account_id: str) -> None:
        """Raise InvalidInputError if the chat template teaches the model a syntax that `ReplyParser` does not read."""
        if self.call_syntax is None:
            self.call_syntax = await self._pool.run_function(account_id, RENDER_LIMITS, detect_call_syntax)
        if self.call_syntax is CallSyntax.UNKNOWN:
            raise InvalidInputError(
                "the model's chat template writes tool calls in an unsupported format, so "
                "`tool_choice` cannot be 'auto'; use 'required', a function's name or 'none'"
            )

    async def run_validation(self, account_id: str, function: Callable[..., Any], *arguments: object) -> Any:
        """Run `function`, which ignores its first parameter, within VALIDATION_LIMITS."""
        return await self._pool.run_function(account_id, VALIDATION_LIMITS, function, *arguments)

    async def encode_texts(
        self, account_id: str, texts: Sequence[str], add_special_tokens: bool, context_length: int
    ) -> list[list[int]]:
        """Refuse a text that is far beyond `context_length`. Without `add_special_tokens`, each is a rendered chat."""
        arguments = texts, add_special_tokens, context_length
        return await self._pool.run_function(account_id, ENCODE_LIMITS, _encode_texts, *arguments)


def check_tokenizer_files(files: Mapping[str, bytes]) -> SamplingDefaults:
    """Raise InvalidInputError unless a gateway can load `files` and render their chat template. It blocks."""
    return _check_file_items(select_tokenizer_files(files))


@functools.lru_cache(maxsize=1)  # Consecutive stand-ins have the same tokenizer.
def _check_file_items(items: tuple[tuple[str, bytes], ...]) -> SamplingDefaults:
    async def check_files() -> SamplingDefaults:
        tokenizer = await IsolatedTokenizer.load_files(dict(items))
        await tokenizer.check_chat_template()
        return tokenizer.sampling_defaults

    with ThreadPoolExecutor(1) as executor:  # The calling thread may have a running event loop.
        return executor.submit(asyncio.run, check_files()).result()


def _create_tokenizer(
    files: Mapping[str, bytes],
) -> tuple[ModelTokenizer, tuple[TokenTable, SamplingDefaults, ReplyFormat]]:
    tokenizer = ModelTokenizer(files)
    return tokenizer, (tokenizer.table, tokenizer.sampling_defaults, tokenizer.reply_format)


def _encode_texts(
    tokenizer: ModelTokenizer, texts: Sequence[str], add_special_tokens: bool, context_length: int
) -> list[list[int]]:
    prompts, token_count = [], 0
    for text in texts:
        if add_special_tokens:
            tokenizer.check_length(text, context_length)
            prompts.append(tokenizer.encode_text(text))
        else:
            prompts.append(tokenizer.encode_rendered_chat(text, context_length))
        token_count += len(prompts[-1])
        if token_count > MAX_REQUEST_TOKEN_COUNT:
            raise ContextLengthError(f"the prompts of the request exceed {MAX_REQUEST_TOKEN_COUNT} tokens")
    return prompts
