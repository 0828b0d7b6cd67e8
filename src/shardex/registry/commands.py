"""Orders the commands that change one subject, such as a model's name.

A caller sends a command to the next coordinator after a timeout, so a paused one may run it at any later time. Each
command therefore names its predecessor, and its transaction applies only while that is the subject's last command.
"""

import secrets
from typing import Annotated

from msgspec import Meta, Struct, field

from shardex.errors import InvalidInputError
from shardex.store.interface import Store
from shardex.store.table import Table, Transaction

CommandId = Annotated[str, Meta(max_length=32)]


class Command(Struct, frozen=True, array_like=True):
    previous_id: CommandId  # Empty before the subject's first command.
    command_id: CommandId = field(default_factory=lambda: secrets.token_hex(16))


class CommandOrder:
    """Rows are never deleted: an absent row would admit the subject's first command again."""

    def __init__(self, store: Store, table_name: str) -> None:
        self._last_ids = Table(store, table_name, str)

    async def read_last_id(self, subject: str) -> str:
        return await self._last_ids.get(subject) or ""

    async def begin_transaction(self, subject: str, command: Command | None) -> Transaction | None:
        """Return a transaction that records `command`, or None if another copy of it has been applied.

        Raise InvalidInputError if a different command has followed its predecessor. None is not ordered.
        """
        transaction = Transaction(self._last_ids.store)
        if command:
            last_id, revision = await self._last_ids.get_with_revision(subject)
            if last_id == command.command_id:
                return None
            if (last_id or "") != command.previous_id:
                raise InvalidInputError(f"another command has changed {subject!r} since this one began; repeat it")
            self._last_ids.add_condition(transaction, subject, revision)
            self._last_ids.add_put(transaction, subject, command.command_id)
        return transaction
