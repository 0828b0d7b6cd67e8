"""The files in a node's data directory. Only their owner can read them."""

import base64
import contextlib
import datetime
import fcntl
import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from blake3 import blake3
from msgspec import Struct

from shardex.errors import InvalidInputError, UnavailableError
from shardex.files import read_text_file, write_atomically
from shardex.node.config import format_address
from shardex.transport.endpoint import Credentials
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Identity
from shardex.trust.invitation import Invitation, decode_invitation, encode_invitation
from shardex.trust.revocation import SignedRevocation

if TYPE_CHECKING:
    from shardex.trust.certificates import Authority

_TRUST_FORMAT_VERSION = 1
_KEY_PREFIX = "shardex-ed25519-1:"
_EXPIRY_PREFIX = "expires_at_s="
_CERTIFICATE_PATTERN = re.compile(r"-----BEGIN CERTIFICATE-----([^-]+)")
# RFC 5280: Validity is a sequence of two times. The first is a UTCTime, or from 2050 on a GeneralizedTime.
_NOT_BEFORE_PATTERN = re.compile(rb"\x30[\x1e\x20\x22](?:\x17\x0d(\d{12})|\x18\x0f(\d{14}))Z")
# RFC 8410: the PKCS #8 encoding of an Ed25519 private key is this prefix followed by the seed.
_PKCS8_PREFIX = bytes.fromhex("302e020100300506032b657004220420")


class SavedTrust(Struct):
    """What a node has learnt from coordinators. A lease is never saved."""

    format_version: int = _TRUST_FORMAT_VERSION
    revocations: list[SignedRevocation] = []
    coordinators: list[NodeAddress] = []


class MemberStatus(Struct):
    state: str
    reason: str = ""  # Why the member earns nothing, and what would help.
    block: str = ""
    warning: str = ""
    network: str = ""  # How peers reach the member, and what would improve that.

    def list_lines(self) -> dict[str, str]:
        state = f"{self.state}: {self.reason}" if self.reason else self.state
        lines = {"State": state, "Block": self.block, "Network": self.network, "Warning": self.warning}
        return {label: text for label, text in lines.items() if text}


class NodeDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.identity_path = path / "identity.key"
        self.certificate_path = path / "certificate.pem"
        self.authority_path = path / "authority.pem"
        self.authority_key_path = path / "authority.key"  # Coordinators and operators only.
        self.authority_chain_path = path / "authority-chain.pem"  # Likewise; see Authority.chain_pem.
        self.api_certificate_path = path / "api-certificate.pem"  # See NodeConfig.uses_api_tls.
        self.status_path = path / "status.json"  # The MemberStatus of the running member.
        self.invitation_path = path / "invitation.txt"  # Kept, to enrol again if the certificate expires.
        self.trust_path = path / "trust.msgpack"
        self.log_path = path / "node.log"  # Used when standard error is not available for logs.
        self.started_path = path / "node.started"  # Created, for a launcher, once the node has its first lease.
        self.lock_path = path / "node.lock"  # Holds the process ID of the running node.

    @property
    def credential_paths(self) -> list[Path]:
        """The files with which a node proves or renews its identity."""
        return [
            self.identity_path,
            self.invitation_path,
            self.certificate_path,
            self.authority_path,
            self.authority_key_path,
            self.authority_chain_path,
            self.api_certificate_path,
        ]

    def create(self) -> None:
        self.path.mkdir(mode=0o700, parents=True, exist_ok=True)

    def load_or_create_identity(self) -> Identity:
        if not self.identity_path.exists():
            save_key(self.identity_path, Identity.generate())
        return load_key(self.identity_path)

    def save_certificate(self, identity: Identity, certificate_pem: str, expires_at_s: float) -> None:
        """Write the certificate and its key. PEM parsers skip the first line, which members read in place of X.509."""
        key_pem = f"-----BEGIN PRIVATE KEY-----\n{_encode_private_key(identity)}\n-----END PRIVATE KEY-----\n"
        content = f"{_EXPIRY_PREFIX}{expires_at_s:.0f}\n{certificate_pem}{key_pem}"
        write_atomically(self.certificate_path, content.encode())

    def require_matching_certificate(self) -> None:
        """Peers would know the node by its certificate, while it signs and checks tickets with `identity_path`."""
        if _encode_private_key(self.load_or_create_identity()).encode() not in self.certificate_path.read_bytes():
            raise InvalidInputError(
                f"{self.identity_path} is not the key of {self.certificate_path}. If the key is damaged, restore it "
                f"from your backup; if you replaced it, or the certificate is damaged, delete {self.certificate_path}"
            )

    def read_certificate_expiry_s(self) -> float:
        """Return the Unix time at which the certificate expires, or 0 if it is absent or damaged."""
        try:
            return float(self.certificate_path.read_text().partition("\n")[0].removeprefix(_EXPIRY_PREFIX))
        except (FileNotFoundError, ValueError):
            return 0.0

    def read_certificate_start_s(self) -> float:
        """Return the Unix time from which the certificate is valid, or 0 if it is absent or damaged."""
        with contextlib.suppress(FileNotFoundError, ValueError):
            pem = _CERTIFICATE_PATTERN.search(self.certificate_path.read_text())
            if pem and (match := _NOT_BEFORE_PATTERN.search(base64.b64decode(pem[1]))):
                digits = (match[2] or b"20" + match[1]).decode()
                return datetime.datetime.strptime(f"{digits}Z", "%Y%m%d%H%M%S%z").timestamp()
        return 0.0

    def save_invitation(self, invitation_text: str) -> None:
        write_atomically(self.invitation_path, invitation_text.encode())

    def load_invitation(self) -> Invitation | None:
        """Return None if the file is absent or damaged."""
        try:
            return decode_invitation(read_text_file(self.invitation_path))
        except (FileNotFoundError, InvalidInputError):
            return None

    def load_authority(self) -> "Authority":
        from shardex.trust.certificates import Authority  # Members never load X.509 code.

        chain_pem = self.authority_chain_path.read_text() if self.authority_chain_path.exists() else ""
        return Authority(load_key(self.authority_key_path), chain_pem)

    def save_authority(self, authority: "Authority") -> None:
        """The key comes last, so an interrupted rotation can be repeated."""
        write_atomically(self.authority_chain_path, authority.chain_pem.encode())
        save_key(self.authority_key_path, authority.identity)

    def compute_authority_fingerprint(self) -> str:
        return blake3(self.authority_path.read_bytes()).hexdigest(16)

    def load_credentials(self) -> Credentials:
        return Credentials(self.authority_path.read_text(), self.certificate_path)

    def load_trust(self) -> SavedTrust:
        """Return an empty state if the file is absent or damaged: the first lease supplies all revocations."""
        try:
            saved = msgspec.msgpack.decode(self.trust_path.read_bytes(), type=SavedTrust)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return SavedTrust()
        if saved.format_version != _TRUST_FORMAT_VERSION:
            raise InvalidInputError(f"{self.trust_path} has unsupported format_version={saved.format_version}")
        return saved

    def save_trust(self, saved: SavedTrust) -> None:
        """Also keep the invitation's addresses current: with the key, it is all that a member copies when it moves."""
        write_atomically(self.trust_path, msgspec.msgpack.encode(saved))
        addresses = [format_address(address.host, address.port) for address in saved.coordinators]
        if (invitation := self.load_invitation()) and not set(addresses) <= set(invitation.coordinators):
            coordinators = tuple(dict.fromkeys([*addresses, *invitation.coordinators]))
            self.save_invitation(encode_invitation(msgspec.structs.replace(invitation, coordinators=coordinators)))


def _encode_private_key(identity: Identity) -> str:
    return base64.b64encode(_PKCS8_PREFIX + identity.seed).decode()


def save_key(path: Path, identity: Identity) -> None:
    write_atomically(path, f"{_KEY_PREFIX}{identity.seed.hex()}\n".encode())


def load_key(path: Path) -> Identity:
    try:
        return Identity(bytes.fromhex(path.read_text().removeprefix(_KEY_PREFIX)))
    except ValueError:
        raise InvalidInputError(f"{path} is not a shardex key") from None


@contextlib.contextmanager
def hold_lock(path: Path) -> Iterator[None]:
    """Hold the exclusive lock on `path`, which records this process's ID meanwhile."""
    with path.open("a+") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise UnavailableError(
                f"{path.parent} is in use by process {path.read_text()}; if it is stopping, retry once it has exited"
            ) from None
        file.truncate(0)
        file.write(str(os.getpid()))
        file.flush()
        yield


def get_lock_holder_pid(path: Path) -> int | None:
    """Return the ID of the process that is in `hold_lock(path)`, if any."""
    with contextlib.suppress(FileNotFoundError), path.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return int(file.read() or 0) or None
    return None
