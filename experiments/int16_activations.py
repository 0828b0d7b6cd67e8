"""What a contract with int16 activations would cost in detection. See journal/int16-activations.md.

    OPENBLAS_NUM_THREADS=1 PYTHONPATH=. python experiments/int16_activations.py MODEL_DIRECTORY --job-count 4

It ran at ebde0c0b. The reference implementation rounds the input of every product with weights, except at position 0,
and the noisy runs add flip noise to it. Each cheat saves work, and starts at position 1.
"""

import argparse
import json
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.tolerance.inputs import Model
from shardex.audit.judge import BIAS_SIGNS, TOLERANCE_FACTOR, find_outliers
from shardex.audit.score import compute_token_scores
from shardex.model.execution.drift import Drift, NoisyMatmul
from shardex.model.execution.kv_rounding import FLIP_SHARE
from shardex.model.execution.matrix import Matrix

FLOORS = {"float32": 5e-4, "int16": 1e-3}  # By the activations' format.


def round_rows(rows, bit_count, drift=None):
    groups = rows.reshape(len(rows), -1, 32)
    steps = np.maximum(np.abs(groups).max(-1, keepdims=True) / (2 ** (bit_count - 1) - 1), 1e-30)
    codes = np.rint(groups / steps) + (FLIP_SHARE * drift.draw_uniform(groups.shape) if drift else 0)
    return (codes * steps).reshape(rows.shape)


def drop_smallest(rows, share):
    return rows * (np.abs(rows) >= np.quantile(np.abs(rows), share, axis=1, keepdims=True))


def list_cheats(block):
    """Return, by name, the matrices that a cheat concerns and what it does to their inputs."""
    layers = block._layers
    middle = layers[len(layers) // 2]
    matrices = [each for layer in layers for each in (layer.query, layer.key, layer.value, layer.output, *layer.mlp)]
    return {
        "honest": ([], None),
        "int16 everywhere": (matrices, lambda rows: round_rows(rows, 16)),
        "int8 everywhere": (matrices, lambda rows: round_rows(rows, 8)),
        "int8 in one MLP": (middle.mlp, lambda rows: round_rows(rows, 8)),
        "int8 in one down projection": ([middle.mlp.down], lambda rows: round_rows(rows, 8)),
        "int8 in one output projection": ([middle.output], lambda rows: round_rows(rows, 8)),
        "int8 in one query projection": ([middle.query], lambda rows: round_rows(rows, 8)),
        "smallest 10% of one MLP's activations dropped": ([middle.mlp.down], lambda rows: drop_smallest(rows, 0.1)),
        "one MLP skipped": ([middle.mlp.down], np.zeros_like),
    }


def run_block(block, states, contract, matmul=np.matmul, cheat=([], None)):
    multiply_rows = Matrix.multiply_rows

    def multiply_altered_rows(matrix, rows, matmul):
        rows = rows.copy()
        if matrix in cheat[0]:
            rows[1:] = cheat[1](rows[1:])
        elif contract == "int16":
            rows[1:] = round_rows(rows[1:], 16, getattr(matmul, "drift", None))
        if rows.dtype == np.float32 and matmul is np.matmul:
            return matrix._multiply_in_kernels(rows)[:, : matrix.output_size]
        return multiply_rows(matrix, rows, matmul)

    Matrix.multiply_rows = multiply_altered_rows
    try:
        return block.compute_reference(states, matmul)
    finally:
        Matrix.multiply_rows = multiply_rows


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--job-count", type=int, default=4, help="per block")
    parser.add_argument("--token-count", type=int, default=27)
    arguments = parser.parse_args()
    model, generator = Model(arguments.model_directory), np.random.default_rng(0)
    convictions, median_tolerances = defaultdict(list), defaultdict(list)
    for block in model.blocks:
        for job in model._create_natural_jobs(
            block.block_index, [arguments.token_count] * arguments.job_count, generator
        ):
            states = block.embed_input(job.payload)
            for contract, floor in FLOORS.items():
                reference = run_block(block, states.astype(np.float64), contract)
                drift, tolerances = Drift(block.manifest.contract.drift_bound, job.payload), floor
                for sign in BIAS_SIGNS:
                    noisy = run_block(block, states, contract, NoisyMatmul(drift, sign))
                    scores = compute_token_scores(noisy, reference, states)
                    tolerances = np.maximum(tolerances, TOLERANCE_FACTOR * scores)
                median_tolerances[contract].append(float(np.median(tolerances)))
                for name, cheat in list_cheats(block).items():
                    scores = compute_token_scores(run_block(block, states, contract, cheat=cheat), reference, states)
                    convictions[name, contract].append(bool(find_outliers(scores, tolerances).any()))
    print(json.dumps({"tolerance": {key: np.median(each) for key, each in median_tolerances.items()}}))
    for name in list_cheats(block):
        counts = {contract: sum(convictions[name, contract]) for contract in FLOORS}
        print(json.dumps({"cheat": name, "job_count": len(convictions[name, "int16"])} | counts))


if __name__ == "__main__":
    main()
