import contextlib
import json

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.errors import InvalidInputError
from shardex.model.checkpoints.safetensors_format import are_values_finite, encode_header, read_tensors

VALUES = np.array([[1.0, -2.5, 0.0], [0.15625, 96.0, -1.0]], np.float32)
FILE = safetensors.numpy.save({"single": VALUES, "half": VALUES.astype(np.float16)})


def encode_values(values, dtype):
    if dtype == "BF16":
        return (values.view(np.uint32) >> 16).astype(np.uint16).tobytes()
    return values.astype({"F32": np.float32, "F16": np.float16}[dtype]).tobytes()


def create_file(entries, data_size_bytes):
    header = json.dumps(entries).encode()
    return len(header).to_bytes(8, "little") + header + bytes(data_size_bytes)


def test_file_written_by_the_safetensors_package_is_read():
    tensors = read_tensors(FILE)
    assert set(tensors) == {"single", "half"}
    np.testing.assert_array_equal(tensors["single"], VALUES, strict=True)
    np.testing.assert_array_equal(tensors["half"], VALUES.astype(np.float16), strict=True)


def test_encoded_header_is_read_by_the_safetensors_package():
    content = encode_header({"x": ("F32", VALUES.shape)}) + VALUES.tobytes()
    np.testing.assert_array_equal(safetensors.numpy.load(content)["x"].astype(np.float32), VALUES)


def test_bfloat16_is_widened_exactly():
    content = encode_header({"x": ("BF16", VALUES.shape)}) + encode_values(VALUES, "BF16")
    np.testing.assert_array_equal(read_tensors(content)["x"].astype(np.float32), VALUES, strict=True)


@pytest.mark.parametrize("dtype", ["F32", "F16", "BF16"])
@pytest.mark.parametrize("value", [np.inf, -np.inf, np.nan, -np.nan, 65504.0, -65504.0, -0.0])
def test_non_finite_values_are_detected(dtype, value):
    values = np.array([1, value, -1], np.float32)
    assert are_values_finite(encode_values(values, dtype), dtype) == np.isfinite(value)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"", "truncated"),
        (FILE[:20], "truncated"),
        (FILE[:-1], "header describes"),
        (FILE + b"\0", "header describes"),
        (b"version https://git-lfs.github.com/spec/v1", "not a safetensors file"),
        (create_file([], 0), "malformed"),
        (create_file({"x": {"dtype": "I8", "shape": [4], "data_offsets": [0, 4]}}, 4), "dtype=I8"),
        (create_file({"x": {"dtype": "F32", "shape": [-1, -1], "data_offsets": [0, 4]}}, 4), "malformed"),
        (create_file({"x": {"dtype": "F32", "shape": [2], "data_offsets": [0, 4]}}, 4), "data_offsets"),
        (create_file({name: {"dtype": "F32", "shape": [1], "data_offsets": [0, 4]} for name in "xy"}, 8), "tensor y"),
    ],
)
def test_damaged_file_is_refused(content, message):
    with pytest.raises(InvalidInputError, match=message):
        read_tensors(content)


@settings(derandomize=True, max_examples=500)
@given(st.integers(0, len(FILE) - 1), st.integers(0, 255))
def test_mutated_file_is_refused_or_readable(offset, value):
    with contextlib.suppress(InvalidInputError):
        tensors = read_tensors(FILE[:offset] + bytes([value]) + FILE[offset + 1 :])
        assert sum(tensor.size for tensor in tensors.values()) == 2 * VALUES.size
