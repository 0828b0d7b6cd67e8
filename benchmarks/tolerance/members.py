"""Honest members: different ways to compute a job within the numeric contract."""

import functools
import itertools
import sys
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import numpy as np
import torch
from transformers import AttentionInterface, AutoModelForCausalLM, LlamaConfig, Mxfp4Config
from transformers.integrations.sdpa_attention import sdpa_attention_forward
from transformers.models.llama.modeling_llama import LlamaDecoderLayer

from shardex.manifest.schema import Experts
from shardex.model.arrays import Array
from shardex.model.execution.block import Block, BlockStep
from shardex.model.execution.rope import compute_frequencies
from shardex.model.expert_routing import Router, encode_choices
from shardex.model.families import FAMILIES
from shardex.model.job import JobInput
from shardex.model.kernels.program import MIN_SCALE

Member = Callable[[Sequence[JobInput]], list[bytes]]


class SkippingRouter(Router):
    """A cheater's: it claims the right experts, and runs one fewer."""

    def route_layer(self, logits: Array, experts: Experts) -> Array:
        return super().route_layer(logits, experts)[:, :-1]


def run_routed_job(block: Block, job: JobInput, router: Router, matmul: Callable[..., Array] = np.matmul) -> bytes:
    states = block.compute_routed_states(job, router, matmul=matmul)
    return encode_edge(block, job, states, router.encode_choices(block.layout.read_input_choices(job.payload)))


def encode_edge(block: Block, job: JobInput, states: Array, choices: bytes | bytearray) -> bytes:
    """Return a job's output, after its trace if it has one."""
    return block.layout.create_trace(choices, job.prompt_token_count) + block.encode_output(job, states, choices)


def run_in_steps(block: Block, batch_size: int, jobs: Sequence[JobInput]) -> list[bytes]:
    """Run each job as a prefill and decode steps, `batch_size` jobs at a time."""
    row_size_bytes = block.layout.input_row_size_bytes
    outputs = [b""] * len(jobs)
    for start in range(0, len(jobs), batch_size):
        queues, caches = {}, {}
        for index, job in enumerate(jobs[start : start + batch_size], start):
            cache = caches[index] = block.create_cache(block.layout.count_positions(job.payload))
            offsets = [0, *range(job.prompt_token_count * row_size_bytes, len(job.payload) + 1, row_size_bytes)]
            queues[index] = [
                BlockStep(cache, job.payload[start:stop], job.sampling) for start, stop in itertools.pairwise(offsets)
            ]
        while indices := [index for index, queue in queues.items() if queue]:
            for index, output in zip(
                indices, block.run_steps([queues[index].pop(0) for index in indices]), strict=True
            ):
                outputs[index] += output
        for index, cache in caches.items():
            trace = block.layout.create_trace(cache.expert_choices, jobs[index].prompt_token_count)
            outputs[index] = trace + outputs[index]
    return outputs


def run_with_matmul(block: Block, matmul: Callable[..., Array], jobs: Sequence[JobInput]) -> list[bytes]:
    return [run_routed_job(block, job, Router(), matmul) for job in jobs]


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


def register_attention(
    name: str, alter_heads: Callable[[torch.Tensor], torch.Tensor], forward=sdpa_attention_forward
) -> str:
    """Register causal attention whose keys and values pass through `alter_heads`, and return `name`."""

    def attend(module, queries, keys, values, *arguments, **options):
        return forward(module, queries, alter_heads(keys), alter_heads(values), *arguments, **options)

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
            head_dim=architecture.head_size,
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
            encode_edge(
                block,
                job,
                states[index, block.layout.get_first_output_position(job) : len(inputs[index])],
                self.encode_job_choices(job, index, len(jobs)),
            )
            for index, job in enumerate(jobs)
        ]

    def encode_job_choices(self, job: JobInput, job_index: int, job_count: int) -> bytes:
        """Return the choices of experts of one sequence of the latest batch."""
        return b""


class TransformersFamilyBlock(TransformersBlock):
    """The same for a model with experts or recurrent layers, which transformers loads from `directory`."""

    def __init__(self, block: Block, directory: Path, is_kv_int16: bool) -> None:
        self._block, self._choices = block, []
        options = {"dtype": torch.float32, "experts_implementation": "eager"}
        if FAMILIES[block.manifest.architecture.family].has_mxfp4_experts:
            options["quantization_config"] = Mxfp4Config(dequantize=True)
        model = torch.nn.Module.float(AutoModelForCausalLM.from_pretrained(directory, **options)).requires_grad_(False)
        attend = sys.modules[type(model).__module__].eager_attention_forward
        alter_heads = functools.partial(round_to_integers, 16) if is_kv_int16 else lambda heads: heads
        model.config._attn_implementation_internal = register_attention(f"experts_{is_kv_int16}", alter_heads, attend)
        self._layer_indices, self._rotary = block.manifest.blocks[block.block_index].layers, model.model.rotary_emb
        self.layers = model.model.layers[self._layer_indices.start : self._layer_indices.stop]
        for layer in self.layers:
            if hasattr(layer.mlp, "experts"):
                layer.mlp.experts.register_forward_pre_hook(lambda _, inputs: self._choices.append(inputs[1]))

    def compute_states(self, states: torch.Tensor) -> torch.Tensor:
        architecture, positions = self._block.manifest.architecture, torch.arange(states.shape[1])
        angles = positions[None, :, None] * torch.tensor(compute_frequencies(architecture))
        if self._rotary(states, positions[None])[0].shape[-1] > angles.shape[-1]:
            angles = angles.tile(2)
        rotations = [(self._rotary.attention_scaling * each).float() for each in (angles.cos(), angles.sin())]
        distances = positions[:, None] - positions
        self._choices.clear()
        for index, layer in zip(self._layer_indices, self.layers, strict=True):
            window = architecture.get_window(index)
            is_visible = (distances >= 0) & (distances < (window.length if window else len(positions)))
            mask = None if architecture.get_recurrence(index) else is_visible.float().log()[None, None]
            states = layer(states, attention_mask=mask, position_embeddings=rotations)
            if architecture.experts and not architecture.is_routed(index):
                self._choices.append(torch.arange(architecture.experts.active_count).repeat(states[..., 0].numel(), 1))
        return states

    def encode_job_choices(self, job: JobInput, job_index: int, job_count: int) -> bytes:
        if not self._choices:
            return b""
        input_choices = self._block.layout.read_input_choices(job.payload)
        choices = torch.stack([each.unflatten(0, (job_count, -1))[job_index] for each in self._choices], 1).numpy()
        return encode_choices(input_choices, choices[: len(input_choices)])


def create_members(
    block: Block, tensors: Mapping[str, Array], transformers_block: TransformersBlock, generator: np.random.Generator
) -> dict[str, Member]:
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
        "transformers": transformers_block.run_jobs,
    } | {
        name: functools.partial(run_with_matmul, block, create_drifting_matmul(drift, pattern))
        for name, pattern in sign_patterns.items()
    }
