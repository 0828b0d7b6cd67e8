"""Where the time of a hop goes. Each member measures its own, and reports it to its scheduler.

Nothing proves a report, so it may affect routing and metrics, but never credit or a verdict. It travels on the member's
own connection, so no other member can forge it. The link's time alone depends on the edge's other end too.
"""

from collections.abc import Callable
from typing import Annotated

from msgspec import Meta
from msgspec.structs import astuple

from shardex.transport.messages import Message

_Count = Annotated[int, Meta(ge=0, le=1 << 48)]
_Duration = Annotated[float, Meta(ge=0, le=1e9)]


class HopTimes(Message, gc=False):
    """Member to gateway, about once a second while it has work: the sums since its previous report."""

    frame_count: _Count = 0  # Received.
    link_s: _Duration = 0.0  # Over frames.
    pass_count: _Count = 0
    queued_s: _Duration = 0.0  # This and the other times are sums over passes.
    core_wait_s: _Duration = 0.0
    compute_s: _Duration = 0.0
    spool_s: _Duration = 0.0
    decode_row_count: _Count = 0
    prompt_row_count: _Count = 0
    cached_position_count: _Count = 0  # The earlier positions of each step, whose keys and values it read.
    prefill_compute_s: _Duration = 0.0  # The part of `compute_s` in passes that had only prompts.

    def __add__(self, other: "HopTimes") -> "HopTimes":
        return HopTimes(*(left + right for left, right in zip(astuple(self), astuple(other), strict=True)))


_METRICS = {  # By field.
    "frame_count": ("frames", "Frames that members received."),
    "link_s": ("link_seconds", "Time of those frames on their links."),
    "pass_count": ("passes", "Batches that members computed."),
    "queued_s": ("queued_seconds", "Time that the oldest step of each pass waited at its member."),
    "core_wait_s": ("core_wait_seconds", "Time that members with work waited for a core."),
    "compute_s": ("compute_seconds", "CPU time of the threads that ran the passes."),
    "prefill_compute_s": ("prefill_compute_seconds", "The part of that time in passes that had only prompts."),
    "spool_s": ("spool_seconds", "Time that members took to hash and store the passes' edges."),
    "decode_row_count": ("decode_rows", "Positions after a prompt that members computed."),
    "prompt_row_count": ("prompt_rows", "Positions of prompts that members computed."),
}


def export_hop_times(
    add_metric: Callable[[str, str, Callable[[], float]], None], get_totals: Callable[[], HopTimes]
) -> None:
    """`add_metric` is `NodeMetrics.add`."""

    def create_getter(field: str) -> Callable[[], float]:
        return lambda: float(getattr(get_totals(), field))

    for field, (name, description) in _METRICS.items():
        add_metric(f"hop_{name}_total", description, create_getter(field))
