"""The operator's directory: the authority's key, the store's credentials and the coordinators' addresses."""

import contextlib
import ssl
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

from shardex.cluster.description import locate_cluster_file, read_cluster_file
from shardex.errors import InvalidInputError
from shardex.files import write_atomically
from shardex.node.config import NodeConfig, create_config, read_config_file, save_config, update_config
from shardex.node.directory import NodeDirectory
from shardex.node.store_access import open_node_store
from shardex.registry.access import create_invitation_secrets
from shardex.registry.registry import Registry
from shardex.store.backup import require_complete_restore
from shardex.store.credentials import CREDENTIALS_FILE_NAME
from shardex.store.versions import require_current_format, upgrade_store
from shardex.trust.api_certificates import ApiAuthority
from shardex.trust.certificates import Authority
from shardex.trust.identity import SERVICE_ROLES, Role
from shardex.trust.invitation import Invitation, encode_invitation


class Operator:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.config = create_config(read_config_file(path))
        self._directory = NodeDirectory(path)
        self._authority = self._directory.load_authority()
        self.api_authority = ApiAuthority(self._authority.identity)

    @classmethod
    def create(cls, path: Path, coordinators: Sequence[str], store_url: str) -> Self:
        """Create the authority unless it exists, and record how to reach the co-op."""
        config = NodeConfig(role=Role.OPERATOR, coordinators=tuple(coordinators), store_url=store_url)
        directory = NodeDirectory(path)
        directory.create()
        if not directory.authority_key_path.exists():
            path.chmod(0o700)  # `store init` may have created it as a parent directory.
            authority = Authority.generate()
            write_atomically(directory.authority_path, authority.create_root_pem().encode())
            directory.save_authority(authority)
        save_config(path, config)
        return cls(path)

    @classmethod
    def from_cluster_file(cls, cluster_path: Path) -> Self:
        operator_directory = read_cluster_file(cluster_path).operator_dir
        if not operator_directory:
            raise InvalidInputError(f"{cluster_path} has no operator_dir; use the file that `init` or `up` wrote")
        return cls(locate_cluster_file(cluster_path).parent / operator_directory)

    @contextlib.asynccontextmanager
    async def open_registry(self, can_upgrade: bool = False) -> AsyncIterator[Registry]:
        """Connect to the store. The mirrors are loaded once, and not refreshed.

        Only a caller that then starts this release's services `can_upgrade` an earlier release's store.
        """
        store = open_node_store(self.config, self.path, can_upgrade)
        try:
            await require_complete_restore(store)
            await (upgrade_store if can_upgrade else require_current_format)(store)
            registry = Registry(store)
            await registry.refresh()
            yield registry
        finally:
            await store.close()

    def provision_node(self, path: Path, role: Role, settings: Mapping[str, Any]) -> tuple[str, NodeConfig]:
        """Create or update a data directory without contacting the co-op. Return the node's ID and configuration."""
        connection = {"coordinators": self.config.coordinators}
        store = {"store_url": self.config.store_url} if role in SERVICE_ROLES else {}
        config = update_config(path, role, {**connection, **store, **settings})
        directory = NodeDirectory(path)
        identity = directory.load_or_create_identity()
        write_atomically(directory.authority_path, self._directory.authority_path.read_bytes())
        directory.save_certificate(identity, *self._authority.issue_certificate(identity.node_id, role))
        if role == Role.COORDINATOR:
            directory.save_authority(self._authority)
        if role in SERVICE_ROLES and (self.path / CREDENTIALS_FILE_NAME).exists():
            write_atomically(path / CREDENTIALS_FILE_NAME, (self.path / CREDENTIALS_FILE_NAME).read_bytes())
        if role == Role.GATEWAY and config.uses_api_tls and not config.api_certificate_file:
            # With a second name, clients' constrained roots would refuse a new gateway behind their load balancer.
            hosts = [urlsplit(config.get_api_url()).hostname or ""]
            write_atomically(directory.api_certificate_path, self.api_authority.issue_certificate(hosts).encode())
        return identity.node_id, config

    def rotate_authority(self) -> None:
        """Replace the authority in the operator's directory. Services get it when they are provisioned again."""
        self._authority = self._authority.create_successor()
        self.api_authority = ApiAuthority(self._authority.identity)
        write_atomically(self._directory.authority_path, self._authority.create_root_pem().encode())
        self._directory.save_authority(self._authority)

    async def create_invitations(
        self, registry: Registry, role: Role, count: int, validity_s: float, label: str = "", credit: int = 0
    ) -> list[str]:
        authority_der = ssl.PEM_cert_to_DER_cert(self._directory.authority_path.read_text())
        return [
            encode_invitation(Invitation(role, secret, self.config.coordinators, authority_der))
            for secret in await create_invitation_secrets(registry, role, count, validity_s, label, credit)
        ]
