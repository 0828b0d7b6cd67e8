"""The checker of honest members' supervision and fines. The client must be the co-op's only one."""

import collections
import heapq
import re
import time
from collections.abc import Container

from promise_check.client import Client
from promise_check.coop import Json
from promise_check.history import fetch_records, list_jobs_after
from promise_check.report import Report

FINE_FACTOR = 25


async def check_penalties(report: Report, client: Client, cheater_ids: Container[str] = ()) -> None:
    """Only a convicted member's failed checks may fine others, and only for what its stake does not cover."""
    members = [member for member in (await client.get_members()).values() if member["id"] not in cheater_ids]
    max_fines: collections.Counter[str] = collections.Counter()
    max_total_fine = 0
    if convictions := (await client.get_json("/v1/status"))["convictions"]:
        records, check_count = await fetch_records(client), await _fetch_convicting_check_count(client)
        for conviction in convictions:
            shortfall, fines = _bound_later_fines(client, records, conviction, check_count)
            max_total_fine += shortfall
            max_fines.update(fines)
    fines = {member["id"]: member["owed_credit"] + member["fined_credit"] for member in members}
    report.check_violations(
        "no honest member is supervised, or fined for more than one job per failed check of an earlier member",
        [
            member
            for member in members
            if member["state"] in ("supervised", "convicted") or fines[member["id"]] > max_fines[member["id"]]
        ],
    )
    report.check_condition(
        f"honest members' fines ({sum(fines.values())}) are within the convicted members' shortfall ({max_total_fine})",
        sum(fines.values()) <= max_total_fine,
    )


def _bound_later_fines(
    client: Client, records: dict[str, Json], conviction: Json, check_count: int
) -> tuple[int, dict[str, int]]:
    """Return the most that `check_count` failed checks of a member can fine later members: in total, and by ID."""

    def is_own_job(job: Json) -> bool:
        return bool(job["member_id"] == conviction["member_id"] and job["state"] == "voided")

    convicted_at_s = conviction["convicted_at_s"] - time.time() + time.monotonic()
    min_stake, liabilities, later_credits = 0, [], collections.defaultdict(list)
    for exchange in client.exchanges:
        jobs = records.get(exchange.request_id, {"jobs": []})["jobs"]
        own_credit, later_jobs = (
            sum(job["credit"] for job in jobs if is_own_job(job)),
            list_jobs_after(jobs, is_own_job),
        )
        if exchange.is_complete and exchange.ended_at_s < convicted_at_s:
            min_stake += own_credit
        rounding_credit = len(later_jobs)
        liabilities.append(FINE_FACTOR * (own_credit + sum(job["credit"] for job in later_jobs)) + rounding_credit)
        for job in later_jobs:
            later_credits[job["member_id"]].append(job["credit"])
    return max(0, sum(heapq.nlargest(check_count, liabilities)) - min_stake), {
        member_id: FINE_FACTOR * sum(heapq.nlargest(check_count, credits))
        for member_id, credits in later_credits.items()
    }


async def _fetch_convicting_check_count(client: Client) -> int:
    """Sum the counters of the gateways, none of which may have restarted."""
    check_count = 0
    for gateway_index in range(len(client.coop.description["api_urls"])):
        async with client.send_request("GET", "/metrics", gateway_index) as response:
            (value,) = re.findall(r"^\w+_checks_convicted_total (\S+)$", await response.text(), re.MULTILINE)
        check_count += int(float(value))
    return check_count
