"""Array types shared by the model and the audits."""

import contextlib
import contextvars
import mmap
from collections.abc import Callable
from typing import Any, TypeVar, TypeVarTuple, cast

import ml_dtypes
import numpy as np
from numpy.typing import NDArray

ArgumentsT = TypeVarTuple("ArgumentsT")
ResultT = TypeVar("ResultT")

Array = NDArray[Any]
FloatDtype = np.dtype[np.floating[Any]]
# The signature of `np.matmul(left, right, out)`. The judge substitutes a product with noise.
Matmul = Callable[..., Array]

VALUE_DTYPE = np.dtype("<f4")
REFERENCE_DTYPE = np.dtype(np.float64)
BFLOAT16_DTYPE = np.dtype(ml_dtypes.bfloat16)
TOKEN_DTYPE = np.dtype("<u4")
HUGE_PAGE_SIZE_BYTES = 2 << 20
FLOAT32_ROUNDOFF = 2.0**-24

# Overflow is part of the mathematics (see `layer.py`), and hostile input must not raise warnings.
_UNCHECKED_CONTEXT = contextvars.Context()
_UNCHECKED_CONTEXT.run(np.seterr, all="ignore")


def run_unchecked(function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT) -> ResultT:
    """Call `function` as under `np.errstate(all="ignore")`, which costs ten times more with cold caches."""
    return _UNCHECKED_CONTEXT.copy().run(function, *arguments)


def allocate_pages(size_bytes: int) -> Array:
    """Return private, zeroed, page-aligned bytes, which return to the system when the array is dropped."""
    return np.frombuffer(mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE), np.uint8)


def allocate_huge_pages(size_bytes: int) -> Array:
    """Like `allocate_pages`, but the result is whole, aligned huge pages, if the system has any."""
    size_bytes += -size_bytes % HUGE_PAGE_SIZE_BYTES
    pages = allocate_pages(size_bytes + HUGE_PAGE_SIZE_BYTES)
    if hasattr(mmap, "MADV_HUGEPAGE"):
        with contextlib.suppress(OSError):
            _get_mapping(pages).madvise(mmap.MADV_HUGEPAGE)
    return pages[-pages.ctypes.data % HUGE_PAGE_SIZE_BYTES :][:size_bytes]


def release_pages(part: Array) -> None:
    """Free the whole pages inside `part`, a contiguous view of a private anonymous mapping."""
    mapping = _get_mapping(part)
    offset = part.ctypes.data - np.frombuffer(mapping, np.uint8).ctypes.data
    start, stop = offset + -offset % mmap.PAGESIZE, (offset + part.nbytes) // mmap.PAGESIZE * mmap.PAGESIZE
    if start < stop:
        mapping.madvise(mmap.MADV_DONTNEED, start, stop - start)


def _get_mapping(view: Array) -> mmap.mmap:
    owner = view.base
    return _get_mapping(owner) if isinstance(owner, np.ndarray) else cast(mmap.mmap, cast(memoryview, owner).obj)
