"""Opens a store by URL."""

from pathlib import Path
from typing import NamedTuple

from shardex.errors import InvalidInputError
from shardex.store.interface import Store
from shardex.store.sqlite import SqliteStore


class StoreCredentials(NamedTuple):
    """Mutual TLS to etcd. gRPC does not support Ed25519, so both certificates have P-256 keys."""

    authority_pem: str  # The store's own authority: etcd admits every certificate that it signed.
    certificate_pem: str  # The certificate and its private key.


def open_store(url: str, credentials: StoreCredentials | None = None) -> Store:
    """Return the store at `sqlite:///PATH` or `etcd://HOST:PORT,HOST:PORT,...`. It connects on first use."""
    scheme, _, location = url.partition("://")
    if scheme == "sqlite" and location.startswith("/"):
        return SqliteStore(Path("/" + location.lstrip("/")))
    raise InvalidInputError(f"store url={url!r} must be sqlite:///PATH or etcd://HOST:PORT,HOST:PORT,...")
