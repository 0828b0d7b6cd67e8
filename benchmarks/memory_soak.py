"""Start a local co-op, keep it under a steady load, and print the mean memory of each role over time.

Example: python -m benchmarks.memory_soak --rate 100 -- --standin-count 3 --members 45 --gateways 2 --store etcd

Arguments after `--` go to `shardex up`. PSS divides shared pages among the processes that map them, so it moves
when other programs start or a forked member copies a page. Anonymous RSS is the heap alone.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from tests.support import COMMAND, run_up_command

REPORT_INTERVAL_MINUTES = 3


def measure_memory_mib(nodes):
    """Return the mean (PSS, anonymous RSS) by role. A store node or coordinator includes its child process."""
    sizes = defaultdict(list)
    for node in nodes:
        parent = psutil.Process(node.pid)
        processes = [parent] if node.role == "member" else [parent, *parent.children()]
        usages = [process.memory_full_info() for process in processes]
        sizes[node.role].append([sum(usage.pss for usage in usages), sum(usage.rss - usage.shared for usage in usages)])
    return {
        role: [statistics.mean(column) / 2**20 for column in zip(*rows, strict=True)] for role, rows in sizes.items()
    }


def print_samples(samples):
    """Print the mean of the last minute's samples, because a single one includes the buffers of running requests."""
    for role in samples[0]:
        pss_mib, anonymous_mib = map(statistics.mean, zip(*(sample[role] for sample in samples), strict=True))
        print(f"{role} {pss_mib:.1f} ({anonymous_mib:.1f})", end="  ")
    print(flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", default="100", help="`short` requests per second.")
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("up_arguments", nargs="*")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_up_command(Path(directory), *arguments.up_arguments) as cluster,
    ):
        command = [*COMMAND, "bench", "inference", "--cluster", cluster.cluster_path, "--json", "--workload", "short"]
        command += ["--rate", arguments.rate, "--duration-s", str(60 * arguments.minutes), "--check-fraction", "0.01"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
            started_at_s = time.monotonic()
            print("minute: role, mean PSS in MiB (anonymous RSS)")
            for minute in range(REPORT_INTERVAL_MINUTES, arguments.minutes + 1, REPORT_INTERVAL_MINUTES):
                samples = []
                for offset_s in range(-60, 0, 10):
                    time.sleep(max(0, started_at_s + 60 * minute + offset_s - time.monotonic()))
                    samples.append(measure_memory_mib(cluster.description.nodes))
                print(f"{minute:3}: ", end="")
                print_samples(samples)
            report = json.load(load.stdout)
    print(
        f"{report['on_time_share']:.2%} on time; {report['wrong_honest_chain_count']} wrong answers",
        report["error_counts"],
    )


if __name__ == "__main__":
    main()
