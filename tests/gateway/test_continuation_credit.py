"""A continuation cannot reserve the credit that the close of its earlier part needs."""

import asyncio
import dataclasses
from types import SimpleNamespace

import pytest

from shardex.accounting.operations import grant_credit
from shardex.errors import InsufficientCreditError
from shardex.gateway.request import Continuation
from shardex.gateway.scheduler.running.billing import Billing, require_balance
from tests.accounting.simulation import simulate
from tests.gateway.test_pricing import create_request

EARLIER_CREDIT = 36  # For the prompt and 3 tokens.
TOKEN_CREDIT = 6


async def create_continuation(cooperative, credit, other_credit=0):
    """Return a writer, and a request that has reserved one token after its 3 unrecorded ones."""
    await grant_credit(cooperative.store, "account", credit)
    cooperative.start_coordinator()
    request = dataclasses.replace(
        create_request(),
        continuation=Continuation("first", [0] * 3, 3, 3, [], is_recorded=False, other_credit=other_credit),
        reserved_tokens=4,
        earlier_records=asyncio.Event(),
    )
    return (await cooperative.start_gateway("gateway")).writer, request


@simulate
async def test_first_reservation_leaves_the_credit_of_unrecorded_parts(cooperative):
    writer, request = await create_continuation(cooperative, EARLIER_CREDIT + 100 + TOKEN_CREDIT, other_credit=100)
    await require_balance(request, TOKEN_CREDIT, writer, has_screen_fee=False)
    with pytest.raises(InsufficientCreditError):
        await require_balance(request, TOKEN_CREDIT + 1, writer, has_screen_fee=False)


@simulate
async def test_extension_that_needs_the_credit_of_an_earlier_part_waits_for_its_record(cooperative):
    writer, request = await create_continuation(cooperative, EARLIER_CREDIT + 2 * TOKEN_CREDIT)
    reservation = await writer.reserve("account", TOKEN_CREDIT)
    billing = Billing(request, reservation, writer, SimpleNamespace(charges_screens=False))
    assert await billing.extend_reservation(5)
    extension = asyncio.create_task(billing.extend_reservation(6))
    await asyncio.sleep(10)
    assert not extension.done()
    await writer.reserve("account", EARLIER_CREDIT)  # As the close does.
    request.earlier_records.set()
    assert not await extension
