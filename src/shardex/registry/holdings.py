"""What a replica has on its disk."""

from msgspec import Struct


class Holdings(Struct, frozen=True):
    """A replica's row also lists the files that it found at its start, and has not hashed yet."""

    paths: dict[str, frozenset[str]] = {}  # Of the complete files that it serves, by manifest ID.
    evidence_blob_ids: frozenset[str] = frozenset()

    def has_file(self, manifest_id: str, path: str) -> bool:
        return path in self.paths.get(manifest_id, ())
