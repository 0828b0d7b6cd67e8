"""The delay of verdicts in a large co-op, through faults of replicas: python -m benchmarks.replica_pool --help

The gateways' clients and the replicas' queues are the production code, on a virtual clock. The network and the
computation are simulated, and a spare needs no download. A lost replica is silent. Each fault begins after 10 s.
"""

import argparse
import asyncio
import logging
import random
import tempfile
from pathlib import Path

import numpy as np
import pytest

from shardex.chain.layout import ChainLayout
from shardex.gateway.scheduler.committed import Model
from shardex.model.checkpoints.packing import pack_model
from shardex.model.standin import write_standin
from shardex.trust.identity import Identity
from tests.gateway.replica_simulation import Simulation, Size
from tests.virtual_time import run_in_virtual_time

FAULT_AT_S = 10.0
ADOPTION_DELAY_S = 4.0
ADOPTED_SHARE = 0.6  # Of a lost gateway's streams have an interim record. All of them are closed.
FAULTS = ["none", "machine", "site", "third", "slow", "members"]


async def inject_fault(simulation, fault, rate_per_s):
    """Return the delays of the checks that the fault adds. `site` leaves each block a holder, and `third` does not."""
    await asyncio.sleep(FAULT_AT_S)
    replicas = list(simulation.replicas.values())
    tenth = replicas[::3][: len(replicas) // 10]
    lost = {"machine": tenth, "site": replicas[::3], "third": random.Random(0).sample(replicas, len(replicas) // 3)}
    for replica in lost.get(fault, ()):
        replica.is_running.clear()
    for replica in tenth if fault == "slow" else ():
        replica.positions_per_s /= 3
    # A stream lasts 50 s. A tenth of the members ends half of all streams' jobs, and a site a third.
    count = round({"members": 1 / 2, "site": 1 / 3, "third": 1 / 3}.get(fault, 0) * 50 * rate_per_s)
    if fault not in ("site", "third"):
        return await simulation.run_burst(count, duration_s=3)
    await asyncio.sleep(ADOPTION_DELAY_S)
    bursts = simulation.run_burst(round(ADOPTED_SHARE * count), 3, is_urgent=True), simulation.run_burst(count, 15)
    adopted_delays_s, closed_delays_s = await asyncio.gather(*bursts)
    print(f"  adopted checks: p50, p90, p99 {np.percentile(adopted_delays_s, [50, 90, 99]).round(1).tolist()} s")
    return adopted_delays_s + closed_delays_s


@run_in_virtual_time
async def measure_delays(model, fault, seed, arguments):
    with pytest.MonkeyPatch.context() as patch:
        size = Size(
            arguments.gateways, arguments.replicas, arguments.models, arguments.positions_per_s, 0.02, site_count=3
        )
        simulation = Simulation(model, patch, seed, size)
        utilization = arguments.utilization * (0.6 if fault in ("site", "third") else 1)
        injection = asyncio.create_task(inject_fault(simulation, fault, simulation.get_rate_per_s(utilization)))
        try:
            async with asyncio.timeout(arguments.duration_s + 120):
                delays_s = np.array(await simulation.run_checks(utilization, arguments.duration_s) + await injection)
        except TimeoutError:
            print(f"{fault}, seed {seed}: some checks had no verdict 120 s after the load", flush=True)
            return
        counts = np.array(
            [each.queue.judged_count for each in simulation.replicas.values() if each.is_running.is_set()]
        )
        print(
            f"{fault}, seed {seed}: {len(delays_s)} checks; p50, p90, p99, longest "
            f"{np.percentile(delays_s, [50, 90, 99, 100]).round(1).tolist()} s; "
            f"{counts.sum() / len(delays_s):.2f} computations and {simulation.count_calls() / len(delays_s):.2f} calls "
            f"each; the busiest replica has {counts.max() / counts.mean():.1f} times the mean",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--gateways", type=int, default=154)
    parser.add_argument("--replicas", type=int, default=70)
    parser.add_argument("--models", type=int, default=40)
    parser.add_argument("--positions-per-s", type=float, default=45_000, help="Of one replica.")
    parser.add_argument("--utilization", type=float, default=0.5, help="`site` and `third` get 60%% of it.")
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    arguments = parser.parse_args()
    logging.disable(logging.ERROR)
    with tempfile.TemporaryDirectory() as directory:
        write_standin(Path(directory), "tiny", 2)  # It has six blocks.
        manifest = pack_model(Path(directory), "standin-0", Identity.generate()).manifest
    for fault in arguments.faults:
        for seed in arguments.seeds:
            model = Model(manifest, ChainLayout(manifest.content))
            measure_delays(model=model, fault=fault, seed=seed, arguments=arguments)


if __name__ == "__main__":
    main()
