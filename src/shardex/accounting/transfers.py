"""Transfers between accounts.

A transfer moves `granted_credit`, which may thereby become negative, so the treasury's side does not change. It is the
only operation that reduces deposits. It therefore rewrites every withdrawal partition of its source, which fails any
withdrawal that a gateway has planned against the earlier deposits.
"""

import time

from msgspec import Struct

from shardex.accounting import layout
from shardex.accounting.funding import read_funds
from shardex.accounting.operations import MAX_GRANT_ATTEMPT_COUNT, MAX_GRANTED_CREDIT, validate_id
from shardex.errors import InsufficientCreditError, InvalidInputError, OverloadedError, TooLargeError, UnavailableError
from shardex.ledger.encoding import encode_value
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.ledger.withdrawals import WITHDRAWAL_PARTITION_COUNT
from shardex.store.interface import Selector, Snapshot, Store


class Transfer(Struct, frozen=True, array_like=True):
    transfer_id: str
    destination_id: str
    credit: int
    made_at_s: float


class TransferUsage(Struct, frozen=True, array_like=True):
    id_count: int = 0
    made_at_s: float = 0.0  # Of the latest transfer.


async def transfer_credit(
    store: Store,
    source_id: str,
    destination_id: str,
    credit: int | None,
    transfer_id: str | None = None,
    min_interval_s: float = 0.0,
    max_id_count: int | None = None,
) -> int:
    """Move `credit`, or all that no gateway holds if it is None. Return the credit moved.

    After an UnavailableError, repeat the call with the same `transfer_id`.
    """
    validate_id("source_id", source_id)
    validate_id("destination_id", destination_id)
    if len({source_id, destination_id, TREASURY_ACCOUNT_ID}) < 3:
        raise InvalidInputError(f"a transfer needs two different accounts, neither of them {TREASURY_ACCOUNT_ID}")
    if credit is not None and credit <= 0:
        raise InvalidInputError(f"credit={credit} must be positive")
    keys = usage_key, source_key, destination_key, *_ = (
        layout.TRANSFER_USAGE_PREFIX + source_id,
        layout.GRANTED_PREFIX + source_id,
        layout.GRANTED_PREFIX + destination_id,
        *([get_record_key(source_id, transfer_id)] if transfer_id else []),
    )
    for _ in range(MAX_GRANT_ATTEMPT_COUNT):
        # In this order, funds that a concurrent call with `transfer_id` has reduced imply that its record is found.
        funds = (await read_funds(store, [source_id]))[source_id]
        snapshot = await store.read(*map(Selector, keys))
        if previous := _find_transfer(snapshot):
            if previous.destination_id != destination_id or credit not in (None, previous.credit):
                raise InvalidInputError(f"transfer_id={transfer_id} was already used for {previous}")
            return previous.credit
        usage = layout.decode_entry(snapshot, usage_key, TransferUsage)
        if abs(time.time() - usage.made_at_s) < min_interval_s:
            raise OverloadedError(f"account_id={source_id} may make one transfer in {min_interval_s:g} s")
        if transfer_id and max_id_count is not None and usage.id_count >= max_id_count:
            raise TooLargeError(
                f"account_id={source_id} has used {usage.id_count} transfer IDs; omit transfer_id, or ask an admin"
            )
        moved_credit = funds.transferable_credit if credit is None else credit
        if moved_credit > funds.transferable_credit:
            raise InsufficientCreditError(
                f"account_id={source_id} can transfer {funds.transferable_credit}, not {credit}; "
                "pending credit cannot move, and gateways hold some credit until 30 s after the account's last request"
                ", or for 10 minutes after one of them fails"
            )
        if not moved_credit and not transfer_id:
            return 0
        received_credit = layout.decode_entry(snapshot, destination_key, int) + moved_credit
        if received_credit > MAX_GRANTED_CREDIT:
            raise TooLargeError(f"credit={moved_credit} takes account_id={destination_id} past {MAX_GRANTED_CREDIT}")
        withdrawn_credit = sum(funds.partitions.withdrawn_credits)
        values = {
            usage_key: TransferUsage(usage.id_count + bool(transfer_id), time.time()),
            source_key: layout.decode_entry(snapshot, source_key, int) - moved_credit,
            destination_key: received_credit,
            # Spread evenly, so that no partition exceeds its share of the reduced deposits.
            **{
                key: (withdrawn_credit + index) // WITHDRAWAL_PARTITION_COUNT
                for index, key in enumerate(funds.partition_revisions)
            },
        }
        if transfer_id:
            values[get_record_key(source_id, transfer_id)] = Transfer(
                transfer_id, destination_id, moved_credit, time.time()
            )
        conditions = {key: layout.get_revision(snapshot, key) for key in keys} | funds.partition_revisions
        if await store.transact(conditions, {key: encode_value(value) for key, value in values.items()}):
            return moved_credit
    raise UnavailableError(f"account_id={source_id} had {MAX_GRANT_ATTEMPT_COUNT} conflicting updates")


async def has_transfer(store: Store, source_id: str, transfer_id: str) -> bool:
    return _find_transfer(await store.read(Selector(get_record_key(source_id, transfer_id)))) is not None


def get_record_key(source_id: str, transfer_id: str) -> str:
    validate_id("transfer_id", transfer_id)
    return f"{layout.TRANSFER_PREFIX}{source_id}/{transfer_id}"


def _find_transfer(snapshot: Snapshot) -> Transfer | None:
    return next(iter(layout.decode_entries(snapshot, layout.TRANSFER_PREFIX, Transfer).values()), None)
