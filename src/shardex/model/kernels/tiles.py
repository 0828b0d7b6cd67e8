"""Generates the register-blocked product of up to 6 rows with one panel, for every format and for attention."""

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target

from shardex.model.kernels import simd
from shardex.model.kernels.program import (
    BFLOAT16,
    CHANNEL_SIZES_BYTES,
    FLOAT16,
    FLOAT32,
    NARROW_FLOAT32,
    TILE_ROW_COUNT,
)
from shardex.model.kernels.simd import F32_VECTOR, I32_VECTOR, I64, create_constant, emit_load

_TRIPLE, _, _FEATURES = cpu_target.target_context.codegen().magic_tuple()
HAS_AVX512 = "+avx512f" in _FEATURES.split(",")
_HAS_HALF_CONVERSION = "+f16c" in _FEATURES.split(",") or _TRIPLE.startswith(("aarch64", "arm64"))


def _emit_weight_load(builder: ir.IRBuilder, format_id: int, address: ir.Value, index: int) -> ir.Value:
    """Return the float32 weights of one channel, for columns `16 * index` to `16 * index + 15`."""
    if format_id == BFLOAT16:
        bits = emit_load(builder, I32_VECTOR, address, 64 * (index // 2))
        bits = builder.and_(bits, create_constant(-65536)) if index % 2 else builder.shl(bits, create_constant(16))
        return builder.bitcast(bits, F32_VECTOR)
    if format_id != FLOAT16:
        return emit_load(builder, F32_VECTOR, address, 64 * index)
    if _HAS_HALF_CONVERSION:
        return builder.fpext(emit_load(builder, ir.VectorType(simd.F16, 16), address, 32 * index), F32_VECTOR)
    # LLVM would call a runtime library that Numba does not link. This moves the fields and rebiases the exponent.
    bits = builder.sext(emit_load(builder, ir.VectorType(simd.I16, 16), address, 32 * index), I32_VECTOR)
    bits = builder.and_(builder.shl(bits, create_constant(13)), create_constant(~0x7000_0000))
    return builder.fmul(builder.bitcast(bits, F32_VECTOR), create_constant(2.0**112))


def _emit_offset(builder: ir.IRBuilder, address: ir.Value, index: ir.Value, stride: ir.Value | int) -> ir.Value:
    return builder.add(address, builder.mul(index, I64(stride) if isinstance(stride, int) else stride))


def _emit_tile(builder: ir.IRBuilder, format_id: int, row_count: int, indices: range) -> None:
    inputs, input_stride, weights, depth, outputs, output_stride, should_add, prefetch, stride = builder.function.args
    addresses = [
        _emit_offset(builder, builder.add(outputs, I64(64 * index)), output_stride, row)
        for row in range(row_count)
        for index in indices
    ]
    totals = [cgutils.alloca_once_value(builder, create_constant(0.0)) for _ in addresses]
    line_count = CHANNEL_SIZES_BYTES[format_id] // 64
    for address in addresses:
        simd.emit_prefetch(builder, address)
    with cgutils.for_range(builder, depth) as loop:
        address = _emit_offset(builder, weights, loop.index, CHANNEL_SIZES_BYTES[format_id])
        vectors = [_emit_weight_load(builder, format_id, address, index) for index in indices]
        address, line_stride = (
            _emit_offset(builder, prefetch, loop.index, stride),
            builder.udiv(stride, I64(line_count)),
        )
        for line_index in range(0 if indices[0] else line_count):
            simd.emit_prefetch(builder, _emit_offset(builder, address, line_stride, line_index))
        for row in range(row_count):
            address = _emit_offset(builder, _emit_offset(builder, inputs, input_stride, row), loop.index, 4)
            activation = simd.emit_broadcast(builder, emit_load(builder, simd.F32, address))
            for weight, total in zip(vectors, totals[row * len(indices) :], strict=False):
                builder.store(simd.emit_fma(builder, activation, weight, builder.load(total)), total)
    with builder.if_then(builder.icmp_signed("!=", should_add, I64(0))):
        for address, total in zip(addresses, totals, strict=True):
            builder.store(builder.fadd(builder.load(total), emit_load(builder, F32_VECTOR, address)), total)
    for address, total in zip(addresses, totals, strict=True):
        simd.emit_store(builder, address, builder.load(total))


def _define_tile(module: ir.Module, format_id: int, row_count: int) -> ir.Function:
    function_type = ir.FunctionType(ir.VoidType(), [I64] * 9)
    function = cgutils.get_or_insert_function(module, function_type, f"tile_{format_id}_{row_count}")
    if function.is_declaration:
        function.linkage = "internal"
        function.attributes.add("noinline")
        builder = ir.IRBuilder(function.append_basic_block())
        vector_count = 2 if format_id == NARROW_FLOAT32 else 4
        step = vector_count if HAS_AVX512 or row_count == 1 else 2 if row_count == 2 else 1  # Limited by the registers.
        for start in range(0, vector_count, step):
            _emit_tile(builder, format_id, row_count, range(start, start + step))
        builder.ret_void()
    return function


def _define_product(format_ids: tuple[int, ...]) -> types.Callable:
    """Return `multiply(format_id, row_count, arguments)`, where `arguments` are those that `_emit_tile` unpacks."""

    def emit_switch(builder: ir.IRBuilder, format_value: ir.Value, row_value: ir.Value, packed: ir.Value) -> None:
        arguments = cgutils.unpack_tuple(builder, packed)
        end_block = builder.append_basic_block()
        switch = builder.switch(_emit_offset(builder, row_value, format_value, 8), end_block)
        for format_id in format_ids:
            for row_count in range(1, TILE_ROW_COUNT + 1):
                builder.position_at_end(builder.append_basic_block())
                switch.add_case(I64(format_id * 8 + row_count), builder.block)
                builder.call(_define_tile(builder.module, format_id, row_count), arguments)
                builder.branch(end_block)
        builder.position_at_end(end_block)

    return simd.define_intrinsic(types.void(types.int64, types.int64, types.UniTuple(types.int64, 9)), emit_switch)


def _emit_widening(builder: ir.IRBuilder, format_value: ir.Value, packed: ir.Value) -> None:
    weights, depth, outputs = cgutils.unpack_tuple(builder, packed)
    for format_id in (FLOAT16, BFLOAT16):
        is_selected = builder.icmp_signed("==", format_value, I64(format_id))
        with builder.if_then(is_selected), cgutils.for_range(builder, depth) as loop:
            source = _emit_offset(builder, weights, loop.index, CHANNEL_SIZES_BYTES[format_id])
            target = _emit_offset(builder, outputs, loop.index, 256)
            for index in range(4):
                simd.emit_store(builder, target, _emit_weight_load(builder, format_id, source, index), 64 * index)


multiply_weights = _define_product((FLOAT32, FLOAT16, BFLOAT16))
multiply_page = _define_product((FLOAT32, NARROW_FLOAT32))
widen_chunk = simd.define_intrinsic(types.void(types.int64, types.UniTuple(types.int64, 3)), _emit_widening)
