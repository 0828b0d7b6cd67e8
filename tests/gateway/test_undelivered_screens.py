"""Attempts that are checked before their output is delivered, such as the early choices of a buffered batch."""

import asyncio
import itertools
from unittest import mock

from shardex.audit.draw import AuditEpoch
from shardex.ledger.records import Disposition
from shardex.registry.suspensions import SUSPENSION_DURATION_S
from tests.gateway.audit_harness import simulate
from tests.gateway.test_adopted_checks import patch_screener
from tests.gateway.test_checks import enter_screen_mode


@simulate
async def test_job_is_screened_at_once_and_its_screener_is_paid_only_with_its_fee(harness, gateway):
    async def get_screener_credit():
        await asyncio.sleep(3)
        member = (await harness.cooperative.reader.list_members()).get("screener")
        return member.pending_credit if member else 0

    rates, credit = await enter_screen_mode(harness), 10 * harness.model.manifest.content.credit_per_token
    for is_drawn, is_delivered in itertools.product((False, True), repeat=2):
        initial_credit, request = await get_screener_credit(), await gateway.open_request()
        with mock.patch.object(AuditEpoch, "get_rates", return_value=rates), patch_screener(harness, is_drawn=is_drawn):
            await request.commit_record(10, "b", disposition=Disposition.SCREEN, is_delivered=False, is_interim=True)
            assert await get_screener_credit() == initial_credit
        assert not gateway.auditor.count_unresolved_checks()
        record = await request.billing.commit_record(10 * is_delivered, is_interim=False)
        # A smaller, expected fee would let a requester pay only for the requests that it sees screened.
        assert record.fee == await get_screener_credit() - initial_credit == credit * is_delivered
    assert harness.judged_jobs == [("screener", 10)] * 2


@simulate
async def test_dispute_holds_the_credit_that_its_job_earns_later(harness, gateway):
    harness.members[1].is_wrong = True
    harness.withhold_edge(2)
    request = await gateway.open_request()
    await request.commit_record(10, "c", is_delivered=False, is_interim=True)
    record = await request.billing.commit_record(10, is_interim=False)
    await asyncio.sleep(SUSPENSION_DURATION_S + 10)
    assert [job.credit for job in (await harness.registry.disputes.get("b")).jobs.values()] == [record.jobs[1].credit]
