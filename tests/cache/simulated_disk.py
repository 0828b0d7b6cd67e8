"""Intercepts a cache's writes, to inject a fault at any of them and to compute what a power loss would leave."""

import errno
import os
import random
from pathlib import Path

PAGE_SIZE_BYTES = 512


class Crash(BaseException):
    """The process ends here: no later write happens, not even in an exception handler."""


class SimulatedDisk:
    """Real files hold the page cache's view. This class tracks which of it is durable.

    A file's content is durable as of its last fsync, and a directory's entries as of the directory's last fsync.
    """

    def __init__(self, monkeypatch, layout):
        self.operation_count = 0
        self.fault_index = None
        self.fault = None
        self._layout = layout
        self._has_crashed = False
        self._synced_contents = {}  # By file number.
        self._synced_entries = {}  # File number by path.
        self._entries = {}
        self._contents = {}
        for name in ("pwritev", "fsync", "replace", "truncate"):
            monkeypatch.setattr(os, name, self._intercept(name, getattr(os, name)))
        for name in ("write_bytes", "unlink"):
            monkeypatch.setattr(Path, name, self._intercept(name, getattr(Path, name)))

    def write_power_loss_image(self, destination: Path, generator: random.Random):
        """Each unsynced directory entry and page independently survives or not."""
        self._observe_files()
        for directory in self._layout.directories:
            (destination / directory.name).mkdir(parents=True)
        for path in sorted(self._entries.keys() | self._synced_entries.keys()):
            number = generator.choice([self._entries, self._synced_entries]).get(path)
            if number is not None:
                content = self._mix_pages(self._synced_contents.get(number, b""), self._contents[number], generator)
                with open(destination / path.parent.name / path.name, "wb") as file:
                    file.write(content)

    def _mix_pages(self, synced, current, generator):
        if synced == current:
            return synced
        survival_probability = generator.choice([0.0, 0.5, 0.95])
        pages = [
            (current if generator.random() < survival_probability else synced.ljust(len(current), b"\0"))[
                offset : offset + PAGE_SIZE_BYTES
            ]
            for offset in range(0, len(current), PAGE_SIZE_BYTES)
        ]
        return b"".join(pages)[: generator.choice([len(synced), len(current), len(current)])]

    def _observe_files(self):
        paths = [path for directory in self._layout.directories for path in directory.iterdir()]
        for path in paths:
            if path not in self._entries:
                self._entries[path] = len(self._contents)
            self._contents[self._entries[path]] = path.read_bytes()
        self._entries = {path: self._entries[path] for path in paths}

    def _intercept(self, name, function):
        def run_operation(*arguments, **keywords):
            if self._has_crashed:
                raise Crash
            self._observe_files()
            self.operation_count += 1
            if self.operation_count - 1 == self.fault_index:
                self._inject_fault(name, function, arguments)
            result = function(*arguments, **keywords)
            if name == "replace":
                self._entries[arguments[1]] = self._entries.pop(arguments[0])
            elif name == "fsync":
                self._record_sync(os.fstat(arguments[0]))
            return result

        return run_operation

    def _inject_fault(self, name, function, arguments):
        if name == "write_bytes":
            function(arguments[0], arguments[1][: len(arguments[1]) // 2])
        elif name == "pwritev":
            content = b"".join(arguments[1])
            function(arguments[0], [content[: len(content) // 2]], arguments[2])
        if self.fault == "crash":
            self._has_crashed = True
            raise Crash
        if name == "fsync":
            self._drop_dirty_pages(os.fstat(arguments[0]))
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _drop_dirty_pages(self, status):
        """Linux marks pages clean after a failed writeback, so their data is lost and the next fsync succeeds."""
        for path in self._entries:
            if os.path.samestat(path.stat(), status):
                with open(path, "wb") as file:
                    file.write(bytes(status.st_size))

    def _record_sync(self, status):
        for path, number in self._entries.items():
            if os.path.samestat(path.stat(), status):
                self._synced_contents[number] = self._contents[number]
        for directory in self._layout.directories:
            if os.path.samestat(directory.stat(), status):
                self._synced_entries = {
                    **{path: number for path, number in self._synced_entries.items() if path.parent != directory},
                    **{path: number for path, number in self._entries.items() if path.parent == directory},
                }
