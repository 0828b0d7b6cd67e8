"""Translates a block's layers into kernel operations, and checks the bounds of every pass through them."""

import itertools
from collections.abc import Iterator, Sequence

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture
from shardex.model.arrays import VALUE_DTYPE, Array
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.kernels import program
from shardex.model.kernels.launch import Program
from shardex.model.kernels.program import PAGE_LENGTH, Operation, pad_to_panels
from shardex.model.kv_cache import KvCache, PagePool
from shardex.model.layout import compute_kv_size_bytes
from shardex.model.matrix import Matrix
from shardex.model.rope import get_rotation_table
from shardex.model.weights import LayerWeights

MAX_PASS_ROW_COUNT = 256

# Consecutive rows of a pass that continue one sequence: (cache, row_count, output_row_count).
# Only the last `output_row_count` rows need an output from the block; the others only extend the cache.
Segment = tuple[KvCache, int, int]


def create_norm_operation(gains: Array, target: int) -> Operation:
    return Operation(program.NORMALIZE, 0, target, len(gains), weights=gains.ctypes.data)


def create_product_operation(matrix: Matrix, source: int, target: int, target_width: int) -> Operation:
    factors = 0 if matrix.drift_factors is None else matrix.drift_factors.ctypes.data
    sizes = matrix.input_size, matrix.output_size, VALUE_SIZE_BYTES * target_width
    return Operation(program.MULTIPLY, source, target, *sizes, matrix.address, matrix.format_id, factors)


def _create_adjacent_products(matrices: Sequence[Matrix], source: int, target: int) -> Iterator[Operation]:
    """Yield products of the same rows, whose padded outputs form one row."""
    widths = [pad_to_panels(matrix.output_size) for matrix in matrices]
    for index, matrix in enumerate(matrices):
        offset = target + VALUE_SIZE_BYTES * sum(widths[:index])
        yield create_product_operation(matrix, source, offset, sum(widths))._replace(is_independent=index > 0)


class Executor:
    def __init__(self, architecture: Architecture, layers: Sequence[LayerWeights], thread_count: int) -> None:
        self._layers = tuple(layers)  # The operations hold their addresses.
        self._row_size_bytes = VALUE_SIZE_BYTES * architecture.hidden_size
        self._rotation_table = get_rotation_table(architecture, VALUE_DTYPE)
        head_size, kv_head_count = architecture.head_size, architecture.kv_head_count
        value_size = program.pad_value_size(head_size)
        query_width, key_width = (
            pad_to_panels(architecture.head_count * head_size),
            pad_to_panels(kv_head_count * head_size),
        )
        qkv_offsets = [VALUE_SIZE_BYTES * (query_width + index * key_width) for index in range(3)]
        self._attention_fields = (architecture.head_count, kv_head_count, head_size, value_size, *qkv_offsets)
        layer_page_size_bytes = compute_kv_size_bytes(architecture, 1, PAGE_LENGTH)
        self.pool = PagePool(len(layers) * layer_page_size_bytes)

        # Three buffers: the states, the input of a product, and its output.
        state_width, mlp_width = pad_to_panels(architecture.hidden_size), pad_to_panels(architecture.intermediate_size)
        widths = (
            state_width,
            max(state_width, query_width, mlp_width),
            max(state_width, query_width + 2 * key_width, 2 * mlp_width),
        )
        inputs, outputs, size_bytes = itertools.accumulate(
            VALUE_SIZE_BYTES * MAX_PASS_ROW_COUNT * width for width in widths
        )
        operations: list[Operation] = []
        for index, layer in enumerate(layers):
            page_offset, is_last = index * layer_page_size_bytes, index == len(layers) - 1
            operations += [
                create_norm_operation(layer.attention_gains, inputs),
                *_create_adjacent_products([layer.query, layer.key, layer.value], inputs, outputs),
                Operation(program.APPEND, outputs, 0, page_offset=page_offset),
            ]
            output_operations = [
                *([Operation(program.SELECT_OUTPUTS, 0, 0, architecture.hidden_size)] if is_last else []),
                Operation(program.ATTEND, outputs, inputs, page_offset=page_offset),
                create_product_operation(layer.output, inputs, outputs, state_width)._replace(residual=0),
                create_norm_operation(layer.mlp_gains, inputs),
                *_create_adjacent_products([layer.gate, layer.up], inputs, outputs),
                Operation(program.ACTIVATE, outputs, inputs, mlp_width, architecture.intermediate_size),
                create_product_operation(layer.down, inputs, outputs, state_width)._replace(residual=0),
            ]
            operations += [operation._replace(is_output_only=is_last) for operation in output_operations]
        self._program = Program(operations, size_bytes, architecture.rms_norm_epsilon, thread_count)

    def run_pass(self, states: bytes, segments: Sequence[Segment]) -> memoryview:
        """Extend the caches by `states`. The result starts with the output rows, until this thread's next pass."""
        fields: list[int] = []
        total_row_count = total_output_count = max_key_count = 0
        for cache, row_count, output_row_count in segments:
            key_count = cache.token_count + row_count
            if cache.pool is not self.pool or not 0 <= output_row_count <= row_count <= key_count <= cache.capacity:
                raise InvalidInputError(
                    f"row_count={row_count} and output_row_count={output_row_count} at position {cache.token_count} "
                    f"do not fit capacity={cache.capacity}, or the cache belongs to another block"
                )
            fields += (cache.reserve_pages(key_count), key_count - row_count, row_count, output_row_count)
            total_row_count += row_count
            total_output_count += output_row_count
            max_key_count = max(max_key_count, key_count)
        if total_row_count > MAX_PASS_ROW_COUNT or len(states) != total_row_count * self._row_size_bytes:
            raise InvalidInputError(
                f"{len(states)} bytes are not {total_row_count} of at most {MAX_PASS_ROW_COUNT} rows"
            )
        rotations = self._rotation_table.get_rotations(max_key_count + 8)  # A vector load spans up to 8 positions.
        attention_fields = (rotations.ctypes.data, *self._attention_fields)
        output = self._program.run_pass(
            states, total_row_count, total_output_count, attention_fields, fields, max_key_count
        )
        for cache, row_count, _ in segments:
            cache.token_count += row_count
        return output
