"""Verifies the disk of a stopped store node, before etcd may vote or answer from it."""

from pathlib import Path

from shardex.errors import VerificationError
from shardex.store.etcd_database import EtcdDatabase
from shardex.store.server.guard import DiskSummary
from shardex.store.server.wal import EMPTY_LOG, read_log_position, verify_log


class DiskScanner:
    def __init__(self, etcd_directory: Path, peer_url: str) -> None:
        self._etcd_directory = etcd_directory
        self._peer_url = peer_url
        self._file_states: list[tuple[int, int, int]] | None = None
        self._summary = DiskSummary()

    def scan_disk(self) -> DiskSummary:
        """Read every file, unless none has changed since the previous call. Blocks."""
        try:
            statuses = [path.stat() for path in sorted(self._etcd_directory.glob("member/*/*"))]
            file_states = [(status.st_ino, status.st_size, status.st_ctime_ns) for status in statuses]
            if file_states != self._file_states:
                self._file_states, self._summary = None, self._verify_files()
        except VerificationError as error:
            self._summary = DiskSummary(damage=str(error))
        except OSError as error:
            return DiskSummary(damage=str(error))
        self._file_states = file_states
        return self._summary

    def _verify_files(self) -> DiskSummary:
        member_id = verify_log(self._etcd_directory)
        position = read_log_position(self._etcd_directory)
        if position == EMPTY_LOG:
            return DiskSummary()
        with (self._etcd_directory / "member/snap/db").open("rb") as file:
            database = EtcdDatabase(file)
            member = database.read_member(member_id)
        if database.applied_index > position.entry_index:
            raise VerificationError(
                f"the database has applied_index={database.applied_index}, but the log ends at {position.entry_index}"
            )
        if member and f'"{self._peer_url}"'.encode() not in member:
            raise VerificationError(f"the disk belongs to another node than {self._peer_url}")
        return DiskSummary(database.store_id, database.revision, database.digest)
