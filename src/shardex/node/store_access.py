"""Opens the store with the credentials in a trusted node's data directory."""

from pathlib import Path

from shardex.errors import InvalidInputError
from shardex.node.config import NodeConfig
from shardex.store.connect import open_store
from shardex.store.credentials import load_store_credentials
from shardex.store.interface import Store
from shardex.trust.identity import Role


def open_node_store(config: NodeConfig, data_directory: Path) -> Store:
    if not config.store_url:
        raise InvalidInputError(f"role={config.role} requires store_url in the configuration of {data_directory}")
    # Receipts and evidence fill the store. Archiving and revocation must continue when they have.
    is_quota_exempt = config.role not in (Role.GATEWAY, Role.REPLICA)
    return open_store(config.store_url, load_store_credentials(data_directory), is_quota_exempt=is_quota_exempt)
