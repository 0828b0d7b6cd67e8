"""The configuration directory of a store node. It is separate from the data directory, which may be lost."""

from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from shardex.errors import InvalidInputError

CLUSTER_SIZE = 3
CONFIG_FILE_NAME = "store.json"
AUTHORITY_FILE_NAME = "authority.pem"
CERTIFICATE_FILE_NAME = "certificate.pem"
NODE_COMMON_NAME = "store-node"

Port = Annotated[int, Meta(gt=0, le=65535)]


class StoreNodeAddress(Struct, frozen=True, forbid_unknown_fields=True):
    host: str
    client_port: Port
    peer_port: Port
    guard_port: Port

    @property
    def client_address(self) -> str:
        return join_host_port(self.host, self.client_port)

    @property
    def peer_url(self) -> str:
        return f"https://{join_host_port(self.host, self.peer_port)}"


class StoreNodeConfig(Struct, frozen=True, forbid_unknown_fields=True):
    version: Literal[1]
    index: Annotated[int, Meta(ge=0, lt=CLUSTER_SIZE)]  # This node's position in `nodes`.
    nodes: Annotated[list[StoreNodeAddress], Meta(min_length=CLUSTER_SIZE, max_length=CLUSTER_SIZE)]

    @property
    def address(self) -> StoreNodeAddress:
        return self.nodes[self.index]


def join_host_port(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def load_store_node_config(config_directory: Path) -> StoreNodeConfig:
    path = config_directory / CONFIG_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=StoreNodeConfig)
    except FileNotFoundError:
        raise InvalidInputError(f"{path} does not exist; `shardex store init` creates it") from None
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is malformed: {error}") from None
