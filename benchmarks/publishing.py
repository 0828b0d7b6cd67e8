"""Times publishing a synthetic Llama model, against libtorrent's creation of a v2 torrent of the same files.

    python benchmarks/publishing.py --directory /dev/shm/model --size-gib 30 [--libtorrent-python VENV/bin/python]
    python benchmarks/publishing.py --directory /dev/shm/model --size-gib 4 --co-op-directory /dev/shm/co-op

The first form measures checking, hashing and signing. The second also runs `shardex publish` and `shardex fetch`
against a local co-op. The model is written first, unless `--directory` exists, and is left in place.
"""

import argparse
import asyncio
import json
import math
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.model.checkpoints.checkpoint import INDEX_FILE_NAME, WEIGHTS_FILE_NAME
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.checkpoints.safetensors_format import encode_header
from shardex.model.layout import get_tensor_shapes
from shardex.model.standin import write_standin

# The layers of Llama 3 8B, which take 416 MiB each in bfloat16.
SIZES = {"hidden_size": 4096, "intermediate_size": 14336, "num_attention_heads": 32, "num_key_value_heads": 8}
LAYER_SIZE_GIB = 416 / 1024
LAYERS_PER_FILE = 4
PACK_SCRIPT = """
import sys, pathlib
from shardex.model.checkpoints.packing import pack_model
from shardex.trust.identity import Identity
pack_model(pathlib.Path(sys.argv[1]), "model", Identity.generate())
"""
TORRENT_SCRIPT = """
import sys, os, libtorrent
files = libtorrent.file_storage()
libtorrent.add_files(files, sys.argv[1])
torrent = libtorrent.create_torrent(files, 4 << 20, libtorrent.create_torrent.v2_only)
libtorrent.set_piece_hashes(torrent, os.path.dirname(sys.argv[1]))
libtorrent.bencode(torrent.generate())
"""


def write_model(directory: Path, size_gib: float) -> None:
    write_standin(directory, "tiny", 0)
    (directory / WEIGHTS_FILE_NAME).unlink()
    layer_count = max(4, math.ceil(size_gib / LAYER_SIZE_GIB))
    config = json.loads((directory / "config.json").read_text())
    config |= SIZES | {"num_hidden_layers": layer_count, "dtype": "bfloat16", "shardex_block_count": None}
    (directory / "config.json").write_text(json.dumps(config))
    architecture = read_config(directory).architecture
    generator = np.random.default_rng(0)
    # Every tensor is another window of these finite values, so no two chunks are equal.
    values = generator.integers(1 << 16, size=1 << 27, dtype=np.uint16) & np.uint16(0xBDFF)
    weight_map = {}
    for start in range(0, layer_count, LAYERS_PER_FILE):
        shapes = get_tensor_shapes(architecture, range(start, min(start + LAYERS_PER_FILE, layer_count)))
        file_name = f"model-{start:05}.safetensors"
        weight_map |= dict.fromkeys(shapes, file_name)
        with (directory / file_name).open("wb") as file:
            file.write(encode_header({name: ("BF16", shape) for name, shape in shapes.items()}))
            for shape in shapes.values():
                file.write(values[generator.integers(1 << 26) :][: math.prod(shape)].data)
    (directory / INDEX_FILE_NAME).write_text(json.dumps({"metadata": {}, "weight_map": weight_map}))


def measure_command(label: str, command: list[object], size_bytes: int) -> None:
    """Print the wall time, start-up included, and the CPU time and peak RSS of the process."""
    started_at_s = time.monotonic()
    process = subprocess.Popen([str(part) for part in command], stdout=subprocess.DEVNULL)
    # ru_maxrss would include this process's own peak, which a child inherits.
    peak_rss_kib = 0
    while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
        if match := re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text()):
            peak_rss_kib = int(match[1])
        time.sleep(0.02)
    duration_s = time.monotonic() - started_at_s
    _, status, usage = result
    if status:
        sys.exit(f"{label} failed with wait status {status}")
    print(
        f"{label}: {duration_s:.1f} s, {size_bytes / duration_s / 1e9:.2f} GB/s, "
        f"{usage.ru_utime + usage.ru_stime:.1f} CPU s, {peak_rss_kib / 1024:.0f} MiB peak RSS",
        flush=True,
    )


async def measure_commands(directory: Path, co_op_directory: Path, size_bytes: int, is_fetched: bool) -> None:
    commands = [["publish", directory, "--name", "model"]]
    if is_fetched:
        commands.append(["fetch", "model", "--output-dir", co_op_directory / "fetched"])
    try:
        async with start_local_cluster(LocalClusterOptions(co_op_directory, standin_count=0)) as cluster:
            for name, *options in commands:
                command = [sys.executable, "-m", "shardex", name, *options, "--cluster", cluster.cluster_path]
                await asyncio.to_thread(measure_command, f"shardex {name}", command, size_bytes)
    finally:
        shutil.rmtree(co_op_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--size-gib", type=float, default=30)
    parser.add_argument("--libtorrent-python", type=Path)
    parser.add_argument("--co-op-directory", type=Path, help="must not exist; it is deleted after each repeat")
    parser.add_argument("--no-fetch", action="store_true", help="fetching needs twice the model's size")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    if not directory.exists():
        write_model(directory, arguments.size_gib)
    size_bytes = sum(path.stat().st_size for path in directory.iterdir())
    print(f"{size_bytes / 2**30:.2f} GiB, {len(os.sched_getaffinity(0))} cores")
    for _ in range(arguments.repeats):
        measure_command("hash and sign", [sys.executable, "-c", PACK_SCRIPT, directory], size_bytes)
        if arguments.libtorrent_python:
            measure_command("libtorrent", [arguments.libtorrent_python, "-c", TORRENT_SCRIPT, directory], size_bytes)
        if arguments.co_op_directory:
            arguments.co_op_directory.mkdir()
            asyncio.run(measure_commands(directory, arguments.co_op_directory, size_bytes, not arguments.no_fetch))


if __name__ == "__main__":
    main()
