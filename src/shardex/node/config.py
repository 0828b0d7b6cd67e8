"""A node's configuration. Flags override SHARDEX_NODE_* variables, which override config.toml."""

import difflib
import functools
import ipaddress
import json
import os
import re
import shutil
import sys
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from shardex.errors import InvalidInputError
from shardex.files import read_text_file, write_atomically
from shardex.node.resources import measure_core_count, measure_memory_bytes
from shardex.transport.messages import NodeAddress
from shardex.transport.sockets import WILDCARD_HOSTS
from shardex.trust.identity import Role

GATEWAY_DRAIN_TIMEOUT_S = 1800.0  # A stream of a large model lasts ten minutes. deploy/shardex@.service waits longer.
MEMBER_DRAIN_TIMEOUT_S = 60.0  # Launchers wait longer than this before SIGKILL.
CONFIG_FILE_NAME = "config.toml"
ENVIRONMENT_PREFIX = "SHARDEX_NODE_"
REMOVED_KEYS = ("cell", "charge_screens")  # Earlier releases saved them in files, where they are ignored.
RUNTIME_MEMORY_BYTES = 320 << 20  # The interpreter, the compiled kernels, their workspace and a file being loaded.
# The estimate of a check includes the workspace, and its block has been loaded before the rest is allocated.
CHECK_RUNTIME_MEMORY_BYTES = 256 << 20
WEIGHT_SHARE_OF_MEMORY = 2 / 3  # Of a member's usable memory. Jobs use whatever the weights leave.
_SIZE_PATTERN = re.compile(r"(\d+(?:\.\d+)?) ?(?:([KMGT])(i?))?B?")
_API_URL_PATTERN = re.compile(r"https?://[^/\s]+(/\S*)?")
_get_machine_memory_bytes = functools.cache(measure_memory_bytes)  # Each job asks.

Port = Annotated[int, Meta(ge=0, le=65535)]
PositiveInt = Annotated[int, Meta(gt=0)]


class NodeConfig(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """See docs/configuration.md. A limit of None means no limit."""

    role: Role
    coordinators: tuple[str, ...] = ()  # HOST:PORT of the coordinators to contact first.
    store_url: str = ""  # Trusted roles only.
    listen_host: str = "127.0.0.1"
    listen_port: Port = 0  # 0 selects a free port.
    swarm_port: Port = 0  # Shard transfers use a second port.
    advertised_host: str = ""  # The host that peers dial; defaults to `listen_host`.
    site: Annotated[str, Meta(max_length=253)] = ""  # Services only. Defaults to the advertised host.
    outbound_only: bool = False
    nat_traversal: bool = True  # Members and publishers only; see docs/networks.md.
    port_mapping: bool = True  # An `outbound_only` member behind NAT asks its router to forward two ports.
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    metrics_host: str = "127.0.0.1"
    metrics_port: Port | None = None

    max_memory_bytes: PositiveInt | None = None
    max_job_memory_bytes: PositiveInt | None = None  # KV caches and queued steps.
    max_spool_bytes: PositiveInt = 8 << 30  # Evidence on disk, at members and gateways.
    max_cores: Annotated[int, Meta(ge=1, le=1024)] | None = None  # By default, all of the machine or cgroup.
    member_niceness: Annotated[int, Meta(ge=0, le=19)] = 10  # Other programs get 90% of a contended core.
    # Runs a chain's streams as one or two batches: up to twice as fast for 16-bit weights if its members share their
    # cores, and `up` then sets it. It leaves separate machines idle. See journal/shared-machine-batches.md.
    lockstep_batches: bool = False
    max_disk_bytes: PositiveInt | None = None
    max_upload_bytes_per_s: PositiveInt | None = None
    max_download_bytes_per_s: PositiveInt | None = None

    # Gateways only.
    api_host: str = "127.0.0.1"
    api_port: Port = 8400
    api_max_open_requests_per_account: PositiveInt = 2048
    api_max_keyless_connections_per_address: PositiveInt = 256
    api_certificate_file: str = ""  # A certificate chain and its private key in PEM; see `uses_api_tls`.
    api_plain_http: bool = False  # Exposes keys and prompts, so set it only behind a proxy that terminates TLS.
    api_url: str = ""  # The URL that clients use; see `get_api_url`.
    # Relaying every edge hides members' addresses from one another, but costs the gateway every activation.
    # Turn it on only where members cannot reach one another. See journal/direct-or-relayed.md.
    relay_all_edges: bool = False
    min_prefix_multiplication_count: PositiveInt = 2 * 10**10  # A cheaper prefix is computed again.
    drafting: Literal["off", "lookup", "all"] = "all"  # "all" also runs the draft models that publishers name.
    # A request is refused unless token `i` is predicted within `first_token_deadline_s + i * token_interval_s`.
    first_token_deadline_s: Annotated[float, Meta(ge=0.5, le=sys.float_info.max)] = 2.0
    token_interval_s: Annotated[float, Meta(ge=0.1, le=sys.float_info.max)] = 0.2

    # Replicas only. It replaces `max_memory_bytes` as the limit of a check that runs alone.
    max_check_memory_bytes: PositiveInt | None = None

    # Coordinators only. Refunds need the receipts of pending credit, which settles within about a day.
    receipt_retention_days: Annotated[float, Meta(ge=2, le=1e6)] = 7.0

    # Members only, for tests and demonstrations.
    drift: Annotated[float, Meta(ge=0.0, lt=1.0)] = 0.0
    behavior: str = ""

    def __post_init__(self) -> None:
        for coordinator in self.coordinators:
            parse_address(coordinator, "coordinators")
        if self.get_advertised_host() in WILDCARD_HOSTS:
            raise InvalidInputError(
                f"listen_host={self.listen_host} requires advertised_host, the host that peers dial"
            )
        if self.api_url and not _API_URL_PATTERN.fullmatch(self.api_url):
            raise InvalidInputError(f"api_url={self.api_url!r} is not a URL such as https://a.example.org")

    def measure_member_disk_bytes(self, data_directory: Path) -> int:
        """Return the quota of a member's cache, which is also what it offers to placement."""
        return self.max_disk_bytes or shutil.disk_usage(data_directory).total // 2

    def get_memory_limit_bytes(self) -> int:
        """By default a member, which shares a volunteer's machine, takes half of the memory, and a service 3/4."""
        return self.max_memory_bytes or _get_machine_memory_bytes() * (2 if self.role == Role.MEMBER else 3) // 4

    def get_usable_memory_bytes(self) -> int:
        return max(0, self.get_memory_limit_bytes() - RUNTIME_MEMORY_BYTES)

    def get_check_memory_limit_bytes(self) -> int:
        return max(0, (self.max_check_memory_bytes or self.get_memory_limit_bytes()) - CHECK_RUNTIME_MEMORY_BYTES)

    def get_core_count(self) -> int:
        return self.max_cores or measure_core_count()

    def get_job_memory_limit_bytes(self, weight_bytes: int) -> int:
        return compute_job_memory_limit_bytes(self.get_usable_memory_bytes(), weight_bytes, self.max_job_memory_bytes)

    def get_advertised_host(self) -> str:
        return self.advertised_host or self.listen_host

    @property
    def uses_api_tls(self) -> bool:
        """Without `api_certificate_file`, the certificate is the one that `shardex provision` issued."""
        return bool(self.api_certificate_file) or not (self.api_plain_http or _is_loopback(self.api_host))

    def get_api_url(self) -> str:
        if api_url := self.api_url.rstrip("/"):
            return api_url
        scheme = "https" if self.uses_api_tls else "http"
        host = self.get_advertised_host() if self.api_host in WILDCARD_HOSTS else self.api_host
        return f"{scheme}://{format_address(host, self.api_port)}"


def compute_job_memory_limit_bytes(usable_bytes: int, weight_bytes: int, max_job_memory_bytes: int | None) -> int:
    """Return the memory for a member's jobs. Placement keeps `weight_bytes` within WEIGHT_SHARE_OF_MEMORY."""
    free_bytes = max(usable_bytes - weight_bytes, round(usable_bytes * (1 - WEIGHT_SHARE_OF_MEMORY)))
    return min(free_bytes, max_job_memory_bytes or free_bytes)


def parse_address(text: str, name: str = "address") -> NodeAddress:
    """Parse HOST:PORT into an address with an empty node ID."""
    host, _, port = text.strip().rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) <= 65535:
        raise InvalidInputError(f"{name}={text!r} is not HOST:PORT")
    return NodeAddress("", host.strip("[]"), int(port))


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_size(text: str, name: str = "size") -> int:
    """Parse a byte count such as 1048576, 500MB or 1.5GiB."""
    if not (match := _SIZE_PATTERN.fullmatch(text)):
        raise InvalidInputError(f"{name}={text!r} is not a byte count such as 1048576, 500MB or 1.5GiB")
    number, prefix, is_binary = match.groups()
    multiplier: int = (1024 if is_binary else 1000) ** ("KMGT".index(prefix) + 1) if prefix else 1
    return round(float(number) * multiplier)


def create_config(values: Mapping[str, Any]) -> NodeConfig:
    """Validate `values`, each of which may be given as text."""
    parsed = {key: _parse_value(key, value) for key, value in values.items()}
    try:
        return msgspec.convert(parsed, NodeConfig, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid configuration: {error}") from None


def load_config(data_directory: Path, overrides: Mapping[str, Any] | None = None) -> NodeConfig:
    """Merge the node's config.toml, the environment and `overrides`."""
    environment = {
        name.removeprefix(ENVIRONMENT_PREFIX).lower(): value
        for name, value in os.environ.items()
        if name.startswith(ENVIRONMENT_PREFIX)
    }
    return create_config({**read_config_file(data_directory), **environment, **(overrides or {})})


def read_config_file(data_directory: Path) -> dict[str, Any]:
    path = data_directory / CONFIG_FILE_NAME
    try:
        values = tomllib.loads(read_text_file(path))
    except FileNotFoundError:
        raise InvalidInputError(f"{path} does not exist; `shardex join` or `shardex provision` creates it") from None
    except tomllib.TOMLDecodeError as error:
        raise InvalidInputError(f"{path} is not valid TOML: {error}") from None
    for key in REMOVED_KEYS:
        values.pop(key, None)
    return values


def save_config(data_directory: Path, config: NodeConfig) -> None:
    # Every value is a string, number, boolean or array of strings, whose JSON form is also TOML.
    lines = [f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in msgspec.to_builtins(config).items()]
    write_atomically(data_directory / CONFIG_FILE_NAME, "".join(lines).encode())


def update_config(data_directory: Path, role: Role, values: Mapping[str, Any]) -> NodeConfig:
    """Merge `values` into the node's config.toml; create it, and `data_directory`, if necessary."""
    saved = read_config_file(data_directory) if (data_directory / CONFIG_FILE_NAME).exists() else {"role": role}
    if saved.get("role") != role:
        raise InvalidInputError(f"{data_directory} belongs to role={saved.get('role')}, not role={role}")
    config = create_config({**saved, **values})
    if not (data_directory / CONFIG_FILE_NAME).exists() or config != create_config(saved):
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        save_config(data_directory, config)
    return config


def parse_assignments(assignments: list[str]) -> dict[str, str]:
    """Parse the KEY=VALUE arguments of --set."""
    for assignment in assignments:
        if "=" not in assignment:
            raise InvalidInputError(f"--set {assignment!r} is not KEY=VALUE")
    return dict(assignment.split("=", 1) for assignment in assignments)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _parse_value(key: str, value: Any) -> Any:
    if key not in NodeConfig.__struct_fields__:
        suggestions = difflib.get_close_matches(key, NodeConfig.__struct_fields__, n=1)
        hint = f"; did you mean {suggestions[0]!r}?" if suggestions else ""
        raise InvalidInputError(f"unknown configuration key {key!r}{hint}")
    if isinstance(value, str) and key == "coordinators":
        return [address.strip() for address in value.split(",")]
    if isinstance(value, str) and "_bytes" in key:
        return parse_size(value, key)
    return value
