"""FP8 checkpoints are published as the bfloat16 model that they describe."""

import json
import random

import pytest
import safetensors.torch
import torch

from shardex.errors import InvalidInputError
from shardex.model.checkpoints.packing import PackingOptions, pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.standin import write_standin
from shardex.trust.identity import Identity

MATRIX_NAME = "model.layers.0.mlp.down_proj.weight"  # 128 by 352, which are not multiples of the block's shape.
SCALE_NAME = f"{MATRIX_NAME}_scale_inv"
CODES = torch.randn(128, 352, generator=torch.Generator().manual_seed(0)).to(torch.float8_e4m3fn)
SCALES = torch.linspace(0.01, 0.1, 12).reshape(3, 4)
QUANTIZATION = {"quant_method": "fp8", "weight_block_size": [48, 100]}


def pack_standin(directory, changes, quantization_config=QUANTIZATION, **options):
    write_standin(directory, "tiny", 0)
    tensors = safetensors.torch.load((directory / "model.safetensors").read_bytes()) | changes
    safetensors.torch.save_file(tensors, directory / "model.safetensors")
    config = json.loads((directory / "config.json").read_text()) | {"quantization_config": quantization_config}
    (directory / "config.json").write_text(json.dumps(config))
    return pack_model(directory, "model", Identity.generate(), PackingOptions(**options))


@pytest.mark.parametrize(("scale_dtype", "quantization"), [(torch.float32, None), (torch.bfloat16, "q4")])
def test_any_byte_range_equals_that_of_the_dequantized_model(tmp_path, scale_dtype, quantization):
    scales = SCALES.to(scale_dtype)
    values = CODES.float() * torch.kron(scales.float(), torch.ones(48, 100))[:128, :352]
    expected = pack_standin(tmp_path / "bf16", {MATRIX_NAME: values.bfloat16()}, None, quantization=quantization)
    packed = pack_standin(tmp_path / "fp8", {MATRIX_NAME: CODES, SCALE_NAME: scales}, quantization=quantization)
    manifest, generator = packed.manifest.content, random.Random(0)
    assert manifest.blocks == expected.manifest.content.blocks
    content = read_block_file(tmp_path / "fp8", manifest, 0)
    for _ in range(300):
        start, stop = sorted(generator.sample(range(len(content)), 2))
        assert packed.files[manifest.blocks[0].file.path].read(start, stop - start) == content[start:stop]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({MATRIX_NAME: CODES}, f"must be a matrix with {SCALE_NAME}"),
        ({SCALE_NAME: SCALES}, f"{SCALE_NAME} is not part of the model"),
        ({MATRIX_NAME: CODES, SCALE_NAME: SCALES[:2]}, r"implies \(3, 4\)"),
        ({MATRIX_NAME: CODES, SCALE_NAME: SCALES.to(CODES.dtype)}, "dtype=F8_E4M3"),
        ({MATRIX_NAME: CODES, SCALE_NAME: SCALES / 0}, "an infinity or a NaN"),
        ({MATRIX_NAME: torch.full_like(CODES, torch.nan), SCALE_NAME: SCALES}, "an infinity or a NaN"),
    ],
)
def test_damaged_checkpoint_is_refused_by_name(tmp_path, changes, message):
    with pytest.raises(InvalidInputError, match=message):
        pack_standin(tmp_path, changes)


def test_fp8_is_refused_in_a_block_and_without_its_configuration(tmp_path):
    with pytest.raises(InvalidInputError, match="dtype=F8_E4M3"):
        read_tensors(safetensors.torch.save({MATRIX_NAME: CODES}))
    with pytest.raises(InvalidInputError, match="dtype=F8_E4M3"):
        pack_standin(tmp_path, {MATRIX_NAME: CODES, SCALE_NAME: SCALES}, None)
