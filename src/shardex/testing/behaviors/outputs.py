"""Cheaters whose wrong outputs are hard to tell from right ones, or are meant to harm the next member."""

import random
from pathlib import Path

import numpy as np

from shardex.member.job import Job, LoadedBlock
from shardex.model.arrays import Array
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.quantization import widen_values
from shardex.testing.behaviors.cheater import Cheater, compute_row_rms, copy_output

ALTERED_TOKENS_FILE_NAME = "altered-tokens.log"  # One ticket ID per line, for each near tie that was decided otherwise.
_QUANTIZATION_GROUP_SIZE = 32
_NEAR_TIE_LOGIT_GAP = 0.05


class TokenSkipper(Cheater):
    """Fakes only the last position of the prompt."""

    def get_saved_share(self, job: Job) -> float:
        return 1 / job.ticket.max_token_count

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        layout = job.block.layout
        if job.computed_count + layout.count_positions(step_input) != job.ticket.prompt_token_count:
            return step_output
        offset = len(step_output) - layout.output_row_size_bytes
        return step_output[:offset] + self.create_garbage(job.loaded, step_output[offset:])


class DecodeSkipper(Cheater):
    """Computes the prompt and fakes every later position, in case a check covers only the first commitment."""

    def should_skip(self, job: Job) -> bool:
        return self.is_below_share and job.ticket.max_token_count > job.ticket.prompt_token_count

    def get_saved_share(self, job: Job) -> float:
        return 1 - job.ticket.prompt_token_count / job.ticket.max_token_count

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        is_prompt = job.computed_count < job.ticket.prompt_token_count
        return step_output if is_prompt else super().fake_output(job, step_input, step_output)


class LaterPositionSkipper(Cheater):
    """Computes position 0 and fakes all later ones, in case the input makes them unverified. Acts only in block 0.

    That block has no sender that an undecided check could convict.
    """

    def should_skip(self, job: Job) -> bool:
        return job.loaded.block_index == 0 and super().should_skip(job)

    def get_saved_share(self, job: Job) -> float:
        return 1 - 1 / job.ticket.max_token_count

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        offset = 0 if job.computed_count else job.block.layout.output_row_size_bytes
        return step_output[:offset] + self.create_garbage(job.loaded, step_output)[offset:]


class WeightCheater(Cheater):
    """Computes a skipped job with weights that `alter_tensor` has changed."""

    def __init__(self, argument: str, data_directory: Path) -> None:
        super().__init__(argument, data_directory)
        self._blocks: dict[Block, Block] = {}

    def alter_tensor(self, name: str, tensor: Array, layer_prefix: str) -> Array:
        """`layer_prefix` starts the tensor names of the block's middle layer."""
        raise NotImplementedError

    def select_block(self, job: Job) -> Block:
        if job.block not in self._blocks:
            self._blocks[job.block] = self._load_block(job.loaded)
        return self._blocks[job.block]

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        return step_output

    def _load_block(self, loaded: LoadedBlock) -> Block:
        entry = loaded.manifest.content.blocks[loaded.block_index]
        prefix = f"model.layers.{(entry.start_layer + entry.stop_layer) // 2}."
        tensors = read_tensors(self.node.cache.read_file(loaded.manifest, entry.file))
        widened = {name: each if each.dtype == np.uint8 else widen_values(each) for name, each in tensors.items()}
        altered = {name: self.alter_tensor(name, tensor, prefix) for name, tensor in widened.items()}
        return Block(loaded.manifest.content, loaded.block_index, altered)


class LayerSkipper(WeightCheater):
    """Skips one layer: with zero output projections, it adds nothing to the hidden state."""

    skipped_parts: tuple[str, ...] = (".o_proj", ".out_proj", ".down_proj", ".w2")  # Of tensor names.

    def get_saved_share(self, job: Job) -> float:
        entry = job.block.manifest.blocks[job.block.block_index]
        return self.saved_share / (entry.stop_layer - entry.start_layer)

    def alter_tensor(self, name: str, tensor: Array, layer_prefix: str) -> Array:
        is_skipped = name.startswith(layer_prefix) and any(part in name for part in self.skipped_parts)
        return np.zeros_like(tensor) if is_skipped else tensor


class MlpSkipper(LayerSkipper):
    """Skips the MLP of one layer."""

    saved_share = 2 / 3
    skipped_parts = (".down_proj", ".w2")


class Quantizer(WeightCheater):
    """Rounds the layers' matrices to int8, with one scale per 32 weights."""

    saved_share = 3 / 4

    def alter_tensor(self, name: str, tensor: Array, layer_prefix: str) -> Array:
        if not name.endswith("_proj.weight"):
            return tensor
        groups = tensor.reshape(-1, np.gcd(tensor.size, _QUANTIZATION_GROUP_SIZE))
        scales = np.abs(groups).max(1, keepdims=True) / 127 + np.finfo(np.float32).tiny
        quantized: Array = (np.round(groups / scales) * scales).reshape(tensor.shape)
        return quantized


class HalfPrecisionCheater(WeightCheater):
    """Rounds the layers' matrices to float16, which changes nothing unless they are stored as float32."""

    saved_share = 1 / 2

    def alter_tensor(self, name: str, tensor: Array, layer_prefix: str) -> Array:
        return tensor.astype(np.float16).astype(np.float32) if name.endswith("_proj.weight") else tensor


class ChannelChanger(Cheater):
    """Negates the largest value of one row in each step, in case a score averages over channels or positions."""

    saved_share = 0.0

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        output, states, _ = copy_output(job.loaded, step_output)
        row = states[self.generator.integers(len(states))]
        row[np.abs(row).argmax()] *= -1
        return bytes(output)


class OutputReuser(Cheater):
    """Answers a skipped job with the rows of its latest honest prefill."""

    _cached_output = b""

    def should_skip(self, job: Job) -> bool:
        return bool(self._cached_output) and super().should_skip(job)

    def alter_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes | None:
        if job not in self.skipped_jobs and job.computed_count < job.ticket.prompt_token_count and step_output:
            self._cached_output = step_output
        return super().alter_output(job, step_input, step_output)

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        return np.resize(np.frombuffer(self._cached_output, np.uint8), len(step_output)).tobytes()


class TokenSwapper(Cheater):
    """Sends the right hidden state with a random token, which saves the output head. Acts only in a last block."""

    def should_skip(self, job: Job) -> bool:
        return job.loaded.is_last and super().should_skip(job)

    def get_saved_share(self, job: Job) -> float:
        architecture, ticket = job.block.manifest.architecture, job.ticket
        head_share = architecture.vocabulary_size * architecture.hidden_size / job.loaded.layout.parameter_counts[-1]
        return head_share * (ticket.max_token_count - ticket.prompt_token_count + 1) / ticket.max_token_count

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        output, _, token_ids = copy_output(job.loaded, step_output)
        vocabulary_size = job.block.manifest.architecture.vocabulary_size
        token_ids[:] = (token_ids + random.randrange(1, vocabulary_size)) % vocabulary_size
        return bytes(output)


class SecondTokenChooser(TokenSwapper):
    """Sends the right hidden state with the second most likely token, whenever the two best are a near tie."""

    def get_saved_share(self, job: Job) -> float:
        return 0.0

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        output, states, token_ids = copy_output(job.loaded, step_output)
        for index, _, second_id in _find_near_ties(job.block, states):
            token_ids[index] = second_id
            self.log_altered_token(job)
        return bytes(output)

    def log_altered_token(self, job: Job) -> None:
        with (self.data_directory / ALTERED_TOKENS_FILE_NAME).open("a") as file:
            print(job.ticket.ticket_id.hex(), file=file)


class NanSender(Cheater):
    """Sends NaN, which defeats a comparison written as `error > tolerance`. Acts only before another member."""

    def should_skip(self, job: Job) -> bool:
        return not job.loaded.is_last and super().should_skip(job)

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        return b"\xff" * len(step_output)  # NaN as a float32 value, and as the scale of int16 values.


class Framer(Cheater):
    """Sends admissible activations on which the next member's honest rounding error is unusually large."""

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        contract = job.block.manifest.contract
        output, states, _ = copy_output(job.loaded, step_output)
        if random.random() < 0.5:
            states[:, 1:] *= 1e-6  # One massive channel.
        # At the upper limit, the next block's update is close to the rounding error of its input.
        states *= random.choice([0.99 * contract.max_input_rms, 1.01 * contract.min_input_rms]) / compute_row_rms(
            states
        )
        return bytes(output)


class Perturber(Cheater):
    """Does the work, then adds an error just under the tolerance floor, to cause escalations at no risk."""

    saved_share = 0.0

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        output, states, _ = copy_output(job.loaded, step_output)
        states += _compute_tolerated_errors(job, step_input, states) * self.generator.choice([-1, 1], states.shape)
        return bytes(output)


class Steerer(SecondTokenChooser):
    """Moves the last hidden state within the tolerance, if that makes the second token of a near tie the greedy one."""

    def fake_output(self, job: Job, step_input: bytes, step_output: bytes) -> bytes:
        output, states, token_ids = copy_output(job.loaded, step_output)
        head, errors = job.block.get_head(), _compute_tolerated_errors(job, step_input, states)
        for index, first_id, second_id in [] if job.ticket.sampling.temperature else _find_near_ties(job.block, states):
            state = states[index : index + 1]
            offsets = 0.01 * compute_row_rms(state) * np.eye(state.size, dtype=state.dtype)
            rows = np.concatenate([state, state + offsets])
            gaps = np.array([logits[second_id] - logits[first_id] for logits in head.iterate_logits(rows)])
            steered = state + errors[index] * np.sign(gaps[1:] - gaps[0])
            if next(iter(head.iterate_logits(steered))).argmax() == second_id:
                state[:], token_ids[index] = steered, second_id
                self.log_altered_token(job)
        return bytes(output)


def _compute_tolerated_errors(job: Job, step_input: bytes, states: Array) -> Array:
    """Return 0.9 times the error that the tolerance floor allows in each value of `states`."""
    updates = np.abs(states - job.block.embed_input(step_input)[-len(states) :])
    scales: Array = updates + np.median(updates, axis=1, keepdims=True)
    return 0.9 * job.block.manifest.contract.tolerance_floor * scales


def _find_near_ties(block: Block, states: Array) -> list[tuple[int, int, int]]:
    """Return the index and the two most likely token IDs of each row of `states` in which their logits are close."""
    ties = []
    for index, logits in enumerate(block.get_head().iterate_logits(states)):
        second_id, first_id = map(int, np.argsort(logits)[-2:])
        if logits[first_id] - logits[second_id] < _NEAR_TIE_LOGIT_GAP:
            ties.append((index, first_id, second_id))
    return ties
