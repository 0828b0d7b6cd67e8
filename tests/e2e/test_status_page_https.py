"""The status page in Chromium, over HTTPS, on etcd, with no scripted response."""

import base64
import contextlib
import hashlib
import re
import shutil
from pathlib import Path

import psutil
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.async_api import async_playwright, expect

from shardex.cluster.api_client import ApiClient
from shardex.node.directory import NodeDirectory
from shardex.trust.identity import Role
from tests.e2e.test_status_page import (
    BROWSER_ARGUMENTS,
    TIMEOUT_MS,
    enter_key,
    record_chats,
    send_message,
    stop_before_the_headers,
)
from tests.store.etcd_cluster import require_etcd
from tests.support import run_up_command, skip_missing_dependency

API_HOST = "LOCALHOST"  # A gateway serves HTTPS off loopback, and does not recognize this spelling as loopback.


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    shutil.which("chromium") or skip_missing_dependency("chromium is not on PATH")
    require_etcd()
    arguments = ("--store", "etcd", "--members", 4, "--set", f"api_host={API_HOST}", "--set", "member_niceness=0")
    with run_up_command(tmp_path_factory.mktemp("page") / "co-op", *arguments) as cluster:
        yield cluster


@pytest.fixture
async def page(cluster):
    """Chromium accepts only the key of the certificate that the co-op issued to its gateway."""
    (gateway,) = (node for node in cluster.description.nodes if node.role == Role.GATEWAY)
    certificate_pem = NodeDirectory(Path(gateway.data_dir)).api_certificate_path.read_bytes()
    key = x509.load_pem_x509_certificates(certificate_pem)[0].public_key()
    digest = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
    arguments = [*BROWSER_ARGUMENTS, f"--ignore-certificate-errors-spki-list={base64.b64encode(digest).decode()}"]
    expect.set_options(timeout=TIMEOUT_MS)
    problems = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"), args=arguments)
        page = await browser.new_page()
        page.on("pageerror", lambda error: problems.append(error.message))
        page.on("request", lambda request: request.url.startswith("https://") or problems.append(request.url))
        await page.goto(cluster.description.api_urls[0])
        await expect(page.locator("#models")).to_contain_text("servable")
        yield page
        await browser.close()
    assert not problems


@pytest.fixture
async def client(cluster):
    description = cluster.description
    async with ApiClient(description.api_urls, description.api_key, description.api_authority_pem) as client:
        yield client


async def fetch_balance(client):
    return (await client.get_json("/v1/balance"))["balance"]


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_shown_cost_is_the_change_in_the_balance(cluster, page, client, is_stopped):
    initial_balance = await fetch_balance(client)
    await record_chats(page)
    await enter_key(page, cluster.description.api_key)
    await send_message(page, "Hello", 8000 if is_stopped else 4)
    if is_stopped:
        await expect(page.locator(".assistant")).not_to_be_empty()
        await page.click("#chat-stop")
    footer = await page.locator("#transcript small", has_text="balance").inner_text(timeout=TIMEOUT_MS)
    balance = await fetch_balance(client)
    assert balance < initial_balance
    state = "stopped" if is_stopped else "cut off at the token limit"
    assert re.search(rf"{state} · \d+ jobs, {initial_balance - balance:,} credit · balance {balance:,}$", footer)


async def test_cost_of_a_stop_before_the_headers_is_the_change_in_the_balance(cluster, page, client):
    async def forward_request(route):
        await client.post_json("/v1/chat/completions", route.request.post_data_json | {"stream": False})

    initial_balance = await fetch_balance(client)
    # A busy machine must not make the first query of the balance time out.
    await page.evaluate("AbortSignal.timeout = () => new AbortController().signal; 0")
    footer = await stop_before_the_headers(page, cluster, forward_request)
    balance = await fetch_balance(client)
    assert balance < initial_balance
    assert re.search(rf"stopped · {initial_balance - balance:,} credit spent .* · balance {balance:,}$", footer)


async def test_page_names_the_store_while_etcd_has_no_quorum(cluster, page):
    stores = [psutil.Process(node.pid) for node in cluster.description.nodes if node.role == Role.STORE]
    with contextlib.ExitStack() as resumptions:
        for process in [process for store in stores[:2] for process in (store, *store.children())]:
            process.suspend()
            resumptions.callback(process.resume)
        await expect(page.locator("#health .bad")).to_contain_text("The store does not answer")
        await expect(page.locator("#summary")).to_contain_text("unknown while the store is unavailable")
        await expect(page.locator("#models")).to_contain_text("unavailable")
        await expect(page.locator("#models .good")).to_have_count(0)
    await expect(page.locator("#models")).to_contain_text("servable")
    await expect(page.locator("#summary")).to_contain_text("Active members")
