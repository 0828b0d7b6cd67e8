"""Finds the held streams of a request that a client repeats with `Last-Event-ID`.

- A hold's ID derives from the account and the client's key, so no other account can find or release it.
- Its digest covers the route, the body and the manifest. So a replay is decoded as the first response was.
- The event IDs name each choice's generation and scheduler, and the store names its last part if it was interrupted.
  If a stream is at neither, or has no ID yet, all the model's schedulers are asked. A hold outlives the move of a
  partition, so the other gateways are asked too, before a choice starts again.
- This only selects a hold. Its scheduler decides in the store whether the attachment wins; see `ledger.ownership`.
- A choice that the client has no event of simply starts again. Any other needs its hold.
- A stream does not survive the loss of both its halves. So a client that takes redirections leaves a front end at its
  scheduler's site: with 421 before the first try, or by a closed connection after a later try or a continuation.
- It stays while the front end reaches none of the other sites, because the client may select one, which would not
  reach the hold either.
"""

import asyncio
import contextlib
import dataclasses
import re
import secrets
from collections.abc import Callable, Collection
from typing import NamedTuple

from aiohttp import web
from blake3 import blake3

from shardex.accounting.owners import Owners
from shardex.clock import get_monotonic_s
from shardex.errors import InvalidInputError, UnavailableError
from shardex.gateway.frontend.errors import HoldNotFoundError, MisdirectedError
from shardex.gateway.frontend.event_ids import (
    HOLD_HEADER,
    LAST_EVENT_ID_HEADER,
    NO_EVENT_ID,
    REDIRECT_HEADER,
    ResponseCursor,
)
from shardex.gateway.frontend.scheduler_links import SchedulerLink, SchedulerLinks
from shardex.gateway.streams import messages
from shardex.ledger.ownership import Ownership
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.registry.records import ApiKeyRecord, OutageCause
from shardex.trust.identity import Role

LOOKUP_TIMEOUT_S = 2.0
_POLL_INTERVAL_S = 0.1
_KEY_PATTERN = re.compile(r"[\w-]{8,128}", re.ASCII)


def _compute_hold_id(account_id: str, key: str) -> bytes:
    if not _KEY_PATTERN.fullmatch(key):
        raise InvalidInputError(f"{HOLD_HEADER}={key[:200]!r} must have 8 to 128 letters, digits, `-` or `_`")
    return blake3(f"{key} {account_id}".encode()).digest(16)


class FoundHold(NamedTuple):
    part: messages.HeldPart
    link: SchedulerLink


@dataclasses.dataclass(slots=True)
class HeldRequest:
    hold_id: bytes
    cursor: ResponseCursor
    is_resumed: bool
    may_redirect: bool
    request_digest: bytes  # Of the route and the body, until `bind_manifest`.
    holds: dict[int, FoundHold] = dataclasses.field(default_factory=dict)  # By choice index.
    is_contested: bool = False  # Another connection has attached since this one arrived, so its client may have left.
    has_tried: bool = False  # A scheduler.

    def bind_manifest(self, manifest_id: str) -> None:
        self.request_digest = blake3(self.request_digest + manifest_id.encode()).digest(16)

    def create_key(self, choice_index: int) -> messages.HoldKey:
        return messages.HoldKey(self.hold_id, self.request_digest, choice_index, secrets.token_bytes(8))


def parse_held_request(request: web.Request, account_id: str, body: bytes) -> HeldRequest | None:
    """Return None unless the client has asked for a hold."""
    key, last_event_id = request.headers.get(HOLD_HEADER), request.headers.get(LAST_EVENT_ID_HEADER)
    if key is None:
        if last_event_id is not None:
            raise InvalidInputError(f"{LAST_EVENT_ID_HEADER} needs the header {HOLD_HEADER} of the first request")
        return None
    digest = blake3(request.path.encode() + b" " + body).digest()
    cursor = ResponseCursor(last_event_id or NO_EVENT_ID)
    return HeldRequest(
        _compute_hold_id(account_id, key), cursor, last_event_id is not None, REDIRECT_HEADER in request.headers, digest
    )


def _select_holds(
    cursor: ResponseCursor, found_holds: list[FoundHold], ownerships: dict[str, Ownership], is_buffered: bool
) -> dict[int, FoundHold]:
    """Return the latest part of each choice. Among several generations, that with the most paid tokens wins."""
    holds = {}
    for hold in sorted(found_holds, key=lambda each: (each.part.start_count, each.part.sent_count)):
        part, ownership = hold.part, ownerships.get(hold.part.first_request_id)
        # A continuation is stored only once it is admitted.
        is_replaced = (
            ownership
            and not ownership.is_last_part(part.request_id)
            and (ownership.find_part(part.request_id) or part.start_count < ownership.paid_count)
        )
        # A close reverses the charge of a buffered output, which is then never replayed.
        is_reversed = is_buffered and ownership and ownership.is_closed and ownership.is_last_part(part.request_id)
        if not (is_replaced or is_reversed) and cursor.is_same_generation(part.choice_index, part.first_request_id):
            holds[part.choice_index] = hold
    return holds


class HoldFinder:
    def __init__(self, node: Node, coverage: Coverage, links: SchedulerLinks) -> None:
        self._node = node
        self._coverage = coverage
        self._links = links
        self._owners = Owners(node.registry.store)

    async def release_hold(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        """The route with which a client says that it will not resume. It cannot know all of the schedulers."""
        message = messages.ReleaseHolds(_compute_hold_id(caller.account_id, request.match_info["key"]))
        for gateway_id in self._list_gateway_ids():
            self._links.get_link(gateway_id).send(message)
        return web.Response(status=204)

    def require_separation(self, held: HeldRequest, link: SchedulerLink) -> None:
        """Raise MisdirectedError if another gateway would be safer. After a refusal, it would repeat an overload."""
        has_tried, held.has_tried = held.has_tried, True
        if not has_tried and self.should_move_client(held, link):
            raise MisdirectedError("this gateway and the request's scheduler could fail together; use another")

    def should_move_client(self, held: HeldRequest, link: SchedulerLink) -> bool:
        links, own_id = self._links, self._node.node_id
        if not (held.may_redirect and (site := links.get_site(own_id)) and site == links.get_site(link.gateway_id)):
            return False
        other_ids = self._list_gateway_ids() - {own_id}
        remote_ids = {each for each in other_ids if links.get_site(each) != site}
        target_ids = remote_ids or (other_ids if link.is_local else set())
        return any(links.get_link(each).is_reachable() for each in target_ids - self._node.registry.outages.rows.keys())

    async def find_holds(
        self, held: HeldRequest, manifest: VerifiedManifest, received_at_s: float, is_buffered: bool
    ) -> None:
        """Set `held.holds`. Raise an error if a choice that the client has a part of is not found."""
        cursor, found_holds = held.cursor, list[FoundHold]()
        indexes = set(range(cursor.choice_count)) - cursor.ended_choices.keys()
        try:
            async with asyncio.timeout(LOOKUP_TIMEOUT_S):
                ownerships = await self._owners.read_ownerships(held.hold_id, held.request_digest)
        except TimeoutError:
            raise UnavailableError(f"the store has not named the stream's owner in {LOOKUP_TIMEOUT_S:g} s") from None

        def add_holds(holds: list[FoundHold]) -> bool:
            """Return whether no other scheduler can have a better one."""
            found_holds.extend(each for each in holds if each.part.choice_index in indexes)
            held.holds = _select_holds(cursor, found_holds, ownerships, is_buffered)
            return indexes == {
                key for key, each in held.holds.items() if key in cursor.positions or each.part.sent_count
            }

        prefixes = (
            *cursor.scheduler_prefixes.values(),
            *filter(None, (each.parts[-1].scheduler_id for each in ownerships.values())),
        )
        named_ids = {each for each in self._list_gateway_ids() if each.startswith(prefixes)}
        silent_ids = await self._ask_schedulers(held, named_ids, add_holds)
        other_ids = {self._node.node_id, *self._coverage.count_chains(manifest)} - named_ids
        if not add_holds([]):
            await self._ask_schedulers(held, other_ids, add_holds)
        if indexes - cursor.positions.keys() - held.holds.keys():
            await self._ask_schedulers(held, self._list_gateway_ids() - named_ids - other_ids, add_holds)
        durations_s = (each.part.attached_duration_s for each in held.holds.values())
        held.is_contested = any(each is not None and each < get_monotonic_s() - received_at_s for each in durations_s)
        if indexes & cursor.positions.keys() <= held.holds.keys():
            return
        if not all(map(self._is_lost, silent_ids)):
            raise UnavailableError("this gateway does not reach the scheduler of the stream")
        raise HoldNotFoundError(
            "the stream is no longer held: it has failed or expired, its scheduler is lost, or the request differs"
        )

    def _list_gateway_ids(self) -> set[str]:
        services = self._node.registry.list_services(Role.GATEWAY)
        return {self._node.node_id, *(each.address.node_id for each in services)}

    def _is_lost(self, gateway_id: str) -> bool:
        outage = self._node.registry.outages.rows.get(gateway_id)
        return outage is not None and outage.cause in (OutageCause.SILENT, OutageCause.STOPPED)

    async def _ask_schedulers(
        self, held: HeldRequest, gateway_ids: Collection[str], add_holds: Callable[[list[FoundHold]], bool]
    ) -> set[str]:
        """Return those that have not answered, unless `add_holds` returned True first."""
        silent_ids = set(gateway_ids)
        links = {each: link for each in gateway_ids if (link := self._links.get_link(each)).is_answering()}
        lookups = {link.find_holds(held.hold_id, held.request_digest): each for each, link in links.items()}
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOKUP_TIMEOUT_S):
                    while not add_holds([]) and any(links[each].is_answering() for each in lookups.values()):
                        done, _ = await asyncio.wait(
                            lookups, timeout=_POLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                        )
                        for lookup in done:
                            silent_ids.remove(gateway_id := lookups.pop(lookup))
                            add_holds([FoundHold(each, links[gateway_id]) for each in lookup.result().parts])
        finally:
            for lookup in lookups:
                lookup.cancel()
        return silent_ids
