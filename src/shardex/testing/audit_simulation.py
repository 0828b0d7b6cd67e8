"""A seeded simulation of promise P4 that runs the production draw, rates and lag bound.

It assumes the worst timing: no check is resolved until the member's lag bound forces it.
"""

import collections
import itertools
import random
from typing import NamedTuple

from shardex.audit.draw import SEED_SIZE_BYTES, compute_draw, select_check
from shardex.audit.lag import LagWindow, compute_lag_share
from shardex.audit.rates import JOB_HORIZON, SKIP_SHARE, AuditRates
from shardex.ledger.records import Disposition

_MAX_JOB_COUNT = 10 * JOB_HORIZON


class Scenario(NamedTuple):
    rates: AuditRates
    colluding_share: float = 0.0  # Of the screeners. A colluder passes every job.
    gateway_count: int = 4


class SimulatedCheater(NamedTuple):
    job_count: int  # From its first skip, inclusive, to its conviction; above JOB_HORIZON if that never comes.
    skipped_count: int


class _Gateway:
    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.window = LagWindow()
        self.open_checks: collections.deque[tuple[int, bool]] = collections.deque()  # ID, and whether it convicts.

    def wait_for_window(self, lag_share: int) -> bool:
        """Resolve the oldest checks until the member may start a job. Return whether one of them convicted."""
        while self.window.get_lag() >= lag_share:
            check_id, is_conviction = self.open_checks.popleft()
            if is_conviction:
                return True
            self.window.resolve_check(check_id)
        return False


def simulate_cheater(scenario: Scenario, seed: int) -> SimulatedCheater:
    """Follow one member that skips SKIP_SHARE of its jobs, from its first skip."""
    generator = random.Random(seed)
    member_id = generator.randbytes(32).hex()
    gateways = [_Gateway(generator.randbytes(SEED_SIZE_BYTES)) for _ in range(scenario.gateway_count)]
    lag_share = compute_lag_share(scenario.gateway_count)
    skipped_count = 0
    # Round robin fills every gateway's window at once, which maximizes the total lag.
    for job_index, gateway in zip(range(_MAX_JOB_COUNT), itertools.cycle(gateways)):
        if gateway.wait_for_window(lag_share):
            return SimulatedCheater(job_index, skipped_count)
        gateway.window.start_job()
        is_skipped = job_index == 0 or generator.random() < SKIP_SHARE
        skipped_count += is_skipped
        draw = compute_draw(gateway.seed, generator.randbytes(16), 0, member_id)
        check = select_check(draw, scenario.rates)
        if check.opens_check:
            is_vouched = check == Disposition.SCREEN and generator.random() < scenario.colluding_share
            gateway.open_checks.append((job_index, is_skipped and not is_vouched))
        gateway.window.end_job(job_index if check.opens_check else None)
    return SimulatedCheater(_MAX_JOB_COUNT, skipped_count)
