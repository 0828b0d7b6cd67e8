from unittest import mock

import pytest

from shardex.chain.checks import EndTransfer, ReserveTransfer
from shardex.errors import OverloadedError
from shardex.replica import transfer_budget


@pytest.mark.parametrize("release_cause", ["end", "close", "timeout"])
async def test_reservation_excludes_its_model_until_released(monkeypatch, release_cause):
    budget, first, second = transfer_budget.TransferBudget(100), mock.Mock(is_closed=False), mock.Mock(is_closed=False)
    assert await budget.answer_reservation(first, ReserveTransfer(0, "busy", 1000))
    with pytest.raises(OverloadedError):
        await budget.answer_reservation(second, ReserveTransfer(0, "busy", 10))
    assert await budget.answer_reservation(second, ReserveTransfer(1, "other", 50))
    with pytest.raises(OverloadedError):
        await budget.answer_reservation(second, ReserveTransfer(2, "third", 1))
    if release_cause == "end":
        budget.handle_end(first, EndTransfer(0))
    elif release_cause == "close":
        first.is_closed = True
    else:
        monkeypatch.setattr(transfer_budget, "get_monotonic_s", lambda: float("inf"))
    assert await budget.answer_reservation(second, ReserveTransfer(0, "busy", 10))
