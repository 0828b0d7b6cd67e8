import itertools
from unittest import mock

import pytest

from shardex.manifest.schema import Architecture, BlockEntry, DenseLayers, Experts, FileEntry, Recurrence, Shard
from shardex.model import layout
from shardex.model.families import FAMILIES
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.kernels.program import PANEL_WIDTH

FILE = FileEntry("block.safetensors", (Shard("0" * 64, 1000),))


def create_architecture(family, layer_count, expert_count, has_tied_embeddings=False):
    return Architecture(
        family=family,
        hidden_size=42,
        intermediate_size=53,
        layer_count=layer_count,
        head_count=3,
        kv_head_count=1,
        head_size=14,
        vocabulary_size=101,
        context_length=64,
        rms_norm_epsilon=1e-5,
        rope_theta=1e4,
        has_tied_embeddings=has_tied_embeddings,
        experts=Experts(expert_count, 1, True, 21, DenseLayers(75, (0, 2))) if FAMILIES[family].expert_names else None,
        recurrence=Recurrence(2, 6, 10, 9, 4, (0, 1, 3)) if FAMILIES[family].recurrent_projections else None,
    )


@pytest.mark.parametrize("family", sorted(FAMILIES.keys() - {"gpt_oss"}))  # Its experts are not matrices in a file.
@pytest.mark.parametrize("has_tied_embeddings", [False, True])
def test_loaded_size_includes_the_padding_of_every_matrix(family, has_tied_embeddings):
    architecture = create_architecture(family, 4, 5, has_tied_embeddings)
    for start, stop in itertools.combinations(range(5), 2):
        shapes = layout.get_tensor_shapes(architecture, range(start, stop)).values()
        padding_count = sum(-shape[0] % PANEL_WIDTH * shape[1] for shape in shapes if len(shape) == 2)
        size_bytes = layout.compute_loaded_size_bytes(architecture, BlockEntry(start, stop, FILE))
        assert size_bytes == 1000 + VALUE_SIZE_BYTES * padding_count + (2 << 20)


def test_loaded_size_does_not_list_every_layer_and_expert(monkeypatch):
    for name in ("get_tensor_shapes", "_get_layer_shapes"):
        monkeypatch.setattr(layout, name, mock.Mock(side_effect=AssertionError(f"{name} was called")))
    assert layout.compute_loaded_size_bytes(create_architecture("mixtral", 1024, 512), BlockEntry(0, 1024, FILE)) > 1000
