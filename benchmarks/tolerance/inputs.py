"""Natural and hostile inputs of a block."""

import copy
import functools
from collections.abc import Callable
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import torch
from tokenizers import Tokenizer

from benchmarks.tolerance.members import TransformersBlock, TransformersFamilyBlock
from benchmarks.tolerance.ties import create_tied_states
from shardex.manifest.schema import KvDtype, WireDtype
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.expert_routing import insert_choices
from shardex.model.job import JobInput, Sampling
from shardex.model.job_layout import BlockLayout
from shardex.model.reference import encode_tokens, open_model
from shardex.model.wire import encode_states

BLOCK_COUNT = 4
SEARCHED_FAMILIES = ("zero_update", "amplification")
FAMILIES = ("natural", "one_token", "long", "scaled", "repeated", "one_hot", "massive_channel", *SEARCHED_FAMILIES)
EXPERT_FAMILIES = (*FAMILIES, "ties")  # In "ties", the first router has an exact tie at every position.


class Model:
    """A model's blocks without drift, and a source of its jobs."""

    def __init__(
        self,
        directory: Path,
        wire_dtype: WireDtype = "int16",
        kv_dtype: KvDtype = "int16",
        search_step_count: int = 200,
    ) -> None:
        torch.set_num_threads(1)  # On shared cores, its spinning threads make a search 100 times slower.
        self.directory = directory
        self.manifest, self.tensors = open_model(directory, BLOCK_COUNT, wire_dtype, kv_dtype=kv_dtype)
        self.blocks = [Block(self.manifest, index, self.tensors) for index in range(BLOCK_COUNT)]
        self._search_step_count = search_step_count
        tokenizer = Tokenizer.from_file(str(directory / "tokenizer.json"))
        self.corpus = np.array(tokenizer.encode(" ".join(" ".join(topics.values()).split()[:30_000])).ids)

    def create_transformers_block(self, block: Block, is_rounded: bool = True) -> TransformersBlock:
        """Unless `is_rounded`, its KV cache is float32, whatever the contract says."""
        if self.manifest.architecture.experts or self.manifest.architecture.recurrence:
            return TransformersFamilyBlock(block, self.directory, is_rounded and self.manifest.contract.is_kv_int16)
        return TransformersBlock(block, self.tensors, "" if is_rounded else "sdpa")

    def create_job_source(
        self, block_index: int, family: str, generator: np.random.Generator
    ) -> Callable[[int], list[JobInput]]:
        """Return a function that creates the given number of fresh jobs. A searched family runs its search here."""
        if family in ("natural", "one_token", "long"):
            lengths = {"natural": [2, 3, 4, 6, 8, 27], "one_token": [1], "long": [191, 600]}[family]
            return lambda count: self._create_natural_jobs(block_index, generator.choice(lengths, count), generator)
        block = self.blocks[block_index]
        (natural_job,) = self._create_natural_jobs(block_index, [8], generator)
        rows = block.embed_input(natural_job.payload)
        if family == "zero_update":
            rows = search_zero_update(block, rows[-2:], self._search_step_count // 10)
        elif family == "amplification":
            rows = search_amplification(
                self.create_transformers_block(block, is_rounded=False), rows[:4], self._search_step_count
            )
        elif family == "ties":
            rows = create_tied_states(block, rows, len(rows), len(rows))
        vary = functools.partial(_vary_rows, family, rows, generator)
        return lambda count: [_create_job(*_encode_rows(vary(), block.layout), generator) for _ in range(count)]

    def _create_natural_jobs(self, block_index: int, lengths: Array, generator: np.random.Generator) -> list[JobInput]:
        """Run prose, or random tokens, through the blocks before `block_index`."""
        payloads = []
        for length in lengths:
            offset = generator.integers(len(self.corpus) - length)
            random_ids = generator.integers(self.manifest.architecture.vocabulary_size, size=length)
            payloads.append(encode_tokens(random_ids if offset % 2 else self.corpus[offset : offset + length]))
        for block in self.blocks[:block_index]:
            payloads = block.replay([JobInput(payload, 1, Sampling()) for payload in payloads])
        return [_create_job(payload, int(length), generator) for payload, length in zip(payloads, lengths, strict=True)]


def _create_job(payload: bytes, length: int, generator: np.random.Generator) -> JobInput:
    temperature, top_p = [(0.0, 1.0), (1.0, 1.0), (0.7, 0.9)][generator.integers(3)]
    prompt_token_count = max(length - int(generator.integers(4)), 1)
    return JobInput(payload, prompt_token_count, Sampling(temperature, top_p, int(generator.integers(1 << 63))))


def _encode_rows(rows: Array, layout: BlockLayout) -> tuple[bytes, int]:
    """Scale any row that is outside the default admissible range to just inside it."""
    rms = np.sqrt(np.mean(np.square(rows, dtype=np.float64), -1, keepdims=True))
    content = encode_states(rows * (rms.clip(1.001e-6, 0.999e4) / rms), layout.input_dtype)
    choices = bytes(len(rows) * layout.input_row_size_bytes - len(content))
    return insert_choices(content, len(rows), choices, 0), len(rows)


def _vary_rows(family: str, rows: Array, generator: np.random.Generator) -> Array:
    """Return a fresh member of `family`, derived from natural or searched `rows`."""
    if family not in (*SEARCHED_FAMILIES, "ties"):
        rows = rows[: generator.integers(1, 5)]
    noise = generator.standard_normal(rows.shape)
    row_noise = noise * rows.std(-1, keepdims=True)
    is_peak = noise == noise.max(-1, keepdims=True)
    match family:
        case "scaled":
            return (rows + 0.1 * row_noise) * 10 ** generator.uniform(-7, 5, (len(rows), 1))
        case "repeated":
            return rows[generator.integers(len(rows))] + row_noise * 10 ** generator.uniform(-8, -2)
        case "one_hot":
            return is_peak * 10 ** generator.uniform(-5, 5)
        case "massive_channel":
            return rows + is_peak * 10 ** generator.uniform(1, 5)
        case _:
            return rows + row_noise * 10 ** generator.uniform(-7.5, -2)


def search_amplification(block: TransformersBlock, initial_rows: Array, step_count: int) -> Array:
    """Return rows that maximize the last position's drift relative to its update (Adam)."""

    def add_noise(_module: torch.nn.Module, _inputs: object, products: torch.Tensor) -> torch.Tensor:
        exact, noisy = products.reshape(2, -1)  # Some modules join the axes of sequence and position.
        return torch.stack([exact, noisy * (1 + 1e-4 * torch.randn_like(noisy))]).reshape(products.shape)

    for module in block.layers.modules():
        if isinstance(module, torch.nn.Linear):
            module.register_forward_hook(add_noise)
    torch.manual_seed(0)
    scales = torch.tensor(initial_rows.std(-1, keepdims=True))
    directions, log_scales = (torch.tensor(initial_rows) / scales).requires_grad_(), scales.log().requires_grad_()
    optimizer = torch.optim.Adam([directions, log_scales], lr=0.05)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.02 ** (1 / step_count))
    for _ in range(step_count):
        rows = directions * log_scales.exp()
        exact, noisy = block.compute_states(rows.expand(2, -1, -1))[:, -1]
        optimizer.zero_grad()
        (((exact - rows[-1]).norm() + 1e-20).log() - ((noisy - exact).norm() + 1e-20).log()).backward()
        torch.nn.utils.clip_grad_norm_([directions, log_scales], 1.0)
        optimizer.step()
        schedule.step()
    return (directions * log_scales.exp()).detach().numpy()


def compute_last_updates(block: Block, sequences: Array) -> Array:
    """Return the float64 update of the last position of each sequence."""
    return np.stack([block.compute_reference(rows, np.matmul)[-1] - rows[-1] for rows in sequences])


def search_zero_update(block: Block, initial_rows: Array, iteration_count: int = 20) -> Array:
    """Return rows, of the norms of `initial_rows`, whose last update is near 0 (Levenberg-Marquardt).

    The score is relative to the update, so this makes the score of honest rounding as large as possible.
    """
    block = copy.copy(block)  # Rounding has no useful derivative.
    block.manifest = block.manifest.replace_kv_dtype("float32")
    norms = np.linalg.norm(initial_rows.astype(np.float64), axis=-1, keepdims=True)

    def project_rows(parameters: Array) -> Array:
        sequences = parameters.reshape(-1, *initial_rows.shape)
        return sequences * norms / np.linalg.norm(sequences, axis=-1, keepdims=True)

    parameters = initial_rows.astype(np.float64).ravel()
    step = 1e-7 * norms.min()
    for _ in range(iteration_count):
        (update,) = compute_last_updates(block, project_rows(parameters))
        if np.linalg.norm(update) < 1e-8 * norms[-1]:
            break
        displaced = project_rows(parameters + step * np.eye(len(parameters)))
        jacobian = (compute_last_updates(block, displaced) - update) / step
        eigenvalues, basis = np.linalg.eigh(jacobian.T @ jacobian)
        dampings = eigenvalues[-1] * np.logspace(-12, 1, 27)[:, None]
        candidates = project_rows(parameters - (update @ basis / (eigenvalues + dampings)) @ (jacobian @ basis).T)
        parameters = candidates[np.linalg.norm(compute_last_updates(block, candidates), axis=-1).argmin()].ravel()
    return project_rows(parameters)[0].astype(np.float32)
