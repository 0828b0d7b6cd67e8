"""A Llama checkpoint with two fixed replies, so that real clients can run a tool loop on real members."""

import json
import math

import torch
from safetensors.torch import save_file
from tokenizers import AddedToken, Tokenizer

HIDDEN_SIZE, HEAD_SIZE, BLOCK_COUNT = 128, 64, 4
# Channels of the hidden state. Each token of a reply also has one, from FIRST_SCRIPT_CHANNEL on.
UNSCRIPTED, CONSTANT, IS_TRIGGER, FOLLOWS_TRIGGER, FIRST_SCRIPT_CHANNEL = range(5)
EOS_TEXT = "<|im_end|>"


def write_scripted_checkpoint(
    directory, tokenizer_path, template, first_reply, second_reply, trigger="</tool_response>"
):
    """The model writes `second_reply` if its prompt has `trigger`. A reply is a list of distinct texts, one per token.

    The embedding and the output head are a table of each token's successor. One attention head finds `trigger`.
    """
    tokenizer = Tokenizer.from_file(str(tokenizer_path))
    tokenizer.add_tokens([AddedToken(text, normalized=False) for text in (trigger, *first_reply, *second_reply)])
    vocabulary_size = 64 * math.ceil(tokenizer.get_vocab_size() / 64)
    generator = torch.Generator().manual_seed(0)
    embedding, head = torch.zeros(2, vocabulary_size, HIDDEN_SIZE)
    embedding[:, 64:] = 0.01 * torch.randn(vocabulary_size, HIDDEN_SIZE - 64, generator=generator)
    embedding[:, UNSCRIPTED] = embedding[:, CONSTANT] = embedding[tokenizer.token_to_id(trigger), IS_TRIGGER] = 1
    pairs = [pair for reply in (first_reply, second_reply) for pair in zip(reply, [*reply[1:], EOS_TEXT], strict=True)]
    for channel, texts in enumerate(pairs, FIRST_SCRIPT_CHANNEL):
        token_id, next_id = map(tokenizer.token_to_id, texts)
        embedding[token_id, UNSCRIPTED], embedding[token_id, channel], head[next_id, channel] = 0, 1, 24
    first_id, second_id = (tokenizer.token_to_id(reply[0]) for reply in (first_reply, second_reply))
    head[first_id, UNSCRIPTED], head[second_id, UNSCRIPTED], head[second_id, FOLLOWS_TRIGGER] = 12, 6, 12
    tensors = {"model.embed_tokens": embedding, "lm_head": head, "model.norm": torch.ones(HIDDEN_SIZE)}
    names = [*(f"self_attn.{each}_proj" for each in "qkvo"), *(f"mlp.{each}_proj" for each in ("gate", "up", "down"))]
    for index in range(BLOCK_COUNT):
        layer = {name: 0.002 * torch.randn(HIDDEN_SIZE, HIDDEN_SIZE, generator=generator) for name in names}
        layer |= {name: torch.ones(HIDDEN_SIZE) for name in ("input_layernorm", "post_attention_layernorm")}
        if index == 0:
            channel = HEAD_SIZE // 2 - 1  # It rotates the least with the position.
            layer["self_attn.q_proj"][channel, CONSTANT] = layer["self_attn.k_proj"][channel, IS_TRIGGER] = 2
            layer["self_attn.v_proj"][0, IS_TRIGGER], layer["self_attn.o_proj"][FOLLOWS_TRIGGER, 0] = 0.16, 1
        tensors |= {f"model.layers.{index}.{name}": value for name, value in layer.items()}
    directory.mkdir(parents=True)
    save_file({f"{name}.weight": value.bfloat16() for name, value in tensors.items()}, directory / "model.safetensors")
    config = {
        "model_type": "llama",
        "hidden_size": HIDDEN_SIZE,
        "intermediate_size": HIDDEN_SIZE,
        "num_hidden_layers": BLOCK_COUNT,
        "num_attention_heads": HIDDEN_SIZE // HEAD_SIZE,
        "vocab_size": vocabulary_size,
        "max_position_embeddings": 131072,
        "rope_theta": 1e8,
        "eos_token_id": tokenizer.token_to_id(EOS_TEXT),
        "shardex_block_count": BLOCK_COUNT,
    }
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "chat_template.jinja").write_text(template)
    tokenizer.save(str(directory / "tokenizer.json"))
