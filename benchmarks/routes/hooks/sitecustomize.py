"""While the file at SHARDEX_UNTIMED_PATH exists, gateways route as if no member had been timed."""

import os
from pathlib import Path

from shardex.gateway.scheduler.routing.speed import StepTimes

_get_median_s = StepTimes.get_median_s
StepTimes.get_median_s = lambda self: None if Path(os.environ["SHARDEX_UNTIMED_PATH"]).exists() else _get_median_s(self)
