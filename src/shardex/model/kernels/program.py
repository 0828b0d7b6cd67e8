"""The tables of int64 values that describe a pass to the compiled code."""

from typing import NamedTuple

PANEL_WIDTH = 64  # Columns of a matrix that are stored together, channel by channel.
PAGE_LENGTH = PANEL_WIDTH  # Positions. The keys of one head in one page are a panel.
TILE_ROW_COUNT = 6
MEMORY_BOUND_ROW_COUNT = 8  # Fewer rows take as long, since reading the weights dominates.
MAX_CHUNK_DEPTH = 256  # Channels per partial sum, which also bounds the accumulation error.
# A thread's scratch memory starts with one widened chunk, or with the states of one tile of attention.
CHUNK_SIZE_BYTES = 4 * PANEL_WIDTH * MAX_CHUNK_DEPTH
MAX_PRIVATE_PRODUCT_SIZE_BYTES = 1 << 20  # With several threads, a task's product is first written after those.
SLOT_LENGTH = 16  # Keeps the count of finished tasks, and each thread's slot after it, on cache lines of their own.

# Panel formats. INT16 is the codes of a KV cache. A narrow panel has 32 columns, for the values of a small head.
FLOAT32, FLOAT16, BFLOAT16, NARROW_FLOAT32, Q8, Q4, INT16, NARROW_INT16, MXFP4 = range(9)
CHANNEL_SIZES_BYTES = (256, 128, 128, 128, 68, 36, 128, 64, 34)  # With the scales.
GROUP_SIZE = 32  # Channels of a quantized panel whose codes follow one row of scales.
MXFP4_VALUES = (0.0, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0, -0.0, -0.5, -1.0, -1.5, -2.0, -3.0, -4.0, -6.0)  # By code.

SILU, GELU, CLAMPED_SWIGLU, SIGMOID = range(4)
SWIGLU_ALPHA, SWIGLU_LIMIT = 1.702, 7.0
MIN_SIGMOID_SUM = 1e-20  # Added to the sum that normalizes the weights of a sigmoid router.

NORMALIZE, MULTIPLY, APPEND, ATTEND, SELECT_OUTPUTS, ACTIVATE, ROUTE, DISPATCH, COMBINE = range(9)
DECODE, ENCODE, SELECT_TOKEN, RECUR, GATE = range(9, 14)

MAX_PASS_ROW_COUNT = 256
# Recurrent layers; see `delta_rule.py` and `execution/recurrent_cache.py`.
RECURRENT_CHUNK_LENGTH = 32  # Positions. It is also the longest rollback that always succeeds.
SNAPSHOT_INTERVAL = 512
MAX_LOGGED_CHUNK_COUNT = 3  # The chunks with a log that a cache holds at once: where a pass starts, and its last two.
CHUNK_TABLE_LENGTH = 2 * (MAX_PASS_ROW_COUNT // RECURRENT_CHUNK_LENGTH + 1)
KEY_NORM_EPSILON = 1e-6

# The int16 encodings of `wire.py` and of the KV cache.
MAX_CODE = 32767
MIN_SCALE = 2.0**-100  # So that no scale is subnormal or 0.
WIRE_GROUP_SIZE_BYTES = 4 + 2 * GROUP_SIZE
KV_SCALE_SIZE_BYTES = 4  # Per position and head, for the key and again for the value.


class Operation(NamedTuple):
    """`source`, `target` and `residual` are byte offsets in the workspace; `weights` and `factors` are addresses.

    The `weights` of attention are its sinks, if not 0. Those of RECUR are a `RecurrentLayer`.
    """

    kind: int
    source: int
    target: int
    input_size: int = 0
    output_size: int = 0
    output_stride: int = 0  # In bytes.
    weights: int = 0
    format_id: int = FLOAT32
    factors: int = 0  # If not 0, one drift factor per column of a product.
    residual: int = -1  # If not negative, the rows that a product is added to.
    page_offset: int = 0  # Of the layer's keys and values.
    is_output_only: int = False  # Whether it runs on the output rows rather than on all rows.
    is_independent: int = False  # Whether it may start together with the previous operation.
    biases: int = 0  # If not 0, the address of one addend per column of a product or of a router's sigmoids.
    source_stride: int = 0  # In bytes, of a norm whose source rows are padded.
    head_count: int = 0  # If not 0, a norm replaces this many consecutive heads of each source row.
    window_length: int = 0  # If not 0, the positions that a query attends to.
    has_local_rope: int = False
    activation_id: int = SILU
    slots_per_row: int = 0  # If not 0, a product or an activation runs on the slots of `experts.py`.


class Batch(NamedTuple):
    """The header of a pass. Each segment follows as (page table address, position, row count, output row count)."""

    claimed_task_count: int
    finished_index: int  # Of the header's count of finished tasks, which waiting threads poll.
    thread_count: int
    workspace: int
    row_count: int
    output_row_count: int
    segment_count: int
    rotations: int  # The address of `rotary_size / 2` cosines and as many sines per position.
    local_rotations: int
    head_count: int
    kv_head_count: int
    head_size: int
    value_size: int  # `head_size`, padded to whole panels.
    rotary_size: int
    is_kv_int16: int
    key_offset: int  # In bytes, in a row of queries, keys and values.
    value_offset: int
    qkv_stride: int
    expert_count: int
    active_count: int
    is_normalized: int
    routing_table: int  # A byte offset in the workspace.


class RecurrentLayer(NamedTuple):
    """The parameters of RECUR. Offsets are in bytes."""

    has_only_output_rows: int  # Whether the results of the other rows are omitted.
    key_head_count: int
    value_head_count: int
    key_size: int
    value_size: int
    convolution_length: int
    channel_count: int
    key_offset: int  # In a source row, which starts with the queries.
    value_offset: int
    strength_offset: int
    step_offset: int
    row_size_bytes: int
    history_offset: int  # In this layer's state.
    keys_offset: int  # In this layer's log.
    updates_offset: int
    decays_offset: int
    state_offset: int  # Of this layer, in a page of states.
    log_offset: int
    taps: int  # The addresses of the fields of `RecurrentWeights`.
    decay_rates: int
    step_biases: int


OPERATION_LENGTH, BATCH_LENGTH, SEGMENT_LENGTH = len(Operation._fields), len(Batch._fields), 4


def pad_to_panels(column_count: int) -> int:
    return -(-column_count // PANEL_WIDTH) * PANEL_WIDTH


def pad_value_size(head_size: int) -> int:
    """Return the number of channels that a page stores for one value."""
    return 32 if head_size <= 32 else pad_to_panels(head_size)
