"""A member in a child process that has kernels for another processor. It imports neither PyTorch nor transformers.

It reads pickled jobs from its parent on stdin, and writes their outputs to stdout.
"""

import contextlib
import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from shardex.model.execution.block import Block
from shardex.model.job import JobInput
from shardex.model.reference import open_model

CPU_FEATURES = {"haswell": "+avx2,+fma,+f16c", "sandybridge": "+avx", "generic": ""}


@contextlib.contextmanager
def start_remote_member(
    directory: Path, block: Block, cpu_name: str
) -> Iterator[Callable[[Sequence[JobInput]], list[bytes]]]:
    command = [sys.executable, __file__, directory, str(len(block.manifest.blocks)), str(block.block_index)]
    command += [block.manifest.contract.wire_dtype, block.manifest.contract.get_kv_dtype()]
    environment = os.environ | {"NUMBA_CPU_NAME": cpu_name, "NUMBA_CPU_FEATURES": CPU_FEATURES[cpu_name]}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as process:

        def replay_jobs(jobs: Sequence[JobInput]) -> list[bytes]:
            pickle.dump(jobs, process.stdin)
            process.stdin.flush()
            return pickle.load(process.stdout)

        yield replay_jobs


def main() -> None:
    directory, block_count, block_index, wire_dtype, kv_dtype = sys.argv[1:]
    manifest, tensors = open_model(Path(directory), int(block_count), wire_dtype, kv_dtype=kv_dtype)
    block = Block(manifest, int(block_index), tensors)
    while sys.stdin.buffer.peek(1):
        pickle.dump(
            [b"".join(block.replay_with_trace(job)) for job in pickle.load(sys.stdin.buffer)], sys.stdout.buffer
        )
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    main()
