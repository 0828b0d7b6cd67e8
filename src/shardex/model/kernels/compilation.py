"""Compiles entry points, and caches their machine code on disk."""

import fcntl
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
from blake3 import blake3
from llvmlite import binding

from shardex.model.kernels.simd import COMPILER_OPTIONS

_SOURCES = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
# Numba's cache key covers a function's file and closure, but not the files of its callees. So each entry point is a
# closure that returns this positive number.
SOURCE_DIGEST = int.from_bytes(blake3(_SOURCES).digest(7)) | 1
_owners: list[object] = []  # Of the machine code.


def compile_entry_point(function: Callable[..., int], argument_types: Any, is_gil_released: bool) -> Callable[..., int]:
    """Return the native function itself, since Numba's dispatcher costs more than a small call."""
    dispatcher = _compile_once(
        numba.njit(argument_types, nogil=is_gil_released, cache=True, **COMPILER_OPTIONS), function
    )
    entry_point: Callable[..., int] = dispatcher.get_overload(argument_types)
    return entry_point


def compile_external_function(function: Callable[..., int]) -> Any:
    """Return a function of int64 values that kernels call by its symbol.

    Numba optimizes a linked function again with each of its transitive callers, which is slow for a large one.
    """
    signature = numba.int64(*[numba.int64] * function.__code__.co_argcount)
    callback = _compile_once(numba.cfunc(signature, cache=True, error_model="numpy", _nrt=False), function)
    binding.add_symbol(f"shardex_{function.__name__}", callback.address)
    return numba.types.ExternalFunction(f"shardex_{function.__name__}", signature)


def _compile_once(decorator: Callable[[Any], Any], function: Callable[..., int]) -> Any:
    """Processes that start together wait for the first to compile, and then read its result."""
    with open(__file__) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        _owners.append(decorator(function))
    return _owners[-1]
