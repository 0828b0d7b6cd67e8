"""The commands of docs/operator-guide.md and docs/volunteer-guide.md, with loopback ports in place of machines."""

import contextlib
import json
import os
import pty
import re
import select
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import pytest
from cryptography import x509

from shardex.cli import roles
from shardex.cluster.processes import PortAllocator
from shardex.model.standin import write_standin
from shardex.node.config import load_config
from shardex.node.directory import NodeDirectory
from tests.store.etcd_cluster import find_free_ports, require_etcd
from tests.support import COMMAND, run_shardex, start_shardex

VOLUNTEER_GUIDE = Path(__file__).parents[2] / "docs" / "volunteer-guide.md"


def read_url(url, api_key=""):
    """HTTPS trusts TEST_AUTHORITY_FILE, with the strict checks of Python 3.13."""
    context = ssl.create_default_context(cafile=os.environ.get("TEST_AUTHORITY_FILE"))
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    handlers = (urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {api_key}"})
    with urllib.request.build_opener(*handlers).open(request, timeout=60) as response:
        return response.read().decode()


def poll_until(condition):
    deadline_s = time.monotonic() + 120
    while time.monotonic() < deadline_s:
        with contextlib.suppress(OSError):
            if condition():
                return
        time.sleep(0.2)
    raise TimeoutError(f"condition={condition} did not become true")


@contextlib.contextmanager
def run_in_terminal(*arguments):
    """Yield the process and a function that returns its output since the previous call."""
    parent_descriptor, child_descriptor = pty.openpty()
    environment = {**os.environ, "TERM": "xterm", "COLUMNS": "150"}
    with subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=child_descriptor, env=environment) as process:

        def read_output():
            is_readable = select.select([parent_descriptor], [], [], 0)[0]
            return os.read(parent_descriptor, 1 << 16).decode(errors="replace") if is_readable else ""

        try:
            yield process, read_output
        finally:
            process.kill()
            os.close(parent_descriptor)
            os.close(child_descriptor)


def start_trusted_nodes(processes, directory, allocator):
    """Return the --cluster option, the API's URL and each role's metrics URL."""
    operator = directory / "operator"
    cluster = ("--cluster", operator / "cluster.json")

    def allocate_address(port_count=1):
        return f"127.0.0.1:{allocator.allocate_port(count=port_count)}"

    run_shardex("store", "init", "--output-dir", operator, *(f"--node={allocate_address(3)}" for _ in range(3)))
    coordinators = [allocate_address(), allocate_address()]
    assert "etcd://" in run_shardex("init", "--data-dir", operator, *(f"--coordinator={each}" for each in coordinators))
    for index in range(3):
        arguments = ("--config-dir", operator / f"store-{index}", "--data-dir", directory / f"store-{index}")
        processes.enter_context(start_shardex("store", "run", *arguments))
    api_address = allocate_address()
    services = [("coordinator", "--address", address) for address in coordinators]
    services += [("replica", "--address", allocate_address(2))]
    services += [
        ("gateway", "--address", allocate_address(2), "--api-address", api_address.replace("127.0.0.1", "0.0.0.0"))
    ]
    metrics_urls = []
    for index, (role, *arguments) in enumerate(services):
        run_shardex("provision", role, *cluster, *arguments, "--output-dir", directory / "staging")
        data_directory = (directory / "staging").rename(directory / f"service-{index}")
        port = allocator.allocate_port()
        processes.enter_context(start_shardex(role, "--data-dir", data_directory, "--set", f"metrics_port={port}"))
        metrics_urls.append(f"http://127.0.0.1:{port}/metrics")
    poll_until(lambda: read_url(f"https://{api_address}/healthz"))
    poll_until(lambda: len(json.loads(run_shardex("service", "list", *cluster, "--json"))["data"]) == len(services))
    return cluster, f"https://{api_address}", metrics_urls


def test_cooperative_is_built_by_commands_alone(tmp_path, monkeypatch):
    monkeypatch.setenv("TEST_AUTHORITY_FILE", str(tmp_path / "operator" / "api-authority.pem"))
    require_etcd()
    allocator = PortAllocator()
    with contextlib.ExitStack() as processes:
        cluster, api_url, metrics_urls = start_trusted_nodes(processes, tmp_path, allocator)
        run_shardex("api-key", "create", "operator", "--admin", "--save", *cluster)
        api_key = run_shardex("api-key", "create", "alice", "--save", *cluster).strip()
        run_shardex("grant", "alice", "1000000", *cluster)

        volunteer_invitation, *invitations = run_shardex(
            "invite", "--count", "4", "--credit", "50000", *cluster
        ).split()
        volunteer = ("--data-dir", tmp_path / ".shardex")
        metrics_port = allocator.allocate_port()
        metrics_urls.append(f"http://127.0.0.1:{metrics_port}/metrics")
        join = ("join", volunteer_invitation, "--memory", "1GiB", "--set", f"metrics_port={metrics_port}")
        volunteer_process, read_display = processes.enter_context(run_in_terminal(*join, *volunteer))
        poll_until(lambda: "idle: the co-op has no published model" in read_display())
        assert "already been used" in run_shardex(*join[:2], "--data-dir", tmp_path / "second", expected_status=1)
        (tmp_path / "invitations").write_text("\n".join(invitations))
        processes.enter_context(start_shardex("join-many", tmp_path / "invitations", "--data-dir", tmp_path / "group"))

        publisher_invitation = run_shardex("invite", "--role", "publisher", *cluster).strip()
        run_shardex("publisher-key", "enrol", publisher_invitation, "--data-dir", tmp_path / "publisher")
        write_standin(tmp_path / "model", "tiny", 0)
        run_shardex("publish", tmp_path / "model", "--name", "example", "--cluster", tmp_path / "publisher")
        poll_until(lambda: "of example, which has blocks 0 to 3" in read_display())
        models_url = f"{api_url}/v1/models"  # The gateway may learn of the model after the member does.
        poll_until(lambda: any(model["is_servable"] for model in json.loads(read_url(models_url, api_key))["data"]))
        run_shardex("chat", "Hello", "--max-tokens", "4", *cluster)
        poll_until(lambda: "1 since start, 1 in total" in read_display())
        assert all("shardex_lease_remaining_seconds" in read_url(url) for url in metrics_urls)

        member_key = json.loads(run_shardex("api-key", "claim", *volunteer, "--json"))["api_key"]
        monkeypatch.setenv("TEST_AUTHORITY_FILE", str(authority_path := tmp_path / ".shardex" / "api-authority.pem"))
        root = x509.load_pem_x509_certificate(authority_path.read_bytes())
        assert root.extensions.get_extension_for_class(x509.NameConstraints).critical
        poll_until(lambda: json.loads(read_url(f"{api_url}/v1/balance", member_key))["pending_credit"] > 0)
        member_cluster = ("--cluster", tmp_path / ".shardex" / "cluster.json")
        assert json.loads(run_shardex("balance", *member_cluster, "--json"))["pending_credit"] > 0
        run_shardex("fetch", "example", "--output-dir", tmp_path / "fetched", *member_cluster)
        assert (tmp_path / "fetched" / "config.json").exists()
        status = json.loads(run_shardex("status", *volunteer, "--json"))
        assert (status["state"], status["job_count"], status["warning"]) == ("active", 1, "")
        assert status["network"].startswith("links directly with most peers")
        assert json.loads(run_shardex("balance", *member_cluster, "--json"))["balance"] == 50000
        (example,) = re.findall(r"```python\n(.*?)```", VOLUNTEER_GUIDE.read_text(), re.DOTALL)
        with subprocess.Popen([*COMMAND, "proxy", *member_cluster, "--port", "0"], stdout=subprocess.PIPE) as proxy:
            try:
                example = example.replace("http://127.0.0.1:8420", proxy.stdout.readline().split()[-1].decode())
                subprocess.run([sys.executable, "-c", example], check=True)
            finally:
                proxy.terminate()
        poll_until(lambda: json.loads(read_url(f"{api_url}/v1/balance", member_key))["spent_credit"] > 0)
        assert "of example" in status["block"]
        run_shardex("api-key", "delete", api_key, *cluster)
        assert "alice" not in run_shardex("api-key", "list", *cluster)

        (publisher,) = json.loads(run_shardex("publisher-key", "list", *cluster, "--json"))["data"]
        run_shardex("revoke", "--signer", publisher["signer_id"], *cluster)
        poll_until(lambda: "idle: the co-op has no published model" in read_display())
        volunteer_process.send_signal(signal.SIGINT)
        poll_until(lambda: read_display() == "" and volunteer_process.poll() == 0)
        assert "stopped: start it with" in run_shardex("status", *volunteer)


@pytest.mark.parametrize(
    ("moved_names", "expected_urls"), [("a", ["http://b.invalid", "https://a.invalid"]), ("ab", ["https://a.invalid"])]
)
def test_provisioning_a_gateway_again_replaces_its_api_url(tmp_path, moved_names, expected_urls):
    run_shardex("init", "--data-dir", tmp_path / "operator", "--coordinator", "127.0.0.1:8401")
    cluster_path = tmp_path / "operator" / "cluster.json"
    moves = [(name, "https://a.invalid") for name in moved_names]
    for name, api_url in [("a", "http://a.invalid"), ("b", "http://b.invalid"), *moves]:
        options = ("--address", "127.0.0.1:8402", "--set", f"api_url={api_url}", "--output-dir", tmp_path / name)
        run_shardex("provision", "gateway", "--cluster", cluster_path, *options)
    assert json.loads(cluster_path.read_text())["api_urls"] == expected_urls


def test_provisioning_a_gateway_for_https_deletes_its_plain_http_url(tmp_path):
    run_shardex("init", "--data-dir", tmp_path / "operator", "--coordinator", "127.0.0.1:8401")
    cluster_path = tmp_path / "operator" / "cluster.json"
    arguments = ("provision", "gateway", "--cluster", cluster_path, "--output-dir", tmp_path / "gateway")
    arguments += ("--address", "a.invalid:8402", "--api-address", "0.0.0.0:8400")
    run_shardex(*arguments)
    # At commit 1cf7ee6, this configuration served plain HTTP.
    cluster_path.write_text(cluster_path.read_text().replace("https://", "http://"))
    run_shardex(*arguments)
    assert json.loads(cluster_path.read_text())["api_urls"] == ["https://a.invalid:8400"]
    assert "api_plain_http" in run_shardex(*arguments, "--set", "api_url=http://a.invalid", expected_status=1)
    assert not load_config(tmp_path / "gateway").api_url


def test_grant_without_an_admin_key_names_the_missing_field(tmp_path):
    (tmp_path / "cluster.json").write_text('{"api_key": "sx-key"}')
    assert "has no admin_key" in run_shardex("grant", "alice", 1, "--cluster", tmp_path, expected_status=1)


def test_member_restored_from_its_key_accepts_no_connection(tmp_path):
    run_shardex("init", "--data-dir", tmp_path / "operator", "--coordinator", f"127.0.0.1:{find_free_ports(1)[0]}")
    invitation = run_shardex("invite", "--cluster", tmp_path / "operator")
    directory = NodeDirectory(tmp_path / "member")
    directory.create()
    directory.load_or_create_identity()
    with start_shardex("join", invitation, "--data-dir", directory.path):
        poll_until(directory.lock_path.exists)
    assert load_config(directory.path).outbound_only


def test_join_replaces_only_the_options_that_are_given(tmp_path, monkeypatch):
    run_shardex("init", "--data-dir", tmp_path / "operator", "--coordinator", "127.0.0.1:8401")
    invitation = run_shardex("invite", "--cluster", tmp_path / "operator")
    monkeypatch.setattr(roles, "run_node", lambda *_: None)
    for options, expected in [
        ({"invitation": invitation, "public_host": "a.invalid"}, ("a.invalid", 8410, 8411)),
        ({"port": 9000}, ("a.invalid", 9000, 9001)),
        ({"public_host": "b.invalid"}, ("b.invalid", 9000, 9001)),
    ]:
        roles.join_cooperative(data_directory=tmp_path / "member", **options)
        config = load_config(tmp_path / "member")
        assert (config.advertised_host, config.listen_port, config.swarm_port) == expected


def test_provisioning_another_host_into_one_directory_needs_move(tmp_path):
    run_shardex("init", "--data-dir", tmp_path, "--coordinator", "127.0.0.1:8401")
    arguments = ("provision", "replica", "--cluster", tmp_path, "--output-dir", tmp_path / "replica", "--address")
    run_shardex(*arguments, "a.invalid:8404")
    assert "--move" in run_shardex(*arguments, "b.invalid:8404", expected_status=1)
    assert load_config(tmp_path / "replica").advertised_host == "a.invalid"
    run_shardex(*arguments, "b.invalid:8404", "--move")


def test_join_options_override_the_environment(tmp_path, monkeypatch):
    run_shardex("init", "--data-dir", tmp_path, "--coordinator", "127.0.0.1:8401")
    configs = []
    monkeypatch.setattr(roles, "run_node", lambda config, *_: configs.append(config))
    monkeypatch.setenv("SHARDEX_NODE_MEMBER_NICENESS", "19")
    invitation = run_shardex("invite", "--cluster", tmp_path).strip()
    roles.join_cooperative(invitation, tmp_path / "member", assignments=["member_niceness=15"])
    assert [config.member_niceness for config in configs] == [15]
