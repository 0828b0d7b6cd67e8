"""Bounds on what a stream and an account pay, where a fault keeps `history.py` from knowing the exact amount."""

import collections
from collections.abc import Sequence

from promise_check.attempts import Attempts, Outage
from promise_check.client import PROXY_INDEX, Client, Exchange
from promise_check.coop import Json
from promise_check.report import Report

ACKNOWLEDGEMENT_DELAY_S = 1.5  # The documented 0.5 s, and the client's own delay in reading.
RECORD_INTERVAL_S = 27  # The documented 25 s, and a commit.
CLOSE_DELAY_S = 30  # A front end may wait 20 s for the scheduler's record.
MAX_UNREAD_TOKEN_COUNT = 64  # Written to a connection that its client then closed.


def _sum_block_credits(record: Json) -> list[int]:
    """Return the number of positions that each block was paid for."""
    credits = collections.Counter[int]()
    for job in record.get("jobs", []):
        credits[job["block_index"]] += job["credit"]
    return list(credits.values()) or [0]


def excuse_tokens(streams: Sequence[Exchange], attempts: Attempts, outages: Sequence[Outage]) -> None:
    for stream in streams:
        indices = _find_excused_tokens(stream, attempts, outages)
        stream.excused_token_count, stream.is_prompt_excused = len(indices), 0 in indices


def excuse_missing_jobs(exchanges: Sequence[Exchange], attempts: Attempts, outages: Sequence[Outage]) -> None:
    """`jobs` may be null only after the loss of both the scheduler and the connection; see docs/api.md#resuming."""
    for exchange in exchanges:
        indices = {each.gateway_index for each in outages if each.overlaps(exchange.started_at_s, exchange.ended_at_s)}
        # Without the store, the scheduler's lease expires.
        has_lost_scheduler = any(index is None or attempts.may_have_scheduled(exchange, index) for index in indices)
        may_have_reconnected = len(exchange.connections) > 1 or exchange.gateway_index == PROXY_INDEX
        exchange.may_omit_jobs = has_lost_scheduler and may_have_reconnected


def _find_excused_tokens(exchange: Exchange, attempts: Attempts, outages: Sequence[Outage]) -> set[int]:
    """Return the indices of the tokens that may be unpaid; see docs/credit.md#what-a-crash-leaves-unpaid."""
    excused_indices: set[int] = set()
    for connection in exchange.connections:
        for crash in outages:
            period_s = connection.started_at_s, connection.ended_at_s + CLOSE_DELAY_S
            is_frontend = connection.gateway_index in (crash.gateway_index, PROXY_INDEX)
            if not (crash.is_crash and is_frontend and crash.overlaps(*period_s)):
                continue
            period_s = crash.started_at_s - CLOSE_DELAY_S, crash.started_at_s + CLOSE_DELAY_S
            nearby = [each for each in outages if each.overlaps(*period_s)]
            if any(attempts.may_have_scheduled(exchange, each.gateway_index) for each in nearby):
                start_s = min(each.started_at_s for each in nearby) - RECORD_INTERVAL_S
            elif exchange.is_complete:
                continue
            else:
                start_s = crash.started_at_s - ACKNOWLEDGEMENT_DELAY_S
            end_s = crash.started_at_s + ACKNOWLEDGEMENT_DELAY_S
            excused_indices.update(i for i, time_s in enumerate(exchange.token_times_s) if start_s <= time_s <= end_s)
    return excused_indices


def check_stream_charges(
    report: Report, streams: Sequence[Exchange], records: dict[str, Json], outages: Sequence[Outage]
) -> None:
    free, unsent, unpaid_count = [], [], 0
    for stream in streams:
        credits, received_count = _sum_block_credits(records.get(stream.request_id, {})), len(stream.token_ids)
        counts = [credit and credit - len(stream.body["prompt"]) + 1 for credit in credits]
        unpaid_count += max(0, received_count - max(0, min(counts)))
        # An excused first token excuses the prompt, also if a continuation has paid for later tokens.
        prompt_count = (len(stream.body["prompt"]) - 1) * (received_count > 0 and not stream.is_prompt_excused)
        if min(credits) < prompt_count + received_count - stream.excused_token_count:
            free.append((stream.request_id, received_count, counts))
        # A woken front end writes its whole backlog at once, and a client may disconnect in the middle of that.
        has_backlog = stream.client_fault == "DISCONNECT" and any(
            each.gateway_index == stream.gateway_index and each.overlaps(stream.ended_at_s - 1, stream.ended_at_s)
            for each in outages
        )
        if max(counts) > received_count + has_backlog * stream.unread_token_count + MAX_UNREAD_TOKEN_COUNT:
            unsent.append((stream.request_id, received_count, counts))
    total_count = sum(len(stream.token_ids) for stream in streams)
    report.check_violations(
        f"P5: a received token is paid, unless its front end crashed ({unpaid_count} of {total_count} are not)", free
    )
    report.check_violations("P5: what a held or abandoned stream did not send is not charged", unsent)


async def check_overdrafts(
    report: Report,
    client: Client,
    grants: dict[str, int],
    records: dict[str, Json],
    outages: Sequence[Outage],
) -> None:
    """`grants` is by API key. Only the streams that ran during an outage may borrow; see docs/credit.md."""
    for api_key, grant in grants.items():
        balance = await client.get_json("/v1/balance", key=api_key)
        debt = balance["spent_credit"] - balance["refunded_credit"] - grant
        max_debt = sum(
            job["credit"]
            for each in client.exchanges
            if each.api_key == api_key and any(o.overlaps(each.started_at_s, each.ended_at_s) for o in outages)
            for job in records.get(each.request_id, {}).get("jobs", [])
        )
        report.check_condition(
            f"P5: account {balance['account_id']} has {-debt} of {grant} left, and may have borrowed {max_debt}",
            debt <= max_debt and balance["balance"] == max(0, -debt),
            balance,
        )
