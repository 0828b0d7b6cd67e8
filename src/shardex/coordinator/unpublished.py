"""Repeats an `unpublish` that the store has lost, from a file on each coordinator that saw it.

The file holds when each unpublished name's last version was published. A row is deleted again only if it precedes the
store's last rollback and is no later than that version, so neither a new `publish` nor a backup's later one is undone.
A row also stays if its manifest is the one that was published under that name again.
"""

import asyncio
import functools
import logging
import math
from pathlib import Path

import msgspec
from msgspec import Struct

from shardex.errors import InvalidInputError
from shardex.files import write_atomically
from shardex.registry.records import ModelRecord
from shardex.store.table import Table
from shardex.tasks import run_in_thread_to_completion, run_periodically, run_together

logger = logging.getLogger(__name__)

FILE_NAME = "unpublished.msgpack"
MAX_NAME_COUNT = 4096  # The most recently unpublished ones are kept.
POLL_INTERVAL_S = 1.0
_FORMAT_VERSION = 2  # Version 1 lacks `republished_ids`.


class _SavedNames(Struct):
    format_version: int = _FORMAT_VERSION
    published_at_s: dict[str, float] = {}  # By name, in the order of unpublishing.
    republished_ids: dict[str, str] = {}  # By name: the ID of its manifest, if it has been published since.


class UnpublishedNames:
    def __init__(self, models: Table[ModelRecord], data_directory: Path) -> None:
        self._models = models
        self._path = data_directory / FILE_NAME
        self._saved = _load_names(self._path)
        self._is_unsaved = asyncio.Event()
        self._known_rows, self._store_id = dict(models.rows), models.store_id
        for name, row in models.rows.items():
            self._record_publishing(name, row)
        models.add_listener(self._record_change)

    async def run(self) -> None:
        await run_together(self._keep_names_saved(), run_periodically(self._delete_restored_rows, POLL_INTERVAL_S))

    def _record_change(self, name: str, row: ModelRecord | None) -> None:
        previous = self._known_rows.pop(name, None)
        if row:
            self._known_rows[name] = row
            self._record_publishing(name, row)
        elif previous and self._models.store_id == self._store_id:  # Otherwise a rollback has removed the row.
            times_s = self._saved.published_at_s
            times_s[name] = max(previous.published_at_s, times_s.pop(name, 0.0))
            self._saved.republished_ids.pop(name, None)
            if len(times_s) > MAX_NAME_COUNT:
                del times_s[oldest_name := next(iter(times_s))]
                self._saved.republished_ids.pop(oldest_name, None)
            self._is_unsaved.set()

    def _record_publishing(self, name: str, row: ModelRecord) -> None:
        if row.published_at_s > self._saved.published_at_s.get(name, math.inf):
            self._saved.republished_ids[name] = row.manifest_id
            self._is_unsaved.set()

    async def _delete_restored_rows(self) -> None:
        models = self._models
        self._store_id = models.store_id
        for name, row in list(models.rows.items()):
            revision = models.revisions.get(name, 0)
            is_unpublished = row.published_at_s <= self._saved.published_at_s.get(name, -1.0)
            is_unpublished &= row.manifest_id != self._saved.republished_ids.get(name)
            if is_unpublished and row is models.rows.get(name) and revision < models.rollback_revision:
                logger.warning("the store has lost the unpublishing of model=%r; repeating it", name)
                await models.write({}, [name], {models.get_store_key(name): revision})

    async def _keep_names_saved(self) -> None:
        while True:
            await self._is_unsaved.wait()
            self._is_unsaved.clear()
            content = msgspec.msgpack.encode(self._saved)
            try:
                await run_in_thread_to_completion(functools.partial(write_atomically, self._path, content))
            except OSError as error:
                logger.warning("cannot save %s: %s", self._path, error)
                await asyncio.sleep(POLL_INTERVAL_S)
                self._is_unsaved.set()


def _load_names(path: Path) -> _SavedNames:
    """Return no names if the file is absent or damaged: the other coordinators have their own."""
    try:
        saved = msgspec.msgpack.decode(path.read_bytes(), type=_SavedNames)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return _SavedNames()
    if saved.format_version not in (1, _FORMAT_VERSION):
        raise InvalidInputError(f"{path} has unsupported format_version={saved.format_version}")
    return _SavedNames(_FORMAT_VERSION, saved.published_at_s, saved.republished_ids)
