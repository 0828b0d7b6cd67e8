"""Runs transformers with the experts that a chain ran, since rounding decides a near tie on either side."""

from unittest import mock

import numpy as np
import torch


def compute_routed_logits(oracle, token_ids, prompt_token_count, choices):
    """Return the logits from the prompt's last position on, and the largest gap of `choices` in transformers' routers.

    The axes of `choices` are (position, layer, rank). Its last layer says nothing about the rest of the prompt.
    """
    layers, select_largest, gaps = oracle.model.layers, torch.topk, [0.0]
    layer_indices = [index for index, layer in enumerate(layers) if hasattr(layer.mlp, "experts")]

    def select_choices(scores, k, **options):
        if k != choices.shape[2]:  # GLM's only group of experts.
            return select_largest(scores, k, **options)
        layer_index = layer_indices.pop(0)
        indices = torch.tensor(choices[: len(scores), layer_index].astype(np.int64))
        if layer_index == len(layers) - 1:
            indices[: prompt_token_count - 1] = select_largest(scores[: prompt_token_count - 1], k).indices
        logits = scores if oracle.config.model_type in ("gpt_oss", "glm4_moe") else scores.log()
        gaps.append(float((logits.scatter(1, indices, -np.inf).amax(1) - logits.gather(1, indices).amin(1)).max()))
        return scores.gather(1, indices), indices

    with mock.patch("torch.topk", select_choices), torch.no_grad():
        logits = oracle(torch.tensor([token_ids])).logits[0, prompt_token_count - 1 :]
    assert not layer_indices
    return logits, max(gaps)
