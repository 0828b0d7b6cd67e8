"""How a front end divides a model's requests among its schedulers. No I/O and no clock.

- A scheduler's weight is its chains, and falls with their token times. These include the members' work, their
  machines' delays and the scheduler's event loop, so requests leave each of those before it has to refuse. It also
  falls with the share of requests that the scheduler does refuse.
- A link costs the same writes whatever it carries. So the schedulers are laid along a circle by weight, and each front
  end draws its first choice from an arc of its own. Together, equal front ends cover the circle evenly.
"""

import bisect
import itertools
import math
import random
import statistics
from collections.abc import Iterable, Mapping
from typing import NamedTuple

SHARE_SCALE = 0.2  # A chain that needs so much more of its deadlines gets 1/e as many requests.
STREAMS_PER_LINK = 16  # A front end with more widens its arc.
FOLLOWING_COUNT = 5  # A retry prefers so many schedulers after the first choice, whose links are soon in use.
# Every front end acts on the same reports, which may be seconds old, so the fastest chain gains little.
_MIN_EXPONENT = -0.5
_MAX_EXPONENT = 5.0  # The slowest chain still gets a few requests, which measure it.
_REFUSAL_EXPONENT = 4.0  # Added for a scheduler that refuses everything.


class SchedulerLoad(NamedTuple):
    """One model's entries in a `HeartbeatReply`."""

    step_share: float | None  # None if no chain is in use, which then counts as a typical one.
    refusal_share: float = 0.0


def compute_weights(chain_counts: Mapping[str, int], loads: Mapping[str, SchedulerLoad]) -> dict[str, float]:
    """Both arguments are by scheduler ID."""
    median_share = statistics.median_low([share for share, _ in loads.values() if share is not None] or [0.0])
    weights = {}
    for key, (step_share, refusal_share) in loads.items():
        exponent = 0.0 if step_share is None else max(_MIN_EXPONENT, (step_share - median_share) / SHARE_SCALE)
        weights[key] = chain_counts[key] * math.exp(-min(_MAX_EXPONENT, exponent + _REFUSAL_EXPONENT * refusal_share))
    return weights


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


def find_following_schedulers(scheduler_ids: Iterable[str], first_id: str) -> list[str]:
    sorted_ids = sorted(scheduler_ids)
    index = sorted_ids.index(first_id)
    return (sorted_ids[index + 1 :] + sorted_ids[:index])[:FOLLOWING_COUNT]
