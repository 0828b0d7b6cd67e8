"""Write a bfloat16 Llama checkpoint with random weights: by default 30 GiB, with 54 layers of hidden size 5,120."""

import argparse
import json
import math
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import ml_dtypes
import numpy as np
from safetensors.numpy import save_file

HEAD_SIZE = 128


def list_file_shapes(config: dict) -> list[dict[str, tuple[int, ...]]]:
    """Return the tensors of each file: one per layer, one for the embedding, and one for the output head."""
    hidden_size, mlp_size = config["hidden_size"], config["intermediate_size"]
    query_size = config["num_attention_heads"] * HEAD_SIZE
    key_shape, table_shape = (
        (config["num_key_value_heads"] * HEAD_SIZE, hidden_size),
        (config["vocab_size"], hidden_size),
    )
    layer_shapes = {
        **dict.fromkeys(("input_layernorm", "post_attention_layernorm"), (hidden_size,)),
        "self_attn.q_proj": (query_size, hidden_size),
        "self_attn.o_proj": (hidden_size, query_size),
        **dict.fromkeys(("self_attn.k_proj", "self_attn.v_proj"), key_shape),
        **dict.fromkeys(("mlp.gate_proj", "mlp.up_proj"), (mlp_size, hidden_size)),
        "mlp.down_proj": (hidden_size, mlp_size),
    }
    return [
        {"model.embed_tokens.weight": table_shape},
        {"model.norm.weight": (hidden_size,), "lm_head.weight": table_shape},
        *(
            {f"model.layers.{index}.{name}.weight": shape for name, shape in layer_shapes.items()}
            for index in range(config["num_hidden_layers"])
        ),
    ]


def write_file(path: Path, shapes: dict[str, tuple[int, ...]], seed: int) -> None:
    """Each matrix preserves the variance of its input."""
    generator, tensors = np.random.default_rng(seed), {}
    for name, shape in shapes.items():
        values = generator.random(shape, np.float32)
        if len(shape) == 1:
            values = 0.75 + values / 2
        else:
            values -= 0.5
            values *= math.sqrt(12 if "embed" in name else 12 / shape[1])
        tensors[name] = values.astype(ml_dtypes.bfloat16)
    save_file(tensors, path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--overflow-dir", type=Path, help="store every second file here, and link to it")
    parser.add_argument("--layers", type=int, default=54)
    parser.add_argument("--kv-heads", type=int, default=8, help="the hidden size is 640 times this")
    parser.add_argument("--vocabulary", type=int, default=128_256)
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    config = {
        "architectures": ["LlamaForCausalLM"],
        "model_type": "llama",
        "dtype": "bfloat16",
        "hidden_act": "silu",
        "hidden_size": 5 * HEAD_SIZE * arguments.kv_heads,
        "intermediate_size": 1728 * arguments.kv_heads,
        "num_hidden_layers": arguments.layers,
        "num_attention_heads": 5 * arguments.kv_heads,
        "num_key_value_heads": arguments.kv_heads,
        "vocab_size": arguments.vocabulary,
        "max_position_embeddings": 32_768,
        "rms_norm_eps": 1e-5,
        "rope_theta": 500_000.0,
        "tie_word_embeddings": False,
        "bos_token_id": 1,
        "eos_token_id": 2,
    }
    output_directory, file_shapes = arguments.output_directory, list_file_shapes(config)
    directories = [output_directory, (arguments.overflow_dir or output_directory).absolute()]
    for directory in directories:
        directory.mkdir(parents=True, exist_ok=True)
    paths = [directories[index % 2] / f"model-{index:05}.safetensors" for index in range(len(file_shapes))]
    with ProcessPoolExecutor(arguments.processes) as pool:
        list(pool.map(write_file, paths, file_shapes, range(len(paths))))
    for path in paths:
        if not (output_directory / path.name).exists():
            (output_directory / path.name).symlink_to(path)
    weight_map = {name: path.name for path, shapes in zip(paths, file_shapes, strict=True) for name in shapes}
    (output_directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    (output_directory / "config.json").write_text(json.dumps(config))


if __name__ == "__main__":
    main()
