"""Start a local co-op, run `shardex bench inference` phases on it, and print one line of figures per phase.

Example: python benchmarks/inference.py short:2000:60 short:4000:30 -- --standin-count 40 --members 750 --gateways 8

A phase is WORKLOAD:RATE:DURATION_S, optionally followed by :kill or :pause, which stops a tenth of the members
halfway through it, or by :one-holder, which pauses all but one holder of a block of the most requested model.
With :slow, a tenth of the members run only a third of the time from then on, and with :slow-gateway, one gateway does.
With :surge, the least requested model gets half of all requests from halfway through the phase.
RATE and DURATION_S may list consecutive segments, as in short:2000+6000+2000:10+30+10.
A RATE such as 3x is a multiple of the on-time rate of the last phase that had one segment and no fault.
Arguments after `--` go to `shardex up`.
"""

import argparse
import asyncio
import collections
import itertools
import json
import operator
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import msgspec
import psutil
from schedules import create_schedule, format_surge

from shardex.cluster.description import read_cluster_file
from shardex.testing.load import create_accounts
from shardex.testing.workloads import WARM_UP_DURATION_S

START_DELAY_S = 8.0  # For the load generator to start its processes.
SHARDEX = [sys.executable, "-m", "shardex"]
RECOVERED_ON_TIME_SHARE = 0.99
THROTTLE_PERIOD_S = 0.1  # That of a cgroup's CPU quota.
FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "one-holder": signal.SIGSTOP}


def fetch_json(cluster, path):
    headers = {"Authorization": f"Bearer {cluster['admin_key']}"}
    with urllib.request.urlopen(urllib.request.Request(cluster["api_urls"][0] + path, None, headers)) as response:
        return json.load(response)


def count_events(cluster):
    """Return the gateways' failovers, refusals, and times of first tokens and hops so far, by metric name."""
    counts = collections.Counter()
    for url in cluster["api_urls"]:
        with urllib.request.urlopen(url + "/metrics") as response:
            text = response.read().decode()
            pattern = r"^shardex_((?:failovers|refusals|first_token|slow_first|hop_)\w*)_total (\S+)"
            counts.update({name: round(float(value)) for name, value in re.findall(pattern, text, re.MULTILINE)})
    return counts


def list_gateway_cpu_s(cluster):
    return [sum(psutil.Process(node["pid"]).cpu_times()[:2]) for node in cluster["nodes"] if node["role"] == "gateway"]


def measure_memory(cluster):
    """Return the mean PSS in MiB by role."""
    sizes = {}
    for node in cluster["nodes"]:
        if psutil.pid_exists(node["pid"]):
            sizes.setdefault(node["role"], []).append(psutil.Process(node["pid"]).memory_full_info().pss / 2**20)
    return {role: round(sum(values) / len(values), 1) for role, values in sizes.items()}


def fetch_holders(cluster):
    """Return the PIDs of the serving members by model name and block index."""
    pids = {node["id"]: node["pid"] for node in cluster["nodes"]}
    holders = collections.defaultdict(set)
    for member in fetch_json(cluster, "/v1/members")["data"]:
        if member["state"] == "active":
            holders[member["model"], member["block_index"]].add(pids[member["id"]])
    return holders


def select_failed_pids(cluster, fault, holders, request_counts):
    if fault == "one-holder":
        return sorted(holders[max(request_counts, key=request_counts.get), 1])[1:]
    if fault == "slow-gateway":
        return [next(node["pid"] for node in cluster["nodes"] if node["role"] == "gateway")]
    member_pids = [node["pid"] for node in cluster["nodes"] if node["role"] == "member"]
    return random.sample(member_pids, len(member_pids) // 10)


def format_coverage(holders, failed_pids, request_counts):
    """Return the shares of the requests whose model has a block with no remaining holder, and with one."""
    shares = collections.Counter()
    for name, request_count in request_counts.items():
        holder_count = min(len(pids.difference(failed_pids)) for key, pids in holders.items() if key[0] == name)
        shares[holder_count] += request_count / request_counts.total()
    return f"load left with no holder {shares[0]:.1%} and with one {shares[1]:.1%}, "


def resolve_rates(phase, reference_per_s):
    return re.sub(r"([0-9.]+)x", lambda match: f"{float(match[1]) * reference_per_s:.0f}", phase)


def send_signal(pids, signal_number):
    for pid in filter(psutil.pid_exists, pids):
        os.kill(pid, signal_number)


def throttle_processes(pids, end_s):
    """Let them run for a third of each THROTTLE_PERIOD_S, until the Unix time `end_s`."""
    while time.time() < end_s:
        send_signal(pids, signal.SIGSTOP)
        time.sleep(2 / 3 * THROTTLE_PERIOD_S)
        send_signal(pids, signal.SIGCONT)
        time.sleep(THROTTLE_PERIOD_S / 3)


def run_phase(cluster_path, cluster, phase, bench_arguments):
    fault = [name for name in phase.split(":")[3:] if name != "surge"]
    schedule = create_schedule(phase, len(cluster["models"]))
    request_counts = collections.Counter(cluster["models"][each.model_index]["name"] for each in schedule.arrivals)
    trace_path = cluster_path.with_name("trace.jsonl")
    trace_path.write_bytes(msgspec.json.Encoder().encode_lines(schedule.arrivals))
    command = [*SHARDEX, "bench", "inference", "--cluster", cluster_path, "--json", *bench_arguments]
    start_at_s = time.time() + START_DELAY_S + (WARM_UP_DURATION_S if "--steady" in bench_arguments else 0)
    command += ["--trace", trace_path, "--start-at-s", str(start_at_s)]
    holders = fetch_holders(cluster)
    failed_pids = select_failed_pids(cluster, fault[0], holders, request_counts) if fault else []
    started_at_s, cpu_times = time.monotonic(), psutil.cpu_times()
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        if fault:
            time.sleep(max(0.0, start_at_s + schedule.duration_s / 2 - time.time()))
            if fault[0] in FAULT_SIGNALS:
                send_signal(failed_pids, FAULT_SIGNALS[fault[0]])
            else:
                throttle_processes(failed_pids, start_at_s + schedule.duration_s)
        output, errors = process.communicate()
    if not output:
        sys.exit(errors.decode())
    report = json.loads(output)
    elapsed_s = time.monotonic() - started_at_s
    # The cores that a VM's host gave to other tenants while they had work to do.
    report["stolen_core_count"] = (psutil.cpu_times().steal - cpu_times.steal) / elapsed_s
    # This includes page faults that wait for the host to supply memory.
    report["kernel_core_count"] = (psutil.cpu_times().system - cpu_times.system) / elapsed_s
    report["coverage"] = format_coverage(holders, failed_pids, request_counts) if fault else ""
    report["surge"] = (
        format_surge(schedule, [second["miss_counts"] for second in report["series"]]) if schedule.surge else ""
    )
    send_signal(failed_pids, signal.SIGCONT)
    return report


def format_segments(phase, report):
    """Return the on-time rate of each segment of a phase, or nothing if it has only one."""
    ends_s = list(itertools.accumulate(map(float, phase.split(":")[2].split("+"))))
    figures = []
    for start_s, end_s in itertools.pairwise([0, *ends_s]):
        seconds = report["series"][int(start_s) : int(end_s)]
        on_time_count = sum(second["on_time_count"] for second in seconds)
        admitted_count = sum(second["offered_count"] - second["refused_count"] for second in seconds)
        figures.append(
            f"{on_time_count / len(seconds):.1f}/s ({on_time_count / max(1, admitted_count):.2%} of admitted)"
        )
    return f"by segment {' + '.join(figures)}, " if len(figures) > 1 else ""


def format_recovery(phase, report):
    """Return the time from the start of the last segment until every later second is on time."""
    *earlier_durations_s, last_duration_s = map(float, phase.split(":")[2].split("+"))
    if not earlier_durations_s:
        return ""
    seconds = report["series"][int(sum(earlier_durations_s)) :]
    degraded_ends_s = [
        end_s
        for end_s, second in enumerate(seconds, 1)
        if second["on_time_count"] < RECOVERED_ON_TIME_SHARE * second["offered_count"]
    ]
    recovery_s = max(degraded_ends_s, default=0)
    return f"recovered after {recovery_s} s, " if recovery_s < last_duration_s else "not recovered, "


def format_report(phase, report):
    cpu_ms = " ".join(f"{role} {value:.2f}" for role, value in report["cpu_ms_per_request"].items())
    memory_mib = " ".join(
        f"{role} {memory['peak_node_mib']:.0f}/{memory['peak_total_mib']:.0f}"
        + ("" if memory["growth"] is None else f" {memory['growth']:+.1%}")
        for role, memory in report["memory"].items()
    )
    oldest_check = "unknown" if report["oldest_check_s"] is None else f"{report['oldest_check_s']:.1f} s"
    reasons = ", ".join(report["unsustained_reasons"])
    return (
        f"{phase}: on time {report['on_time_per_s']:.0f}/s ({report['on_time_share']:.2%}, "
        f"strict {report.get('strict_on_time_share', float('nan')):.2%}), "
        f"{format_segments(phase, report)}{format_recovery(phase, report)}{report['coverage']}{report['surge']}"
        f"warm-up misses {report['warm_up_miss_count']} of {report['warm_up_count']}, "
        f"tokens received {report['token_share']:.0%}, "
        f"late {report['late_count']}, refused {report['refused_count']}, failed {report['failed_count']}, "
        f"wrong from honest chains {report['wrong_honest_chain_count']} of {report['checked_count']}; "
        f"first token p50 {report['first_token_ms'].get('p50')} p99 {report['first_token_ms'].get('p99')} ms; "
        f"latency p50 {report['latency_ms'].get('p50')} ms; "
        f"refusal p50 {report['refusal_ms'].get('p50')} p99 {report['refusal_ms'].get('p99')} ms; "
        f"send delay p99 {report['send_delay_ms'].get('p99')} ms; CPU ms {cpu_ms}; "
        f"client CPU ms per offered request {report['client_cpu_ms_per_request']:.2f}; "
        f"stolen cores {report['stolen_core_count']:.1f}; kernel cores {report['kernel_core_count']:.1f}; "
        f"oldest check {oldest_check}; peak PSS MiB (node/total) and growth {memory_mib}; "
        f"{f'not sustained: {reasons}' if reasons else 'sustained'}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("phases", nargs="+")
    parser.add_argument("--check-fraction", default="1")
    parser.add_argument("--accounts", type=int, default=500)
    parser.add_argument("--steady", action="store_true", help="Start with open streams, and close the last ones.")
    parser.add_argument("--series", action="store_true", help="Print the on-time and offered counts of every second.")
    parser.add_argument(
        "--client-cores", type=int, default=0, help="Reserve this many cores for the load generator; 0 shares all."
    )
    separator_index = [*sys.argv, "--"].index("--")
    arguments = parser.parse_args(sys.argv[1:separator_index])
    with tempfile.TemporaryDirectory() as directory:
        cluster_path = Path(directory, "cluster.json")
        command = [*SHARDEX, "up", "--data-dir", directory, *sys.argv[separator_index + 1 :]]
        started_at_s = time.monotonic()
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[arguments.client_cores :])
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            os.sched_setaffinity(0, cores[: arguments.client_cores] or cores)
            try:
                while not cluster_path.exists():
                    if launcher.poll() is not None:
                        sys.exit(f"shardex up exited with status {launcher.returncode}")
                    time.sleep(0.2)
                cluster = json.loads(cluster_path.read_text())
                print(f"ready in {time.monotonic() - started_at_s:.0f} s; idle PSS MiB {measure_memory(cluster)}")
                asyncio.run(create_accounts(cluster_path, read_cluster_file(cluster_path), arguments.accounts))
                bench_arguments = ["--check-fraction", arguments.check_fraction, "--accounts", str(arguments.accounts)]
                bench_arguments += ["--steady"] * arguments.steady
                reference_per_s = 0.0
                for relative_phase in arguments.phases:
                    phase = resolve_rates(relative_phase, reference_per_s)
                    event_counts, cpu_times_s = count_events(cluster), list_gateway_cpu_s(cluster)
                    report = run_phase(cluster_path, cluster, phase, bench_arguments)
                    print(format_report(phase, report), report["error_counts"] or "")
                    cpu_times_s = [
                        round(each, 1) for each in map(operator.sub, list_gateway_cpu_s(cluster), cpu_times_s)
                    ]
                    print(f"{dict(count_events(cluster) - event_counts)}; gateway CPU s {cpu_times_s}", flush=True)
                    if "+" not in phase and phase.count(":") == 2:
                        reference_per_s = report["on_time_per_s"]
                    if arguments.series:
                        print(*("{on_time_count}/{offered_count}".format(**second) for second in report["series"]))
                print(f"PSS MiB {measure_memory(cluster)}; audits {fetch_json(cluster, '/v1/audits')}")
                convicted_ids = {
                    member["id"]
                    for member in fetch_json(cluster, "/v1/members")["data"]
                    if member["state"] == "convicted"
                }
                cheater_ids = {node["id"] for node in cluster["nodes"] if node["behavior"]}
                print(
                    f"convicted {len(convicted_ids & cheater_ids)} of {len(cheater_ids)} cheaters "
                    f"and {len(convicted_ids - cheater_ids)} honest members"
                )
            finally:
                launcher.terminate()


if __name__ == "__main__":
    main()
