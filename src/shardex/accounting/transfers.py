"""Transfers between accounts.

A transfer moves `granted_credit`, which may thereby become negative, so the treasury's side does not change. It is the
only operation that reduces deposits. It therefore rewrites every withdrawal partition of its source, which fails any
withdrawal that a gateway has planned against the earlier deposits.
"""

import secrets
import time

from msgspec import Struct

from shardex.accounting import layout
from shardex.accounting.funding import read_funds
from shardex.accounting.operations import MAX_GRANT_ATTEMPT_COUNT, MAX_GRANTED_CREDIT, validate_id
from shardex.errors import InsufficientCreditError, InvalidInputError, OverloadedError, TooLargeError, UnavailableError
from shardex.ledger.encoding import encode_value
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.ledger.withdrawals import WITHDRAWAL_PARTITION_COUNT
from shardex.store.interface import Selector, Store

REMEMBERED_TRANSFER_COUNT = 256  # Per source. An older `transfer_id` is no longer recognised.


class Transfer(Struct, frozen=True, array_like=True):
    transfer_id: str
    destination_id: str
    credit: int
    made_at_s: float


async def transfer_credit(
    store: Store,
    source_id: str,
    destination_id: str,
    credit: int | None,
    transfer_id: str | None = None,
    min_interval_s: float = 0.0,
) -> int:
    """Move `credit`, or all that no gateway holds if it is None. Return the credit moved.

    After an UnavailableError, repeat the call with the same `transfer_id`.
    """
    transfer_id = transfer_id or secrets.token_hex(16)
    for name, value in (("source_id", source_id), ("destination_id", destination_id), ("transfer_id", transfer_id)):
        validate_id(name, value)
    if len({source_id, destination_id, TREASURY_ACCOUNT_ID}) < 3:
        raise InvalidInputError(f"a transfer needs two different accounts, neither of them {TREASURY_ACCOUNT_ID}")
    if credit is not None and credit <= 0:
        raise InvalidInputError(f"credit={credit} must be positive")
    keys = history_key, source_key, destination_key = (
        layout.TRANSFERS_PREFIX + source_id,
        layout.GRANTED_PREFIX + source_id,
        layout.GRANTED_PREFIX + destination_id,
    )
    for _ in range(MAX_GRANT_ATTEMPT_COUNT):
        snapshot = await store.read(*map(Selector, keys))
        history = layout.decode_entry(snapshot, history_key, list[Transfer])
        if previous := next((each for each in history if each.transfer_id == transfer_id), None):
            if previous.destination_id != destination_id or credit not in (None, previous.credit):
                raise InvalidInputError(f"transfer_id={transfer_id} was already used for {previous}")
            return previous.credit
        if history and abs(time.time() - history[-1].made_at_s) < min_interval_s:
            raise OverloadedError(f"account_id={source_id} may make one transfer in {min_interval_s:g} s")
        funds = (await read_funds(store, [source_id]))[source_id]
        moved_credit = funds.partitions.free_credit if credit is None else credit
        if moved_credit > funds.partitions.free_credit:
            raise InsufficientCreditError(
                f"account_id={source_id} can transfer {funds.partitions.free_credit}, not {credit}; "
                "pending credit cannot move, and gateways hold some credit until 30 s after the account's last request"
            )
        if not moved_credit:
            return 0
        received_credit = layout.decode_entry(snapshot, destination_key, int) + moved_credit
        if received_credit > MAX_GRANTED_CREDIT:
            raise TooLargeError(f"credit={moved_credit} takes account_id={destination_id} past {MAX_GRANTED_CREDIT}")
        history.append(Transfer(transfer_id, destination_id, moved_credit, time.time()))
        withdrawn_credit = sum(funds.partitions.withdrawn_credits)
        values = {
            history_key: history[-REMEMBERED_TRANSFER_COUNT:],
            source_key: layout.decode_entry(snapshot, source_key, int) - moved_credit,
            destination_key: received_credit,
            # Spread evenly, so that no partition exceeds its share of the reduced deposits.
            **{
                key: (withdrawn_credit + index) // WITHDRAWAL_PARTITION_COUNT
                for index, key in enumerate(funds.partition_revisions)
            },
        }
        conditions = {key: layout.get_revision(snapshot, key) for key in keys} | funds.partition_revisions
        if await store.transact(conditions, {key: encode_value(value) for key, value in values.items()}):
            return moved_credit
    raise UnavailableError(f"account_id={source_id} had {MAX_GRANT_ATTEMPT_COUNT} conflicting updates")
