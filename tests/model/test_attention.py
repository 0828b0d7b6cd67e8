"""Attention against its definition, including scores beyond the range of the float32 exponential."""

import numpy as np
import pytest

from shardex.model.arrays import run_unchecked
from shardex.model.execution.attention import attend


@pytest.mark.parametrize("offset", [0, -300, -95, -42, 55, 85, 300])
@pytest.mark.parametrize(("query_count", "key_count"), [(1, 1), (1, 70), (64, 64), (150, 200)])
def test_result_does_not_depend_on_an_offset_of_the_scores(offset, query_count, key_count):
    generator = np.random.default_rng(0)
    queries = generator.standard_normal((2, 3, query_count, 4), np.float32)
    keys = generator.standard_normal((2, 1, 4, key_count), np.float32)
    values = generator.standard_normal((2, 1, key_count, 4), np.float32)
    queries[..., 0], keys[:, :, 0] = 0, 1
    weights = np.exp(queries.astype(np.float64) @ keys) * np.tri(query_count, key_count, key_count - query_count)
    expected = weights / weights.sum(-1, keepdims=True) @ values
    queries[1, 2, -1, 0] = offset
    context = np.empty_like(queries)
    run_unchecked(attend, queries, keys, values, context, np.matmul)
    np.testing.assert_allclose(context, expected, atol=1e-4)
