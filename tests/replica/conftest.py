import pytest

from shardex.coordinator import redundancy
from shardex.replica import seeded_file, seeding, storage
from tests.replica.harness import ReplicaPlane


@pytest.fixture
async def plane(tmp_path, monkeypatch):
    monkeypatch.setattr(seeded_file, "CHECK_INTERVAL_S", 0.1)
    monkeypatch.setattr(seeding, "RECONCILE_INTERVAL_S", 0.05)
    monkeypatch.setattr(storage, "RECONCILE_INTERVAL_S", 0.05)
    monkeypatch.setattr(storage, "EVIDENCE_INTERVAL_S", 0.05)
    monkeypatch.setattr(redundancy, "PROBE_INTERVAL_S", 0.05)
    plane = ReplicaPlane(tmp_path)
    await plane.start()
    yield plane
    await plane.close()
