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
from shardex.member.status import describe_member
from shardex.node.messages import GetMemberCredit
from shardex.tasks import run_together

if TYPE_CHECKING:  # Importing the member would import NumPy before its thread count is set.
    from shardex.member.components import Member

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
                await asyncio.to_thread(live.update, table, refresh=True)  # A terminal that is not read blocks it.
                await asyncio.sleep(REFRESH_INTERVAL_S)

    await run_together(poll_credit(), refresh_display())


def list_status_lines(member: "Member", credit: MemberView | None) -> dict[str, str]:
    node, follower = member.node, member.follower
    counters = node.swarm.counters
    lines = {"Member": node.node_id, **describe_member(member).list_lines()}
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
