"""Times a whole model of gpt-oss-20b's shape, with random weights, on four members over emulated home links.

    OPENBLAS_NUM_THREADS=1 unshare --net python -m benchmarks.experts_coop

It needs root, 40 GB of disk and 30 GB of memory. All nodes share the process's cores, so each request starts only when
the checks of the previous one have ended.
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path

import aiohttp

from benchmarks.experts import write_model
from benchmarks.real_size.time_streams import run_case, wait_for_checks
from benchmarks.speculation.links import REMOTE_HOST, Links, start_links
from shardex.cluster.local import LocalClusterOptions, start_local_cluster

LAYER_COUNT, VOCABULARY_SIZE = 24, 201_088
CHECK_TIMEOUT_S = 600


async def measure_coop(directory: Path, links: Links, cases: list[str]) -> None:
    write_model(path := directory / "model.gguf", "gpt-oss-20b", LAYER_COUNT, VOCABULARY_SIZE)
    settings = {"listen_host": "0.0.0.0", "advertised_host": REMOTE_HOST, "max_cores": len(os.sched_getaffinity(0))}
    settings |= {"first_token_deadline_s": 600, "token_interval_s": 5, "drafting": "off", "lockstep_batches": False}
    options = LocalClusterOptions(directory / "coop", (str(path),), member_count=4, node_settings=settings)
    started_at_s = time.monotonic()
    async with start_local_cluster(options) as cluster:
        print(f"serving after {time.monotonic() - started_at_s:.0f} s", flush=True)
        description, timeout = cluster.description, aiohttp.ClientTimeout()
        headers = {"Authorization": f"Bearer {description.admin_key}"}
        links.set_conditions(round_trip_ms=40, mbit_per_s=20)
        async with aiohttp.ClientSession(description.api_urls[0], headers=headers, timeout=timeout) as session:
            for case in cases:
                await wait_for_checks(session, CHECK_TIMEOUT_S)
                await run_case(session, str(path), case)
            await wait_for_checks(session, CHECK_TIMEOUT_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", default=["1:24:24"] * 4 + ["1:1155:8"], help="STREAMS:PROMPT:OUTPUT")
    arguments = parser.parse_args()
    with start_links() as links, tempfile.TemporaryDirectory() as name:
        asyncio.run(measure_coop(Path(name), links, arguments.cases))


if __name__ == "__main__":
    main()
