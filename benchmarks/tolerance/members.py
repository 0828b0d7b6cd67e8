"""Honest members: different ways to compute a job within the numeric contract."""

import functools
import itertools
from collections.abc import Callable, Mapping, Sequence

import numpy as np
import torch
from transformers import AttentionInterface, LlamaConfig
from transformers.integrations.sdpa_attention import sdpa_attention_forward
from transformers.models.llama.modeling_llama import LlamaDecoderLayer

from shardex.model.arrays import Array
from shardex.model.execution.block import Block, BlockStep
from shardex.model.execution.rope import compute_frequencies
from shardex.model.job import JobInput
from shardex.model.kernels.program import MIN_SCALE

Member = Callable[[Sequence[JobInput]], list[bytes]]


def run_in_steps(block: Block, batch_size: int, jobs: Sequence[JobInput]) -> list[bytes]:
    """Run each job as a prefill and decode steps, `batch_size` jobs at a time."""
    row_size_bytes = block.layout.input_row_size_bytes
    outputs = [b""] * len(jobs)
    for start in range(0, len(jobs), batch_size):
        queues = {}
        for index, job in enumerate(jobs[start : start + batch_size], start):
            cache = block.create_cache(block.layout.count_positions(job.payload))
            offsets = [0, *range(job.prompt_token_count * row_size_bytes, len(job.payload) + 1, row_size_bytes)]
            queues[index] = [
                BlockStep(cache, job.payload[start:stop], job.sampling) for start, stop in itertools.pairwise(offsets)
            ]
        while indices := [index for index, queue in queues.items() if queue]:
            for index, output in zip(
                indices, block.run_steps([queues[index].pop(0) for index in indices]), strict=True
            ):
                outputs[index] += output
    return outputs


def run_with_matmul(block: Block, matmul: Callable[..., Array], jobs: Sequence[JobInput]) -> list[bytes]:
    states = block.compute_states(jobs, matmul=matmul)
    return [block.encode_output(*pair) for pair in zip(jobs, states, strict=True)]


def multiply_in_reverse(left: Array, right: Array, out: Array | None = None) -> Array:
    """Sum four parts of the inner dimension, last part first."""
    bounds = np.linspace(0, left.shape[-1], 5).astype(int)
    product = np.matmul(left[..., bounds[3] :], right[..., bounds[3] :, :], out)
    for start, stop in reversed(list(itertools.pairwise(bounds[:4]))):
        product += left[..., start:stop] @ right[..., start:stop, :]
    return product


def create_drifting_matmul(drift: float, draw_signs: Callable[[Array], Array | int]) -> Callable[..., Array]:
    def multiply(left: Array, right: Array, out: Array | None = None) -> Array:
        product = np.matmul(left, right, out)
        product += product * (draw_signs(product) * np.float32(drift))
        return product

    return multiply


def round_to_integers(bit_count: int, heads: torch.Tensor) -> torch.Tensor:
    steps = (heads.abs().amax(-1, keepdim=True) / (2 ** (bit_count - 1) - 1)).clamp_min(MIN_SCALE)
    return (heads / steps).round() * steps


def register_attention(name: str, alter_heads: Callable[[torch.Tensor], torch.Tensor]) -> str:
    """Register causal attention whose keys and values pass through `alter_heads`, and return `name`."""

    def attend(module, queries, keys, values, *arguments, **options):
        return sdpa_attention_forward(module, queries, alter_heads(keys), alter_heads(values), *arguments, **options)

    AttentionInterface.register(name, attend)
    return name


ATTENTION_NAMES = {
    "float32": "sdpa",
    "int16": register_attention("int16_cache", functools.partial(round_to_integers, 16)),
    "int8": register_attention("int8_cache", functools.partial(round_to_integers, 8)),
    "float16": register_attention("float16_cache", lambda heads: heads.half().float()),
    "bfloat16": register_attention("bfloat16_cache", lambda heads: heads.bfloat16().float()),
}


class TransformersBlock:
    """The block's layers as transformers computes them, with PyTorch's kernels and none of this project's."""

    def __init__(self, block: Block, tensors: Mapping[str, Array], attention: str = "") -> None:
        """`attention` is a name in `AttentionInterface`. The default keeps the block's contract."""
        self._block = block
        architecture, entry = block.manifest.architecture, block.manifest.blocks[block.block_index]
        config = LlamaConfig(
            hidden_size=architecture.hidden_size,
            intermediate_size=architecture.intermediate_size,
            num_attention_heads=architecture.head_count,
            num_key_value_heads=architecture.kv_head_count,
            rms_norm_eps=architecture.rms_norm_epsilon,
            attn_implementation=attention or ATTENTION_NAMES[block.manifest.contract.get_kv_dtype()],
        )
        self.layers = torch.nn.ModuleList()
        for index in range(entry.start_layer, entry.stop_layer):
            layer = LlamaDecoderLayer(config, index).requires_grad_(False)
            layer.load_state_dict(
                {
                    name: torch.tensor(tensors[f"model.layers.{index}.{name}"].astype(np.float32))
                    for name in layer.state_dict()
                }
            )
            self.layers.append(layer)

    def compute_states(self, states: torch.Tensor) -> torch.Tensor:
        """`states` has the shape (sequence, position, channel). The RoPE angles are float64, as the contract says."""
        frequencies = np.tile(compute_frequencies(self._block.manifest.architecture), 2)
        angles = torch.tensor(np.arange(states.shape[1])[None, :, None] * frequencies)
        for layer in self.layers:
            states = layer(states, position_embeddings=(angles.cos().float(), angles.sin().float()))
        return states

    def run_jobs(self, jobs: Sequence[JobInput]) -> list[bytes]:
        block = self._block
        inputs = [torch.tensor(block.embed_input(job.payload)) for job in jobs]
        torch.set_flush_denormal(True)
        states = self.compute_states(torch.nn.utils.rnn.pad_sequence(inputs, batch_first=True)).numpy()
        torch.set_flush_denormal(False)
        return [
            block.encode_output(job, job_states[block.layout.get_first_output_position(job) : len(job_inputs)])
            for job, job_states, job_inputs in zip(jobs, states, inputs, strict=True)
        ]


def create_members(block: Block, tensors: Mapping[str, Array], generator: np.random.Generator) -> dict[str, Member]:
    """Return the honest members of `block`, by name. Their drift is exactly at the bound."""
    drift = block.manifest.contract.drift_bound
    drifting_block = Block(block.manifest, block.block_index, tensors, drift)

    def draw_signs(shape: tuple[int, ...]) -> Array:
        return generator.integers(2, size=shape, dtype=np.int8) * 2 - 1

    sign_patterns = {
        "positive": lambda _: 1,
        "negative": lambda _: -1,
        "sign_per_element": lambda product: draw_signs(product.shape),
        "sign_per_row": lambda product: draw_signs((product.shape[-2], 1)),
        "sign_per_product": lambda _: draw_signs(()),
    }
    return {
        "injected_drift": functools.partial(run_in_steps, drifting_block, 16),
        "unbatched": functools.partial(run_in_steps, block, 1),
        "reverse_order": functools.partial(run_with_matmul, block, multiply_in_reverse),
        "transformers": TransformersBlock(block, tensors).run_jobs,
    } | {
        name: functools.partial(run_with_matmul, block, create_drifting_matmul(drift, pattern))
        for name, pattern in sign_patterns.items()
    }
