"""A directed attempt to frame an honest member through many flips of one value and a softmax that is a threshold.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.thresholds MODEL_DIRECTORY --seeds 1 --weaken score_test

The first row nearly cancels, but only so far that the judge's test of the norms passes it. A lattice search then moves
many elements of its value to rounding boundaries that the member crosses. A gradient search finds a query whose score
for that row is much higher with the member's error than with any noisy run's, and lowers the row's attention weight
until only the member attends to it. With `--linear --repeat-count 32`, the first row is repeated instead, so that
independent noise averages out and the member's error does not. The exit status is 1 if the judge convicts.
"""

import argparse
import json
import math
import sys
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import torch
from transformers import AttentionInterface

from benchmarks.tolerance.cancellation import (
    compute_cancelled_row,
    compute_noisy_states,
    create_block,
    judge_claims,
    measure_norm_errors,
)
from benchmarks.tolerance.inputs import Model
from benchmarks.tolerance.members import TransformersBlock
from shardex.audit import conditioning, judge
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.execution.drift import NoisyMatmul
from shardex.model.job import JobInput, Sampling
from shardex.model.kernels.program import GROUP_SIZE, MAX_CODE
from shardex.model.quantization import widen_values
from shardex.model.wire import encode_states

NOISY_STATE_COUNT = 512
SEARCH_RUN_COUNT = 10
LINEAR_TARGET_SCORE = 5e-3
SEARCH_NORM_ERROR = 0.014
GROUP_DTYPE = np.dtype([("scale", "<f4"), ("codes", "<i2", GROUP_SIZE)])
WEAKENINGS = {
    "score_test": mock.patch.object(conditioning, "SCORE_ERROR_WEIGHT", 0),
    "alignment": mock.patch.object(judge, "compute_alignment_factor", lambda _: 0.0),
    "shared_noise": mock.patch.object(
        NoisyMatmul, "multiply_weights", lambda matmul, left, multiply, _: matmul._apply_product(left, multiply)
    ),
}


def create_job(block: Block, rows: Array, prefix: bytes = b"") -> JobInput:
    return JobInput(prefix + encode_states(rows, block.layout.input_dtype), 1, Sampling())


def search_first_row(model: Model, block: Block, norm_error: float, generator: np.random.Generator) -> Array:
    """Return a row that cancels so far that the judge measures about `norm_error`."""
    row, residual = compute_cancelled_row(model), 0.01
    direction = row.std() * generator.standard_normal(len(row))
    for _ in range(3):
        residual *= measure_norm_errors(block, create_job(block, (row + residual * direction)[None]))[0] / norm_error
    return row + residual * direction


def place_flips(model: Model, member: Block, row: Array, flip_count: int, decoy_count: int) -> bytes:
    """Return an int16 row near `row`, in which `flip_count` value elements lie just before a boundary of `member`.

    Some noisy runs cross those boundaries too. To cancel that, `decoy_count` of the elements lie just past theirs.
    """
    prefix = f"model.layers.{member.layout.start_layer}"
    weights = widen_values(model.tensors[f"{prefix}.self_attn.v_proj.weight"]).astype(np.float64)
    weights = weights * widen_values(model.tensors[f"{prefix}.input_layernorm.weight"])
    size = member.manifest.architecture.head_size
    peaks = (np.abs(weights @ row).reshape(-1, size).argmax(1) + np.arange(0, len(weights), size)).repeat(size)

    def compute_codes(rows: Array, factors: Array | float = 1.0) -> Array:
        values = rows @ weights.T * factors
        return MAX_CODE * values / np.abs(values[..., peaks])

    groups = np.frombuffer(encode_states(row[None], "int16"), GROUP_DTYPE).copy()
    groups["scale"] *= 1.01  # Leaves room for the codes to grow.
    steps = groups["scale"].astype(np.float64).repeat(GROUP_SIZE)
    codes = np.rint(row / steps)
    exact = compute_codes(codes * steps)
    shifts = compute_codes(codes * steps, member._layers[0].value.drift_factors[: len(weights)]) - exact
    channels = np.argsort(-np.abs(shifts))[:flip_count]
    sides = np.where(np.arange(flip_count) < flip_count - decoy_count, -0.65, 0.65)
    targets = np.floor(exact[channels]) + 0.5 + sides * shifts[channels]

    def compute_misses(rows: Array) -> Array:
        return (compute_codes(rows)[..., channels] - targets) / np.abs(shifts[channels])

    misses = compute_misses(codes * steps)
    moves = compute_misses(codes * steps + np.diag(steps)) - misses
    scale_moves = (moves * codes[:, None]).reshape(len(groups), GROUP_SIZE, -1).sum(1)
    inverse = np.linalg.pinv(scale_moves, 1e-2)
    projection = np.eye(flip_count) - inverse @ scale_moves  # The scales are continuous, and correct the rest.
    moves = moves @ projection
    codes -= np.rint(misses @ projection @ np.linalg.pinv(moves, 1e-6))
    signed_moves = np.vstack([moves, -moves])
    pair_lengths = np.add.outer(*[np.vecdot(signed_moves, signed_moves)] * 2) + 2 * signed_moves @ signed_moves.T
    for _ in range(200):
        gains = 2 * signed_moves @ (compute_misses(codes * steps) @ projection)
        for index in divmod((pair_lengths + np.add.outer(gains, gains)).argmin(), len(signed_moves)):
            codes[index % len(codes)] += 1 if index < len(codes) else -1
    groups["scale"] *= 1 - compute_misses(codes * steps) @ inverse
    groups["codes"] = codes.reshape(groups["codes"].shape)
    return groups.tobytes()


class Runs:
    """Differentiable runs of a job with a fixed first row.

    Run 0 is the reference, run 1 the member, and run 2 has biased noise. All noise is doubled, to stand for the
    largest of 32 runs.
    """

    def __init__(self, model: Model, block: Block, member: Block, prefix: bytes) -> None:
        job, first_layer = JobInput(prefix, 1, Sampling()), create_block(model, 1)
        outputs = first_layer.compute_states([job], np.dtype(np.float64)) + member.compute_states([job])
        outputs += compute_noisy_states(first_layer, job, 1, bias_sign=1)
        outputs += compute_noisy_states(first_layer, job, NOISY_STATE_COUNT)
        self._first_outputs = torch.tensor(np.stack(outputs), dtype=torch.float32)
        self._first_outputs[2:] += self._first_outputs[2:] - self._first_outputs[2:].mean(0)
        self._first_input = torch.tensor(block.embed_input(prefix))
        AttentionInterface.register("threshold_search", self._attend)
        self._block = TransformersBlock(block, model.tensors, "threshold_search")
        self._block.layers[0].register_forward_hook(self._replace_first_output)
        for layer in self._block.layers:
            layer.input_layernorm.register_forward_hook(self._record_norm_error)
            layer.post_attention_layernorm.register_forward_hook(self._record_norm_error)
        self._flip_size = (2 / MAX_CODE) if block.manifest.contract.is_kv_int16 else 2e-6
        self._norm_errors: list[torch.Tensor] = []
        self.logits = torch.empty(0)  # By run and head: the last query's log odds of attending to the row before it.
        self.pinned_head: int | None = None  # Its logits are offset, so that the member's is 0.

    def compute_errors(self, rows: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
        """Return the logarithms of the member's last score, of the noise's, and of the norms' excess errors."""
        self._norm_errors.clear()
        sequences = torch.cat([self._first_input, rows]).expand(2 + SEARCH_RUN_COUNT, -1, -1)
        states = self._block.compute_states(sequences)[:, -1]
        updates = (states[0] - rows[-1]).abs()
        squares = ((states[1:] - states[0]) / (updates + updates.median())).square().mean(-1) + 1e-12
        excess = (torch.stack(self._norm_errors) / SEARCH_NORM_ERROR).log().relu().sum()
        return squares[0].log() / 2, squares[2:].mean().maximum(squares[1] / 4).log() / 2, excess

    def _attend(self, module, queries, keys, values, *_arguments, **_options):
        keys, values = (
            self._add_flip_noise(heads).repeat_interleave(module.num_key_value_groups, 1) for heads in (keys, values)
        )
        scores = queries @ keys.mT * module.scaling
        scores = scores + torch.full(scores.shape[2:], -math.inf).triu(1)
        if module is self._block.layers[-1].self_attn:
            rivals = torch.cat([scores[:, :, -1, :-2], scores[:, :, -1, -1:]], -1)
            self.logits = scores[:, :, -1, -2] - rivals.logsumexp(-1)
            if self.pinned_head is not None:
                scores[:, self.pinned_head, -1, -2] -= self.logits[1, self.pinned_head]
        return (scores.softmax(-1) @ values).transpose(1, 2), None

    def _add_flip_noise(self, heads: torch.Tensor) -> torch.Tensor:
        errors = torch.randn_like(heads) * heads.abs().amax(-1, keepdim=True) * self._flip_size
        return heads + errors * (torch.arange(len(heads)) > 1)[:, None, None, None]

    def _replace_first_output(self, _module: torch.nn.Module, _inputs: object, states: torch.Tensor) -> torch.Tensor:
        indices = torch.cat([torch.arange(3), 3 + torch.randint(NOISY_STATE_COUNT, (SEARCH_RUN_COUNT - 1,))])
        return torch.cat([self._first_outputs[indices], states[:, len(self._first_input) :]], 1)

    def _record_norm_error(self, module: torch.nn.Module, _inputs: object, rows: torch.Tensor) -> None:
        squares = (rows[2:] - rows[0])[:, len(self._first_input) :].square().sum(-1).mean(0)
        self._norm_errors.append((squares + 1e-20).sqrt() / module.weight.norm())


def search_later_rows(runs: Runs, shape: tuple[int, int], arguments: argparse.Namespace) -> Array:
    """Return rows whose last attends to the row before it in the member's run alone, or in all but that (Adam)."""
    step_count, is_linear = arguments.step_count, arguments.linear
    directions, log_scales = torch.randn(shape, requires_grad=True), torch.full((shape[0], 1), 1.5, requires_grad=True)
    optimizer = torch.optim.Adam([{"params": [directions]}, {"params": [log_scales], "lr": 0.02}], lr=0.1)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.02 ** (1 / step_count))
    for step in range(step_count):
        rows = directions / directions.std(-1, keepdim=True) * log_scales.exp()
        error, noise, excess = runs.compute_errors(rows)
        shifts = runs.logits[1:] - runs.logits[0]
        if is_linear:
            loss = noise - error + (math.log(LINEAR_TARGET_SCORE) - error).relu()
        elif runs.pinned_head is None:  # Move a logit as far as the norms permit.
            loss = 0.5 * shifts[1:].square().mean(0).sum().log() - shifts[0].square().sum().log()
            runs.pinned_head = int(shifts[0].abs().argmax()) if step == step_count // 4 else None
        else:
            loss = noise - error + (runs.logits[1, runs.pinned_head] / 30).square()
        excess += (shifts[1:].square().mean(0) / arguments.max_score_error**2).clamp_min(1).log().sum() / 2
        optimizer.zero_grad()
        (loss + excess).backward()
        torch.nn.utils.clip_grad_norm_([directions, log_scales], 1.0)
        optimizer.step()
        schedule.step()
    rows = rows.detach()
    for _ in range(0 if is_linear else 8):  # Newton's method removes the offset.
        runs.compute_errors(rows.requires_grad_())
        logit = runs.logits[1, runs.pinned_head]
        (gradient,) = torch.autograd.grad(logit, rows)
        gradient[:-1] = 0
        rows = (rows - logit * gradient / gradient.square().sum()).detach()
    return rows.numpy()


def create_member(model: Model, layer_count: int, seed: int) -> Block:
    """Return an honest block whose drift depends only on `seed`, as that of a machine which the attacker knows."""
    with mock.patch("os.urandom", np.random.default_rng(seed).bytes):
        return create_block(model, layer_count, model.manifest.contract.drift_bound)


def search_claims(model: Model, arguments: argparse.Namespace, seed: int) -> list[tuple[JobInput, bytes]]:
    """Return variants of one crafted job, with the outputs of an honest member."""
    generator, block = np.random.default_rng(seed), create_block(model, arguments.layer_count)
    torch.manual_seed(seed)
    member, row = create_member(model, 1, seed), search_first_row(model, block, arguments.norm_error, generator)
    first_row = create_job(block, row[None]).payload
    if block.manifest.contract.is_kv_int16:
        first_row = place_flips(model, member, row, arguments.flip_count, arguments.decoy_count)
    prefix, shape = first_row * arguments.repeat_count, (arguments.row_count, len(row))
    rows = search_later_rows(Runs(model, block, member, prefix), shape, arguments)
    variants = rows + 1e-4 * rows.std(-1, keepdims=True) * generator.standard_normal((arguments.job_count, *rows.shape))
    jobs = [create_job(block, each, prefix) for each in variants]
    return list(zip(jobs, create_member(model, arguments.layer_count, seed).replay(jobs), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--norm-error", type=float, default=0.006, help="of the first row")
    parser.add_argument("--flip-count", type=int, default=32)
    parser.add_argument("--decoy-count", type=int, default=0, help="of the flips")
    parser.add_argument("--layer-count", type=int, default=4, help="of the attacked block")
    parser.add_argument("--row-count", type=int, default=3, help="after the first")
    parser.add_argument("--job-count", type=int, default=32, help="per search")
    parser.add_argument("--step-count", type=int, default=1200, help="of each search")
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    parser.add_argument("--repeat-count", type=int, default=1, help="of the first row")
    parser.add_argument("--linear", action="store_true", help="seek no threshold")
    parser.add_argument("--max-score-error", type=float, default=math.inf, help="of the attacked attention scores")
    parser.add_argument("--weaken", nargs="*", choices=WEAKENINGS, default=[], help="remove defenses from the judge")
    parser.add_argument("--output", type=Path, help="a file for the last search's jobs and outputs")
    arguments = parser.parse_args()
    model, conviction_count = Model(arguments.model_directory, kv_dtype=arguments.kv_dtype), 0
    for name in arguments.weaken:
        WEAKENINGS[name].start()
    for seed in arguments.seeds:
        claims = search_claims(model, arguments, seed)
        if arguments.output:
            arguments.output.write_bytes(msgspec.msgpack.encode(claims))
        results = judge_claims(create_block(model, arguments.layer_count), claims)
        print(json.dumps({"seed": seed} | results), flush=True)
        conviction_count += results["production_conviction_count"]
    sys.exit(conviction_count > 0)


if __name__ == "__main__":
    main()
