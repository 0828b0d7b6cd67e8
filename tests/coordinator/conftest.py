import pytest

from shardex.node import link
from shardex.trust import state
from tests.coordinator.harness import ControlPlane


@pytest.fixture
async def create_plane(tmp_path):
    planes = []

    async def create(coordinator_count=1):
        planes.append(plane := ControlPlane(tmp_path, coordinator_count))
        plane.coordinators = [await plane.start_coordinator(index) for index in range(coordinator_count)]
        return plane

    yield create
    for plane in planes:
        await plane.close()


@pytest.fixture
async def plane(create_plane):
    return await create_plane()


@pytest.fixture
def short_leases(monkeypatch):
    monkeypatch.setattr(state, "LEASE_DURATION_S", 2.0)
    for name in ("RENEWAL_INTERVAL_S", "RETRY_DELAY_S", "HEDGE_DELAY_S", "SELECTION_INTERVAL_S", "MAX_UNCONNECTED_S"):
        monkeypatch.setattr(link, name, getattr(link, name) / 10)
