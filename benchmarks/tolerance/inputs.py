"""Natural and hostile inputs of a block."""

import numpy as np

from shardex.model.arrays import REFERENCE_DTYPE, Array, run_unchecked
from shardex.model.block import Block


def compute_last_updates(block: Block, sequences: Array) -> Array:
    """Return the float64 update of the last position of each sequence."""
    sequence_count, length, hidden_size = sequences.shape
    segments = [(block.create_cache(length, REFERENCE_DTYPE), length, 1) for _ in range(sequence_count)]
    return run_unchecked(block.stack.run, sequences.reshape(-1, hidden_size), segments, np.matmul) - sequences[:, -1]


def search_zero_update(block: Block, initial_rows: Array, iteration_count: int = 20) -> Array:
    """Return rows, of the norms of `initial_rows`, whose last update is near 0 (Levenberg-Marquardt).

    The score is relative to the update, so this makes the score of honest rounding as large as possible.
    """
    norms = np.linalg.norm(initial_rows.astype(np.float64), axis=-1, keepdims=True)

    def project_rows(parameters: Array) -> Array:
        sequences = parameters.reshape(-1, *initial_rows.shape)
        return sequences * norms / np.linalg.norm(sequences, axis=-1, keepdims=True)

    parameters = initial_rows.astype(np.float64).ravel()
    step = 1e-7 * norms.min()
    for _ in range(iteration_count):
        (update,) = compute_last_updates(block, project_rows(parameters))
        if np.linalg.norm(update) < 1e-8 * norms[-1]:
            break
        displaced = project_rows(parameters + step * np.eye(len(parameters)))
        jacobian = (compute_last_updates(block, displaced) - update) / step
        eigenvalues, basis = np.linalg.eigh(jacobian.T @ jacobian)
        dampings = eigenvalues[-1] * np.logspace(-12, 1, 27)[:, None]
        candidates = project_rows(parameters - (update @ basis / (eigenvalues + dampings)) @ (jacobian @ basis).T)
        parameters = candidates[np.linalg.norm(compute_last_updates(block, candidates), axis=-1).argmin()].ravel()
    return project_rows(parameters)[0].astype(np.float32)
