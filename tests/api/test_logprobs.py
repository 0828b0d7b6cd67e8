import pytest
from tokenizers import AddedToken, Tokenizer, decoders, models, pre_tokenizers

from shardex.gateway.frontend.logprobs import LogprobEncoder
from shardex.model.text.tokenizer import ModelTokenizer


@pytest.mark.parametrize("option", ["lstrip", "rstrip"])
def test_text_offsets_skip_the_whitespace_that_a_token_strips(option):
    native = Tokenizer(models.BPE({text: index for index, text in enumerate(pre_tokenizers.ByteLevel.alphabet())}, []))
    native.pre_tokenizer, native.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    native.add_special_tokens([AddedToken("<|end|>", normalized=False, **{option: True})])
    tokenizer = ModelTokenizer({"tokenizer.json": native.to_str().encode()})
    prompt_ids = tokenizer.encode_text(prompt := "a \n<|end|>\n<|end|>\n\nb c")
    logprobs = LogprobEncoder(tokenizer, {}, False, len(prompt_ids), prompt).encode_tokens(0, prompt_ids)
    assert "".join(logprobs["tokens"]) != prompt
    assert all(map(prompt.startswith, logprobs["tokens"], logprobs["text_offset"]))
