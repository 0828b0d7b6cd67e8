"""Opens the store with the credentials in a trusted node's data directory."""

from shardex.errors import InvalidInputError
from shardex.node.config import NodeConfig
from shardex.node.directory import NodeDirectory
from shardex.store.connect import StoreCredentials, open_store
from shardex.store.interface import Store


def open_node_store(directory: NodeDirectory, config: NodeConfig) -> Store:
    if not config.store_url:
        raise InvalidInputError(f"role={config.role} requires store_url in {directory.path}")
    credentials = None
    if directory.store_certificate_path.exists():
        credentials = StoreCredentials(
            directory.store_authority_path.read_text(), directory.store_certificate_path.read_text()
        )
    return open_store(config.store_url, credentials)
