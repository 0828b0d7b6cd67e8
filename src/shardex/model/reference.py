"""A model run in one process from a Hugging Face directory, to check the answers of a co-op."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np

from shardex.manifest.schema import (
    MANIFEST_FORMAT_VERSION,
    BlockEntry,
    FileEntry,
    KvDtype,
    Manifest,
    NumericContract,
    Quantization,
    WireDtype,
)
from shardex.model.admissibility import is_job_admissible
from shardex.model.arrays import TOKEN_DTYPE, Array
from shardex.model.checkpoints.checkpoint import map_tensors, open_checkpoint, quantize_checkpoint
from shardex.model.checkpoints.input_range import select_input_range
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import TOKEN_SIZE_BYTES, JobInput, Sampling
from shardex.model.layout import partition_layers

# Covers the drift of a whole chain at the default drift bound, which docs/tolerance.md gives.
DEFAULT_LOGIT_MARGIN = 2e-3


def open_model(
    directory: Path,
    block_count: int,
    wire_dtype: WireDtype = "float32",
    quantization: Quantization | None = None,
    kv_dtype: KvDtype = "float32",
) -> tuple[Manifest, Mapping[str, Array]]:
    """Return an unsigned manifest without files, and the memory-mapped tensors: what `Block` needs."""
    checkpoint = open_checkpoint(directory)
    architecture, (min_rms, max_rms) = checkpoint.config.architecture, select_input_range(checkpoint)
    manifest = Manifest(
        format_version=MANIFEST_FORMAT_VERSION,
        name=directory.name,
        signer_id="",
        architecture=architecture,
        contract=NumericContract(wire_dtype=wire_dtype, min_input_rms=min_rms, max_input_rms=max_rms),
        blocks=tuple(
            BlockEntry(layers.start, layers.stop, FileEntry("", ()))
            for layers in partition_layers(architecture, block_count)
        ),
        metadata_files=(),
        eos_token_ids=checkpoint.config.eos_token_ids,
        credit_per_token=1,
    )
    if quantization:
        checkpoint = quantize_checkpoint(checkpoint, quantization)
    return manifest.replace_kv_dtype(kv_dtype), map_tensors(checkpoint, checkpoint.tensors)


def encode_tokens(token_ids: Sequence[int]) -> bytes:
    """Return the first block's input."""
    return np.array(token_ids, TOKEN_DTYPE).tobytes()


def generate_tokens(blocks: Sequence[Block], prompt_ids: Sequence[int], count: int, sampling: Sampling) -> list[int]:
    """Generate `count` tokens step by step through a chain of blocks, ignoring the end-of-sequence token."""
    caches = [block.create_cache(len(prompt_ids) + count - 1) for block in blocks]
    payload = encode_tokens(prompt_ids)
    token_ids = []
    for _ in range(count):
        for block, cache in zip(blocks, caches, strict=True):
            (payload,) = block.run_steps([BlockStep(cache, payload, sampling)])
        payload = payload[-TOKEN_SIZE_BYTES:]
        token_ids.append(int.from_bytes(payload, "little"))
    return token_ids


class ReferenceModel:
    """The unsplit model in float32, without drift."""

    def __init__(self, directory: Path, quantization: Quantization | None = None) -> None:
        self.manifest, tensors = open_model(directory, block_count=1, quantization=quantization)
        self._block = Block(self.manifest, 0, tensors)

    def generate_tokens(self, prompt_ids: Sequence[int], count: int, sampling: Sampling) -> list[int]:
        return generate_tokens([self._block], prompt_ids, count, sampling)

    def check_tokens(
        self,
        prompt_ids: Sequence[int],
        output_ids: Sequence[int],
        sampling: Sampling,
        logit_margin: float = DEFAULT_LOGIT_MARGIN,
    ) -> bool:
        """Return whether each output token follows from those before it, for logits within `logit_margin`."""
        if not output_ids:
            return True
        if not all(0 <= token_id < self.manifest.architecture.vocabulary_size for token_id in output_ids):
            return False
        job = JobInput(encode_tokens([*prompt_ids, *output_ids[:-1]]), len(prompt_ids), sampling)
        if not is_job_admissible(self.manifest, 0, job):
            return False
        (states,) = self._block.compute_states([job])
        return self._block.get_head().find_implausible_token(job, states, output_ids, logit_margin) is None
