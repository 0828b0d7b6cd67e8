"""How a node obtains its certificate."""

import asyncio
import logging
import random
import time

from shardex.errors import InvalidInputError, UnavailableError
from shardex.files import write_atomically
from shardex.node.config import NodeConfig, parse_address
from shardex.node.directory import NodeDirectory
from shardex.node.messages import ENROLMENT_DOMAIN, Enrol
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from shardex.trust.invitation import Invitation, decode_invitation

logger = logging.getLogger(__name__)

ENROLMENT_TIMEOUT_S = 30.0
MAX_RETRY_DELAY_S = 5.0


async def ensure_certificate(directory: NodeDirectory, config: NodeConfig) -> None:
    """Enrol with the saved invitation unless the node has a valid certificate. Retry until a coordinator answers."""
    delay_s = 0.2
    while directory.read_certificate_expiry_s() <= time.time():
        if not directory.invitation_path.exists():
            raise InvalidInputError(
                f"{directory.certificate_path} is absent or expired; run `shardex provision` on the directory again"
            )
        try:
            await enrol_node(directory, decode_invitation(directory.invitation_path.read_text()), config.coordinators)
        except UnavailableError as error:
            logger.warning("enrolment failed: %s", error)
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)


async def enrol_node(directory: NodeDirectory, invitation: Invitation, coordinators: tuple[str, ...]) -> None:
    """Redeem `invitation` at any of `coordinators`, and save the certificate."""
    identity = directory.load_or_create_identity()
    request = Enrol(invitation.secret, identity.node_id, identity.sign(ENROLMENT_DOMAIN, invitation.secret.encode()))
    addresses: list[NodeAddress] = [*map(parse_address, coordinators), *directory.load_trust().coordinators]
    endpoint = Endpoint(Credentials(invitation.authority_pem, None))
    error = UnavailableError("no coordinator is configured")
    try:
        for address in random.sample(addresses, len(addresses)):
            try:
                connection = await endpoint.connect(address.host, address.port, Role.COORDINATOR)
                issued = await connection.call(request, ENROLMENT_TIMEOUT_S)
            except UnavailableError as call_error:
                error = call_error
            else:
                write_atomically(directory.authority_path, invitation.authority_pem.encode())
                directory.save_certificate(identity, issued.certificate_pem, issued.expires_at_s)
                return
    finally:
        endpoint.close()
    raise error
