"""Scenarios that run in namespaces of their own, as `python -m tests.networks.scenarios NAME DIRECTORY`."""

import asyncio
import subprocess
import sys
from pathlib import Path

from benchmarks.home_networks.cooperative import COMMAND, Cooperative, mount_hosts_file, wait_until
from benchmarks.home_networks.topology import Internet, enter_isolation, get_public_address, restart_router
from shardex.store.connect import load_store_credentials, open_store
from shardex.store.server.config import StoreNodeAddress
from shardex.store.server.provisioning import create_store_cluster


def start_upnp(site):
    return subprocess.Popen([*site.router, sys.executable, "-m", "benchmarks.home_networks.upnp_router"])


def count_mappings(site):
    return subprocess.check_output([*site.router, "nft", "list", "chain", "inet", "router", "mappings"]).count(
        b"dnat ip"
    )


def check_port_mapping(directory):
    internet = Internet(lambda *_: 0.02)
    mapped, opted_out, without_upnp = (
        internet.add_site("random"),
        internet.add_site("random", True),
        internet.add_site("random"),
    )
    unforwarded = internet.add_site("preserving")
    internet.start()
    upnp, _ = start_upnp(mapped), start_upnp(opted_out)
    cooperative = Cooperative(directory)
    member, _ = cooperative.start_members([mapped, without_upnp])
    cooperative.start_members([opted_out], "--no-port-mapping")
    cooperative.start_members([unforwarded], f"--public-host={get_public_address(unforwarded.index)}")

    def wait_for_status(site, *texts):
        wait_until(lambda: all(text in cooperative.read_member_status(site)["network"] for text in texts), 90)

    wait_for_status(mapped, f"every peer can connect, at {get_public_address(mapped.index)}:", "UPnP has mapped")
    wait_for_status(without_upnp, "the router changes ports", "no router offers UPnP")
    wait_for_status(opted_out, "most peers, over IPv6;", "add `--port-mapping`")
    wait_for_status(unforwarded, "most peers, over IPv4;", "allow TCP ports 8410 and 8411")
    assert (count_mappings(mapped), count_mappings(opted_out)) == (2, 0)

    upnp.kill()
    restart_router(mapped, 2, 1)
    start_upnp(mapped)
    wait_for_status(mapped, f"every peer can connect, at {get_public_address(mapped.index, 2)}:")
    assert count_mappings(mapped) == 2
    member.terminate()
    assert member.wait(90) == 0
    assert count_mappings(mapped) == 0


def check_moved_store_node(directory):
    internet = Internet(lambda *_: 0.001)
    sites = [internet.add_site("public") for _ in range(3)]
    internet.start()
    (hosts_path := mount_hosts_file(directory)).write_text(
        "".join(f"{each.local_address} {each.index}.example.org\n" for each in sites)
    )
    cluster = create_store_cluster(
        directory, [StoreNodeAddress(f"{each.index}.example.org", 2379, 2380, 2381) for each in sites]
    )

    def start_node(index, name):
        options = f"--config-dir={cluster.config_directories[index]}", f"--data-dir={directory}/data-{index}"
        with (directory / name).open("w") as log:
            return subprocess.Popen([*sites[index].host, *COMMAND, "store", "run", *options], stderr=log)

    def wait_for_node(name):
        wait_until(lambda: "store node is serving" in (directory / name).read_text())

    def move_first_node_and_stop_second():
        nodes[0].terminate()
        nodes[0].wait()
        restart_router(sites[0]._replace(router=sites[0].host), 2, 1)
        hosts_path.write_text(hosts_path.read_text().replace(sites[0].local_address, get_public_address(1, 2)))
        start_node(0, "moved.log")
        wait_for_node("moved.log")
        nodes[1].terminate()
        nodes[1].wait()

    async def write_before_and_after():
        store = open_store(cluster.url, load_store_credentials(directory), timeout_s=12)
        assert not await store.find_unresponsive_nodes(12)
        await asyncio.to_thread(move_first_node_and_stop_second)
        assert await store.transact({}, {"key": b""})
        await store.close()

    nodes = [start_node(index, f"{index}.log") for index in range(3)]
    for index in range(3):
        wait_for_node(f"{index}.log")
    asyncio.run(write_before_and_after())


if __name__ == "__main__":
    enter_isolation()
    globals()[sys.argv[1]](Path(sys.argv[2]))
