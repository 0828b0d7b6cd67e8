"""A non-streamed answer that outlasts the client's timeout, with all durations scaled down."""

import asyncio

import openai
import pytest

from shardex.errors import RevokedError
from shardex.gateway.frontend import slow_answers
from tests.api.harness import API_KEYS, BLOCK, MODEL_NAME
from tests.support import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

CLIENT_TIMEOUT_S = 1.5


@pytest.fixture
async def request_slow_answer(gateway, monkeypatch):
    monkeypatch.setattr(slow_answers, "STATUS_DELAY_S", 0.2)
    monkeypatch.setattr(slow_answers, "KEEPALIVE_INTERVAL_S", 0.1)
    options = {"api_key": API_KEYS["alice"], "timeout": CLIENT_TIMEOUT_S, "max_retries": 0}

    async def request_answer(last_step):
        gateway.engine.scripts = [[500, BLOCK, last_step]]
        body = {"return_token_ids": True}
        answer = asyncio.create_task(
            client.completions.create(model=MODEL_NAME, prompt=[5], max_tokens=2, extra_body=body)
        )
        await wait_until(lambda: gateway.engine.requests)
        await asyncio.sleep(2 * CLIENT_TIMEOUT_S)
        gateway.engine.unblocked.set()
        return await answer

    async with openai.AsyncOpenAI(base_url=f"{gateway.url}/v1", **options) as client:
        yield request_answer


async def test_slow_answer_reaches_the_client(request_slow_answer):
    answer = await request_slow_answer(501)
    assert answer.choices[0].token_ids == [500, 501]
    assert answer.shardex["jobs"][0]["credit"] == 7


async def test_late_failure_is_not_taken_for_an_answer(request_slow_answer):
    with pytest.raises(openai.APIConnectionError) as raised:
        await request_slow_answer(RevokedError("the model is revoked"))
    assert not isinstance(raised.value, openai.APITimeoutError)
