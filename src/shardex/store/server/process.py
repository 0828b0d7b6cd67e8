"""Starts the etcd process."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from shardex.errors import InvalidInputError, NotFoundError
from shardex.store.interface import MAX_TRANSACTION_OPERATION_COUNT, MAX_TRANSACTION_SIZE_BYTES
from shardex.store.server import config
from shardex.store.server.config import StoreNodeConfig, join_host_port
from shardex.transport.sockets import WILDCARD_HOSTS, list_listen_addresses

# etcd must not outlive its guard. This program sets PR_SET_PDEATHSIG to SIGKILL, which persists across exec.
_LAUNCHER = """
import ctypes, os, sys
if sys.platform == "linux":
    ctypes.CDLL(None).prctl(1, 9)
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


def find_etcd() -> str:
    """Return the path of etcd, from PATH or from .tools/ in the working directory or the source checkout."""
    directories = [*os.get_exec_path(), Path(".tools").absolute(), Path(__file__).parents[4] / ".tools"]
    if path := shutil.which("etcd", path=os.pathsep.join(map(str, directories))):
        return path
    raise NotFoundError("etcd is not on PATH or in .tools/; install etcd 3.4 or later, or run `make etcd`")


def read_etcd_version() -> tuple[int, int]:
    """Return the major and minor version of the etcd that `start_etcd` runs."""
    path = find_etcd()
    output = subprocess.run(
        [path, "--version"], env=_create_environment(), capture_output=True, text=True, check=False
    ).stdout
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    if not match or (version := (int(match[1]), int(match[2]))) < (3, 4):
        raise InvalidInputError(f"{path} is not etcd 3.4 or later: --version printed {output[:80]!r}")
    # A crash during a defragmentation, which SnapshotBarrier causes, can make these apply a write twice.
    if version == (3, 5) and int(match[3]) < 6:
        raise InvalidInputError(f"{path} is etcd 3.5.{match[3]}, which can corrupt its data; install 3.5.6 or later")
    return version


def get_member_name(index: int) -> str:
    return f"store-{index}"


def create_flags(
    node_config: StoreNodeConfig, config_directory: Path, listen_host: str, quota_bytes: int
) -> dict[str, object]:
    """Return the flags that do not depend on how the node starts."""
    address = node_config.address
    hosts = list_listen_addresses(listen_host)  # etcd listens only on IP addresses.
    if hosts[0] in WILDCARD_HOSTS:
        del hosts[1:]  # In Go, either wildcard covers both families.
    graduated_prefix = "experimental-" if read_etcd_version() < (3, 6) else ""
    flags: dict[str, object] = {
        "name": get_member_name(node_config.index),
        "listen-client-urls": ",".join(f"https://{join_host_port(host, address.client_port)}" for host in hosts),
        "listen-peer-urls": ",".join(f"https://{join_host_port(host, address.peer_port)}" for host in hosts),
        "advertise-client-urls": f"https://{address.client_address}",
        "initial-advertise-peer-urls": address.peer_url,
        "peer-cert-allowed-cn": config.NODE_COMMON_NAME,
        f"{graduated_prefix}peer-skip-client-san-verification": "true",  # A peer's source address may not be its host.
        "enable-grpc-gateway": "false",
        "pre-vote": "true",
        "strict-reconfig-check": "false",  # The guard's check is stricter, and does not wait 5 s.
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "5s",
        "backend-batch-interval": "1s",  # Only the WAL makes a write durable; each batch costs two more fsyncs.
        "snapshot-count": 500,  # etcd keeps 5,000 Raft entries in memory, and up to this many more.
        "quota-backend-bytes": quota_bytes,
        "max-txn-ops": 2 * MAX_TRANSACTION_OPERATION_COUNT,
        "max-request-bytes": MAX_TRANSACTION_SIZE_BYTES + (1 << 20),
        "logger": "zap",
        "log-level": "error",
    }
    for prefix in ("", "peer-"):
        flags[f"{prefix}cert-file"] = flags[f"{prefix}key-file"] = config_directory / config.CERTIFICATE_FILE_NAME
        flags[f"{prefix}trusted-ca-file"] = config_directory / config.AUTHORITY_FILE_NAME
        flags[f"{prefix}client-cert-auth"] = "true"
    return flags


def start_etcd(flags: dict[str, object]) -> subprocess.Popen[bytes]:
    """Start etcd, which is killed when the calling thread ends."""
    command = [find_etcd(), *(f"--{name}={value}" for name, value in flags.items())]
    launcher = [sys.executable, "-IS", "-c", _LAUNCHER, str(os.getpid())]
    return subprocess.Popen([*launcher, *command], env=_create_environment())


def _create_environment() -> dict[str, str]:
    """etcd would take its flags from ETCD_* variables, and reach its peers through a proxy."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith("ETCD_") and not name.lower().endswith("_proxy")
    }
    environment.setdefault("GOMAXPROCS", "4")  # On a large machine, Go's idle threads otherwise spin for work.
    if os.uname().machine == "aarch64":
        environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # Required by etcd 3.4.
    return environment
