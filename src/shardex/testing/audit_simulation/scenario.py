"""The parameters and the results of one simulated co-op."""

import collections
import dataclasses

from shardex.audit.policy import CheckPolicy
from shardex.audit.rates import REPLICA_MODE_RATES, AuditRates


@dataclasses.dataclass(frozen=True)
class Strategy:
    """The behavior of the cheater, which holds block `block_index`."""

    skip_share: float = 1.0
    honest_job_count: int = 0  # Before its first skip.
    min_token_count: int = 0  # It skips no shorter job.
    block_index: int = 0
    does_withhold: bool = False  # It stalls the fetch of each edge of a skipped job.
    has_accomplice: bool = False  # So does the next block's member on its chain. It skips only on their direct edge.
    is_below_span_tolerance: bool = False  # Only the check of a single block detects a skip.
    does_persist: bool = False  # It skips on relayed edges too, so only a conviction stops it.

    @property
    def skips_relayed_jobs(self) -> bool:
        return self.does_persist or self.is_below_span_tolerance or not self.has_accomplice


STRATEGIES = {
    "skips 5%": Strategy(0.05),
    "skips all": Strategy(),
    "skips all after 12 jobs": Strategy(honest_job_count=12),
    "skips all after 1,000 jobs": Strategy(honest_job_count=1000),
    "skips prompts over 2,000 tokens": Strategy(min_token_count=2000),
    "withholds": Strategy(honest_job_count=12, does_withhold=True),
    "pair withholds": Strategy(honest_job_count=12, does_withhold=True, has_accomplice=True),
    "pair withholds, skips 5%": Strategy(0.05, block_index=3, does_withhold=True, has_accomplice=True),
    "pair withholds and persists, skips 5%": Strategy(0.05, does_withhold=True, has_accomplice=True, does_persist=True),
    "pair withholds, below the span tolerance": Strategy(
        honest_job_count=12, does_withhold=True, has_accomplice=True, is_below_span_tolerance=True
    ),
    "pair withholds, below the span tolerance, skips 5%": Strategy(
        0.05, does_withhold=True, has_accomplice=True, is_below_span_tolerance=True
    ),
}


@dataclasses.dataclass(frozen=True)
class Scenario:
    strategy: Strategy | None = None
    rates: AuditRates = REPLICA_MODE_RATES
    colluding_share: float = 0.0  # Of the screeners. A colluder passes every job.
    has_self_paid_stake: bool = False  # The cheater's owner paid it a large stake, which a conviction refunds.
    policy_type: type[CheckPolicy] = CheckPolicy
    block_count: int = 8
    holder_count: int = 2  # Per block.
    gateway_count: int = 2
    workload_name: str = "full"
    requests_per_s: float = 4.0
    row_size_bytes: int = 512  # Of an inner edge.
    token_interval_s: float = 0.02
    replica_tokens_per_s: float = 30_000.0  # For one block.
    slow_share: float = 0.0  # Of the members: a 5 Mbit/s uplink and, independently, 10 times slower computation.
    # Traffic comes in bursts. If `has_faults`, one fault begins during each.
    burst_count: int = 1
    burst_request_count: int = 50_000
    burst_interval_s: float = 0.0
    has_faults: bool = False
    # Mean times during a burst, apart from its fault; 0 for never.
    move_interval_s: float = 0.0  # Between moves of one holder of each block to another scheduler.
    crash_interval_s: float = 0.0  # Between crashes of a scheduler. Unlike that of a fault, it keeps its disk.


@dataclasses.dataclass
class Result:
    counts: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    violations: collections.Counter[str] = dataclasses.field(default_factory=collections.Counter)
    member_years: float = 0.0
    # The remaining fields describe the cheater. A job counts once it has ended.
    cheater_state: str = "active"
    job_count: int = 0  # From its first skip.
    undrawn_skip_count: int = 0  # Before its first drawn one.
    late_job_count: int = 0  # After its first drawn skip, if no colluding screener passed that.
    max_lag_job_count: int = 0  # After any such skip, until its check has ended and lets the cheater work.
    skipped_credit: int = 0
    computed_credit: int = 0  # Still pending, so its conviction took it.
