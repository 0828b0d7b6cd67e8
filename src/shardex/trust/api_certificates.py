"""The authority of the gateways' HTTPS certificates. Its key is P-256, because browsers do not accept Ed25519.

One key has two kinds of root. A client that also visits other sites gets one constrained to the gateways' hosts.
A cluster file has one for any host: it is trusted only for URLs that the co-op names, and must admit later gateways.
"""

import datetime
import ipaddress
from collections.abc import Collection
from urllib.parse import urlsplit

from blake3 import blake3
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from shardex.trust.certificates import AUTHORITY_VALIDITY, MAX_CLOCK_SKEW, create_name
from shardex.trust.identity import Identity

API_CERTIFICATE_VALIDITY = datetime.timedelta(days=800)  # Apple's clients refuse more than 825 days.
_RESERVED_DNS_NAME = "invalid"  # By RFC 6761, it never resolves.
_ALL_NETWORKS = ipaddress.ip_network("0.0.0.0/0"), ipaddress.ip_network("::/0")
_DERIVATION_CONTEXT = "shardex API authority 1"


class ApiAuthority:
    """Derived from the co-op's authority, so it needs no backup, and is rotated with it."""

    def __init__(self, authority: Identity) -> None:
        secret = blake3(authority.seed, derive_key_context=_DERIVATION_CONTEXT).digest(31)  # Below the group's order.
        self._key = ec.derive_private_key(int.from_bytes(secret) + 1, ec.SECP256R1())
        self._name = create_name(f"shardex API {authority.node_id[:16]}")

    def create_root_pem(self) -> str:
        """Return a self-signed certificate for a cluster file. All results verify the same certificates."""
        return self._sign_certificate(self._create_root_builder())

    def create_constrained_root_pem(self, hosts: Collection[str]) -> str:
        """Like `create_root_pem`, but it verifies only certificates all of whose names are among `hosts`."""
        return self._sign_certificate(
            self._create_root_builder().add_extension(_create_constraints(hosts), critical=True)
        )

    def _create_root_builder(self) -> x509.CertificateBuilder:
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # Certificates and CRLs.
        builder = self._create_builder(self._name, self._key, AUTHORITY_VALIDITY)
        builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        return builder.add_extension(usage, critical=True)

    def issue_certificate(self, hosts: Collection[str]) -> str:
        """Return a server certificate for `hosts`, the root certificate and a new private key, in PEM."""
        key = ec.generate_private_key(ec.SECP256R1())
        builder = self._create_builder(create_name("shardex gateway"), key, API_CERTIFICATE_VALIDITY)
        builder = builder.add_extension(x509.SubjectAlternativeName(map(create_host_name, hosts)), critical=False)
        return self._sign_certificate(builder) + self.create_constrained_root_pem(hosts) + encode_private_key(key)

    def _create_builder(
        self, subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity: datetime.timedelta
    ) -> x509.CertificateBuilder:
        now = datetime.datetime.now(datetime.UTC)
        serial_number = x509.random_serial_number()
        return (
            x509.CertificateBuilder(
                self._name, subject, key.public_key(), serial_number, now - MAX_CLOCK_SKEW, now + validity
            )
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        )

    def _sign_certificate(self, builder: x509.CertificateBuilder) -> str:
        return builder.sign(self._key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM).decode()


def list_https_hosts(urls: Collection[str]) -> list[str]:
    return sorted({parts.hostname for parts in map(urlsplit, urls) if parts.scheme == "https" and parts.hostname})


def _create_constraints(hosts: Collection[str]) -> x509.NameConstraints:
    """By RFC 5280, a type without a permitted subtree is unconstrained, and a DNS name permits its subdomains."""
    values = [create_host_name(host).value for host in sorted(hosts)]
    names = [value for value in values if isinstance(value, str)] or [_RESERVED_DNS_NAME]
    networks = [ipaddress.ip_network(value) for value in values if not isinstance(value, str)]
    permitted = [*map(x509.DNSName, names), *map(x509.IPAddress, networks)]
    subdomains = [f".{name}" for name in names if not any(other.endswith(f".{name}") for other in names)]
    excluded = [*map(x509.DNSName, subdomains), *map(x509.IPAddress, () if networks else _ALL_NETWORKS)]
    return x509.NameConstraints(permitted, excluded)


def create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def encode_private_key(key: ec.EllipticCurvePrivateKey) -> str:
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    return key.private_bytes(encoding, key_format, serialization.NoEncryption()).decode()
