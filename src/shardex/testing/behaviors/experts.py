"""Cheaters that aim at the judgement of a mixture of experts."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardex.chain.layout import BlockKey
from shardex.member.job import Job, LoadedBlock
from shardex.model.arrays import REFERENCE_DTYPE, Array
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.execution.executor import Executor, Segment
from shardex.model.expert_routing import Router, select_largest
from shardex.node.loading import load_block
from shardex.node.runtime import Node
from shardex.tasks import start_task
from shardex.testing.behaviors.cheater import Cheater, compute_row_rms
from shardex.testing.behaviors.outputs import DecodeSkipper, MlpSkipper

_TIED_INPUT_RMS = 200.0  # Attention then hardly moves the ties.
_ITERATION_COUNT = 20
_SIGMOID_SLOPE = 0.2


class ExpertSkipper(MlpSkipper):
    """Runs one expert fewer in every layer. In a model without experts, it skips one MLP."""

    def _load_block(self, loaded: LoadedBlock) -> Block:
        manifest = loaded.manifest.content
        if not (experts := manifest.architecture.experts) or experts.active_count == 1:
            return super()._load_block(loaded)
        tensors = read_tensors(self.node.cache.read_file(loaded.manifest, manifest.blocks[loaded.block_index].file))
        block = Block(manifest, loaded.block_index, tensors)
        architecture = replace(manifest.architecture, experts=replace(experts, active_count=experts.active_count - 1))
        block._executor = _PaddingExecutor(replace(manifest, architecture=architecture), block.layout, block._layers, 1)
        return block


class _PaddingExecutor(Executor):
    """Also claims the first expert that it did not run."""

    def _read_choices(self, workspace: memoryview, segments: Sequence[Segment], total_row_count: int) -> Array:
        choices = super()._read_choices(workspace, segments, total_row_count)
        is_active = (choices[..., None] == np.arange(choices.shape[2] + 1)).any(2)
        return np.dstack([choices, is_active.argmin(2)])


class RoutingFalsifier(DecodeSkipper):
    """Like `decode-only`, with random bytes as the choices of experts in every row."""

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        layout, output = job.block.layout, super().fake_output(job, step_input, step_output)
        rows = np.frombuffer(output or b"", np.uint8).reshape(-1, layout.output_row_size_bytes).copy()
        choices = rows[:, layout.output_state_size_bytes :][:, : layout.routing_size_bytes]
        choices[:] = self.generator.integers(256, size=choices.shape)
        return rows.tobytes()


class TieFramer(Cheater):
    """Downloads the next block, and sends it prompts whose every position ties many experts of its first router."""

    def attach(self, node: Node) -> None:
        super().attach(node)
        self._next_blocks: dict[BlockKey, Block | None] = {}  # By this member's own block; None while loading.

    def should_skip(self, job: Job) -> bool:
        if job.loaded.is_last or not job.loaded.layout.has_experts:
            return False
        if (key := _get_block_key(job)) not in self._next_blocks:
            self._next_blocks[key] = None
            start_task(self._load_next_block(job))
        return self._next_blocks[key] is not None and super().should_skip(job)

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        layout, next_block = job.block.layout, self._next_blocks[_get_block_key(job)]
        if job.computed_count or next_block is None:
            return step_output
        states = layout.read_output_states(step_output)
        states = tie_experts(next_block, states * (_TIED_INPUT_RMS / compute_row_rms(states)))
        return layout.replace_output_states(step_output, states)

    async def _load_next_block(self, job: Job) -> None:
        block = await load_block(self.node, job.loaded.manifest, job.loaded.block_index + 1)
        self._next_blocks[_get_block_key(job)] = block


def tie_experts(block: Block, states: Array) -> Array:
    """Move each row of `states`, a sequence's input, until twice the active experts tie in the block's first router."""
    experts, states = block.manifest.architecture.experts, states.astype(REFERENCE_DTYPE)
    index, layer = next((index, layer) for index, layer in enumerate(block._layers) if layer.router)
    assert experts and layer.router
    inverse = np.linalg.pinv(layer.router.read_rows(np.arange(experts.count)) * layer.mlp_gains).T
    inverse /= 1 if layer.score_offsets is None else _SIGMOID_SLOPE
    targets = None
    for _ in range(_ITERATION_COUNT):
        block.compute_reference(states, np.matmul, router := Router())
        logits = router.logits[index]
        if targets is None:
            targets, tied_experts = logits.copy(), select_largest(logits, 2 * experts.active_count)
            means = np.take_along_axis(logits, tied_experts, 1).mean(1, keepdims=True)
            np.put_along_axis(targets, tied_experts, means, 1)
        states += (targets - logits) @ inverse * compute_row_rms(states)
    return states.astype(np.float32)


def _get_block_key(job: Job) -> BlockKey:
    return job.loaded.manifest.manifest_id, job.loaded.block_index
