import numpy as np
import pytest

from benchmarks.blocks import FORMATS, create_block
from shardex.model.arrays import allocate_pages
from shardex.model.execution import matrix
from shardex.model.execution.drift import Drift, NoisyMatmul


def create_matrix(generator):
    values = generator.standard_normal((1270, 70), np.float32)
    weights = matrix.Matrix(*values.shape, values.dtype, allocate_pages)
    weights.write_rows(0, values)
    return values, weights


def test_threaded_reference_product_equals_the_serial_one(monkeypatch):
    monkeypatch.setattr(matrix, "MAX_SLICE_WEIGHT_COUNT", 64 * 70)  # 20 slices.
    generator = np.random.default_rng(0)
    (values, weights), inputs = create_matrix(generator), generator.standard_normal((32, 70))
    weights.thread_count = 4
    np.testing.assert_allclose(weights.multiply_rows(inputs, np.matmul), inputs @ values.T, atol=1e-12)


@pytest.mark.parametrize("row_count", [1, 32, 600])
def test_noisy_product_in_the_kernels_is_reproducible_and_has_five_errors(row_count):
    generator = np.random.default_rng(0)
    (values, weights), inputs = create_matrix(generator), generator.standard_normal((row_count, 70), np.float32)
    product, repeated = (weights.multiply_rows(inputs, NoisyMatmul(Drift(1e-3, b"seed"), 1)) for _ in range(2))
    np.testing.assert_array_equal(product, repeated)
    assert (product - inputs @ values.T).std() / product.std() == pytest.approx(5**0.5 * 1e-3, rel=0.1)


def test_noise_of_repeated_rows_does_not_average_out():
    generator = np.random.default_rng(0)
    (values, weights), row = create_matrix(generator), generator.standard_normal((1, 70), np.float32)
    matmul, expected = NoisyMatmul(Drift(1e-3, b"seed"), 0), row @ values.T
    mean = np.concatenate([weights.multiply_rows(row.repeat(50, 0), matmul) for _ in range(16)]).mean(0)
    assert (mean - expected).std() / expected.std() == pytest.approx(2**0.5 * 1e-3, rel=0.15)


@pytest.mark.parametrize("format_name", FORMATS)
def test_tiled_reference_product_equals_that_of_single_panels(monkeypatch, format_name):
    monkeypatch.setattr(matrix, "_TILE_CHANNEL_COUNT", 96)  # It does not divide the input size.
    monkeypatch.setattr(matrix, "MAX_SLICE_WEIGHT_COUNT", 96 * 192)
    weights = create_block("tiny", format_name, 1, "int16", 1)[0]._layers[0].mlp.gate
    inputs = np.random.default_rng(0).standard_normal((64, weights.input_size))
    expected = np.concatenate([weights.multiply_rows(rows, np.matmul) for rows in np.split(inputs, 2)])
    np.testing.assert_allclose(weights.multiply_rows(inputs, np.matmul), expected, atol=1e-12)
