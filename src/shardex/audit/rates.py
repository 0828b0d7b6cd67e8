"""The audit rates that promise P4 requires."""

from msgspec import Struct

from shardex.errors import InvalidInputError

# P4: a member that skips SKIP_SHARE of its jobs is convicted within JOB_HORIZON jobs with CONVICTION_PROBABILITY.
SKIP_SHARE = 0.05
JOB_HORIZON = 2000
CONVICTION_PROBABILITY = 0.99

MAX_LAG_JOB_COUNT = 400
MAX_COLLUDING_SHARE = 1 / 3
MIN_SCREENER_COUNT = 8
REPLICA_MODE_RATE = 0.08
SCREEN_MODE_RATE = 0.10
DISPUTED_MEMBER_RATE = 0.5  # A withholder needs a second failed check, which must take few of its JOB_HORIZON jobs.
# Per undecided job, which stands for about 12 undrawn ones. So wrong outputs on such inputs are under 5% of paid jobs.
FULLY_DRAWN_JOB_COUNT = 400
MAX_FULLY_DRAWN_JOB_COUNT = 8000  # The largest window, of 400 jobs, is 5% of it.
MAX_BUDGETED_SCREEN_RATE = 0.4  # Probation adds screens.
# Draws are random, so their expected share stays below the budget.
_BUDGET_UTILIZATION = 0.9


class AuditRates(Struct, frozen=True):
    """A draw below `replica_rate` goes to a replica; any other draw below `total_rate` goes to a screener."""

    replica_rate: float
    total_rate: float

    def __post_init__(self) -> None:
        probability = compute_conviction_probability(self.replica_rate, self.total_rate)
        if not 0 < self.replica_rate <= self.total_rate <= 1 or probability < CONVICTION_PROBABILITY:
            raise InvalidInputError(
                f"replica_rate={self.replica_rate} and total_rate={self.total_rate} convict a cheater with "
                f"probability {probability:.4f}; P4 requires {CONVICTION_PROBABILITY} and a positive replica_rate"
            )

    @property
    def uses_screens(self) -> bool:
        return self.total_rate > self.replica_rate


def compute_detection_rate(replica_rate: float, total_rate: float) -> float:
    """Return the probability that a wrong job fails a check, given the largest share of colluding screeners."""
    return replica_rate + (total_rate - replica_rate) * (1 - MAX_COLLUDING_SHARE)


def compute_conviction_probability(replica_rate: float, total_rate: float) -> float:
    """Return the probability in P4, given the worst lag and the largest share of colluding screeners."""
    detection_rate = compute_detection_rate(replica_rate, total_rate)
    return 1 - (1 - SKIP_SHARE * detection_rate) ** (JOB_HORIZON - MAX_LAG_JOB_COUNT)


REPLICA_MODE_RATES = AuditRates(REPLICA_MODE_RATE, REPLICA_MODE_RATE)


def derive_rates(replica_budget: float) -> AuditRates:
    """Return the rates of a block that has enough screeners; any other block uses REPLICA_MODE_RATES."""
    if not 0 < replica_budget <= 1:
        raise InvalidInputError(f"replica_budget={replica_budget} must be in (0, 1]")
    if replica_budget >= REPLICA_MODE_RATE:
        return REPLICA_MODE_RATES
    # Screens are jobs too, and their own replica checks come out of the same budget.
    return AuditRates(_BUDGET_UTILIZATION * replica_budget / (1 + MAX_BUDGETED_SCREEN_RATE), SCREEN_MODE_RATE)
