"""Records in the store each attachment to a hold, and each continuation that has one. See `ledger.ownership`."""

import asyncio
import functools
import weakref
from collections.abc import Callable

from shardex.accounting.owners import Owners
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.serving.hold import Attachment, Hold
from shardex.gateway.scheduler.serving.holds import Holds
from shardex.gateway.streams import messages
from shardex.gateway.streams.states import Event, HoldState
from shardex.ledger.ownership import Ownership, Part, add_part, attach_frontend, create_ownership

COUNT_POLL_COUNT = 20  # Of an attachment that waits for the sent tokens of a failed generation to be counted.
COUNT_POLL_INTERVAL_S = 0.02


class HoldOwners:
    def __init__(self, owners: Owners, holds: Holds, node_id: str) -> None:
        self._owners = owners
        self._holds = holds
        self._node_id = node_id
        self._locks = weakref.WeakValueDictionary[Hold, asyncio.Lock]()  # Attachments apply in the store's order.

    async def start_continuation(self, hold: Hold) -> None:
        """Raise UnavailableError unless `hold` is the last part of its choice."""
        if not (await self._update_ownership(hold, lambda each: each)).is_last_part(hold.request_id):
            raise UnavailableError("another front end has taken over the stream")

    async def attach_frontend(self, hold: Hold, attachment: Attachment, owner_id: bytes, is_local: bool) -> None:
        """Answer `attachment` with the replay, or with a fence."""
        async with self._locks.setdefault(hold, asyncio.Lock()):
            if await self._transfer_ownership(hold, attachment, owner_id):
                hold.attach_frontend(attachment, is_local)
                self._holds.attached_count += 1
            else:
                attachment.outbox.send(messages.FenceStream(attachment.stream_id, hold.is_reversed))

    async def _transfer_ownership(self, hold: Hold, attachment: Attachment, owner_id: bytes) -> bool:
        if attachment.is_done or not await _wait_for_count(hold):
            return False
        has_receipts = hold.machine.state is not HoldState.INTERRUPTED
        change = functools.partial(
            attach_frontend, request_id=hold.request_id, owner_id=owner_id, has_receipts=has_receipts
        )
        hold.restart_timeout()
        try:
            await self._update_ownership(hold, change)
        except UnavailableError:
            return False
        return await _wait_for_count(hold)

    async def _update_ownership(self, hold: Hold, change: Callable[[Ownership], Ownership]) -> Ownership:
        """A front end may attach before its continuation has started, so each update first adds that part."""
        key, is_continuation = hold.key, hold.request_id != hold.first_request_id
        part = Part(hold.request_id, self._node_id, hold.start_count, key.owner_id)
        default = create_ownership(hold.first_request_id, key.owner_id, "" if is_continuation else self._node_id)
        hold.may_be_last_part = is_continuation
        ownership = await self._owners.update_ownership(
            key.hold_id, key.request_digest, default, lambda each: change(add_part(each, part, key.opening_count))
        )
        hold.apply_ownership(ownership)
        for other in self._holds.find_holds(key.hold_id, key.request_digest):
            if other is not hold and ownership.find_part(other.request_id) and ownership.is_last_part(hold.request_id):
                hold.replace_hold(other)
        return ownership


async def _wait_for_count(hold: Hold) -> bool:
    """Return whether `hold` can be replayed."""
    for _ in range(COUNT_POLL_COUNT):
        if hold.machine.state is not HoldState.ENDING:
            break
        await asyncio.sleep(COUNT_POLL_INTERVAL_S)
    return hold.machine.accepts_event(Event.ATTACH)
