"""A co-op that is built by the guides' commands: services at site 0, and `shardex join` at every other site."""

import json
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from benchmarks.home_networks.topology import Site, get_ipv6_address, get_public_address, run_script
from shardex.model.standin import write_standin

COMMAND = [sys.executable, "-m", "shardex"]
SERVICE_HOST = "services.example.org"
API_URL = "http://127.0.0.1:8400"
MODEL_NAME = "standin"
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(condition: Callable[[], Any], timeout_s: float = 180) -> Any:
    deadline_s = time.monotonic() + timeout_s
    while not (result := condition()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"condition={condition} did not hold within timeout_s={timeout_s}")
        time.sleep(0.2)
    return result


def mount_hosts_file(directory: Path) -> Path:
    """Return the file that every site now has as /etc/hosts. Only the isolated mount namespace sees it."""
    (directory / "hosts").touch()
    (directory / "host.conf").write_text("multi on\n")
    run_script([], f"for name in hosts host.conf; do mount --bind {directory}/$name /etc/$name; done")
    return directory / "hosts"


class Cooperative:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        mount_hosts_file(directory).write_text(
            f"{get_public_address(0)} {SERVICE_HOST}\n{get_ipv6_address(0)} {SERVICE_HOST}\n"
        )
        self._run_command("init", "--data-dir=operator", f"--coordinator={SERVICE_HOST}:8401")
        for role, port in (("coordinator", 8401), ("gateway", 8402), ("replica", 8404)):
            # Random weights repeat themselves, so drafts would hide the chain's round trips.
            options = f"--address={SERVICE_HOST}:{port}", f"--output-dir={role}", "--set=drafting=off"
            self._run_operator_command("provision", role, *options)
            self._start_node(role, [*COMMAND, role, f"--data-dir={role}"])
        self._api_key = self._run_operator_command("api-key", "create", "operator", "--admin", "--save").strip()
        wait_until(lambda: "API is serving" in (directory / "gateway.log").read_text())
        self._run_operator_command("grant", "operator", str(10**12))
        write_standin(directory / "model", "tiny", 0)
        self._run_operator_command("publish", "model", f"--name={MODEL_NAME}")

    def start_members(self, sites: list[Site], *options: str) -> list[subprocess.Popen]:
        """They have `join`'s defaults, but for one core each. A public site adds --public-host."""
        invitations = self._run_operator_command("invite", f"--count={len(sites)}").split()
        processes = []
        for site, invitation in zip(sites, invitations, strict=True):
            public = [f"--public-host={site.local_address}"] * (site.kind == "public")
            arguments = "join", invitation, f"--data-dir=member-{site.index}", "--cores=1", *public, *options
            processes.append(self._start_node(f"member-{site.index}", [*site.host, *COMMAND, *arguments]))
        return processes

    def read_member_status(self, site: Site) -> dict[str, str]:
        path = self._directory / f"member-{site.index}" / "status.json"
        return json.loads(path.read_text()) if path.exists() else {"state": "", "network": "", "block": ""}

    def open_url(self, path: str, body: dict[str, Any] | None = None) -> Any:
        headers = {"Authorization": f"Bearer {self._api_key}", "Content-Type": "application/json"}
        return _opener.open(
            urllib.request.Request(API_URL + path, body and json.dumps(body).encode(), headers), None, 120
        )

    def read_metric(self, name: str) -> float:
        with self.open_url("/metrics") as response:
            samples = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())
        return float(samples.get(f"shardex_{name}", "nan"))

    def _run_operator_command(self, *arguments: str) -> str:
        return self._run_command(*arguments, "--cluster=operator/cluster.json")

    def _run_command(self, *arguments: str) -> str:
        return subprocess.check_output([*COMMAND, *arguments], cwd=self._directory, text=True)

    def _start_node(self, name: str, command: list[str]) -> subprocess.Popen:
        with (self._directory / f"{name}.log").open("a") as log:
            return subprocess.Popen(command, cwd=self._directory, stdout=log, stderr=log)
