"""Turns a request's parameters into the options of its scheduler's `TokenSelector`, and its grammar."""

from shardex.errors import InvalidInputError
from shardex.gateway.frontend.parameters import ChatParameters, Parameters
from shardex.manifest.schema import Manifest
from shardex.model.selection import Adjustments, SelectorOptions
from shardex.model.text.grammar import Constraint, create_json_grammar
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer

_NO_ADJUSTMENTS = Adjustments()


def needs_selector(parameters: Parameters, tokenizer: IsolatedTokenizer) -> bool:
    return (
        parameters.get_top_logprob_count() is not None
        or parameters.is_constrained
        or parameters.create_adjustments(tokenizer.sampling_defaults) != _NO_ADJUSTMENTS
    )


async def prepare_selector(
    parameters: Parameters,
    tokenizer: IsolatedTokenizer,
    manifest: Manifest,
    account_id: str,
    prompt_token_ids: list[int],
) -> tuple[SelectorOptions, Constraint | None]:
    """`prompt_token_ids` is the first prompt, which is the only one of a chat."""
    vocabulary_size = manifest.architecture.vocabulary_size
    adjustments, constraint = parameters.create_adjustments(tokenizer.sampling_defaults), None
    for token_id in adjustments.biases:
        if not 0 <= token_id < vocabulary_size:
            raise InvalidInputError(f"`logit_bias` holds token ID {token_id}, outside [0, {vocabulary_size})")
    if parameters.is_constrained:
        if isinstance(parameters, ChatParameters):
            state = tokenizer.reply_format.find_reasoning_state(tokenizer, prompt_token_ids)
            grammar = create_json_grammar(*parameters.get_grammar_schemas(), tokenizer.reply_format, state)
        else:
            grammar = create_json_grammar(*parameters.get_grammar_schemas())
        constraint = await Constraint.compile_grammar(
            tokenizer, vocabulary_size, manifest.eos_token_ids, account_id, grammar
        )
    top_count = parameters.get_top_logprob_count()
    return SelectorOptions(adjustments, constraint is not None, top_count, parameters.scores_prompt), constraint
