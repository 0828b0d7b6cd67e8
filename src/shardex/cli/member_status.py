"""`shardex status --data-dir`: a volunteer's own member."""

import asyncio
from pathlib import Path
from typing import Any

import msgspec

from shardex.cli.options import print_json, run_async
from shardex.errors import InvalidInputError, ShardexError
from shardex.node.config import NodeConfig, load_config
from shardex.node.directory import MemberStatus, NodeDirectory, get_lock_holder_pid, load_key
from shardex.node.enrolment import call_coordinator_once
from shardex.node.messages import GetMemberCredit
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

CREDIT_TIMEOUT_S = 8.0


def show_member_status(data_directory: Path, is_json: bool) -> None:
    directory, config = NodeDirectory(data_directory), load_config(data_directory)
    if config.role != Role.MEMBER:
        raise InvalidInputError(f"{data_directory} belongs to role={config.role}; for the co-op, give --cluster")
    member_id = load_key(directory.identity_path).node_id
    status, credit = _read_status(directory, member_id), run_async(_fetch_credit(directory, config))
    if status.state == "active" and credit.get("job_count") == 0:
        status.reason = "no request has needed this block yet; stay online, since jobs follow demand"
    authority = directory.compute_authority_fingerprint() if directory.authority_path.exists() else "none"
    if is_json:
        print_json({"id": member_id, "authority": authority, **msgspec.structs.asdict(status), **credit})
        return
    lines = {"Member": member_id, "Authority": authority, **status.list_lines()}
    if status.state == "convicted":
        lines["Help"] = 'The co-op excludes this identity permanently. See "Check a conviction" in the volunteer guide.'
    if "credit_error" in credit:
        lines["Credit"] = f"unknown: {credit['credit_error']}"
    else:
        lines["Jobs"] = f"{credit['job_count']:,}"
        lines["Credit"] = "{pending_credit:,} pending, {settled_credit:,} settled".format(**credit)
    for label, text in lines.items():
        print(f"{label:<11}{text}")


def _read_status(directory: NodeDirectory, member_id: str) -> MemberStatus:
    if get_lock_holder_pid(directory.lock_path) is None:
        conviction = Revocation(RevocationKind.MEMBER, member_id)
        if any(signed.revocation == conviction for signed in directory.load_trust().revocations):
            return MemberStatus("convicted")
        return MemberStatus("stopped", f"start it with `shardex join --data-dir {directory.path}`")
    try:
        return msgspec.json.decode(directory.status_path.read_bytes(), type=MemberStatus)
    except FileNotFoundError:
        return MemberStatus("connecting", "no coordinator has granted a lease yet; check this machine's network")


async def _fetch_credit(directory: NodeDirectory, config: NodeConfig) -> dict[str, Any]:
    if not directory.certificate_path.exists():
        return {"credit_error": "the member has not enrolled"}
    try:
        async with asyncio.timeout(CREDIT_TIMEOUT_S):
            view = await call_coordinator_once(directory, config, directory.load_credentials(), GetMemberCredit())
    except (ShardexError, TimeoutError) as error:
        return {"credit_error": str(error) or f"no coordinator answered within {CREDIT_TIMEOUT_S:g} s"}
    return msgspec.structs.asdict(view)
