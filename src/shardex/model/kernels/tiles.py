"""Generates the register-blocked product of up to 6 rows with one panel, for every format and for attention."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.registry import cpu_target

from shardex.model.kernels import simd
from shardex.model.kernels.compilation import SOURCE_DIGEST, compile_external_function
from shardex.model.kernels.program import (
    BFLOAT16,
    CHANNEL_SIZES_BYTES,
    FLOAT16,
    GROUP_SIZE,
    INT16,
    MXFP4,
    MXFP4_VALUES,
    NARROW_FLOAT32,
    NARROW_INT16,
    Q4,
    Q8,
    TILE_ROW_COUNT,
)
from shardex.model.kernels.simd import F32_VECTOR, I32_VECTOR, I64, create_constant, emit_load

_I8_VECTOR = ir.VectorType(simd.I8, simd.LANE_COUNT)
_QUANTIZED_FORMATS = (Q8, Q4, MXFP4)
_TRIPLE, _, _FEATURES = cpu_target.target_context.codegen().magic_tuple()
HAS_AVX512 = "+avx512f" in _FEATURES.split(",")
_HAS_HALF_CONVERSION = "+f16c" in _FEATURES.split(",") or _TRIPLE.startswith(("aarch64", "arm64"))


def _emit_weight_load(builder: ir.IRBuilder, format_id: int, address: ir.Value, index: int) -> ir.Value:
    """Return the float32 weights of one channel, for columns `16 * index` to `16 * index + 15`."""
    if format_id == BFLOAT16:
        bits = emit_load(builder, I32_VECTOR, address, 64 * (index // 2))
        bits = builder.and_(bits, create_constant(-65536)) if index % 2 else builder.shl(bits, create_constant(16))
        return builder.bitcast(bits, F32_VECTOR)
    if format_id in (INT16, NARROW_INT16):
        return simd.emit_code_load(builder, builder.add(address, I64(32 * index)))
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


def _emit_scale_load(builder: ir.IRBuilder, format_id: int, group: ir.Value, index: int) -> ir.Value:
    """Without AVX-512, the result also undoes the factor that `_emit_nibble_decoding` leaves in the codes."""
    if format_id == MXFP4:
        exponents = builder.zext(emit_load(builder, _I8_VECTOR, group, 16 * index), I32_VECTOR)
        scale = builder.bitcast(builder.shl(exponents, create_constant(23)), F32_VECTOR)
    else:
        scale = _emit_weight_load(builder, FLOAT16, group, index)
    if format_id == Q8 or HAS_AVX512:
        return scale
    return builder.fmul(scale, create_constant(2.0**-28 if format_id == Q4 else 0.5))


def _emit_nibble_decoding(builder: ir.IRBuilder, format_id: int, words: ir.Value, nibble_index: int) -> ir.Value:
    if HAS_AVX512:  # VPERMPS indexes a table with the low 4 bits of each lane.
        table = ir.Constant(F32_VECTOR, [code - 8.0 for code in range(16)] if format_id == Q4 else list(MXFP4_VALUES))
        codes = builder.lshr(words, create_constant(4 * nibble_index))
        return simd.emit_call(builder, "llvm.x86.avx512.permvar.sf.512", F32_VECTOR, table, codes)
    if format_id == MXFP4:  # A code's low 3 bits select a hexadecimal digit, which is twice its magnitude.
        codes = builder.shl(words, create_constant(28 - 4 * nibble_index))
        shifts = builder.and_(builder.lshr(codes, create_constant(26)), create_constant(28))
        digits = builder.and_(builder.lshr(create_constant(~0x379B_CDEF), shifts), create_constant(15))  # 0xC8643210.
        magnitudes = builder.bitcast(builder.sitofp(digits, F32_VECTOR), I32_VECTOR)
        return builder.bitcast(builder.or_(magnitudes, builder.and_(codes, create_constant(-(1 << 31)))), F32_VECTOR)
    # One byte shuffle moves a code to the top of its lane. That multiplies it by 2**28.
    halves = builder.shl(builder.xor(words, create_constant(~0x7777_7777)), create_constant(4 - 4 * (nibble_index % 2)))
    byte_type = ir.VectorType(simd.I8, 4 * simd.LANE_COUNT)
    codes = builder.bitcast(builder.and_(halves, create_constant(~0x0F0F_0F0F)), byte_type)
    sources = [index - 3 + nibble_index // 2 if index % 4 == 3 else 64 for index in range(64)]
    codes = builder.shuffle_vector(
        codes, ir.Constant(byte_type, None), ir.Constant(ir.VectorType(simd.I32, 64), sources)
    )
    return builder.sitofp(builder.bitcast(codes, I32_VECTOR), F32_VECTOR)


def _emit_channel_loop(
    builder: ir.IRBuilder,
    format_id: int,
    indices: range,
    weights: ir.Value,
    depth: ir.Value,
    emit_channel: Callable[[ir.Value, list[ir.Value]], None],
    emit_prefetch: Callable[[ir.Value], None] = lambda _: None,
    emit_group_end: Callable[[list[ir.Value]], None] | None = None,
) -> None:
    """Emit `emit_channel(channel, vectors)` for each channel, and `emit_prefetch(channel)` for each cache line.

    With `emit_group_end(scales)`, the vectors of a quantized format are its unscaled codes.
    """
    if format_id not in _QUANTIZED_FORMATS:
        with cgutils.for_range(builder, depth) as loop:
            address = _emit_offset(builder, weights, loop.index, CHANNEL_SIZES_BYTES[format_id])
            emit_prefetch(loop.index)
            emit_channel(loop.index, [_emit_weight_load(builder, format_id, address, index) for index in indices])
        return
    with cgutils.for_range(builder, builder.udiv(depth, I64(GROUP_SIZE))) as group_loop:
        first_channel = builder.mul(group_loop.index, I64(GROUP_SIZE))
        group = _emit_offset(builder, weights, first_channel, CHANNEL_SIZES_BYTES[format_id])
        scales = [_emit_scale_load(builder, format_id, group, index) for index in indices]
        first_codes = builder.add(group, I64(64 if format_id == MXFP4 else 128))

        def emit_codes(channel: ir.Value, codes: list[ir.Value]) -> None:
            emit_channel(channel, codes if emit_group_end else list(map(builder.fmul, codes, scales)))

        with cgutils.for_range(builder, I64(GROUP_SIZE // (2 if format_id == Q8 else 8))) as loop:
            address = _emit_offset(builder, first_codes, loop.index, 128 if format_id == Q8 else 256)
            if format_id != Q8:
                words = [emit_load(builder, I32_VECTOR, address, 64 * index) for index in indices]
                for offset in (0, 2, 4, 5, 7):  # Eight channels span at most 4.5 cache lines.
                    emit_prefetch(_emit_offset(builder, builder.add(first_channel, I64(offset)), loop.index, 8))
                for nibble_index in range(8):
                    offset = nibble_index // 2 + 16 * (nibble_index % 2) if format_id == Q4 else nibble_index
                    channel = builder.add(first_channel, I64(offset))
                    codes = [_emit_nibble_decoding(builder, format_id, word, nibble_index) for word in words]
                    emit_codes(_emit_offset(builder, channel, loop.index, 4 if format_id == Q4 else 8), codes)
            for offset in range(2 if format_id == Q8 else 0):
                channel = _emit_offset(builder, builder.add(first_channel, I64(offset)), loop.index, 2)
                emit_prefetch(channel)
                codes = [emit_load(builder, _I8_VECTOR, address, 64 * offset + 16 * index) for index in indices]
                emit_codes(channel, [builder.sitofp(code, F32_VECTOR) for code in codes])
        if emit_group_end:
            emit_group_end(scales)


def _emit_tile(builder: ir.IRBuilder, format_id: int, row_count: int, indices: range, sweep_count: int) -> None:
    """Emit one of `sweep_count` sweeps over the channels, for the column vectors `indices`."""
    inputs, input_stride, weights, depth, outputs, output_stride, should_add, prefetch, stride = builder.function.args
    addresses = [
        _emit_offset(builder, builder.add(outputs, I64(64 * index)), output_stride, row)
        for row in range(row_count)
        for index in indices
    ]
    zero = create_constant(0.0)
    totals = [cgutils.alloca_once_value(builder, zero) for _ in addresses]
    # Scaling each group's sum is cheaper than scaling each weight, even if the totals do not stay in registers.
    is_quantized = format_id in _QUANTIZED_FORMATS
    sums = [cgutils.alloca_once_value(builder, zero) for _ in addresses] if is_quantized else totals
    # Each sweep prefetches its share, so that memory is never idle.
    line_count = max(CHANNEL_SIZES_BYTES[format_id] // 64 // sweep_count, 1)
    stride = builder.udiv(builder.add(stride, I64(sweep_count - 1)), I64(sweep_count))
    prefetch = _emit_offset(builder, prefetch, builder.mul(depth, stride), indices[0] // len(indices))
    # For one row of codes, the L1 cache is up to a fifth faster, but not with AVX2; see journal/expert-families.md.
    cache_level = 1 if HAS_AVX512 and is_quantized and row_count == 1 else 2

    def emit_prefetch(channel: ir.Value) -> None:
        address, line_stride = _emit_offset(builder, prefetch, channel, stride), builder.udiv(stride, I64(line_count))
        for line_index in range(line_count):
            simd.emit_prefetch(builder, _emit_offset(builder, address, line_stride, line_index), cache_level)

    def emit_channel(channel: ir.Value, vectors: list[ir.Value]) -> None:
        for row in range(row_count):
            address = _emit_offset(builder, _emit_offset(builder, inputs, input_stride, row), channel, 4)
            activation = simd.emit_broadcast(builder, emit_load(builder, simd.F32, address))
            for weight, partial in zip(vectors, sums[row * len(indices) :], strict=False):
                builder.store(simd.emit_fma(builder, activation, weight, builder.load(partial)), partial)

    def emit_group_end(scales: list[ir.Value]) -> None:
        for scale, partial, total in zip(scales * row_count, sums, totals, strict=True):
            builder.store(simd.emit_fma(builder, builder.load(partial), scale, builder.load(total)), total)
            builder.store(zero, partial)

    for address in addresses:
        simd.emit_prefetch(builder, address)
    _emit_channel_loop(builder, format_id, indices, weights, depth, emit_channel, emit_prefetch, emit_group_end)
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
        vector_count = 2 if format_id in (NARROW_FLOAT32, NARROW_INT16) else 4
        step = vector_count if HAS_AVX512 or row_count == 1 else 2 if row_count == 2 else 1  # Limited by the registers.
        for start in range(0, vector_count, step):
            _emit_tile(builder, format_id, row_count, range(start, start + step), vector_count // step)
        builder.ret_void()
    return function


def _define_product(format_ids: range) -> types.Callable:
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

    def emit_channel(channel: ir.Value, vectors: list[ir.Value]) -> None:
        for index, vector in enumerate(vectors):
            simd.emit_store(builder, _emit_offset(builder, outputs, channel, 256), vector, 64 * index)

    for format_id in (FLOAT16, BFLOAT16, *_QUANTIZED_FORMATS):
        with builder.if_then(builder.icmp_signed("==", format_value, I64(format_id))):
            _emit_channel_loop(builder, format_id, range(4), weights, depth, emit_channel)


def _compile_functions(source_digest: int) -> list[Any]:
    def multiply_tile(
        format_id: int,
        row_count: int,
        inputs: int,
        input_stride: int,
        weights: int,
        depth: int,
        outputs: int,
        output_stride: int,
        should_add: int,
        prefetch: int,
        stride: int,
    ) -> int:
        """Multiply `depth` channels of a panel, and prefetch `stride` bytes per channel from `prefetch` on."""
        arguments = (inputs, input_stride, weights, depth, outputs, output_stride, should_add, prefetch, stride)
        _run_tile(format_id, row_count, arguments)
        return source_digest

    def widen_chunk(format_id: int, weights: int, depth: int, outputs: int) -> int:
        _run_widening(format_id, (weights, depth, outputs))
        return source_digest

    return [compile_external_function(multiply_tile), compile_external_function(widen_chunk)]


_run_tile = _define_product(range(len(CHANNEL_SIZES_BYTES)))
_run_widening = simd.define_intrinsic(types.void(types.int64, types.UniTuple(types.int64, 3)), _emit_widening)
multiply_tile, widen_chunk = _compile_functions(SOURCE_DIGEST)
