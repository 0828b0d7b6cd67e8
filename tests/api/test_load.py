import asyncio
import os

import pytest
from msgspec.structs import replace

from shardex.cluster.description import ClusterDescription, ModelDescription, NodeDescription
from shardex.errors import OverloadedError, RevokedError, UnavailableError
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.testing import load, load_client
from shardex.testing.load import fetch_target_models, run_benchmark
from shardex.testing.load_client import LoadTarget, TargetModel, send_arrivals
from shardex.testing.load_processes import LoadRun
from shardex.testing.load_report import summarize_run
from shardex.testing.workloads import Arrival, create_prompt
from shardex.trust.identity import Role
from tests.api.harness import API_KEYS, BLOCK, MEMBER_ID, MODEL_NAME, find_free_port, start_gateway, wait_for_link
from tests.support import wait_until

ARRIVAL = Arrival(0, 0, 5, 2, 9)


def create_target(*urls):
    return LoadTarget(list(urls), API_KEYS["alice"], [TargetModel(MODEL_NAME, 1024, 8192, network_s_per_token=60)])


async def test_requests_are_sent_while_earlier_ones_are_open(gateway):
    gateway.engine.scripts = [[BLOCK, 1, 2]] * 20
    dead_url = f"http://127.0.0.1:{find_free_port()}"
    sending = asyncio.create_task(send_arrivals(create_target(gateway.url, dead_url), [ARRIVAL] * 20))
    await wait_until(lambda: len(gateway.engine.requests) == 20)
    gateway.engine.unblocked.set()
    assert {(result.outcome, result.token_ids) for result in await sending} == {("completed", (1, 2))}


async def test_refused_failed_and_late_requests_are_misses(monkeypatch, gateway):
    gateway.engine.scripts = [[1, 2], [OverloadedError()], [1, RevokedError()]]
    results = await send_arrivals(create_target(gateway.url), [ARRIVAL] * 3)
    monkeypatch.setattr(load_client, "FIRST_TOKEN_DEADLINE_S", -61)
    results += await send_arrivals(create_target(gateway.url), [ARRIVAL])
    report = summarize_run(LoadRun(results, 0, {}, 0, 0), 1, 0, [], [])
    assert (report.on_time_count, report.refused_count, report.failed_count, report.late_count) == (1, 1, 1, 1)
    assert report.on_time_share == 0.25
    assert report.error_counts == {"HTTP 429 overloaded": 1, "stream error revoked": 1}


async def test_strict_rule_does_not_carry_over_first_token_allowance(monkeypatch, gateway):
    monkeypatch.setattr(load_client, "FIRST_TOKEN_DEADLINE_S", 600)
    monkeypatch.setattr(load_client, "TOKEN_DEADLINE_S", -60)  # Cancels the network time, so any gap is too long.
    results = await send_arrivals(create_target(gateway.url), [ARRIVAL, Arrival(0, 0, 5, 1, 9)])
    report = summarize_run(LoadRun(results, 0, {}, 0, 0), 1, 0, [], [])
    assert (report.on_time_share, report.strict_on_time_share) == (1, 0.5)


@pytest.mark.parametrize(("behavior", "expected_counts"), [("skip=0.05", (2, 0)), ("tamper=1", (0, 2))])
async def test_wrong_answers_are_attributed(gateway, model_directory, behavior, expected_counts):
    correct = ReferenceModel(model_directory).generate_tokens(create_prompt(ARRIVAL, 1024), 2, Sampling())
    gateway.engine.scripts = [correct, [correct[0], (correct[1] + 1) % 1024], correct[:1]]
    member = NodeDescription(MEMBER_ID, Role.MEMBER, os.getpid(), "", [], behavior)
    description = ClusterDescription(
        [gateway.url],
        API_KEYS["alice"],
        models=[ModelDescription(MODEL_NAME, "", str(model_directory))],
        nodes=[member],
    )
    target = create_target(gateway.url)
    assert await fetch_target_models(description, network_s_per_token=60) == target.models
    report = await asyncio.to_thread(run_benchmark, description, target, [ARRIVAL] * 3, 1, client_count=2)
    assert (report.checked_count, report.on_time_count) == (3, 1)
    assert (report.wrong_cheating_chain_count, report.wrong_honest_chain_count) == expected_counts
    assert report.cpu_ms_per_request.keys() == {"member", "total"}


@pytest.mark.parametrize(("token_deadline_s", "on_time_count"), [(60, 1), (-0.5, 0)])
async def test_stream_that_is_open_at_the_end_counts_by_its_next_deadline(
    monkeypatch, gateway, token_deadline_s, on_time_count
):
    monkeypatch.setattr(load_client, "TOKEN_DEADLINE_S", token_deadline_s)
    gateway.engine.scripts = [[1, BLOCK, 2]]
    target = LoadTarget([gateway.url], API_KEYS["alice"], [TargetModel(MODEL_NAME, 1024, 8192)])
    report = summarize_run(LoadRun(await send_arrivals(target, [ARRIVAL], end_s=0.5), 0, {}, 0, 0), 1, 0, [], [])
    assert (report.open_count, report.failed_count, report.on_time_count) == (1, 0, on_time_count)


async def test_stream_that_is_silent_at_the_end_has_failed(monkeypatch, gateway):
    monkeypatch.setattr(load_client, "TOKEN_DEADLINE_S", 60)
    monkeypatch.setattr(load_client, "MAX_SILENCE_S", 0)
    gateway.engine.scripts = [[1, BLOCK, 2]]
    target = LoadTarget([gateway.url], API_KEYS["alice"], [TargetModel(MODEL_NAME, 1024, 8192)])
    report = summarize_run(LoadRun(await send_arrivals(target, [ARRIVAL], end_s=0.5), 0, {}, 0, 0), 1, 0, [], [])
    assert (report.open_count, report.failed_count, report.on_time_count) == (0, 1, 0)


async def test_account_and_gateway_follow_from_the_schedule(gateway):
    urls = [gateway.url, gateway.url.replace("127.0.0.1", "localhost")]
    target = LoadTarget(urls, "", create_target().models, account_keys=[API_KEYS["alice"], API_KEYS["bob"]])
    arrivals, runs = [Arrival(0, 0, 5, 2, seed) for seed in range(30)], []
    for _ in range(2):
        results = await send_arrivals(target, arrivals)
        accounts = {request.sampling.seed: request.account_id for request in gateway.engine.requests}
        runs.append([(result.api_url, accounts[result.arrival.seed]) for result in results])
    assert runs[0] == runs[1] and len(set(runs[0])) == 4


async def test_request_that_gets_503_goes_to_another_gateway(gateway, registry, packed_model):
    async with start_gateway(registry, packed_model) as other:
        other.engine.scripts = [[UnavailableError("failed")]] * 20
        results = await send_arrivals(create_target(gateway.url, other.url), [ARRIVAL] * 20)
    report = summarize_run(LoadRun(results, 0, {}, 0, 0), 1, 0, [], [])
    assert report.on_time_count == 20 and report.retried_count == len(other.engine.requests) > 0


@pytest.mark.parametrize("is_resuming", [False, True])
async def test_stream_survives_a_lost_connection_only_if_it_resumes(gateway, is_resuming):
    gateway.engine.scripts = [[1, BLOCK, 2]]
    sending = asyncio.create_task(
        send_arrivals(replace(create_target(gateway.url), is_resuming=is_resuming), [ARRIVAL])
    )
    link = await wait_for_link(gateway, gateway)
    (stream,) = await wait_until(lambda: [each for each in link.streams.values() if each.sink.sent_count])
    stream.sink._stream._transport.abort()
    await wait_until(lambda: stream.stream_id not in link.streams)
    gateway.engine.unblocked.set()
    report = summarize_run(LoadRun(results := await sending, 0, {}, 0, 0), 1, 0, [], [])
    assert (report.resumed_count, report.failed_count) == (is_resuming, not is_resuming)
    assert results[0].token_ids == (1, 2)[: 1 + is_resuming]


async def test_steady_run_checks_the_answers_of_open_streams(monkeypatch, gateway, model_directory):
    monkeypatch.setattr(load, "RECORD_TIMEOUT_S", 0.1)
    monkeypatch.setattr(load, "create_warm_up", lambda *_: [])
    (correct,) = ReferenceModel(model_directory).generate_tokens(create_prompt(ARRIVAL, 1024), 1, Sampling())
    gateway.engine.scripts = [[correct, BLOCK], [(correct + 1) % 1024, BLOCK]]
    models = [ModelDescription(MODEL_NAME, "", str(model_directory))]
    description = ClusterDescription([gateway.url], API_KEYS["alice"], models=models)
    target = LoadTarget([gateway.url], API_KEYS["alice"], [TargetModel(MODEL_NAME, 1024, 8192)])
    report = await asyncio.to_thread(run_benchmark, description, target, [ARRIVAL] * 2, 1, is_steady=True)
    assert (report.open_count, report.checked_count, report.wrong_honest_chain_count) == (2, 2, 1)


async def test_requests_use_every_account_key(gateway):
    account_keys = [API_KEYS["alice"], API_KEYS["admin"]]
    await send_arrivals(
        LoadTarget([gateway.url], "", create_target().models, account_keys=account_keys), [ARRIVAL] * 60
    )
    assert len({request.account_id for request in gateway.engine.requests}) == 2
