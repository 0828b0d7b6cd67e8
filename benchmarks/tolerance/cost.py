"""The judge's CPU time and peak working memory on a stand-in's inner block, by job length."""

import argparse
import tempfile
import time
import tracemalloc
from pathlib import Path

import numpy as np

from shardex.audit.judge import estimate_working_memory_bytes, judge_jobs
from shardex.model.checkpoints.packing import pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.standin import STANDIN_SIZES, write_standin
from shardex.trust.identity import Identity


def measure_job(block: Block, token_count: int) -> None:
    states = np.random.default_rng(0).standard_normal(
        (token_count, block.manifest.architecture.hidden_size), np.float32
    )
    job = JobInput(states.tobytes(), token_count, Sampling(temperature=0.0, top_p=1.0, seed=0))
    (output,) = block.replay([job])
    durations_ms = []
    for _ in range(3):
        started_at_s = time.process_time()
        assert not judge_jobs(block, [(job, output)])[0].is_mismatch
        durations_ms.append(round(1000 * (time.process_time() - started_at_s), 1))
    wrong_output = output[:-4] + np.float32(100).tobytes()  # The last position needs every run over the whole job.
    tracemalloc.start()
    assert judge_jobs(block, [(job, wrong_output)])[0].is_mismatch
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    reserved_bytes = estimate_working_memory_bytes(block.manifest, block.block_index, token_count)
    print(f"{token_count=} {durations_ms=} {peak_bytes=} {reserved_bytes=}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=STANDIN_SIZES)
    parser.add_argument("token_counts", type=int, nargs="+")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        write_standin(Path(name), arguments.kind, 0)
        manifest = pack_model(Path(name), "model", Identity.generate()).manifest.content
        block = Block(manifest, 1, read_tensors(read_block_file(Path(name), manifest, 1)))
    for token_count in arguments.token_counts:
        measure_job(block, token_count)


if __name__ == "__main__":
    main()
