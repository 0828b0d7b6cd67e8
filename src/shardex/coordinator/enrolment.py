"""Issues certificates: for an invitation, as a renewal, and for a replica's audit identity."""

import datetime
import logging
import time

from shardex.coordinator.starting_credit import grant_starting_credit
from shardex.errors import UnauthorizedError
from shardex.node.messages import ENROLMENT_DOMAIN, Enrol, IssueAuditCertificate, IssuedCertificate, RenewCertificate
from shardex.registry.access import redeem_invitation
from shardex.registry.records import PublisherRecord
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.certificates import CERTIFICATE_VALIDITY, Authority
from shardex.trust.identity import ENROLLED_ROLES, Role, verify_signature
from shardex.trust.revocation import Revocation, RevocationKind

logger = logging.getLogger(__name__)


class EnrolmentService:
    def __init__(self, endpoint: Endpoint, registry: Registry, authority: Authority, authority_pem: str) -> None:
        self._authority_pem = authority_pem
        self.issued_count = 0
        self._registry = registry
        self._authority = authority
        endpoint.on_request(Enrol, self._enrol_node, Role.ANONYMOUS)
        endpoint.on_request(RenewCertificate, self._renew_certificate, *ENROLLED_ROLES)
        endpoint.on_request(IssueAuditCertificate, self._issue_audit_certificate, Role.REPLICA)

    async def _enrol_node(self, connection: Connection, request: Enrol) -> IssuedCertificate:
        verify_signature(request.node_id, ENROLMENT_DOMAIN, request.secret.encode(), request.signature)
        role = await redeem_invitation(self._registry, request.secret, request.node_id)
        if role == Role.PUBLISHER:
            await self._registry.publishers.insert(request.node_id, PublisherRecord(time.time()))
        logger.info("enrolled %s %s from %s", role, request.node_id, connection.peer_host)
        conviction = self._registry.convictions.rows.get(request.node_id)
        member = self._registry.members.rows.get(request.node_id)
        if member and member.admitted_blocks and not conviction:  # It may have no further probe, as after a restore.
            await grant_starting_credit(self._registry, request.node_id)
        if conviction and self._authority.chain_pem:
            # A rotation ended the certificate with which it fetches its evidence. This one lasts no longer than that.
            validity = CERTIFICATE_VALIDITY - datetime.timedelta(seconds=time.time() - conviction.convicted_at_s)
            if validity > datetime.timedelta():
                issued = self._authority.issue_certificate(request.node_id, role, validity)
                return IssuedCertificate(*issued, self._authority_pem)
        return self._issue_certificate(request.node_id, role)

    async def _renew_certificate(self, connection: Connection, request: RenewCertificate) -> IssuedCertificate:
        return self._issue_certificate(connection.peer_id, connection.peer_role)

    async def _issue_audit_certificate(
        self, connection: Connection, request: IssueAuditCertificate
    ) -> IssuedCertificate:
        return self._issue_certificate(request.node_id, Role.MEMBER)

    def _issue_certificate(self, node_id: str, role: Role) -> IssuedCertificate:
        if node_id in self._registry.convictions.rows:
            raise UnauthorizedError(f"node_id={node_id} is convicted")
        if role == Role.PUBLISHER and self._registry.has_revocation(Revocation(RevocationKind.SIGNER, node_id)):
            raise UnauthorizedError(f"signer_id={node_id} is revoked")
        self.issued_count += 1
        return IssuedCertificate(*self._authority.issue_certificate(node_id, role), self._authority_pem)
