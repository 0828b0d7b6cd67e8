"""A misbehaving member's own record of its work, against which the co-op's verdicts are measured."""

from pathlib import Path

import msgspec
from msgspec import Struct

LOG_FILE_NAME = "behavior.jsonl"


class JobLogEntry(Struct, omit_defaults=True):
    time_s: float  # Unix time.
    ticket_id: str
    token_count: int  # The positions that the job has if it runs to its end.
    is_skipped: bool  # The member deviated from the protocol on this job.
    saved_share: float = 0.0  # The share of the computation that the deviation makes unnecessary.
    is_screen: bool = False
    seed: int | None = None  # The sampling seed, by which a client recognizes the jobs of its request.


def append_entry(data_directory: Path, entry: JobLogEntry) -> None:
    with (data_directory / LOG_FILE_NAME).open("ab") as file:
        file.write(msgspec.json.encode(entry) + b"\n")


def read_entries(data_directory: Path) -> list[JobLogEntry]:
    """Return the complete lines of the log, which may still be growing."""
    path = data_directory / LOG_FILE_NAME
    content = path.read_bytes() if path.exists() else b""
    return msgspec.json.Decoder(JobLogEntry).decode_lines(content[: content.rfind(b"\n") + 1])
