"""Which certificates OpenSSL accepts under the API's roots. The handshakes run in memory."""

import contextlib
import ssl

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from shardex.cluster.description import API_AUTHORITY_FILE_NAME, read_cluster_file
from shardex.node.directory import NodeDirectory
from shardex.trust.api_certificates import API_CERTIFICATE_VALIDITY, ApiAuthority, encode_private_key
from shardex.trust.certificates import create_name
from shardex.trust.identity import Identity
from tests.support import run_shardex

AUTHORITY = ApiAuthority(Identity.generate())


def is_trusted(root_pem, certificate_path, host):
    client_context, server_context = (
        ssl.create_default_context(cadata=root_pem),
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
    )
    client_context.verify_flags |= ssl.VERIFY_X509_STRICT
    server_context.load_cert_chain(certificate_path)
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server, server_hostname=host)
    for side in (client, server_context.wrap_bio(to_server, to_client, server_side=True)):
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    try:
        client.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return True


@pytest.mark.parametrize(
    "hosts",
    [["a.example.org"], ["192.0.2.1"], ["2001:db8::1"], ["a.example.org", "192.0.2.1"], ["bücher.example", "node1"]],
)
def test_constrained_root_verifies_its_hosts_and_no_other(hosts, tmp_path):
    other_hosts = ["example.org", "b.example.org", "b.a.example.org", "ba.example.org", "192.0.2.2", "2001:db8::2"]
    root_pem, path = AUTHORITY.create_constrained_root_pem(hosts), tmp_path / "certificate.pem"
    for host in {*hosts, *other_hosts, "a.example.org", "192.0.2.1"}:
        path.write_text(AUTHORITY.issue_certificate([host]))
        assert is_trusted(AUTHORITY.create_root_pem(), path, host)
        assert is_trusted(root_pem, path, host) == (host in hosts), host


def test_gateway_may_be_a_subdomain_of_another(tmp_path):
    hosts, path = ["example.org", "a.example.org"], tmp_path / "certificate.pem"
    for host in hosts:
        path.write_text(AUTHORITY.issue_certificate([host]))
        assert is_trusted(AUTHORITY.create_constrained_root_pem(hosts), path, host)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="name-constraint-gaps")
def test_root_of_nested_hosts_verifies_no_sibling(tmp_path):
    (path := tmp_path / "certificate.pem").write_text(AUTHORITY.issue_certificate(["mail.example.org"]))
    root_pem = AUTHORITY.create_constrained_root_pem(["example.org", "a.example.org"])
    assert not is_trusted(root_pem, path, "mail.example.org")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="name-constraint-gaps")
def test_root_verifies_no_common_name_without_a_dot(tmp_path):
    key = ec.generate_private_key(ec.SECP256R1())
    builder = AUTHORITY._create_builder(create_name("intranet"), key, API_CERTIFICATE_VALIDITY)
    (path := tmp_path / "certificate.pem").write_text(AUTHORITY._sign_certificate(builder) + encode_private_key(key))
    assert not is_trusted(AUTHORITY.create_constrained_root_pem(["a.example.org"]), path, "intranet")


def test_only_a_client_of_a_new_url_needs_a_new_root(tmp_path):
    operator_path = tmp_path / "operator"
    run_shardex("init", "--data-dir", operator_path, "--coordinator", "127.0.0.1:1")

    def provision_gateway(host, api_host):
        arguments = ("--address", f"{host}:8402", "--api-address", "[::]:8400", "--set", f"api_url=https://{api_host}")
        run_shardex("provision", "gateway", "--cluster", operator_path, "--output-dir", tmp_path / host, *arguments)
        return NodeDirectory(tmp_path / host).api_certificate_path, (
            operator_path / API_AUTHORITY_FILE_NAME
        ).read_text()

    first_path, first_root_pem = provision_gateway("a.example.org", "balancer.example.org")
    cluster_root_pem = read_cluster_file(operator_path).api_authority_pem
    second_path, _ = provision_gateway("b.example.org", "balancer.example.org")
    assert is_trusted(first_root_pem, second_path, "balancer.example.org")
    third_path, third_root_pem = provision_gateway("c.example.org", "c.example.org")
    assert not is_trusted(first_root_pem, third_path, "c.example.org")
    assert is_trusted(cluster_root_pem, third_path, "c.example.org")  # So `shardex proxy` can use it at once.
    assert is_trusted(third_root_pem, third_path, "c.example.org")
    assert is_trusted(third_root_pem, first_path, "balancer.example.org")
    _, root_pem = provision_gateway("b.example.org", "b.example.org")
    assert is_trusted(root_pem, first_path, "balancer.example.org")  # The first gateway still has that URL.
    provision_gateway("a.example.org", "a.example.org")
    assert sorted(read_cluster_file(operator_path).api_urls) == [f"https://{host}.example.org" for host in "abc"]


@pytest.mark.parametrize(("name", "port", "options"), [("replacement", 8402, ()), ("first", 8502, ("--move",))])
def test_former_url_of_a_replaced_or_moved_gateway_is_removed(tmp_path, name, port, options):
    operator_path = tmp_path / "operator"
    run_shardex("init", "--data-dir", operator_path, "--coordinator", "127.0.0.1:1")

    def provision_gateway(name, port, api_url, *options):
        options += ("--address", f"a.example.org:{port}", "--api-address", "[::]:8400", "--set", f"api_url={api_url}")
        run_shardex("provision", "gateway", "--cluster", operator_path, "--output-dir", tmp_path / name, *options)

    provision_gateway("first", 8402, "https://old.example.org")
    provision_gateway(name, port, "https://old.example.org", *options)
    provision_gateway(name, port, "https://new.example.org")
    assert read_cluster_file(operator_path).api_urls == ["https://new.example.org"]
