"""The memory and cores that the machine, the CPU affinity and the cgroups (version 1 or 2) allow this process."""

import contextlib
import math
import os
import resource
import sys
from collections.abc import Iterator
from pathlib import Path


def measure_memory_bytes(root: Path = Path("/")) -> int:
    limits = [os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")]
    for directory in _iterate_cgroups(root, "memory"):
        limits += _read_integers(directory, "memory.max", "memory.high", "memory.limit_in_bytes")
    return min(limits)


def measure_peak_memory_bytes() -> int:
    """Return this process's peak resident memory. On Linux, ru_maxrss would include its parent's before exec."""
    for line in _read_optional_file(Path("/proc/self/status")).splitlines():
        if line.startswith("VmHWM:"):
            return int(line.split()[1]) << 10
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << (0 if sys.platform == "darwin" else 10)


def measure_core_count(root: Path = Path("/")) -> int:
    limits = [len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1]
    for directory in _iterate_cgroups(root, "cpu"):
        match _read_integers(directory, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
            case [quota_us, period_us]:
                limits.append(math.ceil(quota_us / period_us))
    return min(limits)


def _iterate_cgroups(root: Path, controller: str) -> Iterator[Path]:
    """Yield the directories of this process's cgroup and of its ancestors, whose limits also apply."""
    for line in _read_optional_file(root / "proc/self/cgroup").splitlines():
        _, controllers, name = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            path = Path(name.lstrip("/"))
            yield from (root / "sys/fs/cgroup" / controllers / part for part in (path, *path.parents))


def _read_integers(directory: Path, *file_names: str) -> list[int]:
    """Skip "max" and "-1", which mean no limit."""
    words = [word for name in file_names for word in _read_optional_file(directory / name).split()]
    return [int(word) for word in words if word.isdecimal()]


def _read_optional_file(path: Path) -> str:
    with contextlib.suppress(FileNotFoundError, PermissionError):
        return path.read_text()
    return ""
