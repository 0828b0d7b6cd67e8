"""Checks reach the replicas that can judge them, and an overload adds no work."""

import asyncio
import contextlib
import functools
from unittest import mock

import pytest

from shardex.gateway.health import MAX_CHECK_AGE_S, HealthMonitor
from shardex.gateway.prober import MAX_IDLE_PROBE_COUNT
from shardex.gateway.scheduler.auditing import judges
from shardex.registry.records import DeclinedBlocksRecord
from tests.gateway.replica_simulation import Simulation, Size
from tests.virtual_time import run_in_virtual_time


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize("utilization", [0.9, 1.3])
@run_in_virtual_time
async def test_overload_computes_each_check_about_once(model, monkeypatch, utilization, seed):
    simulation = Simulation(model, monkeypatch, seed)
    delays_s = await simulation.run_checks(utilization, duration_s=40)
    judged_count = await simulation.count_judged_jobs()
    assert judged_count < 1.05 * len(delays_s)
    excess_work_s = 40 * max(0, utilization - 1)
    assert max(delays_s) < 20 + 1.5 * excess_work_s


@pytest.mark.parametrize("fault", ["paused", "slow"])
@pytest.mark.parametrize("utilization", [0.2, 0.55])
@run_in_virtual_time
async def test_checks_leave_a_faulty_replica(model, monkeypatch, fault, utilization):
    def inject_fault():
        if fault == "paused":
            simulation.replicas["0"].is_running.clear()
        else:
            simulation.replicas["0"].positions_per_s /= 400

    simulation = Simulation(model, monkeypatch, seed=0)
    asyncio.get_running_loop().call_later(10, inject_fault)
    delays_s = await simulation.run_checks(utilization, duration_s=40)
    assert max(delays_s) < 8


@run_in_virtual_time
async def test_spares_judge_a_block_whose_holders_are_both_slow(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0, size=Size(replica_count=12))
    for replica_id in judges.list_holders(None, "0", 0):
        simulation.replicas[replica_id].positions_per_s /= 10
    delays_s = await simulation.run_checks(0.4, duration_s=40)
    assert max(delays_s) < MAX_CHECK_AGE_S / 2


@run_in_virtual_time
async def test_substitute_judges_a_block_whose_holders_are_both_silent(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0, size=Size(replica_count=12))
    for replica_id in judges.list_holders(None, "0", 0):
        asyncio.get_running_loop().call_later(5, simulation.replicas[replica_id].is_running.clear)
    delays_s = await simulation.run_checks(0.4, duration_s=20)
    assert max(delays_s) < MAX_CHECK_AGE_S / 2


@run_in_virtual_time
async def test_absent_replicas_without_a_substitute_delay_only_their_model_and_are_named(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0, size=Size(gateway_count=1, replica_count=6, model_count=2))
    lost_ids = judges.list_holders(None, "0", 0)
    record = DeclinedBlocksRecord(frozenset({("0", 0)}))
    simulation.registry.declined_blocks.rows = dict.fromkeys(simulation.replicas.keys() - lost_ids, record)
    for replica_id in lost_ids:
        simulation.replicas[replica_id].is_running.clear()
    delayed_checks = asyncio.gather(*(simulation.run_model_check(0) for _ in range(100)))
    await asyncio.sleep(MAX_CHECK_AGE_S)
    assert max([await simulation.run_model_check(1) for _ in range(100)]) < 1 and not delayed_checks.done()
    scheduler = mock.Mock(get_replica_prober=lambda: simulation.gateways[0].prober)
    (problem,) = HealthMonitor(mock.Mock(registry=simulation.registry), scheduler, list)._list_audit_problems()
    assert (problem.node_ids, problem.models) == (sorted(lost_ids), ["0"])
    simulation.replicas[lost_ids[0]].is_running.set()
    await delayed_checks


@run_in_virtual_time
async def test_urgent_checks_precede_a_backlog(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0)
    backlog = asyncio.create_task(simulation.run_burst(600, duration_s=1))
    await asyncio.sleep(2)
    assert max(await simulation.run_burst(40, duration_s=1, is_urgent=True)) < 8
    assert max(await backlog) > 15


@run_in_virtual_time
async def test_burst_does_not_move_to_one_idle_replica_all_at_once(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0, size=Size(replica_count=12))
    await asyncio.sleep(2)
    await simulation.run_burst(1000, duration_s=1)
    assert simulation.count_calls() < 1700


@run_in_virtual_time
async def test_silent_replica_delays_no_probe_of_another(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0)
    simulation.replicas["0"].is_running.clear()
    await asyncio.sleep(9.5)
    assert simulation.replicas["1"].probe_count == 10 * Size().gateway_count


@run_in_virtual_time
async def test_idle_replicas_take_turns_at_probes_and_a_paused_one_is_found(model, monkeypatch):
    simulation = Simulation(model, monkeypatch, seed=0, size=Size(replica_count=48))
    await asyncio.sleep(24.5)
    expected_count = Size().gateway_count * (1 + 24 * MAX_IDLE_PROBE_COUNT // 48)
    assert {each.probe_count for each in simulation.replicas.values()} == {expected_count}
    simulation.replicas["7"].is_running.clear()
    await asyncio.sleep(22)
    assert all(each.prober.unresponsive_ids == {"7"} for each in simulation.gateways)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="checks-computed-twice: a started job is not withdrawn")
@run_in_virtual_time
async def test_slow_replicas_compute_each_check_about_once(model, monkeypatch):
    size = Size(gateway_count=3, replica_count=3, model_count=3, positions_per_s=1200)
    simulation = Simulation(model, monkeypatch, seed=0, size=size)
    delays_s = await simulation.run_checks(0.5, duration_s=100)
    assert await simulation.count_judged_jobs() < 1.05 * len(delays_s)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="large-block-reloads: a gateway knows no loaded block")
@run_in_virtual_time
async def test_check_goes_to_the_holder_that_has_its_large_block_loaded(model, monkeypatch):
    size = Size(gateway_count=1, replica_count=2, model_count=1)
    monkeypatch.setattr(Simulation, "_draw_holders", lambda _: ["0", "1"])
    monkeypatch.setattr(judges, "MIN_MULTIPLICATIONS_PER_S", 1e3)  # The timeouts of a large block exceed its loading.
    simulation, loaded_indices, loads = Simulation(model, monkeypatch, seed=0, size=size), {"0": 0, "1": 1}, []

    @contextlib.asynccontextmanager
    async def hold_block(replica_id, _manifest, block_index, _working_bytes):
        """Each replica has memory for one block."""
        if loaded_indices[replica_id] != block_index:
            loads.append((replica_id, block_index))
            await asyncio.sleep(25)
            loaded_indices[replica_id] = block_index
        yield

    for replica_id, replica in simulation.replicas.items():
        replica.queue._hold_block = functools.partial(hold_block, replica_id)
    monkeypatch.setattr(simulation._random, "randrange", mock.Mock(side_effect=[0, 1] * 4))  # The checks' blocks.
    for _ in range(8):
        await simulation.run_model_check(0)
        await asyncio.sleep(10)
    assert loads == []
