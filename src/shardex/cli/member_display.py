"""The live display of a member in a terminal."""

import asyncio
import contextlib
from typing import TYPE_CHECKING

from rich.filesize import decimal
from rich.live import Live
from rich.table import Table
from rich.text import Text

from shardex.errors import UnavailableError
from shardex.ledger.views import MemberView
from shardex.node.messages import GetMemberCredit
from shardex.tasks import run_together

if TYPE_CHECKING:  # Importing the member would import NumPy before its thread count is set.
    from shardex.member.service import Member

REFRESH_INTERVAL_S = 0.5
CREDIT_INTERVAL_S = 5.0


async def show_member(member: "Member") -> None:
    credit: MemberView | None = None

    async def poll_credit() -> None:
        nonlocal credit
        while True:
            with contextlib.suppress(UnavailableError):
                credit = await member.node.call_coordinator(GetMemberCredit())
            await asyncio.sleep(CREDIT_INTERVAL_S)

    async def refresh_display() -> None:
        with Live(auto_refresh=False) as live:
            while True:
                table = Table.grid(padding=(0, 2))
                for label, value in list_status_lines(member, credit).items():
                    table.add_row(Text(label, "bold"), Text(value))
                live.update(table, refresh=True)
                await asyncio.sleep(REFRESH_INTERVAL_S)

    await run_together(poll_credit(), refresh_display())


def list_status_lines(member: "Member", credit: MemberView | None) -> dict[str, str]:
    node, follower = member.node, member.follower
    assignment, counters = follower.assignment, node.swarm.counters
    lines = {"Member": node.node_id, "State": describe_state(member, credit)}
    if assignment.block and (manifest := follower.manifests.get(assignment.block)):
        block_count, name = len(manifest.content.blocks), manifest.content.name
        lines["Block"] = f"{assignment.block.block_index} of {name}, which has blocks 0 to {block_count - 1}"
        if assignment.screen_blocks:
            lines["Block"] += f", and {len(assignment.screen_blocks)} more as a screener or standby"
    if progress := follower.progress:
        remaining = "waiting for a source" if progress.remaining_s is None else f"{progress.remaining_s:.0f} s left"
        amount = f"{decimal(progress.verified_bytes)} of {decimal(progress.total_bytes)}"
        lines["Download"] = f"{amount}, {decimal(round(progress.bytes_per_s))}/s, {remaining}"
    lines["Shards"] = f"{decimal(counters.downloaded_bytes)} received, {decimal(counters.uploaded_bytes)} sent"
    lines["Jobs"] = f"{member.worker.job_count:,} since start"
    if credit:
        lines["Jobs"] += f", {credit.job_count:,} in total"
        lines["Credit"] = f"{credit.pending_credit:,} pending, {credit.settled_credit:,} settled"
    return lines


def describe_state(member: "Member", credit: MemberView | None) -> str:
    follower = member.follower
    assignment = follower.assignment
    if member.is_stopping.is_set():
        return f"stopping: waiting for jobs ({member.worker.count_unreleased_jobs()}); another Ctrl-C abandons them"
    if not member.node.trust.has_lease:
        return f"idle: no trust lease ({member.node.link.last_error})"
    if assignment.block is None:
        return f"idle: {assignment.notice or 'waiting for an assignment'}"
    if assignment.block not in follower.loaded_blocks:
        return f"idle: {follower.load_error}" if follower.load_error else "fetching the block"
    if assignment.block not in assignment.admitted_blocks:
        return f"idle: {assignment.notice or 'waiting for the admission probe'}"
    return "active"
