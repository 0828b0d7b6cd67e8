"""Keeps a copy of the leader's database from answering clients until it has been compared with a third disk.

etcd sends its database, unverified, to a follower that joins or is too far behind. The copy repeats any damage of its
source, so the two would confirm a wrong answer. etcd has no option or hook for this, so the guard controls both cases
from outside: a node that clients can reach never installs a copy, and clients cannot reach a node that joins.
"""

import contextlib
import fcntl
import os
import signal
from pathlib import Path

from shardex.errors import InvalidInputError
from shardex.files import sync_directory, write_atomically
from shardex.store.server.provisioning import create_untrusted_certificate


class SnapshotBarrier:
    """Makes the kernel kill etcd at its next rename in `member/snap`, even if the guard is paused.

    etcd renames a received database once it is complete, and a second time to install it (etcdserver/api/snap/db.go,
    etcdserver/backend.go). The kill therefore leaves the node's own database. A defragmentation ends in a rename too.
    """

    def __init__(self, etcd_directory: Path, process_id: int) -> None:
        self._directory = etcd_directory / "member/snap"
        for directory in (etcd_directory, self._directory.parent, self._directory):
            directory.mkdir(0o700, exist_ok=True)
        self._descriptor = os.open(self._directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.fcntl(self._descriptor, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(self._descriptor, fcntl.F_SETOWN, process_id)
            fcntl.fcntl(self._descriptor, fcntl.F_NOTIFY, fcntl.DN_RENAME | fcntl.DN_MULTISHOT)
        except ProcessLookupError:
            pass  # etcd has already exited.
        except OSError as error:
            raise InvalidInputError(f"a store node needs the kernel setting fs.dir-notify-enable=1: {error}") from None
        self._earlier_snapshots = set(self._directory.glob("*.snap.db"))
        self._inode_before_defragmentation: int | None = None

    @property
    def has_blocked_snapshot(self) -> bool:
        return not self._earlier_snapshots.issuperset(self._directory.glob("*.snap.db"))

    @property
    def is_defragmentation_complete(self) -> bool:
        with contextlib.suppress(OSError):
            return self._inode_before_defragmentation not in (None, self._read_database_inode())
        return False

    def record_defragmentation_start(self) -> None:
        self._inode_before_defragmentation = self._read_database_inode()

    def close(self) -> None:
        os.close(self._descriptor)

    def _read_database_inode(self) -> int:
        return (self._directory / "db").stat().st_ino


def remove_blocked_snapshots(etcd_directory: Path) -> None:
    """Call before etcd starts, or it would install such a file instead of another leader's with the same index."""
    for path in etcd_directory.glob("member/snap/*.snap.db"):
        # etcd writes TERM-INDEX.snap once it has accepted the database, and needs that file to recover from a crash.
        if not any(path.parent.glob(f"*-{path.stem}")):
            path.unlink()


class CopyQuarantine:
    """Hides a joining etcd behind a certificate that only its own guard trusts.

    etcd reads its certificate file at each TLS handshake, so ending the quarantine needs no restart.
    """

    def __init__(self, data_directory: Path, trusted_certificate_path: Path, host: str) -> None:
        self._marker_path = data_directory / "etcd/unverified-copy"  # Shares the lifetime of the disk that it marks.
        self._served_certificate_path = data_directory / "served-certificate.pem"
        self._trusted_certificate_path = trusted_certificate_path
        self.authority_pem, self._certificate_pem = create_untrusted_certificate(host)

    @property
    def is_active(self) -> bool:
        return self._marker_path.exists()

    def start(self) -> dict[str, object]:
        """Return the flags of the etcd that joins."""
        self._marker_path.parent.mkdir(0o700, exist_ok=True)
        write_atomically(self._marker_path, b"")
        return self.hide_etcd()

    def hide_etcd(self) -> dict[str, object]:
        """Return the flags of an etcd that no client accepts until `reveal_etcd`."""
        write_atomically(self._served_certificate_path, self._certificate_pem.encode())
        return {"cert-file": self._served_certificate_path, "key-file": self._served_certificate_path}

    def end(self) -> None:
        if self.is_active:
            self._marker_path.unlink()
            sync_directory(self._marker_path.parent)
            self.reveal_etcd()

    def reveal_etcd(self) -> None:
        write_atomically(self._served_certificate_path, self._trusted_certificate_path.read_bytes())
