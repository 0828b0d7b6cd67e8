"""Which services share a machine or a site, and so may lose their copies together.

Copies must be on two machines. They go to two sites where possible, but nothing waits for a site that is down.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from shardex.registry.records import ServiceRecord

MIN_MACHINE_COUNT = 2


class Machine(NamedTuple):
    """A name is empty if it is unknown."""

    site: str = ""
    host: str = ""


Machines = Mapping[str, Machine]  # By node ID.


def map_machines(services: Iterable[ServiceRecord]) -> dict[str, Machine]:
    """Services with the same advertised host are on one machine."""
    return {each.address.node_id: Machine(each.get_site(), each.address.host.lower()) for each in services}


def count_machines(node_ids: Iterable[str], machines: Machines) -> int:
    return len({machines.get(node_id, Machine()).host for node_id in node_ids} - {""})


def count_sites(node_ids: Iterable[str], machines: Machines) -> int:
    return len({machines.get(node_id, Machine()).site for node_id in node_ids} - {""})


def spans_machines(holder_ids: Iterable[str], machines: Machines) -> bool:
    """Return whether `holder_ids` are on MIN_MACHINE_COUNT machines, or on all of `machines` if those are fewer."""
    return count_machines(holder_ids, machines) >= min(MIN_MACHINE_COUNT, count_machines(machines, machines))


def is_redundant(holder_ids: Collection[str], machines: Machines, copy_count: int) -> bool:
    """Return whether `holder_ids` span machines, and are `copy_count` nodes, or all if `machines` has fewer."""
    return len(holder_ids) >= max(1, min(copy_count, len(machines))) and spans_machines(holder_ids, machines)


def rate_spread(holder_ids: Collection[str], machines: Machines, max_count: int = 1 << 30) -> tuple[int, int]:
    """Return the numbers of sites and of machines, each up to `max_count`. Copies with a higher rating are safer."""
    return min(count_sites(holder_ids, machines), max_count), min(count_machines(holder_ids, machines), max_count)
