"""Bad HTTP input, isolation between keys, and the client commands, on a running co-op."""

import asyncio
import contextlib
import io
import json
import re
import subprocess
from urllib.parse import urlsplit

import aiohttp
import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.client import open_registry
from shardex.registry.access import add_api_key
from tests.support import COMMAND, run_shardex, wait_until

BODY = {"model": "standin-0", "prompt": [5, 6, 7], "max_tokens": 2}


@pytest.fixture
async def client(shared_cluster):
    async with ApiClient(shared_cluster.description.api_urls, shared_cluster.description.api_key) as client:
        yield client


def encode_body(**fields):
    return json.dumps({**BODY, **fields}).encode()


BAD_BODIES = {
    "empty": (b"", 400, "truncated"),
    "truncated": (encode_body()[:-9], 400, "truncated"),
    "not_an_object": (b"[]", 400, "Expected `object`"),
    "not_utf8": (b'{"model": "\xff"}', 400, "UTF-8"),
    "lone_surrogate": (encode_body(prompt="\ud800 "), 400, "surrogate"),
    "deep_nesting": (b'{"tools": [{"a": ' + b"[" * 100_000, 400, "recursion"),
    "not_a_number": (encode_body(temperature=float("nan")), 400, "malformed"),
    "oversized": (encode_body(prompt="a" * (1 << 20)), 413, "1048576 bytes"),
    "empty_prompt": (encode_body(prompt=""), 400, "`prompt` is empty"),
    "negative_token": (encode_body(prompt=[-1]), 400, "token ID -1"),
    "token_beyond_vocabulary": (encode_body(prompt=[1, 1024]), 400, "token ID 1024"),
    "prompt_beyond_context": (encode_body(prompt="ba " * 9000), 400, "context length, 8192"),
    "prompt_fills_context": (encode_body(prompt=[5] * 8192), 400, "context length, 8192"),
    "long_full_verification": (encode_body(prompt=[5] * 2048, verification="full"), 400, "full verification"),
    "unknown_parameter": (encode_body(typical_p=0.1), 400, "typical_p"),
    "unknown_model": (encode_body(model="../standin-0"), 404, "../standin-0"),
}


@pytest.mark.parametrize("case", BAD_BODIES)
async def test_bad_body_gets_clear_error_and_costs_nothing(shared_cluster, client, case):
    body, expected_status, expected_message = BAD_BODIES[case]
    url = shared_cluster.description.api_urls[0] + "/v1/completions"
    headers = {"Authorization": f"Bearer {shared_cluster.description.api_key}"}
    balance = await client.get_json("/v1/balance")
    async with aiohttp.request("POST", url, data=io.BytesIO(body), headers=headers) as response:
        assert response.status == expected_status
        assert expected_message in (await response.json())["error"]["message"]
    assert await client.get_json("/v1/balance") == balance
    await client.post_json("/v1/completions", BODY)


BAD_FRAMING = {
    "not_http": (b"\x16\x03\x01 garbage\r\n\r\n", 400),
    "oversized_header": (b"X: " + b"a" * 100_000 + b"\r\n\r\n", 400),
    "negative_length": (b"Content-Length: -1\r\n\r\n", 400),
    "huge_length": (b"Content-Length: 99999999999\r\n\r\n", 413),
    "bad_chunk": (b"Transfer-Encoding: chunked\r\n\r\nzz\r\n", 400),
    "oversized_chunks": (b"Transfer-Encoding: chunked\r\n\r\n" + (b"10000\r\n" + b" " * 65536 + b"\r\n") * 17, 413),
    "compressed": (b"Content-Encoding: gzip\r\nContent-Length: 2\r\n\r\n{}", 400),
}


@pytest.mark.parametrize("case", BAD_FRAMING)
async def test_bad_framing_costs_one_connection(shared_cluster, client, case):
    rest, expected_status = BAD_FRAMING[case]
    address = urlsplit(shared_cluster.description.api_urls[0])
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    head = f"POST /v1/completions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {shared_cluster.description.api_key}\r\n"
    writer.write(head.encode() + rest)
    assert int((await reader.readline()).split()[1]) == expected_status
    writer.close()
    await client.post_json("/v1/completions", BODY)


@pytest.mark.parametrize("path", ["/v1/embeddings", "/v1/requests/x", "/v1/requests/%00-" + "9" * 999, "/..%2Fkey"])
async def test_unknown_resource_is_not_found(client, path):
    with pytest.raises(ApiError, match="HTTP 404"):
        await client.get_json(path)


async def test_new_key_has_no_credit_and_cannot_read_other_requests(shared_cluster, client):
    request_path = "/v1/requests/" + (await client.post_json("/v1/completions", BODY))["id"]
    assert [job["state"] for job in (await client.get_json(request_path))["jobs"]] == ["pending"] * 4
    async with open_registry(shared_cluster.cluster_path) as registry:
        await add_api_key(registry, "other-key", "other")
    async with ApiClient(shared_cluster.description.api_urls, "other-key") as other:

        async def is_key_known():
            with contextlib.suppress(ApiError):
                return await other.get_json("/v1/models")

        await wait_until(is_key_known)
        with pytest.raises(ApiError, match="HTTP 404"):
            await other.get_json(request_path)
        with pytest.raises(ApiError, match="HTTP 402"):
            await other.post_json("/v1/completions", BODY)


async def test_disconnect_stops_generation_and_pays_for_work_done(client):
    events = client.stream_events("/v1/completions", {**BODY, "max_tokens": 8000, "ignore_eos": True})
    request_id = (await anext(events))["id"]
    await events.aclose()

    async def find_jobs():
        with contextlib.suppress(ApiError):
            record = await client.get_json(f"/v1/requests/{request_id}")
            return not record["interim"] and record["jobs"]

    assert all(3 <= job["credit"] < 8000 for job in await wait_until(find_jobs))


async def test_full_verification_gives_same_tokens(client):
    sampled, full = [
        await client.post_json("/v1/completions", {**BODY, "temperature": 0, "verification": verification})
        for verification in ("sampled", "full")
    ]
    assert sampled["choices"] == full["choices"]


def test_benchmark_checks_every_answer(shared_cluster, tmp_path):
    arguments = ("bench", "inference", "--cluster", shared_cluster.cluster_path)
    report = json.loads(run_shardex(*arguments, "--rate", 20, "--duration-s", 1, "--temperature", 1, "--json"))
    assert report["offered_count"] == report["completed_count"] == report["checked_count"] == 20
    assert report["cpu_ms_per_request"].keys() == {"member", "gateway", "coordinator", "replica", "total"}
    trace_path = tmp_path / "trace.jsonl"
    trace_path.write_text('{"arrival_s": 0, "model_index": 1, "prompt_tokens": 300, "output_tokens": 9, "seed": 1}')
    assert "1 checked; wrong: 0" in run_shardex(*arguments, "--trace", trace_path)
    assert "'long' is not one of" in run_shardex(*arguments, "--rate", 1, "--workload", "long", expected_status=1)


@pytest.mark.parametrize("verification", ["sampled", "full"])
def test_chat_keeps_history_and_is_charged(shared_cluster, verification):
    cluster_option = ("--cluster", shared_cluster.cluster_path)
    spent_before = json.loads(run_shardex("balance", "--json", *cluster_option))["spent_credit"]
    command = [*COMMAND, "chat", "--max-tokens", "4", "--temperature", "0", *cluster_option]
    command += ["--verification", verification]
    result = subprocess.run(command, input="hi\nhi\n", capture_output=True, text=True, check=True)
    first_credit, second_credit = map(int, re.findall(r"(\d+) credit", result.stderr))
    assert second_credit > first_credit
    spent_after = json.loads(run_shardex("balance", "--json", *cluster_option))["spent_credit"]
    assert spent_after - spent_before == first_credit + second_credit
    assert "'x' is not published" in run_shardex("chat", "hi", "--model", "x", *cluster_option, expected_status=1)


def test_status_and_balance_tables(shared_cluster):
    status = run_shardex("status", "--cluster", shared_cluster.cluster_path)
    assert all(text in status for text in ("standin-1", "10 active", "unconditional"))
    assert "treasury" in run_shardex("balance", "--all", "--cluster", shared_cluster.cluster_path)


async def test_gateway_whose_partition_lost_its_members_uses_another(start_cluster):
    cluster = await start_cluster(gateway_count=2, member_count=24)
    await cluster.registry.refresh()
    schedulers = {each: cluster.registry.ownership.get_scheduler_id(each) for each in cluster.registry.members.rows}
    lost_id, other_id = set(schedulers.values())
    lost_nodes = [node for node in cluster.description.nodes if schedulers.get(node.id) == lost_id]
    await asyncio.gather(*map(cluster.stop_node, lost_nodes))
    for url in cluster.description.api_urls:
        async with ApiClient([url], cluster.description.api_key) as client:
            *_, last_event = [event async for event in client.stream_events("/v1/completions", BODY)]
            jobs = (await client.get_json(f"/v1/requests/{last_event['id']}"))["jobs"]
            assert [schedulers[job["member_id"]] for job in jobs] == [other_id] * 4
