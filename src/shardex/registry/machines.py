"""Which services share a machine, and so may lose their copies together."""

from collections.abc import Collection, Iterable, Mapping

from shardex.transport.messages import NodeAddress

MIN_MACHINE_COUNT = 2

Machines = Mapping[str, str]  # By node ID. The name is empty if it is unknown.


def map_machines(addresses: Iterable[NodeAddress]) -> dict[str, str]:
    """Services with the same advertised host are on one machine."""
    return {address.node_id: address.host.lower() for address in addresses}


def count_machines(node_ids: Iterable[str], machines: Machines) -> int:
    return len({machines.get(node_id, "") for node_id in node_ids} - {""})


def spans_machines(holder_ids: Iterable[str], machines: Machines) -> bool:
    """Return whether `holder_ids` are on MIN_MACHINE_COUNT machines, or on all of `machines` if those are fewer."""
    return count_machines(holder_ids, machines) >= min(MIN_MACHINE_COUNT, count_machines(machines, machines))


def is_redundant(holder_ids: Collection[str], machines: Machines, copy_count: int) -> bool:
    """Return whether `holder_ids` span machines, and are `copy_count` nodes, or all if `machines` has fewer."""
    return len(holder_ids) >= max(1, min(copy_count, len(machines))) and spans_machines(holder_ids, machines)


def adds_machine(node_id: str, holder_ids: Collection[str], machines: Machines) -> bool:
    return count_machines([node_id, *holder_ids], machines) > count_machines(holder_ids, machines)
