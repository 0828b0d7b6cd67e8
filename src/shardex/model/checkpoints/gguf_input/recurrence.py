"""Where a GGUF file keeps the tensors of a gated delta-net.

Qwen3.5's value heads are reordered: the first of every key head comes first, then the second. Qwen3-Next's keep their
order. Converters store some pairs of matrices as one, and others as two.
"""

from typing import NamedTuple

import numpy as np

from shardex.manifest.schema import Recurrence
from shardex.model.arrays import Array


class RowSource(NamedTuple):
    """The rows `indices` of a GGUF tensor that has `row_count`."""

    name: str  # Without the layer's prefix.
    row_count: int
    indices: Array


def list_value_heads(recurrence: Recurrence, gguf_name: str) -> Array:
    """Return the index that each value head has in a file of the architecture `gguf_name`."""
    heads = np.arange(recurrence.value_head_count)
    return heads if gguf_name == "qwen3next" else heads.reshape(-1, recurrence.key_head_count).T.ravel()


def list_row_sources(recurrence: Recurrence, heads: Array) -> dict[str, list[RowSource]]:
    """Return the alternative sources of each module's weight. `heads` is the result of `list_value_heads`."""
    head_count, channel_count, width = len(heads), recurrence.channel_count, recurrence.value_width
    values = np.arange(width).reshape(head_count, -1)[heads].ravel()
    channels = np.concatenate([np.arange(channel_count - width), channel_count - width + values])
    grouped = np.arange(2 * head_count).reshape(recurrence.key_head_count, 2, -1)

    def list_head_sources(name: str, index: int) -> list[RowSource]:
        return [
            RowSource(name, head_count, heads),
            RowSource("ssm_beta_alpha", 2 * head_count, index * head_count + heads),
            RowSource("ssm_ba", 2 * head_count, grouped[:, index].ravel()),
        ]

    merged = RowSource("attn_qkv_gate", channel_count + width, channels)
    return {
        "in_proj_qkv": [RowSource("attn_qkv", channel_count, channels), merged],
        "in_proj_z": [RowSource("attn_gate", width, values), merged._replace(indices=channel_count + values)],
        "in_proj_b": list_head_sources("ssm_beta", 0),
        "in_proj_a": list_head_sources("ssm_alpha", 1),
        "conv1d": [RowSource("ssm_conv1d", channel_count, channels)],
    }
