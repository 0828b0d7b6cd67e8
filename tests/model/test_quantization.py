"""A model that is published with `--quantize` holds exactly GGUF's values, and is judged on them."""

import gguf
import numpy as np
import pytest

from shardex.audit.judge import judge_jobs
from shardex.audit.probe import create_probe_input
from shardex.errors import InvalidInputError
from shardex.model.checkpoints.checkpoint import open_checkpoint
from shardex.model.checkpoints.packing import PackingOptions, pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.layout import OUTPUT_HEAD_NAME
from shardex.model.quantization import Q4_DTYPE, Q8_DTYPE, quantize_values, widen_values
from shardex.model.reference import open_model
from shardex.model.standin import write_standin
from shardex.trust.identity import Identity

MATRIX_NAME = "model.layers.1.mlp.down_proj.weight"


@pytest.fixture
def directory(tmp_path):
    write_standin(tmp_path, "tiny", 0)
    return tmp_path


def pack_quantized(directory, quantization):
    return pack_model(directory, "model", Identity.generate(), PackingOptions(quantization=quantization))


@pytest.mark.parametrize(("quantization", "type_name"), [("q8", "Q8_0"), ("q4", "Q4_0")])
def test_published_values_equal_those_of_gguf(directory, quantization, type_name):
    packed = pack_quantized(directory, quantization)
    manifest, (_, originals) = packed.manifest.content, open_model(directory, 4)
    content = read_block_file(directory, manifest, 3)
    for name, tensor in read_tensors(content).items():
        gguf_type = gguf.GGMLQuantizationType["Q8_0" if name == OUTPUT_HEAD_NAME else type_name]
        expected = originals[name]
        if expected.ndim == 2:
            expected = gguf.dequantize(gguf.quantize(expected, gguf_type), gguf_type)
        np.testing.assert_array_equal(widen_values(tensor), expected, strict=True)
    file = packed.files[manifest.blocks[3].file.path]
    for offset, size_bytes in np.random.default_rng(0).integers(1, [len(content) - 9999, 9999], (50, 2)).tolist():
        assert file.read(offset, size_bytes) == content[offset : offset + size_bytes]


@pytest.mark.parametrize("value", [np.nan, np.inf, 1e8])
def test_weight_without_a_finite_scale_is_refused(directory, value):
    extent = open_checkpoint(directory).tensors[MATRIX_NAME].extent
    np.memmap(extent.path, np.float32, "r+", extent.offset, 64)[40] = value
    with pytest.raises(InvalidInputError, match=MATRIX_NAME):
        pack_quantized(directory, "q4")


@pytest.mark.parametrize(("quantization", "cheaper_dtype"), [(None, Q8_DTYPE), ("q8", Q4_DTYPE), ("q4", None)])
def test_one_matrix_in_another_format_is_convicted(directory, quantization, cheaper_dtype):
    manifest, (_, originals) = pack_quantized(directory, quantization).manifest.content, open_model(directory, 4)
    tensors = read_tensors(read_block_file(directory, manifest, 1))
    matrix = quantize_values(originals[MATRIX_NAME], cheaper_dtype) if cheaper_dtype else originals[MATRIX_NAME]
    job = create_probe_input(manifest, 1, seed=1)
    members = Block(manifest, 1, tensors, drift=1e-6), Block(manifest, 1, tensors | {MATRIX_NAME: matrix})
    verdicts = judge_jobs(Block(manifest, 1, tensors), [(job, member.replay([job])[0]) for member in members])
    assert [verdict.is_mismatch for verdict in verdicts] == [False, True]
