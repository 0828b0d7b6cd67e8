"""Issues certificates: for an invitation, as a renewal, and for a replica's audit identity."""

import asyncio
import logging
import time

from shardex.errors import OverloadedError, UnauthorizedError
from shardex.node.messages import ENROLMENT_DOMAIN, Enrol, IssueAuditCertificate, IssuedCertificate, RenewCertificate
from shardex.registry.access import redeem_invitation
from shardex.registry.records import PublisherRecord
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.certificates import Authority
from shardex.trust.identity import ENROLLED_ROLES, Role, verify_signature

logger = logging.getLogger(__name__)

MAX_CONCURRENT_ENROLMENT_COUNT = 8
MAX_PENDING_ENROLMENT_COUNT = 512


class EnrolmentService:
    def __init__(self, endpoint: Endpoint, registry: Registry, authority: Authority) -> None:
        self.issued_count = 0
        self._registry = registry
        self._authority = authority
        self._enrolling_count = 0
        self._store_slots = asyncio.Semaphore(MAX_CONCURRENT_ENROLMENT_COUNT)
        endpoint.on_request(Enrol, self._enrol_node, Role.ANONYMOUS)
        endpoint.on_request(RenewCertificate, self._renew_certificate, *ENROLLED_ROLES)
        endpoint.on_request(IssueAuditCertificate, self._issue_audit_certificate, Role.REPLICA)

    async def _enrol_node(self, connection: Connection, request: Enrol) -> IssuedCertificate:
        verify_signature(request.node_id, ENROLMENT_DOMAIN, request.secret.encode(), request.signature)
        role = await self._redeem_invitation(request)
        if role == Role.PUBLISHER:
            await self._registry.publishers.insert(request.node_id, PublisherRecord(time.time()))
        logger.info("enrolled %s %s from %s", role, request.node_id, connection.peer_host)
        return self._issue_certificate(request.node_id, role)

    async def _redeem_invitation(self, request: Enrol) -> Role:
        """Anyone may call this, so its store calls are bounded: they share a client with the lease poll."""
        if self._enrolling_count >= MAX_PENDING_ENROLMENT_COUNT:
            raise OverloadedError(f"more than {MAX_PENDING_ENROLMENT_COUNT} enrolments are pending")
        self._enrolling_count += 1
        try:
            async with self._store_slots:
                return await redeem_invitation(self._registry, request.secret, request.node_id)
        finally:
            self._enrolling_count -= 1

    async def _renew_certificate(self, connection: Connection, request: RenewCertificate) -> IssuedCertificate:
        return self._issue_certificate(connection.peer_id, connection.peer_role)

    async def _issue_audit_certificate(
        self, connection: Connection, request: IssueAuditCertificate
    ) -> IssuedCertificate:
        return self._issue_certificate(request.node_id, Role.MEMBER)

    def _issue_certificate(self, node_id: str, role: Role) -> IssuedCertificate:
        if node_id in self._registry.convictions.rows:
            raise UnauthorizedError(f"node_id={node_id} is convicted")
        self.issued_count += 1
        return IssuedCertificate(*self._authority.issue_certificate(node_id, role))
