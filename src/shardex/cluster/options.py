"""The options of a local co-op."""

from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from shardex.audit.rates import derive_rates
from shardex.errors import InvalidInputError
from shardex.files import write_atomically
from shardex.manifest.schema import Quantization
from shardex.node.config import REMOVED_KEYS

_OPTIONS_FILE_NAME = "options.json"
_ASSIGNED_KEYS = {"coordinators", "drift", "listen_port"}


class LocalClusterOptions(Struct, frozen=True):
    """A count of None selects the default that its comment names."""

    data_directory: Path
    models: tuple[str, ...] = ()  # Hub names or directories.
    draft_model: str = ""  # For each of `models`.
    standin: Literal["tiny", "small"] = "tiny"
    standin_count: int | None = None  # 1 without `models`, otherwise 0.
    member_count: int | None = None  # Two holders of each block.
    outbound_only_count: int = 0
    gateway_count: int | None = None  # 1.
    coordinator_count: int | None = None  # 1 on SQLite, 2 on etcd.
    replica_count: int | None = None  # 1 on SQLite, 2 on etcd.
    site_count: int = 1  # Above 1, the services of each role are at `site-0`, `site-1` and so on, in turn.
    store: Literal["sqlite", "etcd"] = "sqlite"
    drift: float = 1e-6
    replica_budget: float | None = None  # The setting in the store, which `configure` changes.
    behaviors: tuple[tuple[int, str], ...] = ()  # (member count, specification).
    node_settings: dict[str, Any] = {}  # Configuration keys for every node.
    quantization: Quantization | None = None  # Of every model.
    model_paths: dict[str, str] = {}  # The absolute path of each local one among `models` and `draft_model`.

    def __post_init__(self) -> None:
        if self.replica_budget is not None:
            derive_rates(self.replica_budget)
        if keys := _ASSIGNED_KEYS & self.node_settings.keys():
            raise InvalidInputError(f"--set {min(keys)} does not apply: `up` assigns that key to each node")
        if not 0 <= self.drift < 1:
            raise InvalidInputError(f"--drift {self.drift} must be in [0, 1)")

    def get_model_source(self, name: str) -> str:
        return self.model_paths.get(name, name)

    def get_standin_count(self) -> int:
        return int(not self.models) if self.standin_count is None else self.standin_count


def save_options(options: LocalClusterOptions) -> None:
    write_atomically(options.data_directory / _OPTIONS_FILE_NAME, msgspec.json.encode(options, enc_hook=str))


def merge_saved_options(data_directory: Path, given: dict[str, Any]) -> LocalClusterOptions:
    """Return the options of the previous run in `data_directory`, if any, overridden by `given`."""
    path = data_directory / _OPTIONS_FILE_NAME
    try:
        saved = msgspec.json.decode(path.read_bytes(), type=dict[str, Any]) if path.exists() else {}
        _migrate_options(saved)
        values = {**saved, "replica_budget": None, **given, "data_directory": data_directory}
        values["node_settings"] = saved.get("node_settings", {}) | given.get("node_settings", {})
        given_names = filter(None, [*given.get("models", ()), given.get("draft_model")])
        given_paths = {name: str(Path(name).absolute()) for name in given_names if Path(name).exists()}
        values["model_paths"] = saved.get("model_paths", {}) | given_paths
        return msgspec.convert(values, LocalClusterOptions, dec_hook=lambda _, value: Path(value))
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"invalid options in {path}: {error}") from None


def _migrate_options(saved: dict[str, Any]) -> None:
    """Convert the options of an earlier release, which saved more node settings, and ran a gateway for each cell."""
    for key in (*_ASSIGNED_KEYS, *REMOVED_KEYS):
        saved.get("node_settings", {}).pop(key, None)
    if (cell_count := saved.pop("cell_count", 1)) != 1:
        saved["gateway_count"] = saved.get("gateway_count") or cell_count
