"""Opens the store with the credentials in a trusted node's data directory."""

from pathlib import Path

from shardex.errors import InvalidInputError
from shardex.node.config import NodeConfig
from shardex.store.connect import open_store
from shardex.store.credentials import load_store_credentials
from shardex.store.interface import Store
from shardex.trust.identity import Role


def open_node_store(config: NodeConfig, data_directory: Path, can_migrate: bool = True) -> Store:
    if not config.store_url:
        raise InvalidInputError(f"role={config.role} requires store_url in the configuration of {data_directory}")
    is_gateway = config.role == Role.GATEWAY
    # Gateways' receipts fill the store. Archiving, which may need a new replica, and revocation must then continue.
    return open_store(
        config.store_url,
        load_store_credentials(data_directory),
        is_quota_exempt=not is_gateway,
        can_migrate=can_migrate,
        is_threaded=is_gateway,  # Streams can saturate its event loop, and it is fenced after 4 s without a write.
    )
