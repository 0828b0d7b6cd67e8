"""Whether a lower tolerance could tell a float16 KV cache from an honest member's int16 flips.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.float16_cache MODEL_DIRECTORY

It prints the least, the median and the largest ratio of a natural job's score to its tolerance, without the floor. One
member has a float16 cache. The others round some elements of each position the other way; see `flips`.
"""

import argparse
import copy
import json
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.tolerance.flips import force_flips, measure_max_ratio
from benchmarks.tolerance.inputs import Model
from benchmarks.tolerance.members import ATTENTION_NAMES, TransformersBlock


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--job-count", type=int, default=16, help="per block")
    parser.add_argument("--forced-counts", nargs="+", type=int, default=[1, 16, 64])
    arguments = parser.parse_args()
    model, generator, ratios = Model(arguments.model_directory), np.random.default_rng(0), defaultdict(list)
    for block in model.blocks[1:]:
        judge, cheater = copy.copy(block), TransformersBlock(block, model.tensors, ATTENTION_NAMES["float16"])
        judge.manifest = replace(block.manifest, contract=replace(block.manifest.contract, tolerance_floor=1e-9))
        for job in model.create_job_source(block.block_index, "natural", generator)(arguments.job_count):
            outputs = {f"{count} flips": force_flips(model, block, job, count) for count in arguments.forced_counts}
            for name, output in (outputs | {"float16": cheater.run_jobs([job])[0]}).items():
                ratios[name].append(measure_max_ratio(judge, [(job, output)]))
    for name, values in ratios.items():
        quantiles = np.quantile(values, [0, 0.5, 1]).round(2).tolist()
        print(json.dumps({"member": name, "job_count": len(values), "ratios": quantiles}))


if __name__ == "__main__":
    main()
