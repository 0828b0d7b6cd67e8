"""libtorrent's side of `shardex bench storm`: one process per node on loopback, v2 torrents, tuned settings.

Run it with an interpreter that has libtorrent 2.0.15. A joiner finishes when its files are complete and fsynced.
"""

import argparse
import filecmp
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from pathlib import Path

import libtorrent

MIB = 1 << 20
TIMEOUT_S = 600
DISABLED_FEATURES = ("dht", "lsd", "upnp", "natpmp", "ip_notifier", "incoming_utp", "outgoing_utp")
SETTINGS = {
    **libtorrent.high_performance_seed(),
    **{f"enable_{feature}": False for feature in DISABLED_FEATURES},
    "listen_interfaces": "127.0.0.1:0",
    "outgoing_interfaces": "127.0.0.1",
    "dht_bootstrap_nodes": "",
    "allow_multiple_connections_per_ip": True,
    "in_enc_policy": int(libtorrent.enc_policy.disabled),
    "out_enc_policy": int(libtorrent.enc_policy.disabled),
    "aio_threads": 2,
    "hashing_threads": 2,
    "max_queued_disk_bytes": 100 * MIB,
    "max_allowed_in_request_queue": 4000,
    "max_out_request_queue": 1500,
    "smooth_connects": False,
    "suggest_mode": 0,
    "tick_interval": 100,
}


def write_shards(directory, arguments, create_bytes):
    directory.mkdir(parents=True)
    for index in range(arguments.shards):
        with open(directory / str(index), "wb") as file:
            for _ in range(arguments.shard_bytes // MIB):
                file.write(create_bytes(MIB))
    sync_files(directory)


def sync_files(directory):
    for path in directory.iterdir():
        with open(path, "rb") as file:
            os.fsync(file.fileno())


def create_torrent(directory, piece_size_bytes):
    storage = libtorrent.file_storage()
    libtorrent.add_files(storage, str(directory))
    creator = libtorrent.create_torrent(storage, piece_size_bytes, libtorrent.create_torrent.v2_only)
    libtorrent.set_piece_hashes(creator, str(directory.parent))
    return libtorrent.bencode(creator.generate())


def wait_for_state(handle, state):
    while handle.status(0).state != state:
        time.sleep(0.01)


def run_node(index, root, torrent, arguments, barrier, ports, results):
    is_origin, directory = index == 0, root / str(index) / "shards"
    if arguments.preallocate and not is_origin:
        write_shards(directory, arguments, bytes)
    session = libtorrent.session({**SETTINGS, "upload_rate_limit": arguments.upload_bytes_per_s})
    limited_addresses = libtorrent.ip_filter()  # By default, no limit applies on loopback.
    limited_addresses.add_rule("0.0.0.0", "255.255.255.255", 1 << libtorrent.session.global_peer_class_id)
    session.set_peer_class_filter(limited_addresses)
    parameters = libtorrent.load_torrent_buffer(torrent)
    parameters.save_path = str(directory.parent)
    parameters.flags &= ~(libtorrent.torrent_flags.paused | libtorrent.torrent_flags.auto_managed)
    if is_origin and arguments.joiners > 1:
        parameters.flags |= libtorrent.torrent_flags.super_seeding
    handle, states = session.add_torrent(parameters), libtorrent.torrent_status
    wait_for_state(handle, states.seeding if is_origin else states.downloading)
    ports[index] = session.listen_port()
    barrier.wait(TIMEOUT_S)
    start_s, start_cpu_s = time.monotonic(), time.process_time()
    for port in ports[:index]:
        handle.connect_peer(("127.0.0.1", port))
    wait_for_state(handle, states.seeding)
    received_s = time.monotonic() - start_s
    sync_files(directory)
    durable_s = time.monotonic() - start_s
    barrier.wait(TIMEOUT_S)
    cpu_s = time.process_time() - start_cpu_s
    time.sleep(1.5)  # The upload counter lags.
    results.put((index, received_s, durable_s, cpu_s, handle.status().total_payload_upload))


def run_storm(root, arguments):
    source = root / "0" / "shards"
    write_shards(source, arguments, os.urandom)
    torrent = create_torrent(source, 4 * MIB if arguments.joiners == 1 else MIB)
    node_count = arguments.joiners + 1
    shared = (multiprocessing.Barrier(node_count), multiprocessing.Array("i", node_count), multiprocessing.Queue())
    for index in range(node_count):
        multiprocessing.Process(target=run_node, args=(index, root, torrent, arguments, *shared), daemon=True).start()
    rows = sorted(shared[2].get(timeout=TIMEOUT_S) for _ in range(node_count))
    _, received_s, durable_s, cpu_s, uploaded_bytes = zip(*rows, strict=True)
    for path in source.iterdir():
        if not filecmp.cmp(path, root / str(arguments.joiners) / "shards" / path.name, shallow=False):
            raise ValueError(f"the copy of {path} differs")
    size_bytes = arguments.shards * arguments.shard_bytes
    return {
        "last_s": max(durable_s[1:]),
        "last_before_fsync_s": max(received_s[1:]),
        "median_s": statistics.median(durable_s[1:]),
        "origin_copies": uploaded_bytes[0] / size_bytes,
        "cpu_s_per_gib": sum(cpu_s) * (1 << 30) / (size_bytes * arguments.joiners),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--joiners", type=int, required=True)
    parser.add_argument("--shards", type=int, required=True, help="at least 2")
    parser.add_argument("--shard-bytes", type=int, required=True, help="a multiple of 1 MiB")
    parser.add_argument("--upload-bytes-per-s", type=int, default=0)
    parser.add_argument("--preallocate", action="store_true", help="fill the joiners' files before the timed part")
    parser.add_argument("--data-dir", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.data_dir) as name:
        print(json.dumps({key: round(value, 2) for key, value in run_storm(Path(name), arguments).items()}))


if __name__ == "__main__":
    main()
