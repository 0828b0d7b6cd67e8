"""Decides which cells host which models. A chain is one model in one cell."""

import collections

from shardex.coordinator.placement.model import MIN_HOLDER_COUNT, Member, ModelLoad

# Members per hosted block. The gap between the two keeps a chain from being added and dropped in turn,
# and the margin over PREFERRED_HOLDER_COUNT leaves members that can follow demand.
ADD_CHAIN_RATIO = 4.0
DROP_CHAIN_RATIO = 1.5


def plan_chains(models: list[ModelLoad], cells: list[int], members: list[Member]) -> dict[str, list[int]]:
    """Return the cells that host each model: those that already do, at least one, and more if members allow."""
    serving_indexes = _group_serving_indexes(members)
    hosting = {
        model.manifest_id: [cell for cell in cells if (cell, model.manifest_id) in serving_indexes] for model in models
    }
    block_counts = {
        cell: sum(len(model.blocks) for model in models if cell in hosting[model.manifest_id]) for cell in cells
    }

    def add_chain(model: ModelLoad) -> None:
        cell = min((cell for cell in cells if cell not in hosting[model.manifest_id]), key=block_counts.__getitem__)
        hosting[model.manifest_id].append(cell)
        block_counts[cell] += len(model.blocks)

    def get_demand_per_chain(model: ModelLoad) -> float:
        return (1 + model.demand) / len(hosting[model.manifest_id])

    for model in models:
        if not hosting[model.manifest_id]:
            add_chain(model)

    # With enough members for every model in every cell, no request has to be forwarded.
    can_host_all = len(members) >= MIN_HOLDER_COUNT * len(cells) * sum(len(model.blocks) for model in models)
    while candidates := [model for model in models if len(hosting[model.manifest_id]) < len(cells)]:
        model = max(candidates, key=get_demand_per_chain)
        if not can_host_all and len(members) < ADD_CHAIN_RATIO * (sum(block_counts.values()) + len(model.blocks)):
            break
        add_chain(model)

    while len(members) < DROP_CHAIN_RATIO * sum(block_counts.values()):
        candidates = [model for model in models if len(hosting[model.manifest_id]) > 1]
        if not candidates:
            break
        model = min(candidates, key=get_demand_per_chain)
        _, cell = min((len(serving_indexes[cell, model.manifest_id]), cell) for cell in hosting[model.manifest_id])
        hosting[model.manifest_id].remove(cell)
        block_counts[cell] -= len(model.blocks)
    return hosting


def _group_serving_indexes(members: list[Member]) -> dict[tuple[int | None, str], set[int]]:
    """Return the served block indexes by cell and manifest ID. A chain whose members are all loading has none."""
    serving_indexes: dict[tuple[int | None, str], set[int]] = collections.defaultdict(set)
    for member in members:
        if block := member.record.block:
            indexes = serving_indexes[member.record.cell, block.manifest_id]
            if member.is_serving:
                indexes.add(block.block_index)
    return serving_indexes
