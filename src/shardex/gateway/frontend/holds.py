"""Finds the held streams of a request that a client repeats with `Last-Event-ID`.

- A hold's ID derives from the account and the client's key, so no other account can find or release it.
- Its digest covers the route, the body, the manifest and the prompts. So a replay is decoded as the first response was.
- The event IDs name the schedulers. If a stream is not there, or has no ID yet, all the model's schedulers are asked.
- A scheduler that was cut off may still hold an earlier part. Its further tokens would be unpaid, so it is ignored.
- A part that was interrupted is used only if no scheduler has its continuation, since both would be paid. So the one
  that the client was told of must have answered.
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
from collections.abc import Collection
from typing import NamedTuple

import msgspec
from aiohttp import web
from blake3 import blake3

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


@dataclasses.dataclass(slots=True)
class HeldRequest:
    hold_id: bytes
    cursor: ResponseCursor
    is_resumed: bool
    may_redirect: bool
    request_digest: bytes  # Of the route and the body, until `bind_prompts`.
    links: dict[int, SchedulerLink] = dataclasses.field(default_factory=dict)  # Of the held choices, by index.
    has_tried: bool = False  # A scheduler.

    def bind_prompts(self, manifest_id: str, prompts: list[tuple[list[int], int]]) -> None:
        self.request_digest = blake3(msgspec.msgpack.encode([self.request_digest, manifest_id, prompts])).digest(16)

    def create_key(self, choice_index: int) -> messages.HoldKey:
        return messages.HoldKey(self.hold_id, self.request_digest, choice_index)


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


class _Part(NamedTuple):
    """A hold of one choice."""

    choice_index: int
    paid_count: int
    link: SchedulerLink


def _add_part(held: HeldRequest, part: _Part, has_ended: bool, interrupted_parts: list[_Part]) -> None:
    cursor, index = held.cursor, part.choice_index
    is_earlier = cursor.has_tokens_beyond(index, part.paid_count)
    if is_earlier and (has_ended or not part.link.gateway_id.startswith(cursor.scheduler_prefixes[index])):
        return
    if has_ended or (is_earlier and index in cursor.next_prefixes):
        interrupted_parts.append(part)
    else:
        held.links.setdefault(index, part.link)


class HoldFinder:
    def __init__(self, node: Node, coverage: Coverage, links: SchedulerLinks) -> None:
        self._node = node
        self._coverage = coverage
        self._links = links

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

    async def find_links(self, held: HeldRequest, manifest: VerifiedManifest, choice_count: int) -> None:
        """Set `held.links`. Raise an error if a choice that the client has a part of is not found."""
        cursor = held.cursor
        cursor.require_choice_count(choice_count)
        indexes = set(range(choice_count)) - cursor.ended_choices.keys()
        prefixes = (*cursor.scheduler_prefixes.values(), *cursor.next_prefixes.values())
        named_ids = {each for each in self._list_gateway_ids() if each.startswith(prefixes)}
        interrupted_parts: list[_Part] = []
        silent_ids = await self._ask_schedulers(held, named_ids, indexes, interrupted_parts)
        if not indexes <= held.links.keys():
            other_ids = {self._node.node_id, *self._coverage.count_chains(manifest)} - named_ids
            await self._ask_schedulers(held, other_ids, indexes, interrupted_parts)
        for part in sorted(interrupted_parts, key=lambda each: -each.paid_count):
            next_prefix = cursor.next_prefixes.get(part.choice_index)
            is_unknown = next_prefix and any(each.startswith(next_prefix) for each in silent_ids)
            if part.choice_index in cursor.positions and not is_unknown:
                held.links.setdefault(part.choice_index, part.link)
        if indexes & cursor.positions.keys() <= held.links.keys():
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
        self,
        held: HeldRequest,
        gateway_ids: Collection[str],
        indexes: set[int],
        interrupted_parts: list[_Part],
    ) -> set[str]:
        """Return those that have not answered, unless all of `indexes` were found first."""
        silent_ids = set(gateway_ids)
        links = {each: link for each in gateway_ids if (link := self._links.get_link(each)).is_answering()}
        lookups = {link.find_holds(held.hold_id, held.request_digest): each for each, link in links.items()}
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(LOOKUP_TIMEOUT_S):
                    while not indexes <= held.links.keys() and any(
                        links[each].is_answering() for each in lookups.values()
                    ):
                        done, _ = await asyncio.wait(
                            lookups, timeout=_POLL_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                        )
                        for lookup in done:
                            silent_ids.remove(gateway_id := lookups.pop(lookup))
                            found = lookup.result()
                            for index in indexes.intersection(found.paid_counts):
                                part = _Part(index, found.paid_counts[index], links[gateway_id])
                                _add_part(held, part, index in found.interrupted_indexes, interrupted_parts)
        finally:
            for lookup in lookups:
                lookup.cancel()
        return silent_ids
