"""How a front end divides a model's requests among its schedulers. No I/O and no clock.

- A scheduler's weight is its chains, and falls with their token times. These include the members' work, their
  machines' delays and the scheduler's event loop, so requests leave each of those before it has to refuse.
- A link costs the same writes whatever it carries. So the schedulers are laid along a circle by weight, and each front
  end draws its first choice from an arc of its own. Together, equal front ends cover the circle evenly.
"""

import bisect
import itertools
import math
import random
from collections.abc import Mapping

SHARE_SCALE = 0.2  # A chain that needs so much more of its deadlines gets 1/e as many requests.
STREAMS_PER_LINK = 16  # A front end with more widens its arc.
_MAX_EXPONENT = 5.0  # The slowest chain still gets a few requests, which measure it.


def compute_weights(chain_counts: Mapping[str, int], step_shares: Mapping[str, float]) -> dict[str, float]:
    """Both arguments are by scheduler ID; see `LocalScheduler.get_step_shares`."""
    min_share = min(step_shares.values(), default=0.0)
    return {
        key: count * math.exp(-min(_MAX_EXPONENT, (step_shares[key] - min_share) / SHARE_SCALE))
        for key, count in chain_counts.items()
    }


def is_kept(own_id: str, weights: Mapping[str, float], chain_counts: Mapping[str, int]) -> bool:
    """Draw whether a request stays at its front end's own scheduler. All do unless its chains are below the mean."""
    return random.random() * chain_counts[own_id] * sum(weights.values()) <= weights[own_id] * sum(
        chain_counts.values()
    )


def draw_first_scheduler(
    weights: Mapping[str, float], frontend_index: int, frontend_count: int, stream_count: int
) -> str:
    """`stream_count` is the number of this front end's open requests for the model."""
    scheduler_ids = sorted(weights)
    ends = list(itertools.accumulate(map(weights.__getitem__, scheduler_ids)))
    width = min(1.0, max(1 / frontend_count, stream_count / (STREAMS_PER_LINK * len(ends))))
    fraction = (frontend_index / frontend_count + width * random.random()) % 1
    return scheduler_ids[min(len(ends) - 1, bisect.bisect(ends, fraction * ends[-1]))]
