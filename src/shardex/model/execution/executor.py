"""Translates a block's layers into kernel operations, and checks the bounds of every pass through them."""

import itertools
from collections.abc import Iterator, Sequence

import numpy as np

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Experts, Manifest, Recurrence
from shardex.model.arrays import VALUE_DTYPE, Array
from shardex.model.cache_layout import compute_chunk_layout, compute_kv_size_bytes
from shardex.model.execution.kv_cache import KvCache
from shardex.model.execution.matrix import Matrix
from shardex.model.execution.page_pool import PagePool
from shardex.model.execution.recurrent_cache import ChunkPools, RecurrentCache
from shardex.model.execution.rope import get_rotation_table
from shardex.model.execution.weights import LayerWeights, MlpWeights
from shardex.model.expert_routing import encode_choices
from shardex.model.families import FAMILIES
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.job_layout import BlockLayout
from shardex.model.kernels import program
from shardex.model.kernels.launch import Program
from shardex.model.kernels.program import MAX_PASS_ROW_COUNT, PAGE_LENGTH, Operation, RecurrentLayer, pad_to_panels

_MIN_PAGE_SIZE_BYTES = 4096  # For a block without attention, whose pages stay empty.
_OVERREAD_COUNT = 8  # The positions of a rotation table that one vector load may span.
_ACTIVATION_IDS = {"silu": program.SILU, "gelu_pytorch_tanh": program.GELU, "clamped_swiglu": program.CLAMPED_SWIGLU}

# Consecutive rows of a pass that continue one sequence: (cache, row_count, output_row_count).
# Only the last `output_row_count` rows need an output from the block; the others only extend the cache.
Segment = tuple[KvCache, int, int]


def create_norm_operation(gains: Array, target: int) -> Operation:
    return Operation(program.NORMALIZE, 0, target, len(gains), weights=gains.ctypes.data)


def _get_address(values: Array | None) -> int:
    return 0 if values is None else values.ctypes.data


def create_product_operation(matrix: Matrix, source: int, target: int, target_width: int) -> Operation:
    factors, biases = _get_address(matrix.drift_factors), _get_address(matrix.biases)
    sizes = matrix.input_size, matrix.output_size, VALUE_SIZE_BYTES * target_width
    return Operation(program.MULTIPLY, source, target, *sizes, matrix.address, matrix.format_id, factors, biases=biases)


def _create_adjacent_products(matrices: Sequence[Matrix], source: int, target: int) -> Iterator[Operation]:
    """Yield products of the same rows, whose padded outputs form one row."""
    widths = [pad_to_panels(matrix.output_size) for matrix in matrices]
    for index, matrix in enumerate(matrices):
        operation = create_product_operation(
            matrix, source, target + VALUE_SIZE_BYTES * sum(widths[:index]), sum(widths)
        )
        yield operation._replace(is_independent=index > 0)


def _list_projections(layer: LayerWeights) -> list[Matrix]:
    """Return the matrices that a layer applies to every row before it extends the caches."""
    recurrence = layer.recurrence
    return [layer.query, layer.key, layer.value, *((recurrence.strength, recurrence.step) if recurrence else ())]


class Executor:
    """Its input is int16 rows if the layout's is, and otherwise float32 states."""

    def __init__(
        self, manifest: Manifest, layout: BlockLayout, layers: Sequence[LayerWeights], thread_count: int
    ) -> None:
        self._architecture = architecture = manifest.architecture
        self._layers = tuple(layers)  # The operations hold their addresses, and those of the next list.
        self._tables: list[Array] = []
        is_decoded = layout.input_dtype == "int16"
        self._row_size_bytes = layout.input_row_size_bytes if is_decoded else layout.input_state_size_bytes
        self._rotations: tuple[int, tuple[int, ...], list[Array]] = (0, (), [])  # See `_extend_rotations`.
        head_size, kv_head_count = architecture.head_size, architecture.kv_head_count
        query_width, key_width = (
            pad_to_panels(count * head_size) for count in (architecture.head_count, kv_head_count)
        )
        self._qkv_offsets = [VALUE_SIZE_BYTES * (query_width + index * key_width) for index in range(3)]
        layer_page_size_bytes = compute_kv_size_bytes(manifest, 1, PAGE_LENGTH)
        recurrent_count = sum(layer.recurrence is not None for layer in layers)
        self.pool = PagePool((len(layers) - recurrent_count) * layer_page_size_bytes or _MIN_PAGE_SIZE_BYTES)
        self._chunk_pools: ChunkPools | None = None
        if architecture.recurrence and recurrent_count:
            chunk = compute_chunk_layout(architecture.recurrence)
            sizes_bytes = chunk.state_size_bytes, chunk.log_size_bytes
            self._chunk_pools = ChunkPools(*(PagePool(recurrent_count * size_bytes) for size_bytes in sizes_bytes))

        experts = architecture.experts or Experts(0, 0, False)
        self._active_count = experts.active_count
        state_width, mlp_width = pad_to_panels(architecture.hidden_size), pad_to_panels(architecture.intermediate_size)
        max_mlp_width = pad_to_panels(max(layer.mlp.gate.output_size if layer.mlp else 0 for layer in layers))
        # In values per row: the states; the input and the output of a product; the same for the slots of experts;
        # the input or the output of a gate; each layer's choices of experts; and the routing table.
        widths = (
            state_width,
            max(state_width, query_width, max_mlp_width, *(pad_to_panels(layer.output.input_size) for layer in layers)),
            max(
                state_width,
                self._row_size_bytes // VALUE_SIZE_BYTES,
                *(sum(pad_to_panels(each.output_size) for each in _list_projections(layer)) for layer in layers),
                2 * max_mlp_width,
                pad_to_panels(experts.count),
            ),
            experts.active_count * max(state_width, mlp_width),
            experts.active_count * max(state_width, 2 * mlp_width),
            state_width if architecture.recurrence else 0,
            2 * experts.active_count * len(layers),
            4 * experts.active_count + experts.count,
        )
        (
            self._inputs,
            self._outputs,
            self._slot_inputs,
            self._slot_outputs,
            self._gates,
            self._choices,
            table,
            size_bytes,
        ) = itertools.accumulate(VALUE_SIZE_BYTES * MAX_PASS_ROW_COUNT * width for width in widths)
        self._batch_fields = (
            *(architecture.head_count, kv_head_count, head_size, program.pad_value_size(head_size)),
            *(architecture.rotary_size, manifest.contract.is_kv_int16),
            *self._qkv_offsets,
            *(experts.count, experts.active_count, experts.is_normalized, table),
        )
        hidden_size, input_offset = architecture.hidden_size, self._outputs if is_decoded else 0
        decoding = Operation(program.DECODE, input_offset, 0, hidden_size, source_stride=self._row_size_bytes)
        operations = [decoding] if is_decoded else []
        for index, layer in enumerate(layers):
            earlier_layers, is_last = range(layers[0].layer_index, layer.layer_index), index == len(layers) - 1
            operations += self._create_query_operations(layer)
            if recurrence := architecture.get_recurrence(layer.layer_index):
                earlier_count = architecture.count_recurrent_layers(earlier_layers)
                append, context = self._create_recurrence(layer, recurrence, earlier_count, is_last)
            else:
                page_offset = architecture.count_attention_layers(earlier_layers) * layer_page_size_bytes
                append, context = self._create_attention(layer, page_offset)
            operations.append(append)
            output_operations = [
                *([Operation(program.SELECT_OUTPUTS, 0, 0, architecture.hidden_size)] if is_last else []),
                context,
                *(self._create_output_gate_operations(layer, layer.output_gate) if layer.output_gate else ()),
                *self._create_update_operations(layer.output, layer.output_gains[:1]),
                create_norm_operation(layer.mlp_gains, self._inputs),
                *(self._create_expert_operations(layer, layer.router, index) if layer.router else ()),
                *(self._create_mlp_operations(layer, layer.mlp) if layer.mlp else ()),
            ]
            operations += [operation._replace(is_output_only=is_last) for operation in output_operations]
        self._dense_indices = [index for index, layer in enumerate(layers) if not layer.router]
        self.encoded_offset = self._inputs if layout.output_dtype == "int16" else 0
        if self.encoded_offset:
            stride = layout.output_state_size_bytes
            operations.append(
                Operation(program.ENCODE, 0, self._inputs, hidden_size, output_stride=stride, is_output_only=True)
            )
        self._program = Program(
            operations, self._layers, size_bytes, architecture.rms_norm_epsilon, thread_count, input_offset
        )

    def create_cache(self, capacity: int) -> KvCache:
        pools = self._chunk_pools
        return RecurrentCache(self.pool, pools, capacity) if pools else KvCache(self.pool, capacity)

    def release_spare_pages(self) -> None:
        for pool in (self.pool, *(self._chunk_pools or ())):
            pool.release_spare_granules()

    def run_pass(self, states: bytes, segments: Sequence[Segment], input_choices: Array | None = None) -> memoryview:
        """Extend the caches by `states`. A mixture of experts needs the choices in the input rows.

        Until this thread's next pass, the result has the float32 output rows at offset 0, and their wire encoding at
        `encoded_offset`.
        """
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
            if key_count > max_key_count:
                max_key_count = key_count
        if total_row_count > MAX_PASS_ROW_COUNT or len(states) != total_row_count * self._row_size_bytes:
            raise InvalidInputError(
                f"{len(states)} bytes are not {total_row_count} of at most {MAX_PASS_ROW_COUNT} rows"
            )
        rotations = self._rotations  # This reference keeps the tables alive during the pass.
        if max_key_count > rotations[0]:
            rotations = self._rotations = self._extend_rotations(max_key_count)
        for cache, row_count, _ in segments:  # After the pass, these objects have left the processor's caches.
            cache.token_count += row_count
        output = self._program.run_pass(states, total_row_count, total_output_count, rotations[1], fields)
        if input_choices is not None:
            self._record_choices(output, segments, input_choices)
        return output

    def _extend_rotations(self, position_count: int) -> tuple[int, tuple[int, ...], list[Array]]:
        """Return the number of covered positions, the header's fields from `rotations` on, and the tables."""
        tables = [
            get_rotation_table(self._architecture, VALUE_DTYPE, window).get_rotations(position_count + _OVERREAD_COUNT)
            for window in (None, self._architecture.window)
        ]
        fields = (*(table.ctypes.data for table in tables), *self._batch_fields)
        return min(map(len, tables)) - _OVERREAD_COUNT, fields, tables

    def _read_choices(self, workspace: memoryview, segments: Sequence[Segment], total_row_count: int) -> Array:
        """Return the experts of the latest pass, with the axes (row, layer, rank)."""
        shape = len(self._layers), MAX_PASS_ROW_COUNT, self._active_count
        choices = np.ndarray(shape, np.int64, workspace, self._choices)[:, :total_row_count]
        if any(output_count < row_count for _, row_count, output_count in segments):
            # The last layer has routed only the output rows.
            is_output = [row >= count - output_count for _, count, output_count in segments for row in range(count)]
            routed_choices, choices[-1] = choices[-1, : sum(is_output)].copy(), 0
            choices[-1, is_output] = routed_choices
        if self._dense_indices:
            choices[self._dense_indices] = np.arange(self._active_count)
        return choices.swapaxes(0, 1)

    def _record_choices(self, workspace: memoryview, segments: Sequence[Segment], input_choices: Array) -> None:
        """Replace each cache's `expert_choices` from its first new position on."""
        content, stop = encode_choices(input_choices, self._read_choices(workspace, segments, len(input_choices))), 0
        size_bytes = len(content) // len(input_choices)
        for cache, row_count, _ in segments:
            rows = content[stop : (stop := stop + row_count * size_bytes)]
            cache.expert_choices[(cache.token_count - row_count) * size_bytes :] = rows

    def _create_query_operations(self, layer: LayerWeights) -> Iterator[Operation]:
        """Yield the operations that compute queries, keys and values."""
        yield create_norm_operation(layer.attention_gains, self._inputs)
        yield from _create_adjacent_products(_list_projections(layer), self._inputs, self._outputs)
        key_offset, _, stride = self._qkv_offsets
        for gains, matrix, offset in zip(layer.head_gains, (layer.query, layer.key), (0, key_offset), strict=False):
            yield create_norm_operation(gains, 0)._replace(
                source=self._outputs + offset, source_stride=stride, head_count=matrix.output_size // len(gains)
            )

    def _create_attention(self, layer: LayerWeights, page_offset: int) -> tuple[Operation, Operation]:
        """Return the operation that extends the caches, and the one that computes the context."""
        window = self._architecture.get_window(layer.layer_index)
        append = Operation(program.APPEND, self._outputs, 0, page_offset=page_offset, has_local_rope=bool(window))
        attention = Operation(program.ATTEND, self._outputs, self._inputs, weights=_get_address(layer.sinks))
        return append, attention._replace(page_offset=page_offset, window_length=window.length if window else 0)

    def _create_recurrence(
        self, layer: LayerWeights, recurrence: Recurrence, earlier_count: int, is_last: bool
    ) -> tuple[Operation, Operation]:
        """Like `_create_attention`. The block has `earlier_count` recurrent layers before this one."""
        weights = layer.recurrence
        assert weights
        chunk, stride = compute_chunk_layout(recurrence), VALUE_SIZE_BYTES * recurrence.value_width
        sizes_bytes = (VALUE_SIZE_BYTES * pad_to_panels(matrix.output_size) for matrix in _list_projections(layer))
        fields = RecurrentLayer._make(
            (
                is_last,
                *(recurrence.key_head_count, recurrence.value_head_count, recurrence.key_size, recurrence.value_size),
                *(recurrence.convolution_length, recurrence.channel_count),
                *itertools.accumulate(sizes_bytes),
                *(chunk.history_offset, chunk.keys_offset, chunk.updates_offset, chunk.decays_offset),
                *(earlier_count * chunk.state_size_bytes, earlier_count * chunk.log_size_bytes),
                *map(_get_address, (weights.taps, weights.decay_rates, weights.step_biases)),
            )
        )
        self._tables.append(table := np.array(fields, np.int64))
        append = Operation(program.RECUR, self._outputs, self._inputs, output_stride=stride, weights=table.ctypes.data)
        norm = create_norm_operation(weights.result_gains, 0)
        return (
            append._replace(source_stride=fields.row_size_bytes, head_count=recurrence.key_head_count),
            norm._replace(source=self._inputs, source_stride=stride, head_count=recurrence.value_head_count),
        )

    def _create_output_gate_operations(self, layer: LayerWeights, gate: Matrix) -> Iterator[Operation]:
        """The states are normalized again, because only now are the output rows selected."""
        yield create_norm_operation(layer.attention_gains, self._gates)
        yield (product := create_product_operation(gate, self._gates, self._outputs, pad_to_panels(gate.output_size)))
        yield self._create_gate(product, gate.output_size, program.SILU if layer.recurrence else program.SIGMOID)

    def _create_gate(self, product: Operation, size: int, activation_id: int) -> Operation:
        """Scale the input of the next product, which has `size` channels, by the activations of `product`."""
        gate = Operation(program.GATE, product.target, self._inputs, product.output_size, size)
        return gate._replace(source_stride=product.output_stride, activation_id=activation_id)

    def _create_update_operations(self, matrix: Matrix, gains: Sequence[Array]) -> list[Operation]:
        """Add the product with `matrix` to the states, after a norm if `gains` has an element."""
        product = create_product_operation(matrix, self._inputs, self._outputs, pad_to_panels(matrix.output_size))
        if not gains:
            return [product._replace(residual=0)]
        norm = create_norm_operation(gains[0], 0)
        return [product, norm._replace(source=self._outputs, source_stride=product.output_stride, residual=0)]

    def _create_activation(self, source: int, target: int, size: int) -> Operation:
        activation_id = _ACTIVATION_IDS[FAMILIES[self._architecture.family].activation]
        return Operation(program.ACTIVATE, source, target, pad_to_panels(size), size, activation_id=activation_id)

    def _create_mlp_operations(self, layer: LayerWeights, mlp: MlpWeights) -> Iterator[Operation]:
        yield from _create_adjacent_products([mlp.gate, mlp.up], self._inputs, self._outputs)
        activation = self._create_activation(self._outputs, self._inputs, mlp.gate.output_size)
        if layer.mlp_gate:
            product = create_product_operation(layer.mlp_gate, self._inputs, self._gates, program.PANEL_WIDTH)
            yield product._replace(is_independent=True)
            yield from (activation, self._create_gate(product, mlp.gate.output_size, program.SIGMOID))
        else:
            yield activation
        yield from self._create_update_operations(mlp.down, layer.output_gains[1:])

    def _create_expert_operations(self, layer: LayerWeights, router: Matrix, index: int) -> Iterator[Operation]:
        inputs, outputs, hidden_size = self._slot_inputs, self._slot_outputs, router.input_size
        logits = create_product_operation(router, self._inputs, self._outputs, pad_to_panels(router.output_size))
        choices = self._choices + 8 * index * MAX_PASS_ROW_COUNT * self._active_count
        yield logits
        yield Operation(
            program.ROUTE,
            self._outputs,
            choices,
            output_stride=logits.output_stride,
            biases=_get_address(layer.score_offsets),
        )
        yield Operation(program.DISPATCH, self._inputs, inputs, hidden_size)
        products = [
            (
                *_create_adjacent_products([gate, up], inputs, outputs),
                *_create_adjacent_products([down], inputs, outputs),
            )
            for gate, up, down in layer.experts
        ]
        gate, up, down = map(self._merge_expert_products, zip(*products, strict=True))
        activation = self._create_activation(outputs, inputs, gate.output_size)
        yield from (gate, up, activation._replace(slots_per_row=self._active_count), down)
        yield Operation(program.COMBINE, outputs, 0, hidden_size, output_stride=down.output_stride)

    def _merge_expert_products(self, products: Sequence[Operation]) -> Operation:
        table = np.array([(each.weights, each.format_id, each.factors, each.biases) for each in products], np.int64)
        self._tables.append(table)
        return products[0]._replace(weights=table.ctypes.data, slots_per_row=self._active_count)
