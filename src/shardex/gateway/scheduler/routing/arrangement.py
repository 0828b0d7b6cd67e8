"""Arranges one model's holders into chains. No I/O and no clock.

- There are as many chains as the best-held block has holders, and every holder has its own entry in exactly one.
- A holder keeps its chain while it holds its block, so that links last and streams stay in one batch.
- A chain whose entry is empty or unhealthy shares the next chain's holder. So any holder of every block makes a chain.
- New holders are placed at random, so none can choose its neighbours.
- Two chains exchange their tails wherever that lowers the cost of an edge. Their other edges are unchanged.

With the holders [a, b], [c] and [d, e], the chains are (a, c, d) and (b, c, e). Without d, the first is (a, c, e).
"""

import random
from collections.abc import Callable, Container, Hashable, Sequence
from typing import Generic, TypeVar

MemberT = TypeVar("MemberT", bound=Hashable)


class Arrangement(Generic[MemberT]):
    def __init__(self, get_edge_cost: Callable[[MemberT, MemberT], int], generator: random.Random) -> None:
        """`get_edge_cost` takes a sender and a receiver, and returns 0 for an edge that cannot be improved."""
        self._get_edge_cost = get_edge_cost
        self._generator = generator
        self._columns: list[list[MemberT | None]] = []  # By block index and chain index.

    def set_holders(self, holders_by_block: Sequence[Sequence[MemberT]]) -> None:
        chain_count = max(map(len, holders_by_block))
        columns = self._columns or [[] for _ in holders_by_block]
        self._columns = [self._fill_column(*each, chain_count) for each in zip(columns, holders_by_block, strict=True)]
        for edge_index in range(1, len(columns)):
            self._exchange_tails(edge_index)

    def list_chains(self, healthy_members: Container[MemberT]) -> list[list[MemberT | None]]:
        """Return each chain's members by block index, with None for a block that has no healthy holder."""
        shared_columns = []
        for column in self._columns:
            entries = [each if each is not None and each in healthy_members else None for each in column]
            following = next((each for each in entries if each is not None), None)
            for index in reversed(range(len(entries))):
                entries[index] = following = following if entries[index] is None else entries[index]
            shared_columns.append(entries)
        return [list(chain) for chain in zip(*shared_columns, strict=True)]

    def _fill_column(
        self, column: list[MemberT | None], holders: Sequence[MemberT], chain_count: int
    ) -> list[MemberT | None]:
        kept = [each if each in holders else None for each in column[:chain_count]]
        kept += [None] * (chain_count - len(kept))
        new_holders = [each for each in holders if each not in kept]
        free_indices = [index for index, each in enumerate(kept) if each is None]
        for index, holder in zip(self._generator.sample(free_indices, len(new_holders)), new_holders, strict=True):
            kept[index] = holder
        return kept

    def _exchange_tails(self, edge_index: int) -> None:
        senders, receivers = self._columns[edge_index - 1 : edge_index + 1]

        def get_cost(sender_index: int, receiver_index: int) -> int:
            sender, receiver = senders[sender_index], receivers[receiver_index]
            return 0 if sender is None or receiver is None else self._get_edge_cost(sender, receiver)

        indices = range(len(senders))
        for index in indices:
            if not (cost := get_cost(index, index)):
                continue
            gains = [
                cost + get_cost(other, other) - get_cost(index, other) - get_cost(other, index) for other in indices
            ]
            if (max_gain := max(gains)) > 0:
                other = self._generator.choice([other for other in indices if gains[other] == max_gain])
                for column in self._columns[edge_index:]:
                    column[index], column[other] = column[other], column[index]
