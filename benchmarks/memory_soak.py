"""Start a local co-op, keep it under a steady load, and print the mean memory of each role over time.

Example: python -m benchmarks.memory_soak --rate 100 -- --standin-count 3 --members 45 --gateways 2 --store etcd

Arguments after `--` go to `shardex up`. PSS divides shared pages among the processes that map them, so it moves
when other programs start or a forked member copies a page. Anonymous RSS is the heap alone.
"""

import argparse
import json
import math
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from tests.support import COMMAND, run_up_command

REPORT_INTERVAL_MINUTES = 3
# RSS moves by several MiB with each archive round (5 s) and heap trim (30 s), so this divides neither period.
SAMPLE_INTERVAL_S = 0.7


def list_processes(node):
    """A store node or coordinator includes its child process."""
    parent = psutil.Process(node.pid)
    return [parent] if node.role == "member" else [parent, *parent.children()]


def compute_role_means_mib(nodes, sizes_bytes):
    sizes_by_role = defaultdict(list)
    for node, size_bytes in zip(nodes, sizes_bytes, strict=True):
        sizes_by_role[node.role].append(size_bytes / 2**20)
    return {role: statistics.mean(sizes_mib) for role, sizes_mib in sizes_by_role.items()}


def measure_pss_mib(nodes):
    sizes_bytes = [sum(process.memory_full_info().pss for process in list_processes(node)) for node in nodes]
    return compute_role_means_mib(nodes, sizes_bytes)


def measure_anonymous_mib(nodes, until_s):
    """Return the mean anonymous RSS by role, from now to the monotonic time `until_s`."""
    processes = list(map(list_processes, nodes))
    samples = []
    while not samples or time.monotonic() < until_s:
        usages = [[process.memory_info() for process in group] for group in processes]
        samples.append([sum(usage.rss - usage.shared for usage in group) for group in usages])
        time.sleep(SAMPLE_INTERVAL_S)
    return compute_role_means_mib(nodes, map(statistics.mean, zip(*samples, strict=True)))


def print_interval(minute_means, pss_mib):
    for role, role_pss_mib in pss_mib.items():
        print(f"{role} {role_pss_mib:.1f} ({statistics.mean(means[role] for means in minute_means):.1f})", end="  ")
    print(flush=True)


def print_slopes(minute_means):
    """Print the least-squares slope of each role's anonymous RSS, and its standard error."""
    minutes = range(len(minute_means))
    for role in minute_means[0]:
        sizes_mib = [means[role] for means in minute_means]
        slope, intercept = statistics.linear_regression(minutes, sizes_mib)
        squared_error = sum((sizes_mib[minute] - intercept - slope * minute) ** 2 for minute in minutes)
        variance = squared_error / (len(minutes) - 2) / (len(minutes) * statistics.pvariance(minutes))
        print(f"{role} {slope:+.3f} ({math.sqrt(variance):.3f})", end="  ")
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
            nodes, minute_means = cluster.description.nodes, []
            print(f"minute: role, PSS in MiB (anonymous RSS, mean of {REPORT_INTERVAL_MINUTES} minutes)")
            for minute in range(1, arguments.minutes + 1):
                minute_means.append(measure_anonymous_mib(nodes, started_at_s + 60 * minute))
                if minute % REPORT_INTERVAL_MINUTES == 0:
                    print(f"{minute:3}: ", end="")
                    print_interval(minute_means[-REPORT_INTERVAL_MINUTES:], measure_pss_mib(nodes))
            if len(second_half := minute_means[arguments.minutes // 2 :]) > 2:
                print("second half: role, growth of anonymous RSS in MiB per minute (standard error)")
                print_slopes(second_half)
            report = json.load(load.stdout)
    print(
        f"{report['on_time_share']:.2%} on time; {report['wrong_honest_chain_count']} wrong answers",
        report["error_counts"],
    )


if __name__ == "__main__":
    main()
