"""Orders the commands that change one subject, such as a model's name.

A caller sends a command to the next coordinator after a timeout, so a paused one may run it at any later time. Each
command therefore names its predecessor, and its transaction applies only while that is the subject's last command.

A refused command ends its caller's earlier ones too. A caller can send any subject, so its refusals share a fixed
number of rows, by the subject's hash. A collision makes only that caller repeat a concurrent command.
"""

import secrets
from typing import Annotated

from blake3 import blake3
from msgspec import Meta, Struct, field

from shardex.errors import InvalidInputError
from shardex.store.interface import Store
from shardex.store.table import Table, Transaction

MAX_REFUSAL_ROW_COUNT = 256  # Per caller.


class Command(Struct, frozen=True, array_like=True):
    previous_id: Annotated[str, Meta(max_length=64)]  # From `CommandOrder.read_last_id`.
    command_id: Annotated[str, Meta(max_length=32)] = field(default_factory=lambda: secrets.token_hex(16))


class CommandOrder:
    """Rows are never deleted: an absent row would admit the subject's first command again."""

    def __init__(self, store: Store, table_name: str) -> None:
        self._last_ids = Table(store, table_name, str)
        self._refused_ids = Table(store, f"refused_{table_name}", str)  # By `_compute_refusal_key`.

    async def read_last_id(self, subject: str, caller_id: str) -> str:
        """Return the `previous_id` of the caller's next command."""
        last_id = await self._last_ids.get(subject)
        return (last_id or "") + (await self._refused_ids.get(_compute_refusal_key(subject, caller_id)) or "")

    async def begin_transaction(
        self, subject: str, caller_id: str, command: Command | None, is_refused: bool = False
    ) -> Transaction | None:
        """Return a transaction that records `command`, or None if another copy of it has been applied.

        Raise InvalidInputError if a different command has followed its predecessor. None is not ordered.
        """
        transaction = Transaction(self._last_ids.store)
        if not command:
            return transaction
        refusal_key = _compute_refusal_key(subject, caller_id)
        last_id, revision = await self._last_ids.get_with_revision(subject)
        if last_id == command.command_id:
            return None
        refused_id, refusal_revision = await self._refused_ids.get_with_revision(refusal_key)
        if is_refused and refused_id == command.command_id:
            return transaction
        if (last_id or "") + (refused_id or "") != command.previous_id:
            raise InvalidInputError(f"another command has changed {subject!r} since this one began; repeat it")
        self._last_ids.add_condition(transaction, subject, revision)
        self._refused_ids.add_condition(transaction, refusal_key, refusal_revision)
        table, key = (self._refused_ids, refusal_key) if is_refused else (self._last_ids, subject)
        table.add_put(transaction, key, command.command_id)
        return transaction


def _compute_refusal_key(subject: str, caller_id: str) -> str:
    return f"{caller_id}/{int.from_bytes(blake3(subject.encode()).digest(4)) % MAX_REFUSAL_ROW_COUNT}"
