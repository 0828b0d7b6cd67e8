"""Opens a store by URL."""

import functools
from pathlib import Path

from shardex.errors import InvalidInputError
from shardex.store.credentials import CREDENTIALS_FILE_NAME, StoreCredentials, load_store_credentials
from shardex.store.interface import Store
from shardex.store.sqlite import SqliteStore
from shardex.store.threaded import ThreadedStore

__all__ = ["StoreCredentials", "load_store_credentials", "open_store"]

DEFAULT_TIMEOUT_S = 5.0


def open_store(
    url: str,
    credentials: StoreCredentials | None = None,
    timeout_s: float = DEFAULT_TIMEOUT_S,
    is_quota_exempt: bool = False,
    can_migrate: bool = True,
    is_threaded: bool = False,
) -> Store:
    """Return the store at `sqlite:///PATH` or `etcd://HOST:PORT,HOST:PORT,...`. It connects on first use.

    With `is_threaded`, the etcd client runs in its own thread, as SQLite's always does. No other event loop of the
    process may then use gRPC, because all would read one completion socket.
    """
    scheme, _, location = url.partition("://")
    if scheme == "sqlite" and location.startswith("/"):
        return SqliteStore(Path("/" + location.lstrip("/")), timeout_s, can_migrate)
    if scheme == "etcd" and all(address.rpartition(":")[2].isdecimal() for address in location.split(",")):
        if credentials is None:
            raise InvalidInputError(f"store url={url} requires {CREDENTIALS_FILE_NAME} in the node's data directory")
        from shardex.store.etcd import EtcdStore  # gRPC adds about 20 MiB to a process.

        open_client = functools.partial(EtcdStore, location.split(","), credentials, timeout_s, is_quota_exempt)
        return ThreadedStore(open_client) if is_threaded else open_client()
    raise InvalidInputError(f"store url={url!r} must be sqlite:///PATH or etcd://HOST:PORT,HOST:PORT,...")
