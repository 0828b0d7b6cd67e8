"""Lets a member see and spend its own credit."""

import asyncio
import math
import time

from shardex.accounting.reader import LedgerReader
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnauthorizedError
from shardex.ledger.views import MemberView
from shardex.node.messages import ApiLocation, GetApiKeyCommandId, GetMemberCredit, ReplaceMemberApiKey
from shardex.registry.records import ApiKeyRecord
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.api_certificates import ApiAuthority, list_https_hosts
from shardex.trust.identity import Role

MAX_CREDIT_AGE_S = 5.0
MIN_KEY_REPLACEMENT_INTERVAL_S = 60.0


class AccountService:
    def __init__(
        self, endpoint: Endpoint, registry: Registry, reader: LedgerReader, api_authority: ApiAuthority
    ) -> None:
        self._api_authority = api_authority
        self._registry = registry
        self._reader = reader
        self._views: dict[str, MemberView] = {}  # One ledger read serves every member.
        self._read_at_s = -math.inf
        self._read_lock = asyncio.Lock()
        self._key_replaced_at_s: dict[str, float] = {}
        endpoint.on_request(GetMemberCredit, self._get_credit, Role.MEMBER)
        endpoint.on_request(GetApiKeyCommandId, self._read_command_id, Role.MEMBER)
        endpoint.on_request(ReplaceMemberApiKey, self._replace_api_key, Role.MEMBER)

    async def _get_credit(self, connection: Connection, request: GetMemberCredit) -> MemberView:
        async with self._read_lock:
            if get_monotonic_s() - self._read_at_s > MAX_CREDIT_AGE_S:
                self._views = await self._reader.list_members()
                self._read_at_s = get_monotonic_s()
        return self._views.get(connection.peer_id) or MemberView()

    async def _read_command_id(self, connection: Connection, request: GetApiKeyCommandId) -> str:
        return await self._registry.api_key_commands.read_last_id(connection.peer_id, connection.peer_id)

    async def _replace_api_key(self, connection: Connection, request: ReplaceMemberApiKey) -> ApiLocation:
        member_id, api_keys = connection.peer_id, self._registry.api_keys
        if get_monotonic_s() - self._key_replaced_at_s.get(member_id, -math.inf) < MIN_KEY_REPLACEMENT_INTERVAL_S:
            raise OverloadedError(f"a member may replace its API key once in {MIN_KEY_REPLACEMENT_INTERVAL_S:g} s")
        self._key_replaced_at_s[member_id] = get_monotonic_s()
        while transaction := await self._registry.api_key_commands.begin_transaction(
            member_id, member_id, request.command
        ):
            await api_keys.refresh()
            own_digests = {digest for digest, key in api_keys.rows.items() if key.account_id == member_id}
            if request.key_digest not in own_digests:
                if request.key_digest in api_keys.rows:
                    raise UnauthorizedError("key_digest belongs to another account")
                api_keys.add_condition(transaction, request.key_digest, 0)
                api_keys.add_put(transaction, request.key_digest, ApiKeyRecord(member_id, False, time.time()))
            for digest in own_digests - {request.key_digest}:
                api_keys.add_delete(transaction, digest)
            if await transaction.commit() is not None:
                break
        return self._create_api_location()

    def _create_api_location(self) -> ApiLocation:
        gateways, authority = self._registry.list_services(Role.GATEWAY), self._api_authority
        urls = [gateway.api_url for gateway in gateways]
        if not (hosts := list_https_hosts(urls)):
            return ApiLocation(urls)
        node_hosts = {gateway.address.host for gateway in gateways}  # The certificates of 066d9f5 name these too.
        constrained_pem = authority.create_constrained_root_pem({*hosts, *node_hosts})
        return ApiLocation(urls, authority.create_root_pem(), constrained_pem)
