"""The block's mathematics against transformers in float32."""

from pathlib import Path

import numpy as np
import pytest
import torch
from huggingface_hub import snapshot_download
from transformers import AutoModelForCausalLM, AutoTokenizer, LlamaConfig, LlamaForCausalLM

from shardex.model.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import ReferenceModel, encode_tokens, generate_tokens, open_model

ORIGINAL_LENGTH = {"original_max_position_embeddings": 64}
CONFIGURATIONS = {
    "multi_head": {"num_key_value_heads": 6},
    "grouped_query": {},
    "multi_query": {"num_key_value_heads": 1},
    "tied_embeddings": {"tie_word_embeddings": True},
    "explicit_head_size": {"head_dim": 32},
    "linear": {"rope_parameters": {"rope_type": "linear", "factor": 4.0, "rope_theta": 1e4}},
    "llama3": {
        "rope_parameters": {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
        | {"rope_theta": 5e3}
        | ORIGINAL_LENGTH
    },
    "yarn": {"rope_parameters": {"rope_type": "yarn", "factor": 8.0, "rope_theta": 1e4} | ORIGINAL_LENGTH},
}


def create_oracle(directory: Path, settings: dict, dtype: torch.dtype = torch.float32) -> LlamaForCausalLM:
    """Save a random model whose sizes are not multiples of the panel width, and load it again in float32."""
    torch.manual_seed(0)
    sizes = {"hidden_size": 72, "intermediate_size": 100, "num_attention_heads": 6, "num_key_value_heads": 2}
    config = LlamaConfig(
        vocab_size=203, num_hidden_layers=5, max_position_embeddings=512, initializer_range=0.15, **sizes | settings
    )
    model = LlamaForCausalLM(config)
    for name, parameter in model.named_parameters():
        if "norm" in name:
            parameter.data.uniform_(0.5, 1.5)
    model.to(dtype).save_pretrained(directory, max_shard_size="200KB")
    return AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)


def load_chain(directory: Path, drift: float = 0.0) -> list[Block]:
    manifest, tensors = open_model(directory, block_count=4)
    return [Block(manifest, index, tensors, drift) for index in range(4)]


def assert_logits_match(directory: Path, oracle: LlamaForCausalLM) -> None:
    token_ids = np.random.default_rng(0).integers(203, size=300).tolist()
    *blocks, last_block = load_chain(directory)
    payload = encode_tokens(token_ids)
    for block in blocks:
        (payload,) = block.replay([JobInput(payload, 1, Sampling())])
    (states,) = last_block.compute_states([JobInput(payload, 1, Sampling())])
    with torch.inference_mode():
        expected = oracle(torch.tensor([token_ids])).logits[0].numpy()
    assert expected.std() > 0.5
    np.testing.assert_allclose(list(last_block.get_head().iterate_logits(states)), expected, rtol=0, atol=5e-4)


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_logits_match(tmp_path, name):
    assert_logits_match(tmp_path, create_oracle(tmp_path, CONFIGURATIONS[name]))


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
def test_logits_match_with_16_bit_weights(tmp_path, dtype):
    assert_logits_match(tmp_path, create_oracle(tmp_path, {}, dtype))


def test_greedy_tokens_of_smollm2_match_through_a_drifting_chain():
    directory = Path(
        snapshot_download("HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=["*.json", "model.safetensors"])
    )
    tokenizer = AutoTokenizer.from_pretrained(directory)
    messages = [{"role": "user", "content": "Explain in two sentences why the sky is blue."}]
    prompt = tokenizer.apply_chat_template(messages, add_generation_prompt=True, return_tensors="pt")["input_ids"]
    oracle = AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    expected = oracle.generate(prompt, max_new_tokens=24, do_sample=False)[0, prompt.shape[1] :].tolist()
    prompt_ids = prompt[0].tolist()
    assert generate_tokens(load_chain(directory, drift=1e-6), prompt_ids, len(expected), Sampling()) == expected
    reference = ReferenceModel(directory)
    assert reference.check_tokens(prompt_ids, expected, Sampling())
    assert not reference.check_tokens(prompt_ids, [*expected[:-1], expected[-1] + 1], Sampling())
