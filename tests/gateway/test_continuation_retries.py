import asyncio
import itertools
from unittest import mock

import pytest

from shardex.errors import NoRouteError, OverloadedError, UnavailableError
from shardex.gateway.frontend.continuation import ContinuedChoice
from shardex.gateway.frontend.token_stream import StreamInterruptedError
from tests.virtual_time import run_in_virtual_time


@pytest.mark.parametrize(
    ("error_type", "expected_delays_s"), [(OverloadedError, [0.5, 1, 2, 2]), (NoRouteError, [0.5] * 4)]
)
@run_in_virtual_time
async def test_retry_delay_doubles_only_while_the_model_is_full(monkeypatch, error_type, expected_delays_s):
    monkeypatch.setattr("random.uniform", lambda *_: 1.0)
    times_s = []

    async def dispatch(_):
        times_s.append(asyncio.get_running_loop().time())
        raise error_type("refused")

    sink = mock.Mock(accepted_count=1, sent_count=1, is_stopped=False)
    interruption = mock.Mock(StreamInterruptedError, record=None, is_complete=False)
    with pytest.raises(UnavailableError, match="no scheduler has continued the stream"):
        await ContinuedChoice(
            mock.Mock(request_id="", continuation=None, part_records=[], list_part_records=list),
            sink,
            dispatch,
            lambda: None,
        ).generate(interruption)
    assert [stop - start for start, stop in itertools.pairwise(times_s[:5])] == pytest.approx(expected_delays_s)
