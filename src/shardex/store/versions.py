"""The version of the formats of all values in a store. It keeps one release's values from another's services.

- A service ends at a value that it cannot decode, so a command writes only to a store of its own version.
- Only `upgrade_store` raises the version, and only once the earlier release's services have stopped writing.
- Raising the version converts nothing. Services read or migrate the earlier values afterwards.

Raise FORMAT_VERSION in each release that writes a value which the previous release cannot read.
"""

import asyncio
import logging

from shardex.errors import InvalidInputError
from shardex.store.interface import ROLLBACK_KEY, Selector, Store

logger = logging.getLogger(__name__)

FORMAT_VERSION = 3
FORMAT_VERSION_KEY = "format-version"  # Absent in version 1.
MAX_WRITE_INTERVAL_S = 8.0  # A running coordinator or gateway of any release writes more often.
UPGRADE_STEPS = (
    "use that release's `shardex`, or upgrade the co-op as CHANGELOG.md describes: "
    "stop every service, then start this release's"
)


def decode_format_version(value: bytes | memoryview) -> int:
    """Raise InvalidInputError for the version of a later release."""
    if (version := int(bytes(value))) > FORMAT_VERSION:
        raise InvalidInputError(
            f"a later release wrote the store's format version={version}, and this one reads up to {FORMAT_VERSION}; "
            "upgrade shardex on this machine"
        )
    return version


async def read_format_version(store: Store) -> int | None:
    """Return None if the store is empty."""
    snapshot = await store.read(Selector("", is_prefix=True, limit=2, keys_only=True), Selector(FORMAT_VERSION_KEY))
    if entry := snapshot.entries.get(FORMAT_VERSION_KEY):
        return decode_format_version(entry.value)
    return 1 if snapshot.entries.keys() - {ROLLBACK_KEY} else None


async def require_current_format(store: Store) -> None:
    """A command calls this before it writes. An empty store gets the current version."""
    while (version := await read_format_version(store)) is None:
        await store.transact({FORMAT_VERSION_KEY: 0}, {FORMAT_VERSION_KEY: b"%d" % FORMAT_VERSION})
    if version != FORMAT_VERSION:
        raise InvalidInputError(
            f"the store has an earlier release's format version={version}, not {FORMAT_VERSION}; {UPGRADE_STEPS}"
        )


async def upgrade_store(store: Store) -> None:
    """A service calls this before it writes. It waits while services of an earlier release run."""
    while await read_format_version(store) not in (None, FORMAT_VERSION):
        before = await store.read(Selector(FORMAT_VERSION_KEY))
        await asyncio.sleep(MAX_WRITE_INTERVAL_S)
        written = await store.read(Selector("", is_prefix=True, min_revision=before.revision + 1, keys_only=True))
        if not written.entries:
            revision = entry.revision if (entry := before.entries.get(FORMAT_VERSION_KEY)) else 0
            await store.transact({FORMAT_VERSION_KEY: revision}, {FORMAT_VERSION_KEY: b"%d" % FORMAT_VERSION})
        elif FORMAT_VERSION_KEY not in written.entries:
            logger.warning("waiting to upgrade the store: a service of an earlier release still writes to it; stop it")
    await require_current_format(store)
