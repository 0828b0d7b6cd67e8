"""The status page in Chromium."""

import re
import shutil

import pytest
from playwright.async_api import async_playwright, expect

from shardex.model.standin import write_standin
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

MARKUP = "<img src=x onerror=document.title='injected'>"
BROWSER_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
TIMEOUT_MS = 60_000


@pytest.fixture
async def page():
    executable_path = shutil.which("chromium") or pytest.skip("chromium is not on PATH")
    expect.set_options(timeout=TIMEOUT_MS)
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable_path, args=BROWSER_ARGUMENTS)
        yield await browser.new_page()
        await browser.close()


async def test_page_shows_state_chats_and_escapes_text(start_cluster, page, tmp_path):
    model_directory = tmp_path / MARKUP  # A model's path is its name.
    write_standin(model_directory, "tiny", 0)
    cluster = await start_cluster(models=(str(model_directory),), member_count=8)
    description = cluster.description
    script_errors, requested_urls = [], []
    page.on("pageerror", lambda error: script_errors.append(error.message))
    page.on("request", lambda request: requested_urls.append(request.url))
    await page.goto(description.api_urls[0])

    await expect(page.locator("#models .block")).to_have_text(["2"] * 4)
    await expect(page.locator("#models")).to_contain_text(MARKUP)
    await expect(page.locator("#summary")).to_contain_text("Unconditional")
    await expect(page.locator("#members")).to_contain_text("Enter an API key")

    await page.fill("#key", description.api_key)
    await page.press("#key", "Enter")
    await expect(page.locator("#members tbody tr")).to_have_count(8)
    await expect(page.locator("#balances tbody tr")).to_have_count(1)
    await expect(page.locator("#balances th:nth-last-child(-n+2)")).to_have_text(["Pending", "Spent"])
    await expect(page.locator("#balances td:nth-last-child(-n+2)")).to_have_text(["0", "0"])
    await page.fill("#chat-input", MARKUP)
    await page.click("#chat-send")
    await expect(page.locator("#transcript .assistant")).to_contain_text("4 jobs")
    await expect(page.locator("#latency path.accent")).to_have_attribute("d", re.compile(r"^M\d"))

    await cluster.registry.convict(cluster.list_nodes(Role.MEMBER)[0].id, MARKUP, b"evidence bytes")
    await expect(page.locator("#convictions")).to_contain_text(MARKUP)
    await page.click("#convictions button")
    await expect(page.locator("#error")).to_contain_text("admin key")
    await page.fill("#key", description.admin_key)
    await page.press("#key", "Enter")
    async with page.expect_download() as download:
        await page.click("#convictions button")
    assert (await (await download.value).path()).read_bytes() == b"evidence bytes"

    await cluster.registry.revoke(Revocation(RevocationKind.MANIFEST, description.models[0].manifest_id))
    await expect(page.locator("#revocations")).to_contain_text(MARKUP)
    await cluster.stop_node(cluster.list_nodes(Role.GATEWAY)[0])
    await expect(page.locator("#connection")).to_contain_text("stale")

    assert await page.locator("img").count() == 0
    assert not script_errors
    assert all(url.startswith(description.api_urls[0]) for url in requested_urls)
