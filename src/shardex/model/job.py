"""The description of a job, and the byte layout of its inputs and outputs.

All values are little-endian. The input of the first block is one uint32 token ID per position. Every other
input, and the output of every block but the last, is `hidden_size` float32 values per position. The output of
the last block has one row per sampled position: the hidden state before the final norm, then a uint32 token ID.
"""

from msgspec import Struct

from shardex.manifest.schema import Manifest

TOKEN_SIZE_BYTES = 4
VALUE_SIZE_BYTES = 4


class Sampling(Struct, frozen=True, array_like=True, gc=False):
    """The token at a position depends only on these values, the position and the logits."""

    temperature: float = 0.0
    top_p: float = 1.0
    seed: int = 0  # In [0, 2**64).


class JobInput(Struct, frozen=True, array_like=True, gc=False):
    """Everything that determines a job's output, given its block."""

    payload: bytes  # The inputs of all positions.
    prompt_token_count: int
    sampling: Sampling


def list_row_sizes_bytes(manifest: Manifest) -> list[int]:
    """Return the size of one row of each block's input, followed by that of the last block's output."""
    state_size_bytes = manifest.architecture.hidden_size * VALUE_SIZE_BYTES
    return [TOKEN_SIZE_BYTES, *[state_size_bytes] * (len(manifest.blocks) - 1), state_size_bytes + TOKEN_SIZE_BYTES]
