"""The certificate with which a trusted node reaches etcd."""

from pathlib import Path

import msgspec
from msgspec import Struct

from shardex.errors import InvalidInputError

CREDENTIALS_FILE_NAME = "store-credentials.json"


class StoreCredentials(Struct, frozen=True):
    """The store has its own authority, because etcd admits every certificate that its authority signed."""

    authority_pem: str
    certificate_pem: str  # The certificate and its private key: P-256, because gRPC does not support Ed25519.


def load_store_credentials(directory: Path) -> StoreCredentials | None:
    """Read CREDENTIALS_FILE_NAME in `directory`; return None if it does not exist."""
    path = directory / CREDENTIALS_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=StoreCredentials)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is malformed: {error}") from None
