"""Ways to multiply a few rows by the 30 layers of a SmolLM2-sized model; see journal/model-kernels.md.

The package uses `panels` with one BLAS thread, and `row_major` with several. This script needs only NumPy, and
ran at commit ef83ebc. It prints milliseconds per pass over 425 MB, for each row count.

    OPENBLAS_NUM_THREADS=1 python experiments/kernels/matrix_layouts.py
    OPENBLAS_NUM_THREADS=4 python experiments/kernels/matrix_layouts.py row_major
"""

import functools
import statistics
import sys
import timeit
from concurrent.futures import ThreadPoolExecutor

import numpy as np

SHAPES = [(576, 960), (576, 576), (576, 3072), (1536, 576)] * 30
ROW_COUNTS = (1, 4, 8, 16, 128)
PYTHON_THREAD_COUNT = 4
executor = ThreadPoolExecutor(PYTHON_THREAD_COUNT)


def create_panels(width, matrix):
    return np.ascontiguousarray(matrix.reshape(len(matrix), -1, width).transpose(1, 0, 2))


def multiply_in_threads(rows, parts):
    return list(executor.map(functools.partial(np.matmul, rows), parts))


LAYOUTS = {
    "checkpoint": (np.asfortranarray, np.matmul),
    "row_major": (np.copy, np.matmul),
    "panels_of_32": (functools.partial(create_panels, 32), np.matmul),
    "panels": (functools.partial(create_panels, 64), np.matmul),
    "panels_in_python_threads": (
        lambda matrix: np.array_split(create_panels(64, matrix), PYTHON_THREAD_COUNT),
        multiply_in_threads,
    ),
}


def measure_pass_ms(multiply, matrices, row_count):
    operands = [
        (np.ones((row_count, shape[0]), np.float32), matrix) for shape, matrix in zip(SHAPES, matrices, strict=True)
    ]
    durations_s = timeit.repeat(lambda: [multiply(*pair) for pair in operands], number=1, repeat=5)
    return round(1000 * statistics.median(durations_s))


def main():
    print("rows", *ROW_COUNTS)
    for name in sys.argv[1:] or LAYOUTS:
        convert, multiply = LAYOUTS[name]
        matrices = [convert(np.ones(shape, np.float32)) for shape in SHAPES]
        print(name, *(measure_pass_ms(multiply, matrices, row_count) for row_count in ROW_COUNTS))


if __name__ == "__main__":
    main()
