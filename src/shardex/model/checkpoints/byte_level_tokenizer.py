"""Assembles the tokenizer.json of a byte-level BPE vocabulary that is stored in another format."""

from collections.abc import Sequence

from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, pre_tokenizers, processors


def create_byte_level_tokenizer(
    model: models.BPE,
    patterns: Sequence[str],
    added_tokens: list[AddedToken],
    prefix_ids: Sequence[int],
    suffix_ids: Sequence[int] = (),
) -> Tokenizer:
    """`patterns` split a text in turn. The `added_tokens` must be in `model`, which gives them their IDs."""
    tokenizer = Tokenizer(model)
    splits = [pre_tokenizers.Split(Regex(pattern), "isolated") for pattern in patterns]
    byte_level = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    tokenizer.pre_tokenizer, tokenizer.decoder = pre_tokenizers.Sequence([*splits, byte_level]), decoders.ByteLevel()
    tokenizer.add_tokens(added_tokens)
    texts = {index: tokenizer.id_to_token(index) for index in (*prefix_ids, *suffix_ids)}
    tokenizer.post_processor = processors.TemplateProcessing(
        [*map(texts.get, prefix_ids), "$A", *map(texts.get, suffix_ids)],
        None,
        [(text, index) for index, text in texts.items()],
    )
    return tokenizer
