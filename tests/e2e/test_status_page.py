"""The status page in Chromium, on a desktop's and a phone's screen."""

import asyncio
import contextlib
import json
import os
import re
import shutil
import signal

import pytest
from playwright.async_api import async_playwright, expect

from shardex.cluster.client import open_registry
from shardex.model.standin import write_standin
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
from tests.support import run_up_command, skip_missing_dependency

MARKUP = "<img src=x onerror=document.title='injected'>"
BROWSER_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
TIMEOUT_MS = 60_000
WIDTHS = (1280, 390)
# Answers are greedy, and the first response breaks within an event, after 3,000 bytes.
BREAKING_FETCH_SCRIPT = """
const originalFetch = fetch;
let remainingCount = 3000;
window.fetch = async (path, options) => {
  if (!path.endsWith("completions")) return originalFetch(path, options);
  const body = JSON.stringify({ ...JSON.parse(options.body), temperature: 0, ignore_eos: true });
  const response = await originalFetch(path, { ...options, body });
  if (remainingCount <= 0) return response;
  const transform = async (chunk, controller) => {
    controller.enqueue(chunk.slice(0, remainingCount));
    if ((remainingCount -= chunk.length) > 0) return;
    await new Promise((resolve) => setTimeout(resolve, 100));
    throw new TypeError("network error");
  };
  return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
};
0
"""
DISTANCE_TO_END_SCRIPT = "transcript.scrollHeight - transcript.scrollTop - transcript.clientHeight"
# The test sends each event of the answer with `sendText`, which returns once two frames have been drawn.
MANUAL_STREAM_SCRIPT = """
const originalFetch = fetch;
window.fetch = async (path, options) => {
  if (!path.endsWith("completions")) return originalFetch(path, options);
  const start = (controller) => (window.sendText = async (content) => {
    const event = JSON.stringify({ choices: [{ delta: { content } }] });
    controller.enqueue(new TextEncoder().encode(`data: ${event}\\n\\nid: hold:0:1\\n\\n`));
    while (!transcript.textContent.endsWith(content)) await new Promise(requestAnimationFrame);
    for (const _ of [0, 1]) await new Promise(requestAnimationFrame);
  });
  return new Response(new ReadableStream({ start: (controller) => void start(controller) }));
};
0
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Two stand-ins, and a model whose name is markup."""
    shutil.which("chromium") or skip_missing_dependency("chromium is not on PATH")
    directory = tmp_path_factory.mktemp("page")
    write_standin(directory / MARKUP, "tiny", 0)  # A model's path is its name.
    arguments = ("--model", directory / MARKUP, "--standin-count", "2", "--members", "15")
    with run_up_command(directory / "co-op", *arguments) as cluster:
        yield cluster


@pytest.fixture
async def pages(cluster):
    """One page per width. None may raise, run injected markup, call another origin or scroll sideways."""
    expect.set_options(timeout=TIMEOUT_MS)
    url, problems, pages = cluster.description.api_urls[0], [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"), args=BROWSER_ARGUMENTS)
        for width in WIDTHS:
            permissions = ["clipboard-read", "clipboard-write"]
            pages.append(
                page := await browser.new_page(viewport={"width": width, "height": 800}, permissions=permissions)
            )
            page.on("pageerror", lambda error: problems.append(error.message))
            page.on("request", lambda request: request.url.startswith(url) or problems.append(request.url))
            await page.goto(url)
            await expect(page.locator("#models")).to_contain_text(MARKUP)
        yield pages
        for page in pages:
            assert await page.locator("img").count() == 0
            overflowing_ids = "[document.documentElement, ...document.querySelectorAll('.scroll')]"
            overflowing_ids += ".filter(each => each.scrollWidth > each.clientWidth).map(each => each.id)"
            assert await page.evaluate(overflowing_ids) == []
        await browser.close()
    assert not problems


@contextlib.contextmanager
def pause_node(cluster, role):
    pid = next(node.pid for node in cluster.description.nodes if node.role == role)
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


async def enter_key(page, key):
    await page.fill("#key", key)
    await page.press("#key", "Enter")


async def send_message(page, text, max_tokens=4):
    await page.fill("#chat-max-tokens", str(max_tokens))
    await page.fill("#chat-input", text)
    await page.click("#chat-send")


async def record_chats(page):
    """Return a list that collects the bodies of chat requests, whose answers then never end early."""
    bodies = []

    async def forward_request(route):
        bodies.append(route.request.post_data_json)
        await route.continue_(post_data={**bodies[-1], "ignore_eos": True})

    await page.route("**/v1/chat/completions", forward_request)
    return bodies


async def expect_error(page, selector, text):
    await expect(page.locator(selector)).to_contain_text(text)
    await expect(page.locator(selector)).to_be_in_viewport()


async def test_answer_can_be_stopped_and_retried_and_shows_its_cost(cluster, pages):
    for page in pages:
        bodies, footers = await record_chats(page), page.locator("#transcript small")
        await enter_key(page, cluster.description.api_key)
        await send_message(page, MARKUP)
        await expect(footers).to_contain_text(
            [re.compile(r"cut off at the token limit · 4 jobs, \d+ credit · balance \d")]
        )
        await expect(page.locator("#latency path.accent")).to_have_attribute("d", re.compile(r"^M\d"))
        await page.select_option("#chat-model", "standin-1")
        await send_message(page, "A long answer, please", 8000)
        await expect(page.locator(".assistant").last).not_to_be_empty()
        await page.click("#chat-stop")
        await expect(footers.last).to_contain_text(
            re.compile(r"standin-1: stopped · 5 jobs, [\d,]+ credit · balance \d")
        )
        await page.fill("#chat-max-tokens", "2")
        await page.click("#chat-retry")
        await expect(footers.nth(2)).to_contain_text("cut off")
        assert bodies[2]["messages"] == bodies[1]["messages"]
        await expect(page.locator(".user").first).to_have_text(MARKUP)
        await page.click("#chat-new")
        await send_message(page, "Again")
        await expect(footers).to_contain_text(["credit"])
        assert [len(body["messages"]) for body in bodies] == [1, 3, 3, 1]


async def test_answer_continues_after_a_broken_connection(cluster, pages):
    page, last_event_ids, texts = pages[0], [], []

    async def answer_request(route):
        last_event_ids.append(route.request.headers.get("last-event-id"))
        await (route.abort() if len(last_event_ids) == 2 else route.continue_())

    await page.route("**/v1/chat/completions", answer_request)
    await page.evaluate(BREAKING_FETCH_SCRIPT)
    await enter_key(page, cluster.description.api_key)
    for _ in range(2):
        await send_message(page, "Hello", 50)
        await expect(page.locator("#transcript small")).to_contain_text(["credit · balance"])
        texts.append(await page.inner_text(".assistant"))
        await page.click("#chat-new")
    resumed, expected = (text.partition(" · ")[0] for text in texts)
    assert resumed == expected and [bool(each and "0:" in each) for each in last_event_ids] == [
        False,
        True,
        True,
        False,
    ]


def encode_stream(texts, **last_fields):
    events = [{"choices": [{"delta": {"content": text}, "finish_reason": None}]} for text in texts]
    events += [{"choices": [{"delta": {"content": ""}, "finish_reason": "stop"}], **last_fields}] * bool(last_fields)
    return "".join(f"data: {json.dumps(event)}\n\n" for event in events)


async def script_responses(page, pattern, *responses):
    """Answer with each status and body in turn, and then repeat the last. Return a list of the requests' bodies."""
    bodies = []

    async def answer_request(route):
        status, body = responses[min(len(bodies), len(responses) - 1)]
        bodies.append(route.request.post_data_json)
        text = body if isinstance(body, str) else json.dumps(body)
        await route.fulfill(status=status, body=text, headers={"X-Request-Id": "id"})

    await page.unroute(pattern)
    await page.route(pattern, answer_request)
    return bodies


async def test_cost_is_that_of_the_final_record_with_its_fee_and_refunds(cluster, pages):
    page, footer = pages[0], pages[0].locator("#transcript small").last
    jobs = [{"credit": 10, "state": "pending"}, {"credit": 20, "state": "voided"}]
    interim, final = {"jobs": jobs[:1], "fee": 0, "interim": True}, {"jobs": jobs, "fee": 3, "interim": False}
    await enter_key(page, cluster.description.api_key)
    for stream, lookups, expected in [
        (encode_stream(["a"], shardex={"jobs": [{"credit": 10}], "fee": 30}), [(500, {})], "1 jobs, at most 40 credit"),
        (encode_stream(["a"], shardex={"jobs": [{"credit": 10}, {"credit": 20}]}), [(200, final)], "2 jobs, 13 credit"),
        (encode_stream(["a"]), [(200, interim), (200, final)], "2 jobs, 13 credit"),
        (encode_stream(["a"]), [(200, final | {"subsidized": True})], "2 jobs, 0 credit"),
        ("", [(404, {})], "0 jobs, 0 credit"),
    ]:
        await script_responses(page, "**/v1/chat/completions", (200, stream))
        await script_responses(page, "**/v1/requests/id", *lookups)
        await send_message(page, "Hello")
        await expect(footer).to_contain_text(f" · {expected} · balance")


async def test_reasoning_precedes_the_answer_as_text(cluster, pages):
    page, event = pages[0], {"choices": [{"delta": {"content": "", "reasoning_content": MARKUP}}]}
    await enter_key(page, cluster.description.api_key)
    stream = f"data: {json.dumps(event)}\n\n" * 2 + encode_stream(["Answer"], shardex={"jobs": []})
    await script_responses(page, "**/v1/chat/completions", (200, stream))
    await send_message(page, "Hello")
    reply = page.locator("#transcript p").last
    await expect(reply).to_contain_text(MARKUP * 2 + "Answer")
    await expect(reply.locator("small").first).to_have_text(MARKUP * 2)


async def stop_before_the_headers(page, cluster, on_request):
    """Press Stop once `on_request` has handled the chat request, which gets no response. Return the footer's text."""
    is_handled = asyncio.Event()

    async def hold_request(route):
        await on_request(route)
        is_handled.set()

    await page.route("**/v1/chat/completions", hold_request)
    await enter_key(page, cluster.description.api_key)
    await send_message(page, "Hello")
    await asyncio.wait_for(is_handled.wait(), TIMEOUT_MS / 1000)
    await page.click("#chat-stop")
    footer = await page.locator("#transcript small", has_text="balance").inner_text()
    await page.unroute_all(behavior="ignoreErrors")
    return footer


async def test_stop_before_the_headers_does_not_imply_that_the_request_was_free(cluster, pages):
    await script_responses(pages[0], "**/v1/balance", (503, {}))
    footer = await stop_before_the_headers(pages[0], cluster, lambda _: pages[0].unroute("**/v1/balance"))
    assert "stopped · cost unknown" in footer


@pytest.mark.parametrize(("spent_credit", "expected"), [(100, "0"), (2**60, f"{2**60 - 100:,}")])
async def test_stop_before_the_headers_shows_the_cost(cluster, pages, spent_credit, expected):
    account = {"account_id": "alice", "balance": 5, "pending_credit": 0, "spent_credit": 100, "refunded_credit": 7}

    async def charge_request(_):
        account["spent_credit"] = spent_credit

    # A busy machine must not make the first query of the balance time out.
    await pages[0].evaluate("AbortSignal.timeout = () => new AbortController().signal; 0")
    await script_responses(pages[0], "**/v1/balance", (200, account))
    assert f"stopped · {expected} credit spent" in await stop_before_the_headers(pages[0], cluster, charge_request)


async def test_tables_show_exact_and_net_credit(cluster, pages):
    page, account = pages[0], {"account_id": "alice", "balance": 2**60 - 1, "pending_credit": 0}
    member = {"id": "ab" * 32, "state": "convicted", "model": None, "job_count": 1, "pending_credit": 0}
    await script_responses(page, "**/v1/balance", (200, account | {"spent_credit": 900, "refunded_credit": 200}))
    await script_responses(page, "**/v1/members", (200, {"data": [member | {"voided_credit": 7, "settled_credit": 5}]}))
    await enter_key(page, cluster.description.api_key)
    await expect(page.locator("#balances td")).to_have_text(["aliceyou", f"{2**60 - 1:,}", "0", "700"])
    expected_cells = ["ab" * 6, "convicted", "", "1", "0", "7", "5"]
    await expect(page.locator("#members td")).to_have_text(expected_cells, use_inner_text=True)


async def test_long_answer_does_not_force_a_layout_per_token(cluster, pages):
    page, script = pages[0], "document.layoutCount = 0; Object.defineProperty(transcript, 'scrollHeight', %s); 0"
    await page.evaluate(script % "{get: () => document.layoutCount++}")
    await script_responses(page, "**/v1/chat/completions", (200, encode_stream([" a"] * 2000, shardex={"jobs": []})))
    await enter_key(page, cluster.description.api_key)
    await send_message(page, "Hello")
    await expect(page.locator(".assistant")).to_contain_text(re.compile("( a){2000}.*finished"))
    assert await page.evaluate("document.layoutCount") < 200


async def test_failed_retry_keeps_the_exchange_and_retry_validates_the_form(cluster, pages):
    page, answer = pages[0], (200, encode_stream(["Answer"], shardex={"jobs": []}))
    bodies = await script_responses(page, "**/v1/chat/completions", answer, (429, {}), answer)
    await enter_key(page, cluster.description.api_key)
    await send_message(page, "First")
    await expect(page.locator("#transcript small")).to_contain_text("finished")
    for max_tokens in ("-1", "4"):
        await page.fill("#chat-max-tokens", max_tokens)
        await page.click("#chat-retry")
    await expect(page.locator("#transcript small").last).to_contain_text("HTTP 429")
    await send_message(page, "Second")
    await expect(page.locator("#transcript small").last).to_contain_text("finished")
    assert [body["max_tokens"] for body in bodies] == [4] * 3
    assert [message["content"] for message in bodies[-1]["messages"]] == ["First", "Answer", "Second"]
    assert await page.locator(".superseded").count() == 0


async def test_table_update_keeps_the_focus_and_an_open_reason(pages):
    page, convictions = pages[0], []

    async def change_status(route):
        await route.fulfill(json=await (await route.fetch()).json() | {"convictions": convictions})

    await page.route("**/v1/status", change_status)
    for count, member_id in enumerate(("aa" * 32, "bb" * 32), 1):
        conviction = {"member_id": member_id, "reason": f"reason {count}", "summary": "Wrong.", "convicted_at_s": 0}
        convictions.insert(0, conviction)
        await expect(page.locator("#convictions summary", has_text="Wrong.")).to_have_count(count)
        if count == 1:
            await page.locator("#convictions summary").click()
    assert await page.locator("#convictions summary").last.evaluate("each => each === document.activeElement")
    assert [await page.get_by_text(f"reason {count}").is_visible() for count in (1, 2)] == [True, False]
    await page.unroute_all(behavior="ignoreErrors")


async def test_own_member_is_first_among_6000_and_others_can_be_found(cluster, pages):
    members = [
        {"id": f"{index:012x}" + "a" * 52, "state": "suspended", "model": "standin-0", "block_index": 0}
        | {"job_count": index, "pending_credit": 12_345_678, "voided_credit": 0, "settled_credit": 123_456_789}
        for index in range(6000)
    ]
    balance = {
        "account_id": members[7]["id"],
        "balance": 1,
        "pending_credit": 2,
        "spent_credit": 3,
        "refunded_credit": 0,
    }
    for page in pages:
        rows = page.locator("#members tbody tr")
        await expect(page.locator("#members")).to_contain_text("Enter an API key")
        await enter_key(page, cluster.description.api_key)
        await expect(rows).to_have_count(15)
        await page.route("**/v1/members", lambda route: route.fulfill(json={"data": members}))
        await page.route("**/v1/balance", lambda route: route.fulfill(json=balance))
        await enter_key(page, cluster.description.api_key)
        await expect(rows.first).to_contain_text("000000000007you")
        await page.click("#members-next")
        await expect(page.locator("#members-page")).to_have_text("26–50 of 6,000")  # noqa: RUF001
        await page.fill("#members-search", members[3]["id"][:12])
        await expect(rows).to_have_count(1)
        await rows.locator("button").click()
        await expect(rows.locator("button.good")).to_be_visible()
        assert await page.evaluate("navigator.clipboard.readText()") == members[3]["id"]
        await expect(rows.locator("td").last).to_be_in_viewport(ratio=1)
        await page.get_by_text("What the states and credit mean").click()
        await expect(page.get_by_text("a check awaits its data")).to_be_visible()


async def test_transcript_follows_its_end_only_while_the_reader_is_there(cluster, pages):
    for page in pages:
        await page.evaluate(MANUAL_STREAM_SCRIPT)
        await enter_key(page, cluster.description.api_key)
        await send_message(page, "Hello")
        while not await page.evaluate("'sendText' in window"):
            await asyncio.sleep(0.05)
        await page.evaluate("text => sendText(text)", "first\n" * 50)
        assert await page.evaluate(DISTANCE_TO_END_SCRIPT) <= 1
        await page.evaluate("transcript.scrollTop = 100")
        await page.evaluate("text => sendText(text)", "second\n" * 50)
        assert await page.evaluate("transcript.scrollTop") == 100
        await page.evaluate("transcript.scrollTop = transcript.scrollHeight")
        await page.evaluate("text => sendText(text)", "third\n" * 50)
        assert await page.evaluate(DISTANCE_TO_END_SCRIPT) <= 1


async def test_cost_of_a_long_answer_is_not_clipped(cluster, pages):
    for page in pages:
        await enter_key(page, cluster.description.api_key)
        await record_chats(page)
        await page.select_option("#chat-model", "standin-1")
        await send_message(page, "A long message. " * 100)
        await expect(page.locator("#transcript small")).to_contain_text("credit · balance")
        await page.evaluate("new Promise(requestAnimationFrame)")
        assert await page.evaluate("transcript.scrollTop") > 0
        assert await page.evaluate(DISTANCE_TO_END_SCRIPT) <= 1


def create_member(id_byte, state, **fields):
    credit = {"pending_credit": 12_345_678, "voided_credit": 0, "settled_credit": 123_456_789}
    return {"id": id_byte * 32, "state": state, "model": None, "job_count": 1} | credit | fields


async def test_members_show_disputes_and_voided_credit_at_every_width(cluster, pages):
    members = [
        create_member("aa", "active", is_disputed=True),
        create_member("bb", "convicted", is_disputed=True, voided_credit=87_654_321),
        create_member("cc", "active", is_disputed=False),
    ]
    for page in pages:
        rows = page.locator("#members tbody tr")
        await script_responses(page, "**/v1/members", (200, {"data": members}))
        await enter_key(page, cluster.description.api_key)
        await expect(rows).to_have_count(3)
        assert ["disputed" in text for text in await rows.all_inner_texts()] == [True, False, False]
        assert (await rows.nth(1).inner_text()).count("87,654,321") == 1
        await page.fill("#members-search", "disputed")
        await expect(rows).to_contain_text(["aa" * 6])
        await expect(rows).to_have_count(1)
        await page.fill("#members-search", "")
        await page.get_by_text("What the states and credit mean").click()
        await expect(page.get_by_text("stays pending, with no time limit")).to_be_visible()


async def test_warning_follows_a_suspension_and_survives_a_failed_lookup(cluster, pages):
    page, member = pages[0], create_member("aa", "active")
    record = {"jobs": [{"member_id": member["id"], "credit": 10, "state": "pending"}], "tainted": False}
    await script_responses(page, "**/v1/chat/completions", (200, encode_stream(["a"], shardex=record)))
    await script_responses(page, "**/v1/members", (200, {"data": [member]}))
    await script_responses(page, "**/v1/requests/id", (200, record))
    await enter_key(page, cluster.description.api_key)
    await send_message(page, "Hello")
    await expect(page.locator(".assistant")).to_contain_text("10 credit · balance")
    voided_record = {"jobs": [record["jobs"][0] | {"state": "voided"}], "tainted": True}
    for state, lookup, expected in [
        ("suspended", (200, record | {"tainted": True}), r"jobs, 10 credit.*in doubt\.$"),
        ("active", (200, record), r"jobs, 10 credit · balance [\d,]+$"),
        ("convicted", (503, {}), r"jobs, at most 10 credit.*convicted\.$"),
        ("convicted", (200, voided_record), r"jobs, 0 credit.*convicted\.$"),
    ]:
        await script_responses(page, "**/v1/requests/id", lookup)
        await script_responses(page, "**/v1/members", (200, {"data": [member | {"state": state}]}))
        await enter_key(page, cluster.description.api_key)  # It refreshes the members at once.
        await expect(page.locator(".assistant")).to_contain_text(re.compile(expected))


async def test_chat_errors_name_the_model_once_and_a_next_step(cluster, pages):
    page, footer = pages[0], pages[0].locator("#transcript small").last
    message = f"account_id={'cd' * 32}: no hold or member has block_index=1 of manifest_id={'ab' * 32}"
    await enter_key(page, cluster.description.api_key)
    await page.select_option("#chat-model", "standin-1")
    for status, code, expected in [
        (503, "unavailable", "The co-op cannot run this model at present. Press Retry in a minute"),
        (429, "overloaded", "The co-op is too busy for this request. Press Retry in a few seconds."),
        (402, "insufficient_credit", "This key has too little credit. Set a lower token limit"),
        (404, "hold_not_found", "The connection was lost, and the rest of the answer could not be recovered. Press"),
        (400, "context_length_exceeded", "The chat is too long for this model. Shorten the message"),
        (200, "revoked", "This model was revoked. Choose another model."),
    ]:
        body = json.dumps({"error": {"message": message, "code": code}})
        await script_responses(page, "**/v1/chat/completions", (status, f"data: {body}\n\n" if status == 200 else body))
        await send_message(page, "Hello")
        await expect(footer).to_contain_text(f"standin-1: {expected}")
        await expect(footer.locator(".bad")).to_have_attribute("title", message)
        assert re.findall("standin-1|_id|_index|hold", await footer.inner_text()) == ["standin-1"]


@pytest.mark.parametrize(
    ("statuses", "expected_text"),
    [
        ([503, 503, 503, 502], "abstandin-1: finished"),
        ([503, 502, 502], "the answer is incomplete"),
        ([503] * 7 + [502], "the answer is incomplete"),
    ],
)
async def test_resume_timeout_restarts_at_each_refusal(cluster, pages, statuses, expected_text):
    """Each chat request advances the clock by 20 s."""
    page, errors = pages[0], {502: "", 503: {"error": {"message": "no store", "code": "unavailable"}}}
    await page.evaluate("""
        const originalFetch = fetch;
        let timeMs = Date.now();
        Date.now = () => timeMs;
        window.fetch = (path, options) => {
          timeMs += path.endsWith("completions") ? 20000 : 0;
          return originalFetch(path, options);
        };
        0
    """)
    first, last = encode_stream(["a"]) + "id: 0:1.a\n\n", encode_stream(["b"], shardex={"jobs": []})
    refusals = [(status, errors[status]) for status in statuses]
    await script_responses(page, "**/v1/chat/completions", (200, first), *refusals, (200, last))
    await enter_key(page, cluster.description.api_key)
    await page.select_option("#chat-model", "standin-1")
    await send_message(page, "Hello")
    await expect(page.locator("#transcript small")).to_be_visible()
    assert expected_text in await page.text_content(".assistant")


async def test_health_is_not_green_without_a_model(pages):
    async def change_status(route):
        health = {"state": "ok", "description": "The services are running, but no model is published.", "problems": []}
        await route.fulfill(json=await (await route.fetch()).json() | {"models": [], "health": health})

    await pages[0].route("**/v1/status", change_status)
    await expect(pages[0].locator("#health .warning")).to_contain_text("until an operator runs shardex publish")
    await pages[0].unroute_all(behavior="ignoreErrors")


async def test_focus_returns_to_the_message_field_after_stop(cluster, pages):
    page = pages[0]
    await stop_before_the_headers(page, cluster, lambda _: asyncio.sleep(0))
    await expect(page.locator("#chat-input")).to_be_focused()


async def test_ordinary_key_asks_for_all_balances_once(cluster, pages):
    page, account = pages[0], {"account_id": "alice", "pending_credit": 0, "spent_credit": 0, "refunded_credit": 0}
    requests = await script_responses(page, "**/v1/balances", (403, {}))
    for balance in (101, 102, 103):
        await script_responses(page, "**/v1/balance", (200, account | {"balance": balance}))
        await enter_key(page, cluster.description.api_key)
        await expect(page.locator("#balances")).to_contain_text(str(balance))
        if balance == 101:
            requests.clear()
    assert requests == []


async def test_credit_is_not_clipped_at_320_px(cluster, pages):
    page, credit = pages[1], {"balance": 1_000_000_000_000, "pending_credit": 12_345_678}
    account = {"account_id": "aa" * 32, "spent_credit": 0, "refunded_credit": 0} | credit
    members = [create_member("aa", "suspended", label="a-long-label"), create_member("bb", "active")]
    await page.set_viewport_size({"width": 320, "height": 800})
    await script_responses(page, "**/v1/members", (200, {"data": members}))
    await script_responses(page, "**/v1/balance", (200, account))
    await enter_key(page, cluster.description.api_key)
    for selector in ("#members", "#balances"):
        await expect(page.locator(selector)).to_contain_text("12,345,678")
        assert await page.locator(selector).evaluate("each => each.scrollWidth - each.clientWidth") == 0


async def test_refund_is_named_beside_the_new_balance(cluster, pages):
    page, member = pages[0], create_member("aa", "active")
    account = {"account_id": "alice", "balance": 780, "pending_credit": 0, "spent_credit": 220, "refunded_credit": 0}
    jobs = [{"member_id": member["id"], "credit": 44, "state": "pending"}, {"credit": 176, "state": "pending"}]
    await script_responses(page, "**/v1/chat/completions", (200, encode_stream(["a"], shardex={"jobs": jobs})))
    for pattern, body in [("members", {"data": [member]}), ("requests/id", {"jobs": jobs}), ("balance", account)]:
        await script_responses(page, f"**/v1/{pattern}", (200, body))
    await enter_key(page, cluster.description.api_key)
    await send_message(page, "Hello")
    await expect(page.locator(".assistant")).to_have_text(re.compile(r"220 credit · balance 780$"))
    jobs[0]["state"], member["state"], account["balance"] = "voided", "convicted", 824
    await enter_key(page, cluster.description.api_key)
    await expect(page.locator(".assistant")).to_contain_text("176 credit · balance 82444 credit is refunded to you")


async def test_header_shows_only_the_gateway_id(pages):
    await expect(pages[0].locator("#connection")).to_have_text(re.compile(r"^Gateway [0-9a-f]{12}$"))


async def test_errors_appear_beside_their_controls_in_plain_words(cluster, pages):
    async with open_registry(cluster.cluster_path) as registry:
        reason = f"block 1 of {MARKUP}: position 0 has score=inf, above tolerance=0.0001"
        await registry.convict("ab" * 32, reason, b"evidence bytes")
    for page in pages:
        await expect(page.locator("#convictions summary")).to_contain_text("Returned a wrong result")
        await expect(page.get_by_text("score=inf")).to_be_hidden()
        evidence_button = page.get_by_role("button", name="Evidence")
        await evidence_button.click()
        await expect_error(page, "#evidence-error", "Enter the convicted member's key")
        await send_message(page, "Hello")
        await expect_error(page, "#chat-error", "Enter an API key")
        await enter_key(page, "sx-wrong")
        await expect_error(page, "#key-error", "This key was refused")
        await enter_key(page, f"\u201c{cluster.description.api_key}\u201d")
        await expect_error(page, "#key-error", "Remove any quotes")
        await expect(page.locator("#health .good")).to_be_visible()
        await enter_key(page, cluster.description.admin_key)
        for selector in ("#key-error", "#chat-error", "#evidence-error"):
            await expect(page.locator(selector)).to_be_hidden()
        async with page.expect_download() as download:
            await evidence_button.click()
        assert (await (await download.value).path()).read_bytes() == b"evidence bytes"
        await page.route("**/v1/chat/completions", lambda route: route.abort())
        await send_message(page, "Hello")
        await expect(page.locator("#transcript")).to_contain_text("The gateway cannot be reached")


async def test_history_is_not_sent_after_its_model_is_revoked(cluster, pages):
    """The other tests do not use standin-0."""
    bodies = [await record_chats(page) for page in pages]
    for page in pages:
        await enter_key(page, cluster.description.api_key)
        await page.select_option("#chat-model", "standin-0")
        await send_message(page, "Private")
        await expect(page.locator("#transcript small")).to_contain_text("credit")
    manifest_id = next(model.manifest_id for model in cluster.description.models if model.name == "standin-0")
    async with open_registry(cluster.cluster_path) as registry:
        await registry.revoke(Revocation(RevocationKind.MANIFEST, manifest_id))
    for page in pages:
        await expect(page.locator("#revocations")).to_contain_text("standin-0")
        await send_message(page, "Again")
        await expect_error(page, "#chat-error", "standin-0 was revoked")
        await expect(page.locator("#chat-input")).to_have_value("Again")
    assert list(map(len, bodies)) == [1, 1]


async def test_health_shows_delayed_checks_and_an_unavailable_store(pages):
    changes = {}

    async def change_status(route):
        await route.fulfill(json=await (await route.fetch()).json() | changes)

    for page in pages:
        await page.route("**/v1/status", change_status)
    problems = [{"description": "A replica is not answering."}, {"description": "The oldest check is 95 s old."}]
    changes["health"] = {"state": "degraded", "description": problems[0]["description"], "problems": problems}
    for page in pages:
        await expect(page.locator("#health .warning")).to_have_text(
            "A replica is not answering.The oldest check is 95 s old."
        )
    changes.update(dict.fromkeys(("member_counts", "credit", "audits")))
    for page in pages:
        await expect(page.locator("#summary")).to_contain_text("unknown while the store is unavailable")
        await page.unroute_all(behavior="ignoreErrors")


async def test_health_names_a_paused_gateway_and_a_paused_coordinator(cluster, pages):
    with pause_node(cluster, Role.GATEWAY):
        for page in pages:
            await expect_error(page, "#health .bad", "The gateway is not answering")
    for page in pages:
        await expect(page.locator("#health .good")).to_be_visible()
    with pause_node(cluster, Role.COORDINATOR):
        for page in pages:
            await expect_error(page, "#health :is(.warning, .bad)", re.compile("coordinator", re.IGNORECASE))
        for page in pages:
            await expect(page.locator("#health .bad")).to_be_visible()
            await expect(page.locator("#models .good")).to_have_count(0)
    for page in pages:
        await expect(page.locator("#health .good")).to_be_visible()


@pytest.mark.parametrize("cluster", ["separate"], indirect=True)  # A conviction changes the shared placement.
async def test_later_conviction_marks_the_answer_and_lowers_its_cost(cluster, pages):
    records = []
    for page in pages:
        await enter_key(page, cluster.description.api_key)
        await page.select_option("#chat-model", "standin-1")
        async with page.expect_response(lambda response: "/v1/requests/" in response.url and response.ok) as lookup:
            await send_message(page, "Hello")
        records.append(await (await lookup.value).json())
        await expect(page.locator("#transcript small")).to_contain_text("credit · balance")
        await expect(page.locator(".assistant")).not_to_contain_text("may be wrong")
    convicted_ids = {record["jobs"][0]["member_id"] for record in records}
    async with open_registry(cluster.cluster_path) as registry:
        for member_id in convicted_ids:
            await registry.convict(member_id, "block 0 of standin-1: wrong output", b"evidence bytes")
    for page, record in zip(pages, records, strict=True):
        credit = record["fee"] + sum(job["credit"] for job in record["jobs"] if job["member_id"] not in convicted_ids)
        await expect(page.locator(".assistant .bad")).to_contain_text("has been convicted")
        await expect(page.locator("#transcript small")).to_contain_text(f"jobs, {credit:,} credit")
        refund = sum(job["credit"] for job in record["jobs"] if job["member_id"] in convicted_ids)
        await expect(page.locator(".assistant .good")).to_contain_text(f"{refund:,} credit is refunded")
