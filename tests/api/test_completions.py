import asyncio
import json

import aiohttp
import pytest

from shardex import errors
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.gateway.frontend import streaming
from tests.api.harness import API_KEYS, BLOCK, DISCARD, MEMBER_ID, MODEL_NAME, start_gateway
from tests.support import wait_until

PATH = "/v1/completions"
BODY = {"model": MODEL_NAME, "prompt": [5, 6, 7], "max_tokens": 3, "return_token_ids": True}
HEADERS = {"Authorization": f"Bearer {API_KEYS['alice']}"}
EOS_TOKEN_ID = 2


async def test_stream_and_body_agree(gateway, client):
    gateway.engine.scripts = [[400, 401, 402], [400, 401, 402]]
    body = await client.post_json(PATH, BODY)
    events = [event async for event in client.stream_events(PATH, {**BODY, "stream_options": {"include_usage": True}})]
    choices = [choice for event in events for choice in event["choices"]]
    assert "".join(choice["text"] for choice in choices) == body["choices"][0]["text"] != ""
    assert [choice["token_ids"] for choice in choices] == [[400], [401], [402], []]
    assert [choice["finish_reason"] for choice in choices] == [None, None, None, "length"]
    counts = {"prompt_tokens": 3, "completion_tokens": 3, "total_tokens": 6}
    assert events[-1]["usage"] == body["usage"] == {**counts, "prompt_tokens_details": {"cached_tokens": 0}}
    assert events[-1]["shardex"] == body["shardex"]
    assert body["shardex"]["jobs"] == [{"member_id": MEMBER_ID, "block_index": 0, "credit": 7}]


@pytest.mark.parametrize(("ignore_eos", "token_count", "reason"), [(False, 2, "stop"), (True, 3, "length")])
async def test_end_of_sequence(gateway, client, ignore_eos, token_count, reason):
    gateway.engine.scripts = [[400, EOS_TOKEN_ID, 402]]
    (choice,) = (await client.post_json(PATH, {**BODY, "ignore_eos": ignore_eos}))["choices"]
    assert (len(choice["token_ids"]), choice["finish_reason"]) == (token_count, reason)


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize(
    ("error", "status"),
    [
        (errors.InsufficientCreditError("cause"), 402),
        (errors.RevokedError("cause"), 410),
        (errors.OverloadedError("cause"), 429),
        (errors.LeaseExpiredError("cause"), 503),
        (KeyError("cause"), 500),
    ],
)
async def test_error_before_first_token_is_http_status(gateway, is_streamed, error, status):
    gateway.engine.scripts = [[error]]
    body = {**BODY, "stream": is_streamed}
    async with aiohttp.request("POST", gateway.url + PATH, json=body, headers=HEADERS) as response:
        assert response.status == status
        assert ("Retry-After" in response.headers) == (status in (429, 503))
        assert ("cause" in (await response.json())["error"]["message"]) == (status != 500)


async def test_error_after_first_token_is_last_event(gateway):
    gateway.engine.scripts = [[400, errors.RevokedError("cause")]]
    async with aiohttp.request("POST", gateway.url + PATH, json={**BODY, "stream": True}, headers=HEADERS) as response:
        token_event, error_event = (json.loads(line[6:]) for line in (await response.read()).splitlines() if line)
    assert token_event["choices"][0]["token_ids"] == [400]
    assert error_event["error"]["code"] == "revoked"


async def test_token_is_streamed_before_generation_ends(gateway, client):
    gateway.engine.scripts = [[400, BLOCK, 401, 402]]
    events = client.stream_events(PATH, BODY)
    assert (await anext(events))["choices"][0]["token_ids"] == [400]
    gateway.engine.unblocked.set()
    assert len([event async for event in events]) == 3


@pytest.mark.parametrize("version", [aiohttp.HttpVersion10, aiohttp.HttpVersion11])
@pytest.mark.parametrize("poll_interval_bytes", [0, streaming.POLL_INTERVAL_BYTES])
async def test_stream_has_every_token_once(monkeypatch, gateway, version, poll_interval_bytes):
    monkeypatch.setattr(streaming, "POLL_INTERVAL_BYTES", poll_interval_bytes)
    gateway.engine.scripts = [list(range(400, 450))]
    body = {**BODY, "stream": True, "max_tokens": 50}
    async with aiohttp.request("POST", gateway.url + PATH, json=body, headers=HEADERS, version=version) as response:
        *events, _, end, _ = (await response.read()).split(b"\n\n")
    assert [json.loads(event[6:])["choices"][0]["token_ids"] for event in events] == [
        [each] for each in range(400, 450)
    ]
    assert end == b"data: [DONE]"


@pytest.mark.parametrize(("is_streamed", "script"), [(False, [400, BLOCK]), (True, [400, BLOCK]), (True, [BLOCK])])
async def test_disconnect_cancels_generation(gateway, is_streamed, script):
    async def read_response():
        body = {**BODY, "stream": is_streamed}
        async with aiohttp.request("POST", gateway.url + PATH, json=body, headers=HEADERS) as response:
            await response.read()

    gateway.engine.scripts = [script]
    task = asyncio.create_task(read_response())
    await wait_until(lambda: gateway.engine.requests)
    assert not gateway.engine.cancelled.is_set()
    task.cancel()
    await wait_until(gateway.engine.cancelled.is_set)


async def test_full_verification_releases_no_token_of_failed_attempt(gateway, client):
    gateway.engine.scripts = [[666, DISCARD, 400, 401, 402]]
    events = [event async for event in client.stream_events(PATH, {**BODY, "verification": "full"})]
    assert [event["choices"][0]["token_ids"] for event in events] == [[400], [401], [402], []]
    assert events[0]["id"] == gateway.engine.requests[0].request_id


async def test_full_verification_gives_up(gateway, client):
    gateway.engine.scripts = [[666, errors.VerificationError("mismatch")]]
    with pytest.raises(ApiError, match="HTTP 503, verification_failed"):
        await anext(client.stream_events(PATH, {**BODY, "verification": "full"}))


async def test_default_max_tokens_fits_context(gateway, client):
    await client.post_json(PATH, {"model": MODEL_NAME, "prompt": [5] * 8190})
    assert gateway.engine.requests[0].max_tokens == 2


async def test_account_at_its_limit_does_not_block_another(registry, packed_model):
    async with (
        start_gateway(registry, packed_model, api_max_open_requests_per_account=1) as gateway,
        ApiClient([gateway.url], API_KEYS["alice"]) as alice,
        ApiClient([gateway.url], API_KEYS["bob"]) as bob,
    ):
        gateway.engine.scripts = [[BLOCK, 400]]
        blocked = asyncio.create_task(alice.post_json(PATH, BODY))
        await wait_until(lambda: gateway.engine.requests)
        with pytest.raises(ApiError, match="HTTP 429"):
            await alice.post_json(PATH, BODY)
        await bob.post_json(PATH, BODY)
        gateway.engine.unblocked.set()
        await blocked
        await alice.post_json(PATH, BODY)


async def test_metrics_count_completions_and_errors(gateway, client):
    await client.post_json(PATH, BODY)
    with pytest.raises(ApiError):
        await client.post_json(PATH, {})
    async with aiohttp.request("GET", gateway.url + "/metrics") as response:
        lines = (await response.text()).splitlines()
    assert {
        "shardex_api_completion_seconds_count 1.0",
        "shardex_api_output_tokens_total 3.0",
        'shardex_api_errors_total{status="400"} 1.0',
        "shardex_api_open_requests 0.0",
    } <= set(lines)
