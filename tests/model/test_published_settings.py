"""Every setting that transformers applies is applied or refused, and one that it ignores is ignored."""

import json

import pytest
from transformers import AutoConfig, GenerationConfig

from shardex.errors import InvalidInputError
from shardex.model.checkpoints import generation_config
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.checkpoints.packing import pack_model
from shardex.model.families import FAMILIES
from shardex.model.standin import write_standin
from shardex.model.text.tokenizer import ModelTokenizer
from shardex.model.text.tokenizer_config import get_source_path
from shardex.trust.identity import Identity
from tests.model.checkpoints import create_config, write_mistral3_checkpoint

FAMILY_VALUES = {
    "n_routed_experts": 7,
    "n_shared_experts": 2,
    "shared_expert_intermediate_size": 9,
    **dict.fromkeys(["linear_num_key_heads", "linear_num_value_heads", "linear_conv_kernel_dim"], None),
    **dict.fromkeys(["linear_key_head_dim", "linear_value_head_dim"], None),
    "first_k_dense_replace": 2,
    "use_sliding_window": False,
    "norm_topk_prob": False,
    "attention_bias": True,
    "mlp_bias": True,
    "decoder_sparse_step": 2,
    "mlp_only_layers": [0],
    "hidden_activation": "relu",
    "query_pre_attn_scalar": 7,
    "attn_logit_softcapping": 30.0,
    "final_logit_softcapping": 30.0,
    "use_bidirectional_attention": True,
}
# They matter only for beams, an assistant model, speed or what `generate()` returns, or `read_config` reads them.
INEFFECTIVE_NAMES = """
    _from_model_config transformers_version max_length early_stopping length_penalty diversity_penalty low_memory
    use_cache cache_implementation cache_config max_cache_len prefill_chunk_size compile_config disable_compile
    continuous_batching_config renormalize_logits remove_invalid_values output_attentions output_hidden_states
    output_scores output_logits return_dict_in_generate pad_token_id bos_token_id eos_token_id decoder_start_token_id
    is_assistant num_assistant_tokens num_assistant_tokens_schedule assistant_confidence_threshold assistant_early_exit
    assistant_lookbehind assistant_ensemble_weight target_lookbehind prompt_lookup_num_tokens max_matching_ngram_size
    speculation_type use_mtp
"""


@pytest.fixture
def directory(tmp_path):
    write_standin(tmp_path, "tiny", 0)
    return tmp_path


def update_json(path, **values):
    path.write_text(json.dumps((json.loads(path.read_text()) if path.exists() else {}) | values))


def pack_directory(directory):
    return pack_model(directory, "model", Identity.generate())


@pytest.mark.parametrize("model_type", FAMILIES)
def test_setting_of_another_family_is_ignored(tmp_path, model_type):
    create_config(model_type).save_pretrained(tmp_path)
    if FAMILIES[model_type].has_mxfp4_experts:
        update_json(tmp_path / "config.json", quantization_config={"quant_method": "mxfp4"})
    expected = read_config(tmp_path).architecture
    own_names = AutoConfig.for_model(model_type).to_dict().keys()
    update_json(tmp_path / "config.json", **{name: FAMILY_VALUES[name] for name in FAMILY_VALUES.keys() - own_names})
    assert read_config(tmp_path).architecture == expected
    assert set(FAMILIES[model_type].setting_names) == FAMILY_VALUES.keys() & own_names


def test_auto_map_of_phi_is_ignored(tmp_path):
    create_config("phi3").save_pretrained(tmp_path)
    expected = read_config(tmp_path)
    auto_map = {"AutoConfig": "configuration_phi3.Phi3Config", "AutoModelForCausalLM": "modeling_phi3.Phi3ForCausalLM"}
    update_json(tmp_path / "config.json", auto_map=auto_map | {"AutoTokenizer": "Xenova/gpt-4o"})
    assert read_config(tmp_path) == expected


def test_every_generation_setting_of_transformers_is_classified():
    applied_names = generation_config.SamplingDefaults.__struct_fields__
    known_names = {*generation_config._UNSUPPORTED_SETTINGS, *applied_names, *INEFFECTIVE_NAMES.split()}
    assert GenerationConfig().to_dict().keys() <= known_names


@pytest.mark.parametrize("file_name", ["generation_config.json", "config.json"])
@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("stop_strings", ["five"]),
        ("suppress_tokens", [7]),
        ("bad_words_ids", [[7]]),
        ("no_repeat_ngram_size", 2),
        ("forced_bos_token_id", 0),
        ("cache_implementation", "quantized"),
        ("top_p", 1.5),
    ],
)
def test_generation_setting_is_refused_by_name(directory, file_name, name, value):
    (directory / "generation_config.json").unlink(missing_ok=True)
    update_json(directory / file_name, **{name: value})
    with pytest.raises(InvalidInputError, match=f"{file_name}.*{name}"):
        pack_directory(directory)


@pytest.mark.parametrize("file_name", ["generation_config.json", "config.json"])
def test_default_generation_settings_are_accepted(directory, file_name):
    (directory / "generation_config.json").unlink(missing_ok=True)
    update_json(directory / file_name, **GenerationConfig._get_default_generation_params())
    assert file_name in pack_directory(directory).files


@pytest.mark.parametrize(("do_sample", "expected_temperature"), [(False, 0), (True, 0.7)])
def test_do_sample_is_applied(do_sample, expected_temperature):
    files = {"generation_config.json": json.dumps({"do_sample": do_sample, "temperature": 0.7}).encode()}
    assert ModelTokenizer(files).sampling_defaults.temperature == expected_temperature


def test_sanitized_control_tokens_are_refused(directory):
    update_json(directory / "tokenizer_config.json", sanitize_control_tokens=True)
    with pytest.raises(InvalidInputError, match="sanitize_control_tokens"):
        pack_directory(directory)


def test_alternative_tokenizer_files_are_refused(directory):
    update_json(directory / "tokenizer_config.json", fast_tokenizer_files=["tokenizer.4.0.json"])
    with pytest.raises(InvalidInputError, match="fast_tokenizer_files"):
        pack_directory(directory)


def test_custom_tokenizer_code_is_refused(directory):
    update_json(directory / "tokenizer_config.json", auto_map={"AutoTokenizer": ["module.Tokenizer", None]})
    with pytest.raises(InvalidInputError, match="auto_map"):
        pack_directory(directory)


def test_replaced_pattern_is_refused_only_for_mistral(directory):
    update_json(directory / "tokenizer_config.json", fix_mistral_regex=True)
    pack_directory(directory)
    update_json(directory / "config.json", model_type="mistral", architectures=["MistralForCausalLM"])
    with pytest.raises(InvalidInputError, match="fix_mistral_regex"):
        pack_directory(directory)


def test_adapter_is_refused(directory):
    update_json(directory / "adapter_config.json", peft_type="LORA")
    with pytest.raises(InvalidInputError, match="adapter_config"):
        pack_directory(directory)


def test_named_templates_are_published_and_return_to_their_directory(directory):
    (directory / "additional_chat_templates").mkdir()
    (directory / "additional_chat_templates" / "tool_use.jinja").write_text("{{ tools }}")
    paths = [get_source_path(file.path) for file in pack_directory(directory).manifest.content.metadata_files]
    assert "additional_chat_templates/tool_use.jinja" in paths
    assert all((directory / path).is_file() for path in paths)


def test_processor_template_is_published_only_if_the_tokenizer_has_none(directory, tmp_path_factory):
    source = tmp_path_factory.mktemp("mistral3")
    write_mistral3_checkpoint(source)
    (source / "tokenizer.json").write_bytes((directory / "tokenizer.json").read_bytes())
    update_json(source / "chat_template.json", chat_template="[INST]{{ messages[0].content }}[/INST]")
    files = {path: file.read(0, file.size_bytes) for path, file in pack_directory(source).files.items()}
    tokenizer = ModelTokenizer(files)
    assert tokenizer.decode_tokens(tokenizer.encode_chat([{"role": "user", "content": "a"}])) == "[INST]a[/INST]"
    update_json(source / "tokenizer_config.json", chat_template="{{ messages[0].content }}")
    assert "chat_template.jinja" not in pack_directory(source).files
