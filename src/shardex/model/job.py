"""The description of a job, and the byte layout of its inputs and outputs.

All values are little-endian. The input of the first block is one uint32 token ID per position. Every other
input, and the output of every block but the last, is one state per position, as `wire.py` encodes it. The output of
the last block has one row per sampled position: the float32 state before the final norm, then a uint32 token ID.
In a mixture of experts, the choices of all layers so far follow the state in every output row, and a
chain's last edge starts with the trace that `expert_routing.py` describes.
"""

from msgspec import Struct

from shardex.manifest.schema import Manifest, WireDtype
from shardex.model.kernels.program import GROUP_SIZE, WIRE_GROUP_SIZE_BYTES

TOKEN_SIZE_BYTES = 4
VALUE_SIZE_BYTES = 4
TRACE_PART_SIZE_BYTES = 256 << 10  # A trace may exceed a message, so all but its end travels in steps of this size.


class Sampling(Struct, frozen=True, array_like=True, gc=False):
    """The token at a position depends only on these values, the position and the logits."""

    temperature: float = 0.0
    top_p: float = 1.0
    seed: int = 0  # In [0, 2**64).
    top_k: int = 0  # If not 0, only this many tokens are candidates.
    min_p: float | None = None  # If set, only the tokens with at least this share of the largest probability are.


class JobInput(Struct, frozen=True, array_like=True, gc=False):
    """Everything that determines a job's output, given its block."""

    payload: bytes  # The inputs of all positions.
    prompt_token_count: int
    sampling: Sampling
    # That of a resumed job's receipt. Its output starts at position `prompt_token_count - 1`, as a last block's does.
    prefix_commitment: bytes = b""


def get_expert_index_size_bytes(expert_count: int) -> int:
    return 1 if expert_count <= 256 else 2


def compute_choices_size_bytes(unpadded_size_bytes: int) -> int:
    """Pad to an odd multiple of 4 bytes: rows stay aligned, and differ in size from `audit/routing_digests.py`'s."""
    return unpadded_size_bytes + (4 - unpadded_size_bytes) % 8


def get_routing_size_bytes(manifest: Manifest, block_index: int) -> int:
    """Return the size of the choices of experts in one output row of a block."""
    if not (experts := manifest.architecture.experts):
        return 0
    index_count = manifest.blocks[block_index].stop_layer * experts.active_count
    return compute_choices_size_bytes(index_count * get_expert_index_size_bytes(experts.count))


def get_trace_size_bytes(manifest: Manifest, prompt_token_count: int) -> int:
    """Return the size of the trace that precedes the rows of the last edge."""
    return max(0, prompt_token_count - 1) * get_routing_size_bytes(manifest, len(manifest.blocks) - 1)


def get_edge_dtype(manifest: Manifest, edge_index: int) -> WireDtype:
    """The last edge stays float32, because its token is a function of its states."""
    return manifest.contract.wire_dtype if 0 < edge_index < len(manifest.blocks) else "float32"


def get_state_size_bytes(manifest: Manifest, edge_index: int) -> int:
    hidden_size = manifest.architecture.hidden_size
    if get_edge_dtype(manifest, edge_index) == "int16":
        return -(-hidden_size // GROUP_SIZE) * WIRE_GROUP_SIZE_BYTES
    return hidden_size * VALUE_SIZE_BYTES


def get_input_row_size_bytes(manifest: Manifest, block_index: int) -> int:
    if block_index == 0:
        return TOKEN_SIZE_BYTES
    return get_state_size_bytes(manifest, block_index) + get_routing_size_bytes(manifest, block_index - 1)


def list_row_sizes_bytes(manifest: Manifest) -> list[int]:
    """Return the size of one row of each block's input, followed by that of the last block's output."""
    sizes_bytes = [get_input_row_size_bytes(manifest, index) for index in range(len(manifest.blocks) + 1)]
    return [*sizes_bytes[:-1], sizes_bytes[-1] + TOKEN_SIZE_BYTES]
