"""The status page in Chromium, while the gateway that sends its answer is killed."""

import contextlib
import os
import re
import shutil
import signal

import aiohttp
import pytest
from aiohttp import web
from playwright.async_api import async_playwright, expect

from shardex.cluster.api_client import ApiClient
from shardex.trust.identity import Role
from tests.e2e.test_status_page import BROWSER_ARGUMENTS, TIMEOUT_MS, enter_key, send_message
from tests.support import skip_missing_dependency

TOKEN_COUNT = 1500
GREEDY_FETCH_SCRIPT = """
const originalFetch = fetch;
window.fetch = (path, options) => originalFetch(path, !path.endsWith("completions") ? options
  : { ...options, body: JSON.stringify({ ...JSON.parse(options.body), temperature: 0, ignore_eos: true }) });
0
"""
_OMITTED_HEADERS = {"host", "connection", "transfer-encoding", "content-length"}


class LoadBalancer:
    """Sends chat requests round-robin, and others to the last gateway. It reports a crash as a normal end."""

    def __init__(self, session, pids_by_url):
        self.urls = list(pids_by_url)
        self.killed_urls = []
        self.remaining_chunk_count = -1  # Of a chat's response, before its gateway is killed.
        self._session, self._pids_by_url = session, pids_by_url

    async def forward_request(self, request):
        if is_chat := request.path.endswith("completions"):
            self.urls.append(self.urls.pop(0))
        url, headers, body = self.urls[-1], copy_headers(request), await request.read()
        try:
            upstream = await self._session.request(request.method, url + request.path_qs, headers=headers, data=body)
        except aiohttp.ClientError:
            self.urls = [each for each in self.urls if each not in self.killed_urls]
            return web.Response(status=502)
        response = web.StreamResponse(status=upstream.status, headers=copy_headers(upstream))
        with contextlib.closing(upstream), contextlib.suppress(aiohttp.ClientError, ConnectionError):
            await response.prepare(request)
            async for chunk in upstream.content.iter_chunked(256):
                await response.write(chunk)
                self.remaining_chunk_count -= is_chat and upstream.ok
                if is_chat and not self.remaining_chunk_count and not self.killed_urls:
                    os.kill(self._pids_by_url[url], signal.SIGKILL)
                    self.killed_urls.append(url)
                    break
        return response


def copy_headers(message):
    return {name: value for name, value in message.headers.items() if name.lower() not in _OMITTED_HEADERS}


@pytest.fixture
async def cluster(start_cluster):
    return await start_cluster(gateway_count=2, member_count=4, drift=0.0)


@pytest.fixture
async def page():
    shutil.which("chromium") or skip_missing_dependency("chromium is not on PATH")
    expect.set_options(timeout=TIMEOUT_MS)
    problems = []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_ARGUMENTS)
        page = await browser.new_page()
        page.on("pageerror", lambda error: problems.append(error.message))
        yield page
        await browser.close()
    assert not problems


async def list_gateways(cluster):
    """Return each gateway's node by its URL. The model's scheduler is the first."""
    description = cluster.description
    async with ApiClient(description.api_urls, description.api_key) as client:
        (scheduler_id,) = {member["scheduler_id"] for member in (await client.get_json("/v1/members"))["data"]}
    gateways = zip(description.api_urls, cluster.list_nodes(Role.GATEWAY), strict=True)
    return dict(sorted(gateways, key=lambda item: item[1].id != scheduler_id))


@pytest.fixture
async def balancer(cluster):
    pids_by_url = {url: node.pid for url, node in (await list_gateways(cluster)).items()}
    async with aiohttp.ClientSession() as session:
        balancer = LoadBalancer(session, pids_by_url)
        runner = web.ServerRunner(web.Server(balancer.forward_request), shutdown_timeout=1)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        balancer.url = f"http://127.0.0.1:{runner.addresses[0][1]}"
        yield balancer
        await runner.cleanup()


async def open_page(page, url, cluster):
    await page.goto(url)
    await page.evaluate(GREEDY_FETCH_SCRIPT)
    await enter_key(page, cluster.description.api_key)
    await expect(page.locator("#members tbody tr")).to_have_count(4)
    await expect(page.locator("#models")).to_contain_text("servable")


async def test_answer_behind_a_load_balancer_outlives_its_gateway_and_costs_the_same(cluster, balancer, page):
    urls, answers = list(balancer.urls), []
    await open_page(page, balancer.url, cluster)
    for chunk_count in (-1, 20):
        balancer.urls, balancer.remaining_chunk_count = list(urls), chunk_count  # The scheduler is tried first.
        await send_message(page, "Hello", TOKEN_COUNT)
        await expect(page.locator("#transcript small")).to_contain_text(" · balance")
        answers.append(re.sub(r"\d+ jobs, | · balance.*", "", await page.inner_text(".assistant")))
        await page.click("#chat-new")
    assert balancer.killed_urls == urls[1:]
    assert answers[1] == answers[0] and re.search(r"cut off at the token limit · [\d,]+ credit$", answers[0])
    await expect(page.locator("#chat-notice")).to_be_hidden()


async def test_page_at_a_lost_gateway_states_the_cause_the_cost_and_the_next_step(cluster, page):
    (other_url, _), (url, gateway) = (await list_gateways(cluster)).items()
    footer = page.locator("#transcript small")
    await open_page(page, url, cluster)
    await send_message(page, "Hello", 8000)
    await expect(page.locator(".assistant")).not_to_be_empty()
    os.kill(gateway.pid, signal.SIGKILL)
    await expect(page.locator("#chat-notice")).to_have_text("The connection was lost. Reconnecting…")
    await page.evaluate("let timeMs = Date.now(); Date.now = () => (timeMs += 60000); 0")  # The retries time out.
    await expect(footer).to_contain_text("the answer is incomplete. Press Retry when it is back. This page is also at")
    await expect(footer).to_contain_text("cost not known yet: at most that of the prompt and the tokens sent")
    for links in (footer.locator("a"), page.locator("#health a")):
        await expect(links).to_have_attribute("href", other_url + "/")
    await expect(page.locator("#chat-notice")).to_be_hidden()
    await cluster.restart_node(gateway)
    # The gateway may have died before it acknowledged a token, and then there is no record.
    await expect(footer).to_contain_text(re.compile(r"([\d,]+ credit|no charge is recorded so far) · balance"))
    await expect(footer).not_to_contain_text("not known")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="page-loses-answer")
async def test_answer_at_the_url_of_its_scheduler_outlives_a_restart(cluster, page):
    (url, gateway), _ = (await list_gateways(cluster)).items()
    footer = page.locator("#transcript small")
    await open_page(page, url, cluster)
    await send_message(page, "Hello", 8000)
    await expect(page.locator(".assistant")).not_to_be_empty()
    os.kill(gateway.pid, signal.SIGKILL)
    await expect(page.locator("#chat-notice")).to_have_text("The connection was lost. Reconnecting…")
    await cluster.restart_node(gateway)
    await expect(footer).to_be_visible(timeout=3 * TIMEOUT_MS)
    if "cut off at the token limit" not in (text := await footer.inner_text()):
        pytest.fail(f"the answer is incomplete: {text}")
