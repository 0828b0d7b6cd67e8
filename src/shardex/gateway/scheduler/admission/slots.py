"""Divides a gateway's slots for one kind of request among accounts."""

import contextlib
from collections import Counter
from collections.abc import Iterator

from shardex.errors import OverloadedError

MAX_OVERCOMMIT_FACTOR = 2


class NoSlotError(OverloadedError):
    """The refusal says nothing about the load of the request's model."""


class SlotPool:
    """A full pool still admits an account that holds less than an equal share, because a stream may never yield a slot.

    It refuses the other accounts until that excess has ended, so the shares converge.
    """

    def __init__(self, slot_count: int, request_description: str) -> None:
        self._slot_count = slot_count
        self._request_description = request_description
        self._held_counts = Counter[str]()  # By account ID; never zero.

    @contextlib.contextmanager
    def hold_slot(self, account_id: str) -> Iterator[None]:
        """Raise NoSlotError instead of waiting."""
        counts = self._held_counts
        share = self._slot_count // (len(counts) + (account_id not in counts))
        max_count = self._slot_count * (MAX_OVERCOMMIT_FACTOR if counts[account_id] < share else 1)
        if (total_count := counts.total()) >= max_count:
            raise NoSlotError(
                f"{total_count} {self._request_description} are running, "
                f"{counts[account_id]} of them for account_id={account_id}"
            )
        counts[account_id] += 1
        try:
            yield
        finally:
            counts[account_id] -= 1
            if not counts[account_id]:
                del counts[account_id]
