"""Counts what this process exchanges with etcd's nodes, by operation and key prefix."""

import collections

# By operation ("read", "write" or "watch") and prefix. A call with several keys counts under its first.
message_counts = collections.Counter[tuple[str, ...]]()
key_counts = collections.Counter[tuple[str, ...]]()  # Ranges read, keys written or events received.
received_bytes = collections.Counter[tuple[str, ...]]()


def record_message(operation: str, key: bytes, key_count: int, size_bytes: int) -> None:
    """The prefix is a table's name, or a ledger key's first two components. Neither contains an ID."""
    prefix = b"/".join(key.split(b"/", 2)[: 1 + key.startswith(b"ledger/")])
    labels = operation, prefix.strip(b"\0\1").decode(errors="replace")
    message_counts[labels] += 1
    key_counts[labels] += key_count
    received_bytes[labels] += size_bytes
