"""A 16-lane float32 vector type for Numba, and intrinsics on byte addresses. Nothing here checks bounds."""
# mypy: allow-subclassing-any, allow-untyped-decorators

import math
import operator
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_jitable, register_model

Vector = Any  # The annotation of a `VectorType` value in a kernel.
FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

COMPILER_OPTIONS = {"error_model": "numpy", "_nrt": False, "no_cfunc_wrapper": True}
LANE_COUNT = 16
I8, I16, I32, I64 = (ir.IntType(bit_count) for bit_count in (8, 16, 32, 64))
F16, F32, F64 = ir.HalfType(), ir.FloatType(), ir.DoubleType()
F32_VECTOR, I32_VECTOR = ir.VectorType(F32, LANE_COUNT), ir.VectorType(I32, LANE_COUNT)
I16_VECTOR = ir.VectorType(I16, LANE_COUNT)
_EXP_SERIES = np.polynomial.Chebyshev.interpolate(np.exp, 6, [-math.log(2) / 2, math.log(2) / 2])
_EXP_COEFFICIENTS = _EXP_SERIES.convert(kind=np.polynomial.Polynomial).coef.astype(np.float64).tolist()


class VectorType(types.Type):
    def __init__(self) -> None:
        super().__init__("float32x16")


@register_model(VectorType)
class VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, numba_type: Any) -> None:
        super().__init__(manager, numba_type, F32_VECTOR)


vector = VectorType()


def create_constant(value: float) -> ir.Value:
    return ir.Constant(I32_VECTOR if isinstance(value, int) else F32_VECTOR, [value] * LANE_COUNT)


def emit_call(builder: ir.IRBuilder, name: str, return_type: ir.Type, *arguments: ir.Value, **options: Any) -> ir.Value:
    function_type = ir.FunctionType(return_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments, **options)


def emit_load(builder: ir.IRBuilder, value_type: ir.Type, address: ir.Value, offset: int = 0) -> ir.Value:
    return builder.load(builder.inttoptr(builder.add(address, I64(offset)), value_type.as_pointer()), align=1)


def emit_store(builder: ir.IRBuilder, address: ir.Value, value: ir.Value, offset: int = 0) -> None:
    builder.store(value, builder.inttoptr(builder.add(address, I64(offset)), value.type.as_pointer()), align=1)


def emit_broadcast(builder: ir.IRBuilder, scalar: ir.Value) -> ir.Value:
    undefined = ir.Constant(ir.VectorType(scalar.type, LANE_COUNT), ir.Undefined)
    return builder.shuffle_vector(builder.insert_element(undefined, scalar, I32(0)), undefined, create_constant(0))


def emit_fma(builder: ir.IRBuilder, left: ir.Value, right: ir.Value, addend: ir.Value) -> ir.Value:
    return emit_call(builder, "llvm.fmuladd.v16f32", F32_VECTOR, left, right, addend)


def emit_max(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(builder.fcmp_ordered(">", left, right), left, right)


def emit_min(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(builder.fcmp_ordered("<", left, right), left, right)


def emit_prefetch(builder: ir.IRBuilder, address: ir.Value, cache_level: int = 2) -> None:
    pointer = builder.inttoptr(address, I8.as_pointer())
    emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, I32(0), I32(4 - cache_level), I32(1))


def emit_exp(builder: ir.IRBuilder, value: ir.Value) -> ir.Value:
    """Return exp(value), with value clamped to [-60, 80] so that no result is subnormal or infinite."""
    value = emit_min(builder, create_constant(80.0), emit_max(builder, create_constant(-60.0), value))
    rounding_bias = create_constant(1.5 * 2**23)
    biased = emit_fma(builder, value, create_constant(1 / math.log(2)), rounding_bias)
    exponent = builder.fsub(biased, rounding_bias)
    for term in (355 / 512, math.log(2) - 355 / 512):
        value = emit_fma(builder, exponent, create_constant(-term), value)
    result = create_constant(_EXP_COEFFICIENTS[-1])
    for coefficient in _EXP_COEFFICIENTS[-2::-1]:
        result = emit_fma(builder, result, value, create_constant(coefficient))
    exponent_bits = builder.shl(builder.bitcast(biased, I32_VECTOR), create_constant(23))
    return builder.bitcast(builder.add(builder.bitcast(result, I32_VECTOR), exponent_bits), F32_VECTOR)


def emit_lane_flags(builder: ir.IRBuilder, valid_count: ir.Value) -> ir.Value:
    limits = emit_broadcast(builder, builder.trunc(valid_count, I32))
    return builder.icmp_signed("<", ir.Constant(I32_VECTOR, list(range(LANE_COUNT))), limits)


def emit_mask(builder: ir.IRBuilder, value: ir.Value, valid_count: ir.Value, fill: ir.Value) -> ir.Value:
    return builder.select(emit_lane_flags(builder, valid_count), value, emit_broadcast(builder, fill))


def emit_range_mask(builder: ir.IRBuilder, value: ir.Value, bounds: ir.Value, fill: ir.Value) -> ir.Value:
    """Keep the lanes in the half-open range `bounds`."""
    is_before_start, is_before_stop = (emit_lane_flags(builder, each) for each in cgutils.unpack_tuple(builder, bounds))
    flags = builder.and_(is_before_stop, builder.not_(is_before_start))
    return builder.select(flags, value, emit_broadcast(builder, fill))


def emit_any_greater(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.icmp_unsigned("!=", builder.bitcast(builder.fcmp_ordered(">", left, right), I16), I16(0))


def emit_partial_store(builder: ir.IRBuilder, address: ir.Value, value: ir.Value, valid_count: ir.Value) -> None:
    """Store the first `valid_count` lanes, or all of them if it is larger."""
    with builder.if_else(builder.icmp_signed(">=", valid_count, I64(LANE_COUNT)), likely=True) as (whole, partial):
        with whole:
            emit_store(builder, address, value)
        with partial:
            source = builder.bitcast(cgutils.alloca_once_value(builder, value), I8.as_pointer())
            cgutils.raw_memcpy(builder, builder.inttoptr(address, I8.as_pointer()), source, valid_count, 4)


def emit_partial_load(builder: ir.IRBuilder, address: ir.Value, valid_count: ir.Value) -> ir.Value:
    """Load the first `valid_count` lanes, or all of them if it is larger. The others are 0."""
    pointer = builder.inttoptr(address, F32_VECTOR.as_pointer())
    flags = emit_lane_flags(builder, valid_count)
    return emit_call(builder, "llvm.masked.load.v16f32.p0", F32_VECTOR, pointer, I32(1), flags, create_constant(0.0))


def emit_code_load(builder: ir.IRBuilder, address: ir.Value) -> ir.Value:
    return builder.sitofp(emit_load(builder, I16_VECTOR, address), F32_VECTOR)


def emit_code_store(builder: ir.IRBuilder, address: ir.Value, value: ir.Value) -> None:
    """Round to the nearest int16. Unlike `fptosi`, this is defined for a NaN."""
    bits = builder.bitcast(builder.fadd(value, create_constant(1.5 * 2**23)), I32_VECTOR)
    emit_store(builder, address, builder.trunc(bits, I16_VECTOR))


def emit_abs(builder: ir.IRBuilder, value: ir.Value) -> ir.Value:
    return emit_call(builder, "llvm.fabs.v16f32", F32_VECTOR, value)


def emit_lane_sum(builder: ir.IRBuilder, value: ir.Value) -> ir.Value:
    return emit_call(builder, "llvm.vector.reduce.fadd.v16f32", F32, F32(0), value, fastmath=("reassoc",))


def emit_lane_max(builder: ir.IRBuilder, value: ir.Value) -> ir.Value:
    return emit_call(builder, "llvm.vector.reduce.fmax.v16f32", F32, value, fastmath=("nnan",))


def emit_atomic_increment(builder: ir.IRBuilder, address: ir.Value) -> ir.Value:
    return builder.atomic_rmw("add", builder.inttoptr(address, I64.as_pointer()), I64(1), "acq_rel")


def emit_atomic_load(builder: ir.IRBuilder, address: ir.Value) -> ir.Value:
    return builder.load_atomic(builder.inttoptr(address, I64.as_pointer()), "acquire", 8)


def emit_atomic_store(builder: ir.IRBuilder, address: ir.Value, value: ir.Value) -> None:
    builder.store_atomic(value, builder.inttoptr(address, I64.as_pointer()), "release", 8)


def emit_compare_exchange(builder: ir.IRBuilder, address: ir.Value, expected: ir.Value, value: ir.Value) -> ir.Value:
    """Store `value` if `address` holds `expected`, and return whether it did."""
    result = builder.cmpxchg(builder.inttoptr(address, I64.as_pointer()), expected, value, "acq_rel", "acquire")
    return builder.extract_value(result, 1)


def define_intrinsic(signature: Any, emit: Callable[..., Any]) -> Any:
    """Return a Numba intrinsic whose code is `emit(builder, *arguments)`."""

    def generate_code(context: Any, builder: ir.IRBuilder, _signature: Any, arguments: Any) -> Any:
        result = emit(builder, *arguments)
        return context.get_dummy_value() if result is None else result

    typers: dict[int, Callable[..., Any]] = {
        0: lambda context: (signature, generate_code),
        1: lambda context, first: (signature, generate_code),
        2: lambda context, first, second: (signature, generate_code),
        3: lambda context, first, second, third: (signature, generate_code),
    }
    return intrinsic(typers[len(signature.args)])


def define_tuple_load(length: int) -> Any:
    """Return an intrinsic that loads `length` int64 values from an address."""
    signature, value_type = types.UniTuple(types.int64, length)(types.int64), ir.ArrayType(I64, length)
    return define_intrinsic(signature, lambda builder, address: emit_load(builder, value_type, address))


@intrinsic
def get_buffer_address(_: Any, buffer_type: Any) -> Any:
    def generate_code(context: Any, builder: ir.IRBuilder, _signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(context.make_array(buffer_type)(context, builder, arguments[0]).data, I64)

    return types.int64(buffer_type), generate_code


def register_kernel(function: FunctionT) -> FunctionT:
    """Make `function` callable from compiled code. It is compiled with its first caller."""
    register_jitable(**COMPILER_OPTIONS)(function)
    return function


def overload_operator(function: Callable[..., Any], emit: Callable[..., Any]) -> None:
    operation = define_intrinsic(vector(vector, vector), emit)

    def apply_operation(left: Any, right: Any) -> Any:
        return operation(left, right)

    @overload(function)
    def select_implementation(left: Any, right: Any) -> Any:
        return apply_operation if left == right == vector else None


int64, float32, void = types.int64, types.float32, types.void
load_vector = define_intrinsic(vector(int64), lambda builder, address: emit_load(builder, F32_VECTOR, address))
load_float = define_intrinsic(float32(int64), lambda builder, address: emit_load(builder, F32, address))
load_integer = define_intrinsic(int64(int64), lambda builder, address: emit_load(builder, I64, address))
store_vector = define_intrinsic(void(int64, vector), emit_store)
store_integer = define_intrinsic(void(int64, int64), emit_store)
store_float = define_intrinsic(void(int64, float32), emit_store)
load_double = define_intrinsic(types.float64(int64), lambda builder, address: emit_load(builder, F64, address))
store_double = define_intrinsic(void(int64, types.float64), emit_store)
broadcast_float = define_intrinsic(vector(float32), emit_broadcast)
compute_fma = define_intrinsic(vector(vector, vector, vector), emit_fma)
compute_max = define_intrinsic(vector(vector, vector), emit_max)
compute_min = define_intrinsic(vector(vector, vector), emit_min)
compute_exp = define_intrinsic(vector(vector), emit_exp)
mask_lanes = define_intrinsic(vector(vector, int64, float32), emit_mask)
mask_range = define_intrinsic(vector(vector, types.UniTuple(int64, 2), float32), emit_range_mask)
is_any_greater = define_intrinsic(types.boolean(vector, vector), emit_any_greater)
prefetch_line = define_intrinsic(void(int64), emit_prefetch)
load_int16 = define_intrinsic(types.int16(int64), lambda builder, address: emit_load(builder, I16, address))
store_int16 = define_intrinsic(void(int64, types.int16), emit_store)
reduce_sum = define_intrinsic(float32(vector), emit_lane_sum)
reduce_max = define_intrinsic(float32(vector), emit_lane_max)
store_lanes = define_intrinsic(void(int64, vector, int64), emit_partial_store)
load_lanes = define_intrinsic(vector(int64, int64), emit_partial_load)
load_codes = define_intrinsic(vector(int64), emit_code_load)
store_codes = define_intrinsic(void(int64, vector), emit_code_store)
compute_abs = define_intrinsic(vector(vector), emit_abs)
yield_core = define_intrinsic(types.int32(), lambda builder: emit_call(builder, "sched_yield", I32))
sleep_microseconds = define_intrinsic(
    types.int32(types.int32), lambda builder, duration: emit_call(builder, "usleep", I32, duration)
)
increment_atomic = define_intrinsic(int64(int64), emit_atomic_increment)
load_atomic = define_intrinsic(int64(int64), emit_atomic_load)
store_atomic = define_intrinsic(void(int64, int64), emit_atomic_store)
compare_exchange = define_intrinsic(types.boolean(int64, int64, int64), emit_compare_exchange)
overload_operator(operator.add, ir.IRBuilder.fadd)
overload_operator(operator.sub, ir.IRBuilder.fsub)
overload_operator(operator.mul, ir.IRBuilder.fmul)
overload_operator(operator.truediv, ir.IRBuilder.fdiv)
