"""One softmax for the decode steps of a batch; see journal/model-kernels.md.

`Layer.compute_context` called this for the batch's single-row steps, which `Block.run_steps` had sorted first.
"""

import itertools
from collections.abc import Sequence

import numpy as np

from shardex.model.arrays import Array, Matmul
from shardex.model.execution.attention import _MAX_WEIGHT_SUM, _MIN_WEIGHT_SUM, attend


def attend_batch(queries: Array, histories: Sequence[tuple[Array, Array]], context: Array, matmul: Matmul) -> None:
    """Do what `attend` does for one query of each sequence, with one softmax over all their scores.

    `histories` has each sequence's keys and values. `queries` and `context` have a leading sequence axis.
    """
    *offsets, score_count = itertools.accumulate([keys.shape[3] for keys, _ in histories], initial=0)
    scores = np.empty((*queries.shape[1:4], score_count), queries.dtype)
    parts = [
        matmul(query, keys, scores[..., offset : offset + keys.shape[3]])
        for query, (keys, _), offset in zip(queries, histories, offsets, strict=True)
    ]
    sums = np.add.reduceat(np.exp(scores, scores), offsets, -1)
    if _MIN_WEIGHT_SUM <= sums.min() <= sums.max() <= _MAX_WEIGHT_SUM:
        for weights, (_, values), row in zip(parts, histories, context, strict=True):
            matmul(weights, values, row)
        context /= sums.transpose(3, 0, 1, 2)[..., None]
    else:
        for query, (keys, values), row in zip(queries, histories, context, strict=True):
            attend(query, keys, values, row, matmul)
