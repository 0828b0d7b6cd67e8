"""Creates the certificates and configuration of a store cluster."""

import datetime
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from shardex.errors import InvalidInputError
from shardex.files import write_atomically
from shardex.store.credentials import CREDENTIALS_FILE_NAME, StoreCredentials, load_store_credentials
from shardex.store.server import config
from shardex.store.server.config import CLUSTER_SIZE, StoreNodeAddress, StoreNodeConfig
from shardex.trust.api_certificates import create_host_name, encode_private_key
from shardex.trust.identity import Role

CERTIFICATE_LIFETIME = datetime.timedelta(days=3650)
# The end is RFC 5280's value for a certificate that never expires.
_UNLIMITED_VALIDITY = datetime.datetime(1970, 1, 1), datetime.datetime(9999, 12, 31, 23, 59, 59)


class StoreCluster(NamedTuple):
    url: str
    credentials: StoreCredentials
    config_directories: list[Path]


def create_store_cluster(directory: Path, addresses: Sequence[StoreNodeAddress]) -> StoreCluster:
    """Write `directory`/store-N for each node, and the clients' credentials. The authority's key is discarded.

    The files of a cluster with other addresses are kept in `directory`/previous-store-TIME.
    """
    if len(set(addresses)) != CLUSTER_SIZE or len(addresses) != CLUSTER_SIZE:
        raise InvalidInputError(f"a store cluster has {CLUSTER_SIZE} distinct nodes; got {len(set(addresses))}")
    if previous := load_store_cluster(directory):
        if set(config.load_store_node_config(previous.config_directories[0]).nodes) == set(addresses):
            raise InvalidInputError(f"directory={directory} already holds a store cluster with these nodes")
        previous_directory = directory / f"previous-store-{time.time_ns()}"
        previous_directory.mkdir(0o700)
        for path in (directory / CREDENTIALS_FILE_NAME, *filter(Path.exists, previous.config_directories)):
            path.rename(previous_directory / path.name)
    return _write_cluster(directory, addresses)


def rotate_store_credentials(directory: Path) -> StoreCluster:
    """Replace the authority and every certificate of the cluster in `directory`. Repeat it if it is interrupted."""
    if not (cluster := load_store_cluster(directory)):
        raise InvalidInputError(f"directory={directory} holds no etcd cluster, and SQLite has no credentials")
    return _write_cluster(directory, config.load_store_node_config(cluster.config_directories[0]).nodes)


def create_untrusted_certificate(host: str) -> tuple[str, str]:
    """Return the certificate of a new authority, which no client knows, and one that it issues for `host`.

    Their validity does not depend on the clock, which may be corrected after a node starts.
    """
    authority = _Authority("shardex store node that joins", _UNLIMITED_VALIDITY)
    return authority.certificate_pem, authority.issue_certificate(config.NODE_COMMON_NAME, Role.STORE, host)


def _write_cluster(directory: Path, addresses: Sequence[StoreNodeAddress]) -> StoreCluster:
    authority = _Authority()
    for index, address in enumerate(addresses):
        node_directory = _get_config_directory(directory, index)
        node_directory.mkdir(0o700, parents=True, exist_ok=True)
        node_config = msgspec.json.encode(StoreNodeConfig(1, index, list(addresses)))
        certificate_pem = authority.issue_certificate(config.NODE_COMMON_NAME, Role.STORE, address.host)
        write_atomically(node_directory / config.CONFIG_FILE_NAME, msgspec.json.format(node_config))
        write_atomically(node_directory / config.AUTHORITY_FILE_NAME, authority.certificate_pem.encode())
        write_atomically(node_directory / config.CERTIFICATE_FILE_NAME, certificate_pem.encode())
    credentials = StoreCredentials(authority.certificate_pem, authority.issue_certificate("client", Role.OPERATOR))
    write_atomically(directory / CREDENTIALS_FILE_NAME, msgspec.json.encode(credentials))
    return _describe_cluster(directory, credentials)


def load_store_cluster(directory: Path) -> StoreCluster | None:
    """Return the cluster that `create_store_cluster` wrote to `directory`, or None."""
    credentials = load_store_credentials(directory)
    return _describe_cluster(directory, credentials) if credentials else None


def _describe_cluster(directory: Path, credentials: StoreCredentials) -> StoreCluster:
    config_directories = [_get_config_directory(directory, index) for index in range(CLUSTER_SIZE)]
    nodes = config.load_store_node_config(config_directories[0]).nodes
    return StoreCluster("etcd://" + ",".join(node.client_address for node in nodes), credentials, config_directories)


def _get_config_directory(directory: Path, index: int) -> Path:
    return directory.absolute() / f"store-{index}"


class _Authority:
    def __init__(
        self,
        common_name: str = "shardex store authority",
        validity: tuple[datetime.datetime, datetime.datetime] | None = None,
    ) -> None:
        now = datetime.datetime.now(datetime.UTC)
        self._valid_from, self._valid_until = validity or (now - datetime.timedelta(days=1), now + CERTIFICATE_LIFETIME)
        self._key = ec.generate_private_key(ec.SECP256R1())
        self._name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
        self.certificate_pem = self._sign(self._name, self._key, x509.BasicConstraints(ca=True, path_length=0))

    def issue_certificate(self, common_name: str, role: Role, host: str = "localhost.invalid") -> str:
        """Return a certificate followed by its private key."""
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.COMMON_NAME, common_name),
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
            ]
        )
        return self._sign(subject, key, x509.SubjectAlternativeName([create_host_name(host)])) + encode_private_key(key)

    def _sign(self, subject: x509.Name, key: ec.EllipticCurvePrivateKey, extension: x509.ExtensionType) -> str:
        builder = x509.CertificateBuilder(
            issuer_name=self._name,
            subject_name=subject,
            public_key=key.public_key(),
            serial_number=x509.random_serial_number(),
            not_valid_before=self._valid_from,
            not_valid_after=self._valid_until,
        )
        certificate = builder.add_extension(extension, critical=True).sign(self._key, hashes.SHA256())
        return certificate.public_bytes(serialization.Encoding.PEM).decode()
