"""The claims that follow the loss of gateways: python -m benchmarks.claims --help

The production `ClaimRows` runs on a virtual clock, against a store with round trips of 40 to 120 ms and no limit on its
load. At time 0 the lost logs are adopted. Every other gateway then closes streams, and claims their drawn members until
the verdicts. New schedulers join the members, and remove the lost gateways' claims.
"""

import argparse
import asyncio
import contextlib
import random

import numpy as np

from shardex.audit.lag import Claim
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.auditing.claim_rows import ClaimRows
from shardex.gateway.scheduler.auditing.claims import UPDATE_INTERVAL_S
from tests.accounting.simulation import MemoryStore, StoreClient
from tests.virtual_time import run_in_virtual_time

GUEST_CLAIM = Claim(False, is_guest=True)
MEMBERS_PER_PARTITION = 6
MOVE_DELAY_S = 1.5
VERDICT_DELAY_S = 2.0


@run_in_virtual_time
async def measure_claims(seed, arguments):
    generator, store = random.Random(seed), MemoryStore()
    member_ids = [f"member-{index}" for index in range(arguments.members)]

    def create_rows(writer_id):
        client = StoreClient(store, generator)
        client.latency_range_s = 0.02, 0.06
        return ClaimRows(client, writer_id, lambda *_: None)

    async def write_claims(rows, claimed_ids, claim):
        while any(rows.get_own_claim(each) != claim for each in claimed_ids):
            with contextlib.suppress(UnavailableError):
                await rows.write_claims({each: claim for each in claimed_ids if rows.get_own_claim(each) != claim})
            await rows.refresh()

    async def close_streams(index):
        rows, drawn_ids = create_rows(f"closer-{index}"), generator.sample(member_ids, arguments.draws)
        await asyncio.sleep(generator.uniform(0.5, 1.5))
        await write_claims(rows, drawn_ids, GUEST_CLAIM)
        duration_s = get_monotonic_s() - started_at_s
        await asyncio.sleep(VERDICT_DELAY_S)
        await write_claims(rows, drawn_ids, None)
        return duration_s

    async def take_partition(index):
        rows, owned_ids = create_rows(f"scheduler-{index}"), member_ids[index : index + MEMBERS_PER_PARTITION]
        await asyncio.sleep(MOVE_DELAY_S)
        await write_claims(rows, owned_ids, Claim(True))
        while any(len(rows.claims[each]) > 1 for each in owned_ids):
            await rows.remove_claims("lost", [each for each in owned_ids if "lost" in rows.claims[each]], {})
            await asyncio.sleep(UPDATE_INTERVAL_S)
            await rows.refresh()
        return get_monotonic_s() - started_at_s

    await write_claims(create_rows("lost"), member_ids, Claim(True))
    started_at_s = get_monotonic_s()
    results = await asyncio.gather(
        asyncio.gather(*map(close_streams, range(arguments.gateways))),
        asyncio.gather(*map(take_partition, range(0, len(member_ids), MEMBERS_PER_PARTITION))),
    )
    closed, cleared = (np.percentile(each, [50, 100]).round(1).tolist() for each in results)
    print(f"seed {seed}: median and last second: closes may be written {closed}; partitions have one claim {cleared}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", type=int, default=140, help="Those that remain.")
    parser.add_argument("--members", type=int, default=288, help="Of the lost gateways.")
    parser.add_argument("--draws", type=int, default=16, help="Of each gateway's closes.")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        measure_claims(seed=seed, arguments=arguments)


if __name__ == "__main__":
    main()
