"""The co-op's certificate authority. Members never import this module."""

import datetime
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding

from shardex.trust.identity import Identity, Role

AUTHORITY_VALIDITY = datetime.timedelta(days=20 * 365)
CERTIFICATE_VALIDITY = datetime.timedelta(days=90)
# Certificates are backdated, so that a peer whose clock is behind by less than this accepts them.
MAX_CLOCK_SKEW = datetime.timedelta(days=7)


def create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)])


class Authority:
    """Signs certificates, and revocations as `identity`."""

    def __init__(self, identity: Identity, chain_pem: str = "") -> None:
        self.identity = identity
        # Each rotation's certificate for the new authority by the previous one, newest first. Coordinators present
        # them, so that a node that trusts an earlier authority can connect and enrol again.
        self.chain_pem = chain_pem
        self._private_key = Ed25519PrivateKey.from_private_bytes(identity.seed)
        self._name = create_name(f"shardex {identity.node_id[:16]}")

    @classmethod
    def generate(cls) -> Self:
        return cls(Identity.generate())

    def create_root_pem(self) -> str:
        """Return a self-signed certificate of the authority."""
        return self._sign_certificate(self._name, self.identity.node_id, AUTHORITY_VALIDITY, is_authority=True)[0]

    def create_successor(self) -> "Authority":
        successor = Authority.generate()
        node_id = successor.identity.node_id
        certificate_pem, _ = self._sign_certificate(successor._name, node_id, AUTHORITY_VALIDITY, is_authority=True)
        successor.chain_pem = certificate_pem + self.chain_pem
        return successor

    def issue_certificate(
        self, node_id: str, role: Role, validity: datetime.timedelta = CERTIFICATE_VALIDITY
    ) -> tuple[str, float]:
        """Return a certificate in PEM for the key `node_id`, and the Unix time at which it expires."""
        subject = x509.Name(
            [
                x509.NameAttribute(x509.NameOID.COMMON_NAME, node_id),
                x509.NameAttribute(x509.NameOID.ORGANIZATIONAL_UNIT_NAME, role.value),
            ]
        )
        certificate_pem, expires_at_s = self._sign_certificate(subject, node_id, validity, is_authority=False)
        return certificate_pem + (self.chain_pem if role == Role.COORDINATOR else ""), expires_at_s

    def _sign_certificate(
        self, subject: x509.Name, node_id: str, validity: datetime.timedelta, is_authority: bool
    ) -> tuple[str, float]:
        now = datetime.datetime.now(datetime.UTC)
        certificate = (
            x509.CertificateBuilder()
            .subject_name(subject)
            .issuer_name(self._name)
            .public_key(Ed25519PublicKey.from_public_bytes(bytes.fromhex(node_id)))
            .serial_number(x509.random_serial_number())
            .not_valid_before(now - MAX_CLOCK_SKEW)
            .not_valid_after(now + validity)
            .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
            .sign(self._private_key, None)
        )
        return certificate.public_bytes(Encoding.PEM).decode(), (now + validity).timestamp()
