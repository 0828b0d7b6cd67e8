"""A private Petals swarm on loopback, in float32. Prints one JSON object.

Run it with the Python of a Petals environment: python -m benchmarks.peers.petals_swarm DIRECTORY SERVER_COUNT

A request sends 8 positions through all the layers, without the embedding or the output head.
"""

import itertools
import json
import multiprocessing
import os
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

os.environ.update(HF_HUB_OFFLINE="1", HIVEMIND_LOGLEVEL="ERROR", OMP_NUM_THREADS="1", MKL_NUM_THREADS="1")

import hivemind
import psutil
import torch
from petals import AutoDistributedConfig, RemoteSequential
from petals.server.reachability import ReachabilityProtocol
from petals.server.server import Server

from benchmarks.peers.workload import LOAD_DURATION_S, PROMPT_TOKEN_COUNT

# These keep libp2p on loopback: no NAT traversal, relays or public bootstrap nodes.
NETWORK_OPTIONS = dict.fromkeys(("auto_nat", "nat_port_map", "use_relay", "use_auto_relay", "use_ipfs"), False)
NETWORK_OPTIONS |= {"host_maddrs": ["/ip4/127.0.0.1/tcp/0"], "startup_timeout": 120}
DHT_PREFIX = "comparison"
CLIENT_COUNT = 4
THREAD_COUNTS = (4, 8)  # Per client. The better rate is reported.
TIMEOUT_S = 300


def run_server(directory, initial_peers, block_indices, barrier):
    ReachabilityProtocol.attach_to_dht = lambda _dht: None  # It would start a daemon without NETWORK_OPTIONS.
    server = Server(
        converted_model_name_or_path=directory,
        cache_dir=os.path.join(directory, "cache"),
        initial_peers=initial_peers,
        dht_prefix=DHT_PREFIX,
        block_indices=block_indices,
        device="cpu",
        torch_dtype="float32",
        throughput=1.0,  # Otherwise it runs an internet speed test.
        reachable_via_relay=False,
        skip_reachability_check=True,
        **NETWORK_OPTIONS,
    )
    barrier.wait(TIMEOUT_S)
    server.run()


def run_client(directory, initial_peers, connection):
    """For each thread count that arrives on `connection`, run a closed loop and send back its latencies."""
    dht = hivemind.DHT(initial_peers, client_mode=True, start=True, **NETWORK_OPTIONS)
    options = {"initial_peers": initial_peers, "dht_prefix": DHT_PREFIX, "max_backoff": 2, "update_period": 5}
    config = AutoDistributedConfig.from_pretrained(directory, **options)
    layers = RemoteSequential(config, dht=dht)

    @torch.no_grad()
    def send_requests(duration_s):
        times_s = [time.perf_counter()]
        while times_s[-1] < times_s[0] + duration_s:
            layers(torch.randn(1, PROMPT_TOKEN_COUNT, config.hidden_size))
            times_s.append(time.perf_counter())
        return [stop - start for start, stop in itertools.pairwise(times_s)]

    while True:
        thread_count = connection.recv()
        with ThreadPoolExecutor(thread_count) as executor:
            connection.send([*itertools.chain(*executor.map(send_requests, [LOAD_DURATION_S] * thread_count))])


def measure_load(connections, thread_count):
    """Return the requests/s and the median latency in seconds."""
    started_at_s = time.perf_counter()
    for connection in connections:
        connection.send(thread_count)
    if not all(connection.poll(TIMEOUT_S) for connection in connections):
        raise TimeoutError(f"a client did not finish within {TIMEOUT_S} s")
    latencies_s = [latency_s for connection in connections for latency_s in connection.recv()]
    return len(latencies_s) / (time.perf_counter() - started_at_s), statistics.median(latencies_s)


def run_forking(function, *arguments):
    multiprocessing.set_start_method("fork", force=True)  # hivemind needs it, and a spawned process inherits "spawn".
    function(*arguments)


def measure_swarm(directory, server_count):
    context = multiprocessing.get_context("spawn")
    dht = hivemind.DHT(start=True, **NETWORK_OPTIONS)
    initial_peers = [str(address) for address in dht.get_visible_maddrs()]
    layer_count = AutoDistributedConfig.from_pretrained(directory).num_hidden_layers
    barrier = context.Barrier(server_count + 1)
    for start, stop in itertools.pairwise(layer_count * index // server_count for index in range(server_count + 1)):
        context.Process(
            target=run_forking, args=(run_server, directory, initial_peers, f"{start}:{stop}", barrier)
        ).start()
    barrier.wait(TIMEOUT_S)
    connections = []
    for _ in range(CLIENT_COUNT):
        connection, child_connection = context.Pipe()
        context.Process(target=run_forking, args=(run_client, directory, initial_peers, child_connection)).start()
        connections.append(connection)
    measure_load(connections, 1)  # The clients retry until every server is online.
    return {
        "latency_ms": 1000 * measure_load(connections[:1], 1)[1],
        "requests_per_s": max(measure_load(connections, thread_count)[0] for thread_count in THREAD_COUNTS),
    }


def main():
    try:
        print(json.dumps(measure_swarm(sys.argv[1], int(sys.argv[2]))), flush=True)
    finally:
        children = psutil.Process().children(recursive=True)
        for child in filter(psutil.Process.is_running, children):
            child.kill()


if __name__ == "__main__":
    main()
