"""Start the prototype or the product, run one load, and print one line of JSON.

    python run.py variant=compiled rate=17 ring=1

The arguments are the fields of `protocol.Options`. Run it with the product's interpreter, with etcd on PATH.
"""

import collections
import contextlib
import ctypes
import dataclasses
import gc
import json
import mmap
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import load
import numpy as np
import protocol
import psutil
import sampling
from control import Peer, Setup

from shardex.model.job import Sampling
from shardex.model.kernels.launch import load_kernels
from shardex.model.reference import ReferenceModel
from shardex.model.standin import write_standin
from shardex.node.memory import raise_heap_thresholds

CHECKED_STREAM_COUNT = 12
_READY = protocol.COUNTER_COUNT - 1
_COUNTER_NAMES = ("turns", "passes", "decode_steps", "prompt_rows", "kernel_ms", "control_ms")


@dataclasses.dataclass
class System:
    ports: list[int]
    pids: dict[str, list[int]]  # By role.
    model_directories: list[Path]
    api_key: str = "none"
    counters: np.ndarray | None = None  # By process, in the order of `pids`.


def create_chains(options):
    """Give every model equally many chains, and the remaining members to the most popular ones."""
    chains, member_count = [], 0
    while True:
        previous_count = member_count
        for model_index in load.rank_models(options.model_count):
            if (stop := member_count + protocol.count_blocks(model_index)) <= options.member_count:
                chains.append(protocol.Chain(model_index, list(range(member_count, stop))))
                member_count = stop
        if member_count == previous_count:
            return chains


def connect_peers(options, chains):
    """Return the ends of loopback TCP connections by (role, index)."""
    peers = collections.defaultdict(list)
    with socket.create_server(("127.0.0.1", 0)) as listener:

        def connect_pair(writer, writer_name, reader, reader_name):
            ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
            for end in ends:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            peers[writer].append(Peer(writer_name, ends[0], False, -1))
            peers[reader].append(Peer(reader_name, ends[1], True, writer[1] if writer[0] == "gateway" else -1))

        for chain_index, chain in enumerate(chains):
            members = [("member", member_id) for member_id in chain.member_ids]
            for writer, reader in zip(members, members[1:], strict=False):  # noqa: RUF007
                connect_pair(writer, "next", reader, "previous")
            if options.ring:
                connect_pair(members[-1], "ring", members[0], "ring")
            for index in range(options.gateway_count):
                connect_pair(("gateway", index), f"first {chain_index}", members[0], f"gateway {index}")
                connect_pair(members[-1], f"gateway {index}", ("gateway", index), f"last {chain_index}")
    return peers


def write_certificates(directory):
    """Return an Ed25519 certificate with its key, which all nodes share here, and its authority."""
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-days", "1"]
    for arguments in (
        "-subj /CN=authority -keyout authority.key -out authority.pem",
        "-subj /CN=node -keyout node.pem -out node.pem -CA authority.pem -CAkey authority.key",
    ):
        subprocess.run(command + arguments.split(), cwd=directory, check=True, capture_output=True)
    return directory / "node.pem", directory / "authority.pem"


def import_roles(variant):
    if variant == "plain":
        from plain import PlainGateway, PlainMember

        return {"member": PlainMember, "gateway": PlainGateway}
    from compiled_gateway import CompiledGateway
    from compiled_member import CompiledMember

    return {"member": CompiledMember, "gateway": CompiledGateway}


def fork_node(role_class, setup, unused_sockets):
    if pid := os.fork():
        return pid
    try:
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
        for each in unused_sockets:
            each.close()
        random.seed()
        node = role_class(setup)
        setup.counters[_READY] = 1
        node.run_loop()
    except ConnectionError:
        pass  # The run has ended, or a neighbour has reported its own fault.
    except BaseException:
        traceback.print_exc()
    os._exit(1)


@contextlib.contextmanager
def start_prototype(options, directory):
    role_classes, chains = import_roles(options.variant), create_chains(options)
    model_directories = [directory / f"standin-{index}" for index in range(options.model_count)]
    for index, model_directory in enumerate(model_directories):
        write_standin(model_directory, "tiny", index)
    (directory / "spool").mkdir()
    shared = (os.urandom(32), model_directories, directory / "spool", *write_certificates(directory))
    peers = connect_peers(options, chains)
    listeners = [socket.create_server(("127.0.0.1", 0), backlog=4096) for _ in range(options.gateway_count)]
    for listener in listeners:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    memory = mmap.mmap(-1, 8 * protocol.COUNTER_COUNT * len(peers))
    counters = np.frombuffer(memory, np.int64).reshape(len(peers), -1)
    system = System([each.getsockname()[1] for each in listeners], {}, model_directories, counters=counters)
    sockets = {peer.socket for ends in peers.values() for peer in ends}
    raise_heap_thresholds()
    gc.collect()
    gc.freeze()  # As in the product's fork server.
    try:
        for row, ((role, index), ends) in enumerate(sorted(peers.items())):
            own_counters = (ctypes.c_int64 * protocol.COUNTER_COUNT).from_buffer(
                memory, 8 * protocol.COUNTER_COUNT * row
            )
            setup = Setup(
                options, index, chains, ends, listeners[index] if role == "gateway" else None, own_counters, *shared
            )
            pid = fork_node(role_classes[role], setup, sockets - {peer.socket for peer in ends})
            system.pids.setdefault(role, []).append(pid)
        for each in sockets:
            each.close()
        deadline_s = time.monotonic() + 30
        while not counters[:, _READY].all():
            if time.monotonic() > deadline_s:
                raise TimeoutError(f"{(counters[:, _READY] == 0).sum()} processes were not ready after 30 s")
            time.sleep(0.05)
        yield system
    finally:
        pids = [pid for pids in system.pids.values() for pid in pids]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)


@contextlib.contextmanager
def start_product(options, directory):
    command = [sys.executable, "-m", "shardex", "up", "--data-dir", directory, "--store", "etcd"]
    command += f"--standin-count {options.model_count} --members {options.member_count}".split()
    command += ["--gateways", str(options.gateway_count)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as launcher:
        try:
            while not (directory / "cluster.json").exists():
                if launcher.poll() is not None:
                    sys.exit(f"shardex up exited with status {launcher.returncode}")
                time.sleep(0.2)
            cluster, pids = json.loads((directory / "cluster.json").read_text()), {}
            for node in cluster["nodes"]:
                if node["role"] in ("member", "gateway"):
                    pids.setdefault(node["role"], []).append(node["pid"])
            children = {child.pid for child in psutil.Process(launcher.pid).children(recursive=True)}
            pids["services"] = list(children.difference(pids["member"], pids["gateway"]))
            paths = {model["name"]: Path(model["directory"]) for model in cluster["models"]}
            ports = [int(url.rpartition(":")[2]) for url in cluster["api_urls"]]
            yield System(ports, pids, [paths[f"standin-{index}"] for index in range(len(paths))], cluster["api_key"])
        finally:
            launcher.terminate()


def read_cpu_ms(pids):
    total_ns = 0
    for pid in pids:
        with contextlib.suppress(OSError):
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{thread_id}/schedstat") as file:
                    total_ns += int(file.read().split()[0])
    return total_ns / 1e6


def read_totals(system):
    totals = {f"{role}_ms": read_cpu_ms(pids) for role, pids in system.pids.items()}
    totals["total_ms"] = sum(totals.values())
    totals["client_ms"] = 1000 * time.process_time()
    times = [each for core, each in enumerate(psutil.cpu_times(True)) if core in os.sched_getaffinity(0)]
    totals["idle_ms"] = 1000 * sum(each.idle + each.iowait for each in times)
    totals["stolen_ms"] = 1000 * sum(each.steal for each in times)
    row = 0
    for role, pids in system.pids.items() if system.counters is not None else ():
        for name, value in zip(_COUNTER_NAMES, system.counters[row : row + len(pids)].sum(0), strict=False):
            totals[f"{role}_{name}"] = value / 1e6 if name.endswith("_ms") else int(value)
        row += len(pids)
    return totals


def count_wrong_streams(streams, model_directories):
    """Check a sample of the streams with the product's unsplit reference model."""
    answered = [stream for stream in streams if stream.token_ids]
    sample = random.Random(0).sample(answered, min(CHECKED_STREAM_COUNT, len(answered)))
    models = {index: ReferenceModel(model_directories[index]) for index in {stream.model_index for stream in sample}}
    wrong_count = sum(
        not models[each.model_index].check_tokens(each.prompt_ids, each.token_ids, Sampling()) for each in sample
    )
    return {"checked_token_count": sum(len(each.token_ids) for each in sample), "wrong_count": wrong_count}


def measure_system(options, directory):
    load_kernels()
    start_system = start_product if options.variant == "product" else start_prototype
    kernel_ranges, started_at_s = sampling.list_compiled_ranges(), time.monotonic()
    with start_system(options, directory) as system:
        result = {"ready_s": time.monotonic() - started_at_s}
        sizes = [psutil.Process(pid).memory_full_info() for pid in system.pids["member"][::14]]
        result["idle_member_pss_mib"] = np.mean([size.pss for size in sizes]) / 2**20
        streams, initial_totals, sampler = load.create_streams(options), {}, sampling.Sampler(directory)
        gc.freeze()

        def start_window():
            if options.profile:
                sampler.start_sampling(options.window_s)
            initial_totals.update(read_totals(system))

        clients = load.run_load(streams, options, system.ports, system.api_key, start_window)
        request_count = round(options.rate * options.window_s)
        result |= {name: (value - initial_totals[name]) / request_count for name, value in read_totals(system).items()}
        if options.profile:
            result["split_percent"] = sampler.summarize_samples(
                system.pids, kernel_ranges, options.variant == "compiled"
            )
    for client in clients:
        client.close()
    return result | load.summarize_streams(streams, options) | count_wrong_streams(streams, system.model_directories)


def main():
    types = {field.name: field.type for field in dataclasses.fields(protocol.Options)}
    changes = {name: types[name](value) for name, value in (argument.split("=") for argument in sys.argv[1:])}
    with tempfile.TemporaryDirectory() as directory:
        result = measure_system(protocol.Options(**changes), Path(directory))
    figures = {
        name: round(float(value), 2) if isinstance(value, float) else value
        for name, value in result.items()
        if value or "count" in name
    }
    print(json.dumps({"time": time.strftime("%H:%M"), "options": " ".join(sys.argv[1:]), **figures}), flush=True)


if __name__ == "__main__":
    main()
