"""cluster.json: how commands and tests reach a co-op."""

from pathlib import Path

import msgspec
from msgspec import Struct

from shardex.errors import InvalidInputError
from shardex.files import read_text_file, write_atomically
from shardex.trust.identity import Role

CLUSTER_FILE_NAME = "cluster.json"
API_AUTHORITY_FILE_NAME = "api-authority.pem"
PUBLISHER_DIRECTORY_NAME = "publisher"


class ModelDescription(Struct):
    name: str
    manifest_id: str
    directory: str  # A Hugging Face model directory.
    signer_id: str = ""


class NodeDescription(Struct):
    id: str
    role: Role
    pid: int
    data_dir: str
    command: list[str]  # Restarts the node.
    behavior: str | None = None


class GatewayDescription(Struct):
    id: str
    api_url: str  # Several gateways may share one.


class ClusterDescription(Struct):
    api_urls: list[str] = []
    api_key: str = ""
    admin_key: str = ""
    api_authority_pem: str = ""  # Trusted for `api_urls`, besides the system's authorities.
    gateways: dict[str, GatewayDescription] = {}  # As provisioned. By HOST:PORT, at which a gateway replaces another.
    models: list[ModelDescription] = []  # Local co-ops only.
    nodes: list[NodeDescription] = []  # Local co-ops only.
    operator_dir: str = ""  # The authority's keys, relative to the file. Administrative commands need it.
    publisher_dir: str = ""  # A publisher's data directory, relative to the file.


def locate_cluster_file(path: Path) -> Path:
    """Return the absolute path of the file `path`, or of the cluster.json in the directory `path`."""
    return (path / CLUSTER_FILE_NAME if path.is_dir() else path).absolute()


def read_cluster_file(path: Path) -> ClusterDescription:
    try:
        return msgspec.json.decode(read_text_file(locate_cluster_file(path)), type=ClusterDescription)
    except (OSError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"cannot read cluster file {path}: {error}") from None


def write_cluster_file(path: Path, description: ClusterDescription) -> None:
    write_atomically(path, msgspec.json.format(msgspec.json.encode(description)) + b"\n")
