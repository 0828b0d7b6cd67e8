"""Compiles entry points, and caches their machine code on disk."""

import contextlib
import fcntl
import functools
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
from blake3 import blake3
from llvmlite import binding
from numba.core.caching import FunctionCache

from shardex.model.kernels.simd import COMPILER_OPTIONS

logger = logging.getLogger(__name__)

_SOURCES = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
# Numba's cache key covers a function's file and closure, but not the files of its callees. So each entry point is a
# closure that returns this positive number.
SOURCE_DIGEST = int.from_bytes(blake3(_SOURCES).digest(7)) | 1
_owners: list[object] = []  # Of the machine code.


def compile_entry_point(function: Callable[..., int], argument_types: Any, is_gil_released: bool) -> Callable[..., int]:
    """Return the native function itself, since Numba's dispatcher costs more than a small call."""
    create_decorator = functools.partial(numba.njit, argument_types, nogil=is_gil_released, **COMPILER_OPTIONS)
    dispatcher = _compile_once(create_decorator, function)
    entry_point: Callable[..., int] = dispatcher.get_overload(argument_types)
    return entry_point


def compile_external_function(function: Callable[..., int]) -> Any:
    """Return a function of int64 values that kernels call by its symbol.

    Numba optimizes a linked function again with each of its transitive callers, which is slow for a large one.
    """
    signature = numba.int64(*[numba.int64] * function.__code__.co_argcount)
    callback = _compile_once(functools.partial(numba.cfunc, signature, error_model="numpy", _nrt=False), function)
    binding.add_symbol(f"shardex_{function.__name__}", callback.address)
    return numba.types.ExternalFunction(f"shardex_{function.__name__}", signature)


def _compile_once(create_decorator: Callable[..., Any], function: Callable[..., int]) -> Any:
    """Processes that start together wait for the first to compile, and then read its result."""
    with open(__file__) as lock:
        with contextlib.suppress(OSError):  # NFS locks only files that are open for writing.
            fcntl.flock(lock, fcntl.LOCK_EX)
        try:
            _owners.append(create_decorator(cache=True)(function))
        except Exception as error:  # No directory is writable, or a power cut has truncated a pickle.
            logger.warning("compiling without the cache, whose directory NUMBA_CACHE_DIR sets: %r", error)
            with contextlib.suppress(OSError, RuntimeError):
                FunctionCache(function).flush()
            _owners.append(create_decorator(cache=False)(function))
    return _owners[-1]
