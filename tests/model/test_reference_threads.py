import numpy as np

from shardex.model.arrays import allocate_pages
from shardex.model.execution import matrix
from shardex.model.execution.drift import Drift, NoisyMatmul


def test_threaded_product_is_reproducible_and_has_the_serial_noise_level(monkeypatch):
    monkeypatch.setattr(matrix, "MAX_SLICE_WEIGHT_COUNT", 64 * 64)
    generator = np.random.default_rng(0)
    values = np.tile(generator.standard_normal((64, 64), np.float32), (20, 1))  # 20 equal slices.
    inputs = generator.standard_normal((32, 64), np.float32)
    weights = matrix.Matrix(*values.shape, values.dtype, allocate_pages)
    weights.write_rows(0, values)

    def compute_errors(thread_count):
        weights.thread_count = thread_count
        return weights.multiply_rows(inputs, NoisyMatmul(Drift(1e-3, b"seed"), 0)) - inputs @ values.T

    errors = compute_errors(4)
    np.testing.assert_allclose(weights.multiply_rows(inputs, np.matmul), inputs @ values.T, atol=1e-4)
    np.testing.assert_array_equal(errors, compute_errors(1))
    assert abs(np.corrcoef(errors[:, :64].ravel(), errors[:, 64:128].ravel())[0, 1]) < 0.5
    monkeypatch.setattr(matrix, "MAX_SERIAL_SLICE_COUNT", 20)
    assert 0.9 < errors.std() / compute_errors(1).std() < 1.1
