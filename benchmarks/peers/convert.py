"""Write a Llama directory in float32 for Petals, with one GGUF file per weight format for llama.cpp.

Run it in an environment that has torch, safetensors and gguf: python convert.py MODEL_DIRECTORY OUTPUT_DIRECTORY
"""

import json
import sys
from pathlib import Path

import gguf
from safetensors.torch import load_file, save_file

# GGUF metadata keys, under "llama.", and the config.json keys that hold their values.
INTEGER_KEYS = {
    "context_length": "max_position_embeddings",
    "embedding_length": "hidden_size",
    "block_count": "num_hidden_layers",
    "feed_forward_length": "intermediate_size",
    "vocab_size": "vocab_size",
    "attention.head_count": "num_attention_heads",
    "attention.head_count_kv": "num_key_value_heads",
}
FLOAT_KEYS = {"rope.freq_base": "rope_theta", "attention.layer_norm_rms_epsilon": "rms_norm_eps"}
# As in `shardex publish`: the type of the layers' matrices, and that of the embedding and the output head.
FORMATS = {"bf16": ("BF16", "BF16"), "q8": ("Q8_0", "Q8_0"), "q4": ("Q4_0", "Q8_0")}


def write_gguf(path, config, tensors, layer_type, table_type):
    """The file has no tokenizer, because the benchmark submits token IDs."""
    head_size = config["hidden_size"] // config["num_attention_heads"]
    writer = gguf.GGUFWriter(path, "llama")
    writer.add_tokenizer_model("none")
    writer.add_rope_dimension_count(head_size)
    for keys, add_value in ((INTEGER_KEYS, writer.add_uint32), (FLOAT_KEYS, writer.add_float32)):
        for key, config_key in keys.items():
            add_value(f"llama.{key}", config[config_key])
    names = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    for name, tensor in tensors.items():
        is_rotated = ".q_proj." in name or ".k_proj." in name  # llama.cpp rotates adjacent channels.
        stored = tensor.unflatten(0, (-1, 2, head_size // 2)).transpose(1, 2).flatten(0, 2) if is_rotated else tensor
        type_name = "F32" if tensor.ndim == 1 else layer_type if ".layers." in name else table_type
        gguf_type = gguf.GGMLQuantizationType[type_name]
        values = gguf.quantize(stored.numpy(), gguf_type)
        writer.add_tensor(names.get_name(name, try_suffixes=[".weight"]), values, raw_dtype=gguf_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def main():
    model_directory, output_directory = map(Path, sys.argv[1:])
    output_directory.mkdir(parents=True)
    config = json.loads((model_directory / "config.json").read_text()) | {"torch_dtype": "float32"}
    tensors = {name: tensor.float() for name, tensor in load_file(model_directory / "model.safetensors").items()}
    (output_directory / "config.json").write_text(json.dumps(config))
    save_file(tensors, output_directory / "model.safetensors", {"format": "pt"})
    for name, type_names in FORMATS.items():
        write_gguf(output_directory / f"{name}.gguf", config, tensors, *type_names)


if __name__ == "__main__":
    main()
