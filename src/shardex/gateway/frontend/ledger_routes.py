"""The routes that report on requests, members, audits and credit, and those that administer the ledger."""

import asyncio
import collections
import contextlib
import re
from typing import Annotated, Any, Literal

from aiohttp import web
from msgspec import Meta, Struct

from shardex.accounting.operations import grant_credit, has_grant
from shardex.accounting.reader import LedgerReader
from shardex.accounting.transfers import has_transfer, transfer_credit
from shardex.audit.draw import AuditEpoch
from shardex.errors import NotFoundError, ShardexError
from shardex.gateway.epochs import PublicEpochs
from shardex.gateway.frontend.access import authenticate_request, read_body, require_admin
from shardex.gateway.frontend.parameters import parse_body
from shardex.gateway.frontend.responses import create_json_response
from shardex.ledger.views import MemberView
from shardex.node.evidence import stream_evidence
from shardex.node.runtime import Node
from shardex.registry.access import list_account_ids
from shardex.registry.records import ApiKeyRecord, MemberRecord
from shardex.registry.registry import Registry
from shardex.shared_query import SharedQuery
from shardex.store.table import refresh_tables
from shardex.trust.identity import Role, expand_id, resolve_id

MAX_TAINTED_REQUEST_COUNT = 100_000
MEMBERS_PER_YIELD = 500
MAX_EPOCH_COUNT = 256
MIN_TRANSFER_INTERVAL_S = 5.0  # Each transfer can make a gateway repeat a ledger write.
MAX_TRANSFER_ID_COUNT = 100_000  # Per account, since the store keeps every ID.

_Id = Annotated[str, Meta(min_length=1, max_length=128)]


class _Grant(Struct, forbid_unknown_fields=True):
    account_id: _Id
    credit: Annotated[int, Meta(ge=1)]
    grant_id: _Id | None = None
    require_known_account: bool = False


class _Transfer(Struct, forbid_unknown_fields=True):
    to_account_id: _Id
    credit: Annotated[int, Meta(ge=1)] | Literal["all"]
    from_account_id: _Id | None = None
    transfer_id: _Id | None = None


class LedgerRoutes:
    def __init__(self, node: Node, reader: LedgerReader) -> None:
        self._node = node
        self._gateway_id = node.node_id
        self._registry = node.registry
        self._reader = reader
        self.public_epochs = PublicEpochs(node.registry)
        self._members_query = SharedQuery(self._describe_members)
        self._labels_query = SharedQuery(node.registry.read_member_labels)

    async def summarize_ledger(self) -> dict[str, Any]:
        """Return the status page's figures."""
        audits, credit = await self._reader.get_recent_totals()
        await self._refresh_member_states()
        states = (_get_member_state(self._registry, *item) for item in self._registry.members.rows.items())
        return {"member_counts": collections.Counter(states), "credit": credit, "audits": audits}

    async def get_request(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        """Another account's request gets the same answer as one that does not exist."""
        request_id = request.match_info["id"]
        try:
            view = await self._reader.get_request(request_id)
        except NotFoundError:
            view = None
        if view is None or not (caller.is_admin or view.account_id == caller.account_id):
            raise NotFoundError(f"request_id={request_id!r} is not a recorded request of this account")
        fields = {"jobs": view.jobs, "tainted": view.tainted, "fee": view.fee, "subsidized": view.is_subsidized}
        return create_json_response({"id": request_id, **fields, "interim": view.is_interim})

    async def list_members(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        """A label names a person, so only an admin and the member itself see it."""
        members = await self._members_query.get_result()
        if caller.is_admin or caller.account_id in self._registry.members.rows:
            labels = await self._labels_query.get_result()
            members = [
                {**each, "label": labels.get(each["id"], "")}
                if caller.is_admin or each["id"] == caller.account_id
                else each
                for each in members
            ]
        return create_json_response({"data": members})

    async def get_audits(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        return create_json_response(await self._reader.get_audit_totals())

    async def list_epochs(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        gateway_ids = [gateway.address.node_id for gateway in self._registry.list_services(Role.GATEWAY)]
        gateway_id = request.query.get("gateway_id", self._gateway_id)
        is_registered, epochs = gateway_id in (*gateway_ids, self._gateway_id), []
        if is_registered or re.fullmatch("[0-9a-f]{64}", gateway_id):  # A removed gateway's epochs stay.
            epochs = await self.public_epochs.list_epochs(gateway_id, MAX_EPOCH_COUNT)
        if not (is_registered or epochs):
            raise NotFoundError(f"gateway_id={gateway_id!r} is not a gateway of this co-op")
        return create_json_response(
            {"gateway_id": gateway_id, "gateway_ids": gateway_ids, "data": list(map(_describe_epoch, epochs))}
        )

    async def get_balance(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        account_id = request.query.get("account_id", caller.account_id)
        if account_id != caller.account_id:
            require_admin(caller)
            account_id = await self._resolve_account(account_id)
        return create_json_response(await self._reader.get_balance(account_id))

    async def list_balances(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        require_admin(caller)
        return create_json_response({"data": await self._reader.list_balances()})

    async def list_tainted_requests(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        require_admin(caller)
        member_id, lost_names = await self._resolve_member(request), list[str]()
        requests = await self._reader.list_tainted_requests(member_id, MAX_TAINTED_REQUEST_COUNT + 1, lost_names.append)
        has_more = len(requests) > MAX_TAINTED_REQUEST_COUNT or bool(lost_names)
        return create_json_response(
            {"data": requests[:MAX_TAINTED_REQUEST_COUNT], "has_more": has_more, "lost_segment_count": len(lost_names)}
        )

    async def get_evidence(self, request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
        """Evidence holds a requester's tokens or activations, so only admins and the convicted member get it."""
        if expand_id(request.match_info["id"], [caller.account_id]) != caller.account_id:
            require_admin(caller)
        member_id = await self._resolve_member(request)
        response = web.StreamResponse(headers={"Content-Disposition": f'attachment; filename="{member_id}.evidence"'})
        response.content_type = "application/octet-stream"
        async with contextlib.aclosing(stream_evidence(self._node, member_id)) as chunks:
            first_chunk = await anext(chunks)
            await response.prepare(request)
            await response.write(first_chunk)
            try:
                async for chunk in chunks:
                    await response.write(chunk)
            except ShardexError:
                if request.transport:  # The status is sent, so only an incomplete body can report the error.
                    request.transport.abort()
        return response

    async def check_ledger(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        require_admin(caller)
        return create_json_response(await self._reader.check_conservation())

    async def create_grant(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        require_admin(caller)
        grant = parse_body(await read_body(request), _Grant)
        is_repeat = grant.grant_id and await has_grant(self._registry.store, grant.grant_id)
        account_id = await self._resolve_account(grant.account_id, grant.require_known_account and not is_repeat)
        authenticate_request(self._registry, request)  # Against the keys that `_resolve_account` has refreshed.
        await grant_credit(self._registry.store, account_id, grant.credit, grant.grant_id)
        return create_json_response(await self._reader.get_balance(account_id))

    async def create_transfer(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        transfer = parse_body(await read_body(request), _Transfer)
        source_id = await self._resolve_account(transfer.from_account_id or caller.account_id)
        if source_id != caller.account_id or caller.owner_id or caller.expires_at_s is not None:
            require_admin(caller)  # Otherwise the holder of a limited key could move credit beyond its limits.
        is_repeat = transfer.transfer_id and await has_transfer(self._registry.store, source_id, transfer.transfer_id)
        destination_id = await self._resolve_account(transfer.to_account_id, must_exist=not is_repeat)
        authenticate_request(self._registry, request)  # As for a grant.
        credit = await transfer_credit(
            self._registry.store,
            source_id,
            destination_id,
            None if transfer.credit == "all" else transfer.credit,
            transfer.transfer_id,
            0 if caller.is_admin else MIN_TRANSFER_INTERVAL_S,
            None if caller.is_admin else MAX_TRANSFER_ID_COUNT,
        )
        source = await self._reader.get_balance(source_id)
        return create_json_response({"credit": credit, "to_account_id": destination_id, "from_account": source})

    async def _resolve_account(self, text: str, must_exist: bool = False) -> str:
        account_ids = await list_account_ids(self._registry)
        if (account_id := expand_id(text, account_ids)) not in account_ids and must_exist:
            raise NotFoundError(f"account_id={account_id!r} has no API key and is not a member")
        return account_id

    async def _resolve_member(self, request: web.Request) -> str:
        await self._registry.members.refresh()
        member_ids = self._registry.members.rows.keys() | self._registry.convictions.rows.keys()
        return resolve_id("member", request.match_info["id"], member_ids)

    async def _refresh_member_states(self) -> None:
        """Call this after reading the ledger: a member whose credit is voided must show as convicted."""
        registry = self._registry
        await asyncio.gather(registry.refresh(), refresh_tables(registry.store, [registry.members]))
        await registry.convictions.refresh()

    async def _describe_members(self) -> list[dict[str, Any]]:
        views = await self._reader.list_members()
        await self._refresh_member_states()
        no_jobs, descriptions = MemberView(), []
        for member_id, member in list(self._registry.members.rows.items()):
            descriptions.append(self._describe_member(member_id, member, views.get(member_id, no_jobs)))
            if len(descriptions) % MEMBERS_PER_YIELD == 0:
                await asyncio.sleep(0)
        return descriptions

    def _describe_member(self, member_id: str, member: MemberRecord, view: MemberView) -> dict[str, Any]:
        manifest = self._registry.get_manifest(member.block.manifest_id) if member.block else None
        return {
            "id": member_id,
            "state": _get_member_state(self._registry, member_id, member),
            "is_disputed": member_id in self._registry.disputes.rows,
            "partition_id": member.partition_id or None,
            "scheduler_id": self._registry.get_scheduler_id(member) or None,
            "model": manifest.content.name if manifest else None,
            "block_index": member.block.block_index if member.block else None,
            "job_count": view.job_count,
            "pending_credit": view.pending_credit,
            "settled_credit": view.settled_credit,
            "voided_credit": view.voided_credit,
        }


def _describe_epoch(epoch: AuditEpoch) -> dict[str, Any]:
    return {
        "id": epoch.epoch_id.hex(),
        "started_at_s": epoch.started_at_s,
        "seed_digest": epoch.seed_digest,
        "seed": epoch.seed.hex() if epoch.is_closed else None,
        "screen_mode_rates": epoch.screen_mode_rates,
        "screened_blocks": epoch.screened_blocks,
    }


def _get_member_state(registry: Registry, member_id: str, member: MemberRecord) -> str:
    if member_id in registry.convictions.rows:
        return "convicted"
    if member_id in registry.suspensions.rows:
        return "suspended"
    if not member.is_online or registry.get_scheduler_id(member) in registry.outages.rows:
        return "offline"
    return "active" if member.is_admitted else "joining"
