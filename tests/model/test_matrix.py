"""Products with panels equal the product with the original matrix."""

import numpy as np
import pytest

from shardex.model.matrix import PanelLayout
from shardex.model.products import ThreadedMatmul, multiply_in_tiles
from shardex.model.reference import open_model
from shardex.model.standin import write_standin


@pytest.fixture(scope="module")
def layout(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    return PanelLayout(open_model(directory, 4)[0].architecture, 1)


@pytest.mark.parametrize("matmul", [multiply_in_tiles, ThreadedMatmul(multiply_in_tiles, 3)], ids=["tiles", "threads"])
@pytest.mark.parametrize("row_count", [1, 16, 30, 47, 60, 400])  # A tile has 30 rows and about 512 channels.
@pytest.mark.parametrize(("output_size", "input_size"), [(64, 512), (200, 1025), (3100, 1024)])
def test_product_equals_the_plain_product(layout, matmul, row_count, output_size, input_size):
    generator = np.random.default_rng(0)
    weights = generator.standard_normal((output_size, input_size), np.float32)
    rows = generator.standard_normal((row_count, input_size), np.float32)
    product, product_panels = layout.allocate_product(row_count, output_size, rows.dtype)
    matmul(rows, layout.create_panels(weights), product_panels)
    np.testing.assert_allclose(product, rows.astype(np.float64) @ weights.T, atol=5e-4)
