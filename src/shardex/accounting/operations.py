"""An operator's changes to the ledger."""

import re
import secrets

from shardex.accounting import layout
from shardex.errors import InvalidInputError, TooLargeError, UnavailableError
from shardex.ledger.encoding import decode_value, encode_value
from shardex.ledger.records import TREASURY_ACCOUNT_ID
from shardex.store.interface import Selector, Store

MAX_GRANTED_CREDIT = 2**60  # Per account, so that its counters fit in 64 bits.
MAX_GRANT_ATTEMPT_COUNT = 100
_ID_PATTERN = re.compile(r"[A-Za-z0-9_.:@-]{1,128}")


async def grant_credit(store: Store, account_id: str, credit: int, grant_id: str | None = None) -> None:
    """Transfer `credit` from the treasury. After an UnavailableError, repeat the call with the same `grant_id`."""
    grant_id = secrets.token_hex(16) if grant_id is None else grant_id
    validate_id("account_id", account_id)
    validate_id("grant_id", grant_id)
    if credit <= 0:
        raise InvalidInputError(f"credit={credit} must be positive")
    if account_id == TREASURY_ACCOUNT_ID:
        raise InvalidInputError(f"account_id={account_id} makes the grants and cannot receive one")
    grant = layout.Grant(account_id, credit)
    grant_key, granted_key = layout.GRANT_PREFIX + grant_id, layout.GRANTED_PREFIX + account_id
    for _ in range(MAX_GRANT_ATTEMPT_COUNT):
        snapshot = await store.read(Selector(grant_key), Selector(granted_key))
        if entry := snapshot.entries.get(grant_key):
            if (previous := decode_value(entry.value, layout.Grant)) != grant:
                raise InvalidInputError(f"grant_id={grant_id} was already used for {previous}")
            return
        granted_credit = layout.decode_entry(snapshot, granted_key, int) + credit
        if granted_credit > MAX_GRANTED_CREDIT:
            raise TooLargeError(f"credit={credit} takes account_id={account_id} past {MAX_GRANTED_CREDIT} in grants")
        conditions = {grant_key: 0, granted_key: layout.get_revision(snapshot, granted_key)}
        if await store.transact(
            conditions, {grant_key: encode_value(grant), granted_key: encode_value(granted_credit)}
        ):
            return
    raise UnavailableError(f"account_id={account_id} had {MAX_GRANT_ATTEMPT_COUNT} conflicting updates")


async def has_grant(store: Store, grant_id: str) -> bool:
    validate_id("grant_id", grant_id)
    return bool((await store.read(Selector(layout.GRANT_PREFIX + grant_id))).entries)


def validate_id(name: str, value: str) -> None:
    if not _ID_PATTERN.fullmatch(value):
        raise InvalidInputError(f"{name}={value[:200]!r} does not match {_ID_PATTERN.pattern}")
