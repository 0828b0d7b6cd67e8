"""How a node obtains its certificate."""

import asyncio
import logging
import random
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from shardex.errors import InvalidInputError, UnauthorizedError, UnavailableError
from shardex.files import read_text_file, write_atomically
from shardex.node.config import NodeConfig, parse_address, update_config
from shardex.node.directory import NodeDirectory
from shardex.node.messages import ENROLMENT_DOMAIN, Enrol, PushRevocations
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Credentials, Endpoint
from shardex.transport.messages import Request, ResponseT
from shardex.trust.identity import Role
from shardex.trust.invitation import Invitation, decode_invitation

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 30.0
MAX_RETRY_DELAY_S = 5.0
# After this long without a connection, the next coordinator is dialled too. A paused one never ends a handshake.
HEDGE_DELAY_S = 2.0


def accept_invitation(data_directory: Path, role: Role, invitation_text: str, settings: Mapping[str, Any]) -> str:
    """Prepare `data_directory` to enrol when its node starts, unless it already has. Return the node's ID."""
    invitation = decode_invitation(invitation_text)
    if invitation.role != role:
        raise InvalidInputError(f"the invitation is for role={invitation.role}, not role={role}")
    directory = NodeDirectory(data_directory)
    is_enrolled = directory.read_certificate_expiry_s() > time.time()
    # After a rotation, the saved invitation names an authority that must not be trusted again.
    is_saved = is_invitation_saved(directory, invitation)
    if is_enrolled and not is_saved and directory.authority_path.read_text() != invitation.authority_pem:
        raise InvalidInputError(f"{data_directory} belongs to another co-op; choose another --data-dir")
    update_config(data_directory, role, {"coordinators": invitation.coordinators, **settings})
    if not is_enrolled and not is_saved:
        directory.authority_path.unlink(missing_ok=True)
        directory.save_invitation(invitation_text)
    return directory.load_or_create_identity().node_id


def is_invitation_saved(directory: NodeDirectory, invitation: Invitation) -> bool:
    saved = directory.load_invitation()
    return saved is not None and saved.secret == invitation.secret


async def replace_invitation(data_directory: Path, role: Role, invitation_text: str) -> None:
    """Redeem a new invitation for an enrolled key, whose own a restored store may lack. Call `accept_invitation` next.

    The directory's authority authenticates the coordinator, so an invitation to another co-op changes nothing.
    """
    directory, invitation = NodeDirectory(data_directory), decode_invitation(invitation_text)
    is_enrolled = directory.read_certificate_expiry_s() > time.time()
    if is_enrolled and invitation.role == role and not is_invitation_saved(directory, invitation):
        directory.require_matching_certificate()
        try:
            await _redeem_invitation(directory, NodeConfig(role=role, coordinators=invitation.coordinators), invitation)
        except (UnauthorizedError, UnavailableError) as error:
            logger.warning("keeping the saved invitation, because the new one failed: %s", error)
        else:
            directory.save_invitation(invitation_text)


async def ensure_certificate(directory: NodeDirectory, config: NodeConfig) -> None:
    """Enrol with the saved invitation unless the node has a valid certificate. Retry until a coordinator answers."""
    delay_s = 0.2
    while directory.read_certificate_expiry_s() <= time.time():
        if not directory.invitation_path.exists():
            raise InvalidInputError(
                f"{directory.certificate_path} is absent or expired; run `shardex provision` on the directory again"
            )
        try:
            await enrol_node(directory, config)
        except UnavailableError as error:
            logger.warning("enrolment failed: %s", error)
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))
            delay_s = min(2 * delay_s, MAX_RETRY_DELAY_S)
    directory.require_matching_certificate()


async def enrol_node(directory: NodeDirectory, config: NodeConfig) -> None:
    """Redeem the saved invitation, and save the certificate."""
    await _redeem_invitation(directory, config, decode_invitation(read_text_file(directory.invitation_path)))


async def _redeem_invitation(directory: NodeDirectory, config: NodeConfig, invitation: Invitation) -> None:
    identity = directory.load_or_create_identity()
    request = Enrol(invitation.secret, identity.node_id, identity.sign(ENROLMENT_DOMAIN, invitation.secret.encode()))
    if not directory.authority_path.exists():
        write_atomically(directory.authority_path, invitation.authority_pem.encode())
    authority_pem = directory.authority_path.read_text()
    # Hundreds of nodes may enrol together, and hedging would lengthen their queues of handshakes.
    issued = await call_coordinator_once(directory, config, Credentials(authority_pem, None), request, None)
    directory.save_certificate(identity, issued.certificate_pem, issued.expires_at_s)
    if issued.authority_pem != authority_pem:  # Last, since the old authority is what makes a node enrol again.
        write_atomically(directory.authority_path, issued.authority_pem.encode())


async def call_coordinator_once(
    directory: NodeDirectory,
    config: NodeConfig,
    credentials: Credentials,
    request: Request[ResponseT],
    hedge_delay_s: float | None = HEDGE_DELAY_S,
) -> ResponseT:
    """Dial the known coordinators in random order until one answers. This needs no running node."""
    addresses = [*map(parse_address, config.coordinators), *directory.load_trust().coordinators]
    endpoint = Endpoint(credentials)
    endpoint.on_message(PushRevocations, lambda *_: None, Role.COORDINATOR)
    error = UnavailableError("no coordinator is configured")
    unique_addresses = list({(address.host, address.port) for address in addresses})
    remaining_addresses = random.sample(unique_addresses, len(unique_addresses))
    dials: set[asyncio.Task[Connection]] = set()
    try:
        while remaining_addresses or dials:
            if remaining_addresses:
                dials.add(asyncio.create_task(endpoint.connect(*remaining_addresses.pop(0), Role.COORDINATOR)))
            finished_dials, _ = await asyncio.wait(dials, timeout=hedge_delay_s, return_when=asyncio.FIRST_COMPLETED)
            if not finished_dials:
                continue
            dials.remove(dial := finished_dials.pop())
            is_certificate_outdated = False
            try:
                connection = dial.result()
                is_certificate_outdated = bool(credentials.certificate_path) and connection.has_successor_authority()
                return await connection.call(request, CALL_TIMEOUT_S)
            except UnavailableError as call_error:
                if is_certificate_outdated:
                    raise UnavailableError(
                        "the co-op's authority was rotated; a member enrols again when `shardex join` runs"
                    ) from call_error
                error = call_error
    finally:
        for dial in dials:
            dial.cancel()
        endpoint.close()
        await asyncio.gather(*dials, return_exceptions=True)
    raise error
