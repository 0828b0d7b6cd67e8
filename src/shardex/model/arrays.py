"""Array types shared by the model and the audits."""

import contextvars
from collections.abc import Callable
from typing import Any, TypeVar, TypeVarTuple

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
TOKEN_DTYPE = np.dtype("<u4")
FLOAT32_ROUNDOFF = 2.0**-24
_COMPLEX_DTYPES: dict[int, np.dtype[Any]] = {4: np.dtype(np.complex64), 8: np.dtype(np.complex128)}

# Overflow is part of the mathematics (see `Layer.compute_state`), and hostile input must not raise warnings.
_UNCHECKED_CONTEXT = contextvars.Context()
_UNCHECKED_CONTEXT.run(np.seterr, all="ignore")


def run_unchecked(function: Callable[[*ArgumentsT], ResultT], *arguments: *ArgumentsT) -> ResultT:
    """Call `function` as under `np.errstate(all="ignore")`, which costs ten times more with cold caches."""
    return _UNCHECKED_CONTEXT.copy().run(function, *arguments)


def get_complex_dtype(dtype: FloatDtype) -> np.dtype[np.complexfloating[Any, Any]]:
    return _COMPLEX_DTYPES[dtype.itemsize]
