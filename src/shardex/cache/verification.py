"""A read-only check of every complete shard. It is safe while the node runs."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec import Struct

from shardex.cache.layout import CacheLayout, parse_file_name
from shardex.cache.stored_shard import do_leaves_match, hash_file
from shardex.errors import NotFoundError

_THREAD_COUNT = 4


class CacheReport(Struct):
    verified_count: int = 0
    verified_bytes: int = 0
    failures: dict[str, str] = {}  # The cause, by path.


def verify_cache(data_directory: Path) -> CacheReport:
    """Hash every file under cache/ and compare it with the root in its name."""
    cache_directory = CacheLayout(data_directory).cache_directory
    if not cache_directory.is_dir():
        raise NotFoundError(f"data_directory={data_directory} has no cache directory")
    paths = sorted(cache_directory.iterdir())
    report = CacheReport()
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        for path, future in [(path, executor.submit(_verify_file, path)) for path in paths]:
            try:
                report.verified_bytes += future.result()
                report.verified_count += 1
            except FileNotFoundError:
                continue  # The running node has evicted it.
            except (OSError, ValueError) as error:
                report.failures[str(path)] = str(error)
    return report


def _verify_file(path: Path) -> int:
    """Return the size of the shard at `path`, or raise ValueError."""
    if not (key := parse_file_name(path.name)):
        raise ValueError("the name is not that of a shard")
    if (size_bytes := path.stat().st_size) != key.size_bytes:
        raise ValueError(f"size_bytes={size_bytes}, expected {key.size_bytes}")
    if not do_leaves_match(key, hash_file(path, key)):
        raise ValueError(f"the content does not hash to root={key.root}")
    return size_bytes
