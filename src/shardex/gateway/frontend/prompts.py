"""Tokenizes prompts and checks them against a model's limits."""

from shardex.errors import InvalidInputError
from shardex.gateway.frontend.access import OpenRequest
from shardex.gateway.frontend.parameters import (
    ChatParameters,
    CompletionParameters,
)
from shardex.gateway.frontend.responses import encode_json
from shardex.gateway.request import MAX_FULLY_VERIFIED_TOKEN_COUNT
from shardex.manifest.schema import Architecture
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from shardex.model.text.tokenizer import ContextLengthError
from shardex.model.text.tool_arguments import check_schemas

MAX_ECHO_SIZE_BYTES = 24 << 20  # Of all choices.
_RESPONSE_COPY_COUNT = 3  # Its parts, their concatenation and the transport's buffer exist together.
# transformers takes these as options, and not as variables of the template.
_UNSUPPORTED_TEMPLATE_OPTIONS = (
    "chat_template",
    "continue_final_message",
    "messages",
    "padding",
    "sanitize_control_tokens",
    "tokenizer_kwargs",
    "tools",
    "truncation",
)


async def encode_prompts(
    parameters: ChatParameters | CompletionParameters,
    tokenizer: IsolatedTokenizer,
    account_id: str,
    context_length: int,
) -> list[list[int]]:
    if isinstance(parameters, ChatParameters):
        for name in _UNSUPPORTED_TEMPLATE_OPTIONS:
            if (parameters.chat_template_kwargs or {}).get(name):
                raise InvalidInputError(f"`chat_template_kwargs.{name}` is not supported")
        if parameters.get_callable_tool_names() and not parameters.is_constrained:
            await tokenizer.require_known_call_syntax(account_id)
        if parameters.get_callable_tool_names() and (schemas := parameters.get_strict_schemas()):
            await tokenizer.run_validation(account_id, check_schemas, list(schemas.values()))
        messages = [message.convert_for_template() for message in parameters.messages]
        variables = {**(parameters.chat_template_kwargs or {}), "tools": parameters.tools or None}
        text = await tokenizer.render_chat(account_id, messages, variables, parameters.reasoning_effort)
        return await tokenizer.encode_texts(account_id, [text], False, context_length)
    prompts = parameters.get_prompts()
    texts = [prompt for prompt in prompts if isinstance(prompt, str)]
    encoded = iter(await tokenizer.encode_texts(account_id, texts, True, context_length) if texts else ())
    return [next(encoded) if isinstance(prompt, str) else prompt for prompt in prompts]


def create_echo_texts(
    parameters: CompletionParameters, tokenizer: IsolatedTokenizer, open_request: OpenRequest
) -> list[str]:
    """Return each prompt's text. Every choice repeats it, so the account is charged before the response is built."""
    texts, total_bytes = [], 0
    for prompt in parameters.get_prompts():
        texts.append(prompt if isinstance(prompt, str) else tokenizer.decode_tokens(prompt))
        total_bytes += len(encode_json(texts[-1])) * (parameters.n or 1)
        if total_bytes > MAX_ECHO_SIZE_BYTES:
            raise InvalidInputError(f"the echoed prompts of all choices together exceed {MAX_ECHO_SIZE_BYTES} bytes")
    open_request.reserve_bytes(_RESPONSE_COPY_COUNT * total_bytes)
    return texts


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
    """Return `max_tokens`, or its default, lowered to what fits beside the prompt."""
    limit, limit_name = architecture.context_length, "the model's context length"
    is_only_scored = parameters.scores_prompt and parameters.max_tokens in (0, 1)
    if parameters.verification == "full" and not is_only_scored and limit > MAX_FULLY_VERIFIED_TOKEN_COUNT:
        limit, limit_name = MAX_FULLY_VERIFIED_TOKEN_COUNT, "the limit of full verification"
    default = parameters.default_max_tokens
    if parameters.max_tokens == 0:  # One token is generated, and dropped.
        default = 1
    elif model_default:
        default = model_default
    if prompt_token_count >= limit:
        raise ContextLengthError(
            f"{prompt_token_count} prompt tokens and an answer exceed {limit_name}, {limit} tokens"
        )
    return min(parameters.max_tokens or default, limit - prompt_token_count)
