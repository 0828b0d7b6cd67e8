"""Products with panels equal the product with the original matrix."""

import numpy as np
import pytest

from shardex.model.matrix import PanelLayout, multiply_in_tiles
from shardex.model.reference import open_model
from shardex.model.standin import write_standin


@pytest.fixture(scope="module")
def layout(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    return PanelLayout(open_model(directory, 4)[0].architecture, 1)


@pytest.mark.parametrize("row_count", [1, 15, 16, 30, 47])  # A tile has 15 rows.
@pytest.mark.parametrize("output_size", [64, 200])
def test_tiled_product_equals_the_plain_product(layout, row_count, output_size):
    generator = np.random.default_rng(0)
    weights = generator.standard_normal((output_size, 1024), np.float32)
    rows = generator.standard_normal((row_count, 1024), np.float32)
    product, product_panels = layout.allocate_product(row_count, output_size, rows.dtype)
    multiply_in_tiles(rows, layout.create_panels(weights), product_panels)
    np.testing.assert_allclose(product, rows.astype(np.float64) @ weights.T, atol=2e-4)
