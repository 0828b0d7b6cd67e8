"""Which members hold which blocks, in the whole co-op, according to the registry."""

from collections import Counter, defaultdict

from shardex.manifest.schema import VerifiedManifest
from shardex.registry.records import BlockId
from shardex.registry.registry import Registry


class Coverage:
    """Counts the online members in good standing that are admitted to the block that they run in chains."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._cells_by_block: dict[BlockId, Counter[int]] = {}
        self._is_stale = True
        for table in (registry.members, registry.convictions, registry.suspensions):
            table.add_listener(self._mark_stale)

    def count_holders(self, manifest: VerifiedManifest) -> list[int]:
        """Return the number of holders of each block."""
        return [cells.total() for cells in self._list_cells(manifest)]

    def find_cells(self, manifest: VerifiedManifest) -> set[int]:
        """Return the cells that hold every block."""
        return set.intersection(*(set(cells) for cells in self._list_cells(manifest)))

    def refresh(self) -> None:
        if not self._is_stale:
            return
        self._is_stale = False
        self._cells_by_block = defaultdict(Counter)
        excluded_ids = self._registry.convictions.rows.keys() | self._registry.suspensions.rows.keys()
        for member_id, member in self._registry.members.rows.items():
            is_serving = member.is_online and member_id not in excluded_ids
            if is_serving and member.block and member.cell is not None and member.is_admitted:
                self._cells_by_block[member.block][member.cell] += 1

    def _mark_stale(self, *_: object) -> None:
        self._is_stale = True

    def _list_cells(self, manifest: VerifiedManifest) -> list[Counter[int]]:
        block_ids = (BlockId(manifest.manifest_id, index) for index in range(len(manifest.content.blocks)))
        return [self._cells_by_block.get(block_id, Counter()) for block_id in block_ids]
