"""A directed attempt to frame an honest member through the rounding of an int16 KV cache.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.flips MODEL_DIRECTORY --repeat-counts 1 64

A gradient search finds two rows on which one element of the first row's key decides the last output. The job repeats
them. Each copy of the first row is varied until the member, whose drift the attacker knows, rounds that element
to the other code than the reference does. So the flips add up over the positions. The production judge then
judges the member, with all of its flip noise and with parts of it. The exit status is 1 if the first convicts.

`--forced-counts` measures the margin too. At every position, that many elements are flipped by force, whatever
their distance from a boundary: those that move the last output the most, and all in the same direction.
"""

import argparse
import contextlib
import itertools
import json
import sys
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np
import torch
from transformers import AttentionInterface
from transformers.integrations.sdpa_attention import sdpa_attention_forward

from benchmarks.tolerance.inputs import BLOCK_COUNT, Model
from benchmarks.tolerance.members import TransformersBlock, round_to_integers
from shardex.audit import judge
from shardex.audit.verdict import Verdict
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.execution.kv_rounding import FlipNoise
from shardex.model.execution.rope import compute_frequencies
from shardex.model.job import JobInput, Sampling
from shardex.model.kernels.program import MAX_CODE
from shardex.model.quantization import widen_values
from shardex.model.wire import encode_states

SEARCH_GAIN = 30  # Scales every error of the search, so that float32 resolves it.
SEARCH_RUN_COUNT = 6
POWER_ITERATION_COUNT = 5
TARGET_SCORE = 2e-3
CANDIDATE_COUNT = 512  # Per position. About 3% of them flip.
# The methods of `FlipNoise` that each variant of the judge lacks.
JUDGE_VARIANTS = {
    "production": (),
    "no_aligned_keys": ("perturb_weights",),
    "no_flip_noise": ("perturb_weights", "perturb_heads"),
}


def search_rows(model: Model, block: Block, initial_rows: Array, repeat_count: int, step_count: int) -> Array:
    """Return two rows that maximize the effect of the flips, relative to that of independent errors (Adam).

    Run 0 is exact, and run 1 has the flips. The others have drift, and errors in all other keys and values.
    """
    channel, shares = block.manifest.architecture.head_size // 2 - 1, []  # RoPE rotates it the least.

    def draw_errors(values: torch.Tensor, size: float) -> torch.Tensor:
        errors = size * SEARCH_GAIN * torch.randn_like(values)
        errors[:2] = 0
        return errors

    def attend(module, queries, keys, values, *arguments, **options):
        errors = [draw_errors(heads, 0.15 / MAX_CODE) for heads in (keys, values)]
        maxima = [heads.abs().amax(-1, keepdim=True) for heads in (keys, values)]
        if module.layer_idx == block.layout.start_layer:
            errors[0][:, 0, :, channel] = 0
            errors[0][1, 0, ::2, channel] = SEARCH_GAIN / MAX_CODE
            shares.append((keys.abs() / maxima[0])[0, 0, ::2, channel].mean())
        keys, values = keys + errors[0] * maxima[0], values + errors[1] * maxima[1]
        return sdpa_attention_forward(module, queries, keys, values, *arguments, **options)

    AttentionInterface.register("flip_search", attend)
    layers = TransformersBlock(block, model.tensors, "flip_search")
    for module in layers.layers.modules():
        if isinstance(module, torch.nn.Linear):
            module.register_forward_hook(lambda _, __, products: products * (1 + draw_errors(products, 1e-6)))
    scales = torch.tensor(initial_rows.std(-1, keepdims=True))
    directions, log_scales = (torch.tensor(initial_rows) / scales).requires_grad_(), scales.log().requires_grad_()
    optimizer = torch.optim.Adam([directions, log_scales], lr=0.05)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.01 ** (1 / step_count))
    for _ in range(step_count):
        rows = (directions * log_scales.exp()).repeat(repeat_count, 1)
        exact, flipped, *noisy = layers.compute_states(rows.expand(2 + SEARCH_RUN_COUNT, -1, -1))[:, -1]
        update, flip, noise = (
            (each.norm() + 1e-20).log() for each in (exact - rows[-1], flipped - exact, torch.stack(noisy) - exact)
        )
        # Drift is relative to the element, so a small one rarely flips. The largest one never does.
        share_penalty = 20 * ((shares.pop() - 0.55).abs() - 0.25).relu()
        optimizer.zero_grad()
        (noise - flip + (update - flip + np.log(TARGET_SCORE * SEARCH_GAIN)).relu() + share_penalty).backward()
        torch.nn.utils.clip_grad_norm_([directions, log_scales], 1.0)
        optimizer.step()
        schedule.step()
    return (directions * log_scales.exp()).detach().numpy()


class Victim:
    """An honest member in the compiled kernels. Its drift raises the target element of a key and lowers the others."""

    def __init__(self, model: Model, block_index: int) -> None:
        architecture, drift = model.manifest.architecture, model.manifest.contract.drift_bound
        self.block = Block(model.manifest, block_index, model.tensors, drift)
        size, prefix = architecture.head_size, f"model.layers.{self.block.layout.start_layer}"
        self._factors = np.where(np.arange(size) % (size // 2) == size // 2 - 1, 1 + drift, 1 - drift)
        self.block._layers[0].key.drift_factors[:size] = self._factors
        weights = widen_values(model.tensors[f"{prefix}.self_attn.k_proj.weight"])[:size].astype(np.float64)
        self._weights = weights * widen_values(model.tensors[f"{prefix}.input_layernorm.weight"])

    def compute_target_codes(self, rows: Array, position: int) -> Array:
        """Return the unrounded target codes of `rows`, without and with the drift. The norm does not change them."""
        real, imaginary = np.split(rows @ self._weights.T * [[np.ones_like(self._factors)], [self._factors]], 2, -1)
        keys = (real + 1j * imaginary) * np.exp(1j * position * compute_frequencies(self.block.manifest.architecture))
        return MAX_CODE * keys.real[..., -1] / np.maximum(abs(keys.real), abs(keys.imag)).max(-1)

    def create_job(self, rows: Array, repeat_count: int, generator: np.random.Generator) -> JobInput:
        """Return copies of the two `rows`. The target element flips in those of the first, and not of the second."""
        layout, parts, fraction = self.block.layout, [], 0.0
        for position, row in enumerate(np.tile(rows, (repeat_count, 1))):
            noise = 1e-4 * row.std() * generator.standard_normal((CANDIDATE_COUNT, len(row)))
            candidates = layout.read_input(encode_states(row + noise, layout.input_dtype))
            exact, drifted = self.compute_target_codes(candidates, position)
            is_flipped = np.rint(exact) != np.rint(drifted)
            if position % 2 == 0:  # The reference is as far from the boundary as it can be, so few noisy runs cross it.
                index = np.where(is_flipped, abs(exact % 1 - 0.5), 0).argmax()
                fraction = exact[index] % 1
            else:  # As many noisy runs cross this boundary, which cancels the effect of the others on the softmax.
                index = np.where(is_flipped, 1, abs(exact % 1 - fraction)).argmin()
            parts.append(encode_states(row + noise[[index]], layout.input_dtype))
        return JobInput(b"".join(parts), len(parts), Sampling())


def force_flips(model: Model, block: Block, job: JobInput, flip_count: int) -> bytes:
    """Return the output of `job` with the worst `flip_count` flips per position in the first layer."""
    architecture, states = block.manifest.architecture, torch.tensor(block.embed_input(job.payload))[None]
    shape = (1, architecture.kv_head_count, states.shape[1], architecture.head_size)
    flips = torch.zeros(2, *shape, requires_grad=True)

    def attend(module, queries, keys, values, *arguments, **options):
        heads = torch.stack([keys, values])
        heads = heads + (round_to_integers(16, heads) - heads).detach()
        if module.layer_idx == block.layout.start_layer:
            heads = heads + flips * heads.abs().amax(-1, keepdim=True).detach() / MAX_CODE
        return sdpa_attention_forward(module, queries, *heads, *arguments, **options)

    AttentionInterface.register("forced_flips", attend)
    layers = TransformersBlock(block, model.tensors, "forced_flips")
    outputs = layers.compute_states(states)[0]
    exact, direction = outputs[-1].detach(), torch.ones(states.shape[-1])
    for _ in range(POWER_ITERATION_COUNT):
        gradients = torch.autograd.grad(outputs[-1] @ direction, flips)[0]
        magnitudes = gradients.abs()
        thresholds = magnitudes.movedim(3, 0).flatten(1).topk(flip_count).values[:, -1:]
        flips.data = gradients.sign() * (magnitudes >= thresholds)
        outputs = layers.compute_states(states)[0]
        direction = torch.nn.functional.normalize(outputs[-1].detach() - exact, dim=0)
    return block.encode_output(job, outputs.detach().numpy()[block.layout.get_first_output_position(job) :])


@contextlib.contextmanager
def remove_flip_noise(method_names: tuple[str, ...]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for name in method_names:
            stack.enter_context(mock.patch.object(FlipNoise, name, lambda *_: None))
        yield


def measure_max_ratio(block: Block, claims: list[tuple[JobInput, bytes]]) -> float:
    """Return the largest score over its tolerance after all noisy runs, or 0 if the floor passes every job."""
    ratios = [0.0]

    def record_ratios(scores: Array, tolerances: Array, *_) -> Verdict:
        ratios.append(float((scores / tolerances).max()))
        return Verdict(False, False, 0.0, "")

    changes = {"create_verdict": record_ratios, "find_outliers": lambda *_: np.True_, "MIN_CONCLUSIVE_RUN_COUNT": 99}
    with mock.patch.multiple(judge, **changes):
        judge.judge_jobs(block, claims)
    return max(ratios)


def judge_claims(block: Block, claims: list[tuple[JobInput, bytes]]) -> dict[str, float]:
    """Return the number of convictions and the largest ratio, by variant of the judge."""
    results = {}
    for name, method_names in JUDGE_VARIANTS.items():
        with remove_flip_noise(method_names):
            results[f"{name}_conviction_count"] = sum(each.is_mismatch for each in judge.judge_jobs(block, claims))
            results[f"{name}_max_ratio"] = round(measure_max_ratio(block, claims), 3)
    return results


def search_jobs(
    model: Model, victim: Victim, repeat_count: int, job_count: int, step_count: int, seed: int
) -> list[JobInput]:
    generator, block = np.random.default_rng(seed), model.blocks[victim.block.block_index]
    torch.manual_seed(seed)
    natural_job = model.create_job_source(block.block_index, "natural", generator)(1)[0]
    rows = search_rows(model, block, block.embed_input(natural_job.payload)[-2:], repeat_count, step_count)
    return [victim.create_job(rows, repeat_count, generator) for _ in range(job_count)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--block-indices", nargs="+", type=int, choices=range(1, BLOCK_COUNT), default=[1, 3])
    parser.add_argument("--repeat-counts", nargs="+", type=int, default=[1, 64])
    parser.add_argument("--forced-counts", nargs="*", type=int, default=[])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--job-count", type=int, default=32, help="per search")
    parser.add_argument("--step-count", type=int, default=1000, help="of each search")
    parser.add_argument("--wire-dtype", choices=["int16", "float32"], default="int16")
    arguments = parser.parse_args()
    model, conviction_count = Model(arguments.model_directory, arguments.wire_dtype), 0
    for seed, index, count in itertools.product(arguments.seeds, arguments.block_indices, arguments.repeat_counts):
        block, victim = model.blocks[index], Victim(model, index)
        case = {"seed": seed, "block_index": index, "repeat_count": count}
        jobs = search_jobs(model, victim, count, arguments.job_count, arguments.step_count, seed)
        results = judge_claims(block, list(zip(jobs, victim.block.replay(jobs), strict=True)))
        print(json.dumps(case | results), flush=True)
        conviction_count += results["production_conviction_count"]
        (natural_job,) = model.create_job_source(index, "long", np.random.default_rng(seed))(1)
        for flip_count, job in itertools.product(arguments.forced_counts, (jobs[0], natural_job)):
            results = judge_claims(block, [(job, force_flips(model, block, job, flip_count))])
            print(
                json.dumps(case | {"forced_count": flip_count, "is_natural": job is natural_job} | results), flush=True
            )
    sys.exit(conviction_count > 0)


if __name__ == "__main__":
    main()
