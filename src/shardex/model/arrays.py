"""Array types shared by the model and the audits."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
FloatDtype = np.dtype[np.floating[Any]]
# The signature of `np.matmul(left, right, out)`. The judge substitutes a product with noise.
Matmul = Callable[..., Array]

VALUE_DTYPE = np.dtype("<f4")
REFERENCE_DTYPE = np.dtype(np.float64)
TOKEN_DTYPE = np.dtype("<u4")
FLOAT32_ROUNDOFF = 2.0**-24
