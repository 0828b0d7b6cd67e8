"""Scenarios that run in namespaces of their own, as `python -m tests.networks.scenarios NAME DIRECTORY`."""

import subprocess
import sys
from pathlib import Path

from benchmarks.home_networks.cooperative import Cooperative, wait_until
from benchmarks.home_networks.topology import Internet, enter_isolation, get_public_address, restart_router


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


if __name__ == "__main__":
    enter_isolation()
    globals()[sys.argv[1]](Path(sys.argv[2]))
