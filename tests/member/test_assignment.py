import asyncio
from unittest import mock

from shardex.member import assignment
from shardex.node.messages import Assignment
from shardex.transport.messages import NodeAddress
from tests.support import wait_until


async def test_member_leaves_its_former_gateway_only_after_its_jobs_are_released(monkeypatch):
    monkeypatch.setattr(assignment, "CELL_CHANGE_DELAY_S", 0)
    monkeypatch.setattr(assignment, "measure_capacity", mock.Mock())
    former, current = NodeAddress("former", "host", 1), NodeAddress("current", "host", 2)
    is_waiting, is_released = asyncio.Event(), asyncio.Event()
    dialled_gateways = []

    async def wait_for_release(gateway_ids):
        if "former" in gateway_ids:
            is_waiting.set()
            await is_released.wait()

    worker = mock.Mock(wait_for_release=wait_for_release, set_gateways=lambda each: dialled_gateways.append(set(each)))
    follower = assignment.AssignmentFollower(mock.Mock(), worker)
    follower._apply_assignment(Assignment(gateways=(former,)))
    follower._apply_assignment(Assignment(gateways=(current,)))
    await is_waiting.wait()
    assert dialled_gateways[-1] == {former, current}
    is_released.set()
    await wait_until(lambda: dialled_gateways[-1] == {current})
